"""How soon and how fast a hospital's agent predicts, beside a bare loop over the same model and files.

The model has the convolutions of ResNet-18, with random weights. The agents and the loop take turns.
"""

from __future__ import annotations

import argparse
import os
import sqlite3
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from PIL import Image

from . import agents, files
from .cluster import Cluster

ITEMS, CLASSES, SIDE = 500, 14, 224
_POLL_S = 0.05


def write_model(path: Path) -> None:
    rng = np.random.default_rng(0)

    def convolution(inputs: int, outputs: int, side: int) -> list[Any]:
        weights = rng.normal(size=(outputs, inputs, side, side)) * (2 / inputs / side**2) ** 0.5
        attributes = {"strides": [1 if inputs == outputs else 2] * 2, "pads": [side // 2] * 4}
        return [("Conv", [weights], attributes), ("Relu", [], {})]

    layers = convolution(3, 64, 7)
    layers.append(("MaxPool", [], {"kernel_shape": [3, 3], "strides": [2, 2], "pads": [1] * 4}))
    widths = np.repeat([64, 128, 256, 512], 4).tolist()
    for inputs, outputs in zip([64, *widths], widths, strict=False):
        layers += convolution(inputs, outputs, 3)
    head = rng.normal(size=(512, CLASSES)) / 20
    layers += [("GlobalAveragePool", [], {}), ("Flatten", [], {}), ("MatMul", [head], {})]
    files.write_network(path, (3, SIDE, SIDE), *layers)


def bare_rate(model: Path, paths: list[Path]) -> float:
    """It has a thread for each core, resizes in 8 bits, and checks and saves nothing."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model, options)

    def predict(path: Path) -> Any:
        with Image.open(path) as picture:
            grey = np.asarray(picture.resize((SIDE, SIDE), Image.Resampling.BILINEAR), np.float32) / 255
        return session.run(None, {"items": np.repeat(grey[None, None], 3, axis=1)})

    predict(paths[0])
    began = time.monotonic()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return len(list(pool.map(predict, paths))) / (time.monotonic() - began)


def time_agent(program: str, folder: Path, count: int) -> str:
    def saved(least: int) -> tuple[float, int]:
        """Waits until the agent has saved so many outputs."""
        while process.poll() is None:
            for file in folder.glob("*.agent/outputs.sqlite"):
                with suppress(sqlite3.Error), closing(sqlite3.connect(f"file:{file}?mode=ro", uri=True)) as db:
                    (rows,) = db.execute("SELECT coalesce(max(rowid), 0) FROM outputs").fetchone()
                    if rows >= least:
                        return time.monotonic(), rows
            time.sleep(_POLL_S)
        raise RuntimeError((folder / "log").read_text())

    began = time.monotonic()
    command = [program, "run", "--once"]
    with (folder / "log").open("w") as log, subprocess.Popen(command, cwd=folder, stderr=log) as process:
        try:
            (first_at, first), (last_at, last) = saved(1), saved(count)
        finally:
            process.kill()
    return f"first prediction after {first_at - began:.1f} s, then {(last - first) / (last_at - first_at):.0f} a second"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", default=[agents.PROGRAM], help="each release's logitx-site")
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--timed", type=int, default=900, help="how many items")
    parser.add_argument("--side", type=int, default=1024)
    parser.add_argument("--suffix", default="jpg")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as tmp, closing(Cluster(Path(tmp, "cluster"), 1)) as cluster:
        root = Path(tmp)
        write_model(root / "model.onnx")
        paths = files.write_images(root / "items", args.shards * ITEMS, args.side, args.suffix)[: args.timed]
        exchange = cluster.exchange(shards=args.shards, items=ITEMS, classes=CLASSES)
        cluster.run("manifest", "build", root / "items", "--items-per-shard", ITEMS)
        cluster.run("manifest", "pin", root / "items", "--exchange", exchange)
        for turn in range(args.rounds):
            print(f"bare loop: {bare_rate(root / 'model.onnx', paths):.0f} a second", flush=True)
            for number, program in enumerate(args.programs):
                folder = root / f"hospital-{turn}-{number}"
                folder.mkdir()
                file = cluster.enrol(exchange, folder / f"{folder.name}.json", "site", "--kind", "hospital")
                (folder / "site.toml").write_text(
                    f'credentials = "{file.name}"\nreference = "../items"\nshards = {args.shards}\n'
                    f'[model]\nonnx = "../model.onnx"\nclasses = {[f"c{c}" for c in range(CLASSES)]}\n'
                )
                print(f"{program}: {time_agent(program, folder, args.timed)}", flush=True)


if __name__ == "__main__":
    main()
