"""Arrays and records in other units than the rest. A single one in microvolts can flatten all that a head learns."""

from __future__ import annotations

import dataclasses
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from . import items, records
from .cases import Case, labels_of
from .models import Network
from .outputs import Table

_FAINTEST = 1 / 50
"""A small signal cannot outweigh the others, and may be a finding, as asystole is."""
_FAR = 4
"""How many times further than usual features must lie from the rest, for their item to be looked at."""


def without_odd_cases(table: Table, cases: Sequence[Case], backbone: Network) -> Table:
    """Counts those as unreadable that vary far more than most, or far less if that is not how some class shows."""
    paths = [case.path for case in cases]
    ratios = _ratios(table, paths, backbone, table.readable)
    is_unusual = np.zeros(len(cases), bool)
    is_unusual[[row for row, ratio in ratios.items() if not 1 / items.GROSS_RATIO < ratio < items.GROSS_RATIO]] = True
    has = labels_of(list(cases)) == 1
    is_explained = has[:, 2 * has[is_unusual].sum(axis=0) > has.sum(axis=0)].any(axis=1)
    odd = {
        row: ratio
        for row, ratio in ratios.items()
        if ratio >= items.GROSS_RATIO or (ratio < _FAINTEST and not is_explained[row])
    }
    return _without(table, paths, odd)


def without_odd_items(table: Table, paths: Sequence[Path], backbone: Network) -> Table:
    """Reference items are too many to read in each round. Only one whose features stand out can do harm."""
    rows = table.readable
    if not rows:
        return table
    features = table.rows[rows].astype(np.float64)
    distances = np.linalg.norm(features - np.median(table.rows[items.sample(rows)], axis=0), axis=1)
    far = np.compress(distances > _FAR * np.median(distances), rows)
    ratios = _ratios(table, paths, backbone, far.tolist())
    return _without(table, paths, {row: ratio for row, ratio in ratios.items() if ratio >= items.GROSS_RATIO})


def _ratios(table: Table, paths: Sequence[Path], backbone: Network, rows: Iterable[int]) -> dict[int, float]:
    """How many times more than most each of these varies. An image is left alone, since it is always read as 0..1."""
    tried = {row: paths[row] for row in rows if paths[row].suffix.lower() == ".npy" or records.is_record(paths[row])}
    if not tried:
        return {}
    others = items.spreads(items.sample([paths[row] for row in table.readable]), backbone.preprocess_for)
    if not (usual := float(np.median([*others.values()] or 0))):
        return {}
    spreads = items.spreads([*tried.values()], backbone.preprocess_for)
    return {row: spreads[path] / usual for row, path in tried.items() if path in spreads}


def _without(table: Table, paths: Sequence[Path], ratios: dict[int, float]) -> Table:
    if not ratios:
        return table
    odd = {
        row: f"{paths[row]} varies {ratio:.3g} times as much as most others, so it seems to be "
        + ("in other units" if ratio else "blank")
        for row, ratio in ratios.items()
    }
    features = table.rows.copy()
    features[list(odd)] = 0
    return dataclasses.replace(table, rows=features, unreadable=table.unreadable | odd)
