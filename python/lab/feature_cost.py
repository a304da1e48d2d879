"""Published features against images: python -m lab.feature_cost BACKBONE.onnx [--shards 8] [--seed 0]

The films are made up, as 224-pixel JPEGs with four faint findings. Two clinics have the same cases and the same
consensus. The one that takes features is behind 256 kbit/s and 600 ms, and is cut off for 20 s in every 60. The other's
link is unlimited, to save hours. The bytes include HTTP and TLS.
"""

from __future__ import annotations

import argparse
import shutil
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from PIL import Image
from sklearn.metrics import roc_auc_score

import logitx
from logitx._agent import models, settings

from . import agents, files
from .cluster import Cluster
from .webserver import WebServer

ITEMS, CASES, VALIDATION, TESTED, SIDE = 500, 60, 1000, 1000, 224
CLASSES = ["c0", "c1", "c2", "c3"]
_UP_S, _CYCLE_S = 40, 60


def write_films(folder: Path, count: int, rng: np.random.Generator) -> tuple[list[Path], NDArray[Any]]:
    """The findings are a spot, a line, a haze at the bottom, and a mottled patch."""
    folder.mkdir(parents=True)
    truth, paths = (rng.random((count, len(CLASSES))) < 0.25).astype(np.uint8), []
    y, x = np.mgrid[:SIDE, :SIDE] / SIDE

    def smooth(cells: int) -> NDArray[Any]:
        return np.asarray(Image.fromarray(rng.normal(size=(cells, cells)).astype(np.float32)).resize((SIDE, SIDE)))

    for n, has in enumerate(truth):
        a, b, c, d, e = rng.uniform(0.2, 0.8, 5)
        findings = (
            45 * np.exp(-((x - a) ** 2 + (y - b) ** 2) / 0.001),
            -14 * np.exp(-((x - c - 0.2 * y) ** 2) / 0.0001),
            45 / (1 + np.exp(-60 * (y - 0.8))),
            11 * smooth(40) * np.exp(-((x - d) ** 2 + (y - e) ** 2) / 0.02),
        )
        pixels = (
            120 + 30 * smooth(8) + rng.normal(0, 4, x.shape) + np.tensordot(has * rng.uniform(0.3, 1, 4), findings, 1)
        )
        paths.append(folder / f"{n:05}.jpg")
        Image.fromarray(pixels.clip(0, 255).astype(np.uint8)).save(paths[-1])
    return paths, truth


def auroc(clinic: Path, features: NDArray[Any], truth: NDArray[Any]) -> str:
    tensors = {tensor.name: tensor for tensor in onnx.load(clinic / "triage.onnx").graph.initializer}
    return f"{roc_auc_score(truth, features @ onnx.numpy_helper.to_array(tensors['logitx_weights'])):.4f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("backbone", type=Path)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    rng, shards = np.random.default_rng(options.seed), options.shards
    with tempfile.TemporaryDirectory() as temporary, closing(Cluster(Path(temporary, "cluster"), 3)) as cluster:
        root = Path(temporary)
        truths = [
            write_films(root / f"items/{name}", n, rng)[1] for name, n in (("a", shards * ITEMS), ("v", VALIDATION))
        ]
        taught, scored = (3 * truth - 2.5 + rng.normal(size=truth.shape) for truth in truths)
        own, labels = write_films(root / "clinic/images", CASES, rng)
        files.write_cases(root / "clinic/cases.csv", own, CLASSES, labels)
        shutil.copy(options.backbone, root / "clinic/backbone.onnx")
        tested, truth = write_films(root / "tested", TESTED, rng)
        np.save(root / "labels.npy", truths[1])
        cluster.run("manifest", "build", root / "items", "--items-per-shard", ITEMS, "--validation", "v")
        began = time.monotonic()
        print(cluster.run("manifest", "pack", root / "items", "--out", root / "www", "--features", options.backbone))
        print(f"packing took {time.monotonic() - began:.0f} s", flush=True)
        features = None
        for way in ("features", "images"):
            validated = "--validation-labels", root / "labels.npy"
            exchange = cluster.exchange(*validated, shards=shards, items=ITEMS, classes=len(CLASSES))
            cluster.run("manifest", "pin", root / "items", "--exchange", exchange)
            with logitx.Site(cluster.enrol(exchange, root / f"{way}.json", "site", "--kind", "hospital")) as hospital:
                model = hospital.new_model(1, validation_logits=scored)
                for shard in range(shards):
                    hospital.submit(model, shard, logits=taught[shard * ITEMS :][:ITEMS])
                hospital.flush()
            clinic = Path(shutil.copytree(root / "clinic", root / way))
            with closing(WebServer(root / "www")) as server:
                print(f"{way}: {first_turns(cluster, exchange, clinic, server, is_slow=way == 'features')}")
            if features is None:
                [x] = settings.load(clinic / "site.toml").exchanges
                features = np.array(models.load(x.model, x.preprocess, None).run(tested))
            with_cases = auroc(clinic, features, truth)
            # What the reference items teach shows best with nothing beside it.
            (clinic / "triage.onnx").unlink()
            (clinic / "site.toml").write_text((clinic / "site.toml").read_text().replace("\ncases =", "\n# cases ="))
            cluster.run("site", "withdraw", "clinic", "--exchange", exchange)
            (clinic / "clinic.json").unlink()
            cluster.enrol(exchange, clinic / "student.json", "reader").rename(clinic / "clinic.json")
            agents.command(clinic, "run", "--once")
            print(f"{way}: AUROC {with_cases} with its cases, {auroc(clinic, features, truth)} without", flush=True)


def first_turns(cluster: Cluster, exchange: str, clinic: Path, server: WebServer, *, is_slow: bool) -> str:
    """Runs an agent until every shard has its receipt."""
    credentials = cluster.enrol(exchange, clinic / "clinic.json")
    link, url = agents.one_link(credentials, server.url, **({"kbit": 256, "rtt": "600ms"} if is_slow else {}))
    agents.command(clinic, "init", "--archives", url)
    file = clinic / "site.toml"
    text = file.read_text().replace('# link = "slow"', 'link = "slow"')
    file.write_text(text.replace("# features = true", f"features = {str(is_slow).lower()}"))

    def is_done() -> bool:
        record = agents.record(credentials)
        return bool(record.get("receipts") and record["receipts"] == len(record["assigned"]) and not record["doing"])

    began, is_up, outages = time.monotonic(), True, 0
    with closing(link), agents.running(clinic):
        while not is_done():
            if is_slow and is_up != ((time.monotonic() - began) % _CYCLE_S < _UP_S):
                is_up = not is_up
                outages += not is_up
                link.do("up" if is_up else "down")
            time.sleep(0.2)
        sent, received = link.bytes()
    took_s = time.monotonic() - began
    return f"{took_s:.0f} s with {outages} outages, {received / 1e6:.2f} MB down, {sent / 1e6:.2f} MB up"


if __name__ == "__main__":
    main()
