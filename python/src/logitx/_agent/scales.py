"""Arrays and records in other units than the rest. A single one in microvolts can flatten all that a head learns."""

from __future__ import annotations

import dataclasses
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from . import items, records
from .models import Network
from .outputs import Table

_FAR = 4
"""How many times further than usual features must lie from the rest, for their item to be looked at."""


def without_odd_cases(table: Table, paths: Sequence[Path], backbone: Network) -> Table:
    """Counts those as unreadable that vary far more or less than most."""
    return _without_odd(table, paths, backbone, table.readable, least=1 / items.GROSS_RATIO)


def without_odd_items(table: Table, paths: Sequence[Path], backbone: Network) -> Table:
    """Reference items are too many to read in each round. Only one whose features stand out can do harm."""
    rows = table.readable
    if not rows:
        return table
    features = table.rows[rows].astype(np.float64)
    distances = np.linalg.norm(features - np.median(table.rows[items.sample(rows)], axis=0), axis=1)
    far = np.compress(distances > _FAR * np.median(distances), rows)
    return _without_odd(table, paths, backbone, far.tolist(), least=0)


def _without_odd(table: Table, paths: Sequence[Path], backbone: Network, rows: Iterable[int], least: float) -> Table:
    """An image is left alone, since it is always read as 0..1."""
    tried = {row: paths[row] for row in rows if paths[row].suffix.lower() == ".npy" or records.is_record(paths[row])}
    if not tried:
        return table
    others = items.spreads(items.sample([paths[row] for row in table.readable]), backbone.preprocess_for)
    if not (usual := float(np.median([*others.values()] or 0))):
        return table
    spreads = items.spreads([*tried.values()], backbone.preprocess_for)
    odd = {
        row: f"{path} varies by {spreads[path]:.3g}, and most others by {usual:.3g}, so it seems to be in other units"
        for row, path in tried.items()
        if path in spreads and not least <= spreads[path] / usual < items.GROSS_RATIO
    }
    features = table.rows.copy()
    features[list(odd)] = 0
    return dataclasses.replace(table, rows=features, unreadable=table.unreadable | odd)
