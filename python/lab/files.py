"""Real files for the site agent to work on: images, ECG records, tables of cases and ONNX backbones."""

from __future__ import annotations

import csv
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import pydicom
import wfdb
from numpy.typing import NDArray
from PIL import Image

Array = NDArray[Any]

ECG_CLASSES = ("fast", "inverted_t", "wide")
ECG_LEADS = ("I", "II")
_DISTINCT_IMAGES = 100


def write_png(path: Path, image: Array) -> Path:
    """`image` is within 0..1."""
    path.parent.mkdir(parents=True, exist_ok=True)
    Image.fromarray(np.rint(image * 255).astype(np.uint8)).save(path)
    return path


def write_images(folder: Path, count: int, side: int, suffix: str = "jpg") -> list[Path]:
    """Smooth shapes with grain, as in a radiograph. Most of the files are links to the first few."""
    rng, paths = np.random.default_rng(0), [folder / f"{n // 1000:04}/{n:07}.{suffix}" for n in range(count)]
    for number, path in enumerate(paths):
        if number % 1000 == 0:
            path.parent.mkdir(parents=True)
        if number >= _DISTINCT_IMAGES:
            os.link(paths[number % _DISTINCT_IMAGES], path)
            continue
        shapes = Image.fromarray(rng.integers(20, 236, (8, 8), np.uint8)).resize((side, side))
        pixels = np.asarray(shapes) + rng.normal(0, 4, (side, side))
        Image.fromarray(pixels.clip(0, 255).astype(np.uint8)).save(path)
    return paths


def write_dicom(path: Path, image: Array, *, inverted: bool = True, **tags: object) -> Path:
    """Stores 12 bits, and by default with white as 0, as many X-ray machines do."""
    path.parent.mkdir(parents=True, exist_ok=True)
    dataset = pydicom.Dataset()
    dataset.SOPClassUID = pydicom.uid.SecondaryCaptureImageStorage
    dataset.SOPInstanceUID = pydicom.uid.generate_uid(entropy_srcs=[path.name])
    stored = np.rint((1 - image if inverted else image) * 4095).astype(np.uint16)
    dataset.set_pixel_data(stored, "MONOCHROME1" if inverted else "MONOCHROME2", 12, generate_instance_uid=False)
    for name, value in tags.items():
        setattr(dataset, name, value)
    dataset.save_as(path, enforce_file_format=True)
    return path


def write_ecg(path: Path, labels: Array, rng: np.random.Generator, rate_hz: int = 100) -> Path:
    """Writes four seconds of a made-up heart that has each of `ECG_CLASSES` where `labels` is 1."""
    fast, inverted, wide = labels
    time_s = np.arange(4 * rate_hz) / rate_hz
    beat_s = rng.normal(0.62 if fast else 0.85, 0.08)
    since_s = (time_s + rng.uniform(0, beat_s)) % beat_s

    def wave(at_s: float, width_s: float) -> Array:
        return np.asarray(np.exp(-(((since_s - at_s) / width_s) ** 2)))

    heart = wave(0.1, rng.normal(0.034 if wide else 0.022, 0.003)) + rng.normal(
        -0.12 if inverted else 0.2, 0.08
    ) * wave(0.32, 0.06)
    leads = np.outer(heart, rng.normal([0.7, 1.0], 0.15)) + rng.normal(0, 0.08, (len(time_s), 2))
    path.parent.mkdir(parents=True, exist_ok=True)
    wfdb.wrsamp(path.stem, rate_hz, ["mV"] * 2, list(ECG_LEADS), leads, fmt=["16"] * 2, write_dir=str(path.parent))
    return path


def write_cases(file: Path, paths: Sequence[Path], classes: Sequence[str], labels: Array) -> None:
    with file.open("w", newline="") as out:
        rows = ([path.relative_to(file.parent), *row] for path, row in zip(paths, labels.tolist(), strict=True))
        csv.writer(out).writerows([["file", *classes], *rows])


def write_network(path: Path, shape: Sequence[int], *layers: tuple[str, list[Array], dict[str, Any]]) -> Path:
    """Each layer is an ONNX operator, its weights and its attributes. `shape` is that of one item."""
    nodes, weights, source = [], [], "items"
    for number, (operator, arrays, attributes) in enumerate(layers):
        names = [f"weights{number}_{i}" for i in range(len(arrays))]
        weights += [onnx.numpy_helper.from_array(a.astype(np.float32), n) for a, n in zip(arrays, names, strict=True)]
        nodes.append(onnx.helper.make_node(operator, [source, *names], [f"layer{number}"], **attributes))
        source = f"layer{number}"
    given = onnx.helper.make_tensor_value_info("items", onnx.TensorProto.FLOAT, ["batch", *shape])
    made = onnx.helper.make_tensor_value_info(source, onnx.TensorProto.FLOAT, None)
    graph = onnx.helper.make_graph(nodes, path.stem, [given], [made], weights)
    path.parent.mkdir(parents=True, exist_ok=True)
    onnx.save(onnx.helper.make_model(graph, opset_imports=[onnx.helper.make_opsetid("", 17)], ir_version=8), path)
    return path


def write_backbone(path: Path, design: str, seed: int = 0) -> Path:
    """Random features, which need no download. The designs differ in their input as well as their layers."""
    rng = np.random.default_rng(seed)
    relu: tuple[str, list[Array], dict[str, Any]] = ("Relu", [], {})
    if design == "convolution":
        filters = ("Conv", [rng.normal(size=(24, 1, 5, 5)) / 5], {"pads": [2] * 4})
        return write_network(
            path, (1, 16, 16), filters, relu, ("AveragePool", [], {"kernel_shape": [4, 4], "strides": [4, 4]})
        )
    if design == "colour":
        filters = ("Conv", [rng.normal(size=(12, 3, 6, 6)) / 10], {"strides": [3, 3], "pads": [2] * 4})
        pool = ("MaxPool", list[Array](), {"kernel_shape": [2, 2], "strides": [2, 2]})
        return write_network(path, (24, 24, 3), ("Transpose", [], {"perm": [0, 3, 1, 2]}), filters, relu, pool)
    if design == "dense":
        return write_network(
            path, (1, 8, 8), ("Flatten", [], {}), ("MatMul", [rng.normal(size=(64, 200)) / 8], {}), relu
        )
    assert design == "signal"
    smooth = rng.normal(size=(96, 2, 48)).cumsum(axis=2)
    bias = rng.normal(size=96) * 2
    filters = ("Conv", [(smooth - smooth.mean(axis=2, keepdims=True)) / 3, bias], {})
    return write_network(path, (2, 400), filters, relu, ("GlobalAveragePool", [], {}))
