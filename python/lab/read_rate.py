"""How fast the agent reads items for a backbone that is nearly free. Run it with the interpreter of each release."""

from __future__ import annotations

import argparse
import hashlib
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from logitx._agent import models, settings
from logitx._agent.outputs import Outputs
from logitx._agent.room import Room
from logitx._reference import File, Item

from . import files

ITEMS, SIDE = 500, 112


def write_items(folder: Path, kind: str, count: int, side: int) -> list[Item]:
    if kind == "npy":
        folder.mkdir()
        rng = np.random.default_rng(0)
        paths = [folder / f"{number}.npy" for number in range(count)]
        for path in paths:
            np.save(path, rng.random((3, 8, 8), np.float32))
    else:
        paths = files.write_images(folder, count, side, kind)
    listed = (
        File(path.relative_to(folder).as_posix(), hashlib.sha256(path.read_bytes()).hexdigest()) for path in paths
    )
    return [Item(folder, (file,)) for file in listed]


def time_reading(folder: Path, items: list[Item], side: int) -> str:
    files.write_network(folder / "model.onnx", (3, side, side), ("GlobalAveragePool", [], {}), ("Flatten", [], {}))
    (folder / "site.toml").write_text(
        'credentials = "site.json"\nreference = "items"\n[model]\nonnx = "model.onnx"\nclasses = ["a", "b", "c"]\n'
    )
    top = settings.load(folder / "site.toml")
    (exchange,) = top.exchanges
    network = models.load(exchange.model, exchange.preprocess, None)
    results, digest = [], hashlib.sha256()
    with closing(network), closing(Outputs(folder, network, Room(top))) as outputs:
        for turn in ("read", "from saved outputs"):
            began = time.monotonic()
            for start in range(0, len(items), ITEMS):
                outputs.lacking(items[start : start + ITEMS])
                table = outputs.table(items[start : start + ITEMS])
                assert not table.unreadable
                digest.update(table.rows.tobytes())
            results.append(f"{len(items) / (time.monotonic() - began):.0f} a second {turn}")
    return f"{', '.join(results)}; digest of the outputs {digest.hexdigest()[:8]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=["npy", "jpg", "png"])
    parser.add_argument("--items", type=int, default=3000)
    parser.add_argument("--side", type=int, default=224, help="of the images' files")
    args = parser.parse_args()
    for kind in args.kinds:
        with tempfile.TemporaryDirectory() as tmp:
            items = write_items(Path(tmp, "items"), kind, args.items, args.side)
            print(f"{kind}: {time_reading(Path(tmp), items, 8 if kind == 'npy' else SIDE)}", flush=True)


if __name__ == "__main__":
    main()
