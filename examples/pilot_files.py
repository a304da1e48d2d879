"""Makes up all the files that docs/guides/pilot.md needs, so that an operator can rehearse it on one machine.

    python pilot_files.py FOLDER

A film is noise, with a bright spot for a nodule and a bright base for an effusion. Nodules are faint in children.
"""

import argparse
import csv
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper, numpy_helper
from PIL import Image

SIDE = 64
REFERENCE_FILMS, VALIDATION_FILMS = 2000, 800
CLASSES = ["nodule", "effusion"]
SITES = [
    ("general", "hospital", "north", 300),
    ("district", "hospital", "south", 300),
    ("university", "hospital", "south", 300),
    ("clinic-7", "clinic", "north", 40),
]
"""The name, kind, region and number of cases of each."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="an empty folder to write to")
    folder: Path = parser.parse_args().folder
    if any((folder / name).exists() for name in ("reference", "labels.csv", "sites.csv", "backbone.onnx", "sites")):
        parser.error(f"{folder} has files of a pilot already, and they would be replaced")
    rng = np.random.default_rng(0)
    write_films(folder, "reference/items", REFERENCE_FILMS, rng)
    validation = write_films(folder / "reference", "validation", VALIDATION_FILMS, rng)
    write_table(folder / "labels.csv", ["file", *CLASSES, "age"], validation)
    write_table(folder / "sites.csv", ["name", "kind", "region"], (site[:3] for site in SITES))
    for name, _, _, count in SITES:
        home = folder / "sites" / name
        cases = write_films(home, "images", count, rng)
        write_table(home / "cases.csv", ["file", *CLASSES, "patient"], ([*row[:3], n] for n, row in enumerate(cases)))
        Image.fromarray(film(rng, nodule=True, effusion=False, age=60)).save(home / "patient.png")
    write_backbone(folder / "backbone.onnx")


def spot(row: float, column: float, side: int, radius: float) -> NDArray[np.float64]:
    rows, columns = np.ogrid[:side, :side]
    return np.asarray(np.exp(-((rows - row) ** 2 + (columns - column) ** 2) / (2 * radius**2)))


def film(rng: np.random.Generator, *, nodule: bool, effusion: bool, age: int) -> NDArray[np.uint8]:
    pixels = rng.normal(100, 25, (SIDE, SIDE))
    pixels += nodule * (18 if age < 18 else 42) * spot(rng.uniform(10, 40), rng.uniform(10, 54), SIDE, 2)
    pixels[-8:] += rng.normal(12 * effusion, 5)
    return np.asarray(pixels.clip(0, 255), np.uint8)


def write_films(root: Path, folder: str, count: int, rng: np.random.Generator) -> list[list[object]]:
    """Gives a row for each: its path below `root`, its labels and the patient's age."""
    (root / folder).mkdir(parents=True)
    rows: list[list[object]] = []
    for number in range(count):
        path, age = f"{folder}/{number:04}.png", int(rng.integers(1, 90))
        nodule, effusion = (rng.random(2) < 0.3).tolist()
        Image.fromarray(film(rng, nodule=nodule, effusion=effusion, age=age)).save(root / path)
        rows.append([path, int(nodule), int(effusion), age])
    return rows


def write_table(file: Path, headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with file.open("w", newline="") as table:
        csv.writer(table).writerows([headings, *rows])


def write_backbone(file: Path) -> None:
    """Its features are the brightness of each band of the film, and its brightest spot of each of three sizes."""
    spots = np.stack([spot(6, 6, 13, radius) for radius in (1, 2, 3)])[:, None]
    spots -= spots.mean(axis=(2, 3), keepdims=True)
    nodes = [
        helper.make_node("Conv", ["images", "spots"], ["matches"]),
        helper.make_node("GlobalMaxPool", ["matches"], ["best"]),
        helper.make_node("AveragePool", ["images"], ["bands"], kernel_shape=[8, SIDE], strides=[8, SIDE]),
        helper.make_node("Flatten", ["best"], ["first"]),
        helper.make_node("Flatten", ["bands"], ["second"]),
        helper.make_node("Concat", ["first", "second"], ["features"], axis=1),
    ]
    graph = helper.make_graph(
        nodes,
        "backbone",
        [helper.make_tensor_value_info("images", onnx.TensorProto.FLOAT, [None, 1, SIDE, SIDE])],
        [helper.make_tensor_value_info("features", onnx.TensorProto.FLOAT, [None, len(spots) + SIDE // 8])],
        [numpy_helper.from_array(spots.astype(np.float32), "spots")],
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8), file)


if __name__ == "__main__":
    main()
