"""Made-up items, for a site that has the features of the reference items and not their files.

The agent holds a site's files against the reference items, and tries each model on some. For that it needs only their
kind, shape and range of values, and a record's leads and rate. The operator publishes those as an *outline*.
"""

from __future__ import annotations

import dataclasses
import io
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from .. import _disk as disk
from . import items, leads, records
from .problems import need
from .settings import Preprocess

_LEVELS = 32
_UNITS_PER_RANGE = 30_000


def outline_of(path: Path, preprocess: Preprocess) -> dict[str, Any]:
    """`levels` has a few of the item's pixels or samples, from the lowest to the highest, for each channel."""
    outline: dict[str, Any] = {"kind": "image" if items.is_image(path) else "array"}
    array = items.read(path, dataclasses.replace(preprocess, channels_last=False))
    if records.is_record(path):
        names, rate_hz = records.form_of(path, preprocess.leads) or ((), 0)
        chosen = [name.partition(leads.OR)[0] for name in preprocess.leads or ()]
        outline = {"kind": "record", "leads": chosen or names, "rate_hz": preprocess.rate_hz or rate_hz}
    columns = array.reshape(1 if outline["kind"] == "array" else len(array), -1)
    order = np.argsort(columns.sum(axis=0), kind="stable")
    middles = ((np.arange(_LEVELS) + 0.5) * len(order) / _LEVELS).astype(int)
    levels = columns[:, order[[0, *middles, -1]]]
    return {**outline, "shape": array.shape, "levels": [[float(f"{value:.4g}") for value in row] for row in levels]}


def write(outline: Mapping[str, Any], stem: Path) -> Path:
    """Makes an item with that outline, unless it is there, and gives its file."""
    levels, shape = np.array(outline["levels"], np.float32), outline["shape"]
    count = int(np.prod(shape)) // len(levels)
    places = 1 + np.arange(count) * _LEVELS // count
    places[0], places[-1] = 0, -1
    array = levels[:, places].reshape(shape)
    content = io.BytesIO()
    if outline["kind"] == "record":
        return _write_record(array, outline["leads"], outline["rate_hz"], stem)
    if outline["kind"] == "array":
        np.save(content, array)
        return _put(stem.with_suffix(".npy"), content.getvalue())
    pixels = np.rint(255 * array.clip(0, 1)).astype(np.uint8)
    picture = np.moveaxis(pixels, 0, -1) if len(pixels) == 3 else pixels[0]
    need("PIL.Image", "images", "Learning from features").fromarray(picture).save(content, "PNG")
    return _put(stem, content.getvalue())


def _write_record(signal: Any, names: list[str], rate_hz: float, stem: Path) -> Path:
    gain = _UNITS_PER_RANGE / (float(np.abs(signal).max()) or 1)
    stored = np.rint(signal * gain).astype("<i2")
    lines = [f"{stem.name} {len(stored)} {rate_hz:.12g} {stored.shape[1]}"]
    for name, lead in zip(names, stored, strict=True):
        lines.append(f"{stem.name}.dat 16 {gain:f}(0)/mV 16 0 {lead[0]} {lead.sum(dtype=np.int16)} 0 {name}".rstrip())
    _put(stem.with_suffix(".dat"), stored.T.tobytes())
    return _put(stem.with_suffix(".hea"), "".join(f"{line}\n" for line in lines).encode())


def _put(file: Path, content: bytes) -> Path:
    if not file.exists() or file.read_bytes() != content:
        disk.replace(file, content, lambda unfinished: unfinished.chmod(0o644))
    return file
