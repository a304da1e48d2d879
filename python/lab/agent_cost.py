"""What the site agent costs a clinic's box: python -m lab.agent_cost [--shards 100] [--cores 0,1]

The items are 224-pixel JPEGs with 14 classes, and the backbone has the layers of MobileNet with random weights.
The link is unlimited, to save hours, but the agent is told that it is slow. Its bytes include HTTP and TLS.
"""

from __future__ import annotations

import argparse
import os
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
from PIL import Image

import logitx
from logitx._agent.room import bytes_in

from . import agents, files
from .cluster import Cluster, wait_for
from .webserver import WebServer

ITEMS, CLASSES, CASES, VALIDATION, SIDE = 500, 14, 250, 2000, 224
_WIDTHS = (64, 128, 128, 256, 256, 512, 512, 512, 512, 512, 512, 1024, 1024)
_HALVING_BLOCKS = (1, 3, 5, 11)


def write_mobilenet(path: Path, rng: np.random.Generator) -> None:
    def convolution(inputs: int, outputs: int, side: int, stride: int, groups: int) -> list[Any]:
        weights = rng.normal(size=(outputs, inputs // groups, side, side)) * (2 * groups / inputs / side**2) ** 0.5
        attributes = {"strides": [stride] * 2, "pads": [side // 2] * 4, "group": groups}
        return [("Conv", [weights], attributes), ("Relu", [], {})]

    layers, width = convolution(3, 32, 3, 2, 1), 32
    for block, wider in enumerate(_WIDTHS):
        layers += convolution(width, width, 3, 2 if block in _HALVING_BLOCKS else 1, width)
        layers += convolution(width, wider, 1, 1, 1)
        width = wider
    files.write_network(path, (3, SIDE, SIDE), *layers, ("GlobalAveragePool", [], {}))


def write_images(folder: Path, rng: np.random.Generator) -> tuple[list[Path], files.Array]:
    """Gives one shard's worth, which all shards link to, and their true logits."""
    folder.mkdir()
    causes = rng.normal(size=(ITEMS, 4))
    patterns = np.kron(rng.normal(size=(4, 4, 4)), np.ones((SIDE // 4, SIDE // 4)))
    paths = [folder / f"{number}.jpg" for number in range(ITEMS)]
    for path, cause in zip(paths, causes, strict=True):
        pixels = 128 + 20 * np.tensordot(cause, patterns, 1) + rng.normal(0, 7, (SIDE, SIDE))
        Image.fromarray(pixels.clip(0, 255).astype(np.uint8)).save(path)
    return paths, causes @ rng.normal(size=(4, CLASSES)) * 0.7 - 2.5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=100)
    parser.add_argument("--cores", default="0,1")
    options, rng = parser.parse_args(), np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as temporary, closing(Cluster(Path(temporary, "cluster"), 1)) as cluster:
        root, clinic = Path(temporary), Path(temporary, "clinic")
        write_mobilenet(clinic / "backbone.onnx", rng)
        images, logits = write_images(clinic / "images", rng)
        labels = (rng.logistic(size=logits.shape) < logits).astype(int)
        files.write_cases(clinic / "cases.csv", images[:CASES], [f"c{c}" for c in range(CLASSES)], labels[:CASES])
        for folder, count in (("items", options.shards * ITEMS), ("items/validation", VALIDATION)):
            (root / folder).mkdir()
            for number in range(count):
                os.link(images[number % ITEMS], root / folder / f"{number:07}.jpg")
        np.save(root / "labels.npy", np.resize(labels, (VALIDATION, CLASSES)))
        scored = "--validation-labels", root / "labels.npy"
        exchange = cluster.exchange(*scored, shards=options.shards, items=ITEMS, classes=CLASSES)
        cluster.run("manifest", "build", root / "items", "--items-per-shard", ITEMS, "--validation", "validation")
        cluster.run("manifest", "pin", root / "items", "--exchange", exchange)
        cluster.run("manifest", "pack", root / "items", "--out", root / "www")
        with logitx.Site(cluster.enrol(exchange, root / "hospital.json", "site", "--kind", "hospital")) as hospital:
            model = hospital.new_model(1, validation_logits=np.resize(logits, (VALIDATION, CLASSES)))
            for shard in range(options.shards):
                hospital.submit(model, shard, logits=logits)
            hospital.flush()
        with closing(WebServer(root / "www")) as server:
            link, url = agents.one_link(cluster.enrol(exchange, clinic / "clinic.json"), server.url)
            with closing(link):
                agents.command(clinic, "init", "--archives", url)
                settings = clinic / "site.toml"
                settings.write_text(settings.read_text().replace('# link = "slow"', 'link = "slow"'))
                for step in (
                    "first turn",
                    "later turn that learns",
                    "later turn that learns",
                    "turn with nothing to do",
                ):
                    before = link.bytes()
                    figures = measure(clinic, options.cores, once="nothing" not in step)
                    sent, received = (now - then for now, then in zip(link.bytes(), before, strict=True))
                    print(f"{step}: {figures}, {sent / 1e6:.3f} MB up, {received / 1e6:.3f} MB down", flush=True)
        print(f"learning took {agents.record(clinic / 'clinic.json')['training_s']:.1f} s")
        for folder in ("reference", "clinic.json.agent", "clinic.json.spool"):
            print(f"{folder}: {bytes_in(clinic / folder) / 1e6:.0f} MB")


def measure(clinic: Path, cores: str, *, once: bool) -> str:
    began = time.time()
    line = ["taskset", "-c", cores, agents.PROGRAM, "run", *(["--once"] if once else [])]
    process = subprocess.Popen(line, cwd=clinic, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not once:
        wait_for("the turn to end", lambda: agents.record(clinic / "clinic.json")["turn_at"] > began)
        process.terminate()
    _, status, usage = os.wait4(process.pid, 0)
    assert not (once and status), agents.record(clinic / "clinic.json")
    processor_s = usage.ru_utime + usage.ru_stime
    return f"{time.time() - began:.0f} s, {processor_s:.0f} s of processor, {usage.ru_maxrss / 1e3:.0f} MB of memory"


if __name__ == "__main__":
    main()
