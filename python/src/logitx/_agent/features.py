"""The features that an operator publishes: what one backbone gives for each reference item, in a byte a number.

Every file is named by its digest, and the exchange pins that of the index. The index says how the features were made,
and names those of each part of the manifest by the part's own digest. So no restore or append can give them to other
items.
"""

from __future__ import annotations

import dataclasses
import json
import struct
from collections.abc import Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np

from .._reference import FOLDER as MANIFEST_FOLDER
from .._reference import File
from .._values import Doubles, Floats
from . import stand_ins, stated
from .models import Network
from .outputs import Table
from .problems import ProblemError

NAME = "features"
"""That of their folder, both among the archives and in the manifest's."""
FORMAT = 2
PLAIN_FORMAT = 1
"""That of an index none of whose parts has exact values."""
_HEADER = struct.Struct("<II")
_HIGHEST = 255
_EXACT = np.dtype([("row", "<u4"), ("column", "<u4"), ("value", "<f4")])
_TAIL = 20
"""One in so many of a feature's values, at each end, has no say in its usual range."""
_RANGES_BEYOND = 3
_PROBED = 64
_MOST_DEVIATION = 0.05
"""Between two computers, as a share of a feature's spread among the items."""


def folder_in(reference: Path) -> Path:
    return reference / MANIFEST_FOLDER / NAME


def file_of(digest: str) -> File:
    return File(digest, digest)


def recipe_of(backbone: Network) -> dict[str, Any]:
    """All that the features depend on. `bits` is left out, since it is of a site's own scanner."""
    steps = {key: value for key, value in dataclasses.asdict(backbone.preprocess).items() if key != "bits"}
    return {"backbone": backbone.files_digest, "output": backbone.output_name, "preprocess": steps}


def encode(table: Table) -> bytes:
    """After the counts come a byte for each item that is 1 if it is readable, and each feature's lowest value and step.

    Then come each feature's steps above that value, for one item after another. The rest has the exact values that lie
    far outside a feature's usual range, since they would leave the other items only a few steps.
    """
    is_readable = np.isin(np.arange(len(table.rows)), table.readable)
    rows = table.rows.astype(np.float64)
    low, high = np.array([_range_of(column) for column in rows[is_readable].T]).T
    step = ((high - low) / _HIGHEST).astype("<f4")
    places = np.nonzero(((rows < low) | (rows > high)) & is_readable[:, None])
    exact = np.array(list(zip(*places, rows[places], strict=True)), _EXACT)
    codes = np.rint((rows - low) / np.where(step, step, 1)).clip(0, _HIGHEST) * is_readable[:, None]
    arrays = is_readable, low.astype("<f4"), step, codes.T.astype(np.uint8), exact
    return _HEADER.pack(*rows.shape) + b"".join(array.tobytes() for array in arrays)


def _range_of(feature: Doubles) -> tuple[float, float]:
    """Each value counts once, since a feature may be 0 for most items."""
    values = np.unique(feature)
    low, high = values[len(values) // _TAIL], values[-1 - len(values) // _TAIL]
    margin = _RANGES_BEYOND * (high - low)
    usual = values[(values >= low - margin) & (values <= high + margin)]
    return usual[0], usual[-1]


def has_exact_values(content: bytes) -> bool:
    count, width = _HEADER.unpack_from(content)
    return bool(len(content) > _HEADER.size + count + (8 + count) * width)


def probe_of(backbone: Network, paths: Sequence[Path], table: Table) -> dict[str, Any]:
    """What the backbone gives for these stand-ins in some features, and how much those vary in the table."""
    low, high = np.quantile(table.rows[table.readable], [0.16, 0.84], axis=0)
    varying = np.flatnonzero(high > low)
    columns = varying[:: len(varying) // _PROBED + 1]
    values = np.array(backbone.run(paths))[:, columns]
    written = [[float(f"{value:.7g}") for value in row] for row in ((high - low)[columns] / 2, *values)]
    return {"columns": columns.tolist(), "spreads": written[0], "values": written[1:]}


def deviates(given: Floats, wanted: Floats, spreads: Floats) -> bool:
    """Whether two computers' features differ by more than a head could bear."""
    allowed = _MOST_DEVIATION * spreads + 1e-5 * np.abs(wanted) + np.finfo(np.float32).tiny
    return bool(wanted.size and np.mean(np.minimum(np.abs(given - wanted) / allowed, 1e3) ** 2) > 1)


def decode(content: bytes, subject: str) -> Table:
    count, width = _HEADER.unpack_from(content)
    is_readable = np.frombuffer(content, np.bool_, count, _HEADER.size)
    low, step = np.frombuffer(content, "<f4", 2 * width, _HEADER.size + count).reshape(2, width)
    start = _HEADER.size + count + 8 * width
    codes = np.frombuffer(content, np.uint8, width * count, start).reshape(width, count)
    rows = np.ascontiguousarray(np.where(is_readable[:, None], low + step * codes.T, 0), np.float32)
    exact = np.frombuffer(content[start + codes.size :], _EXACT)
    rows[exact["row"], exact["column"]] = exact["value"]
    left_out = np.flatnonzero(~is_readable).tolist()
    unreadable = {row: f"the operator has no features for row {row} of {subject}" for row in left_out}
    return Table(rows, unreadable, steps=step)


class Features:
    """Those that one index names, as far as they are in the folder."""

    def __init__(self, folder: Path, digest: str) -> None:
        """Raises `ManifestError` if the index is missing or damaged."""
        self.folder, self.digest = folder, digest
        try:
            self._index: Mapping[str, Any] = json.loads(file_of(digest).read(folder))
            is_known = self._index["format"] in (PLAIN_FORMAT, FORMAT)
        except (ValueError, KeyError, TypeError):
            is_known = False
        if not is_known:
            raise ProblemError("The operator's features are in a form that this release does not know.")
        self.width = int(self._index["width"])

    def misfit(self, backbone: Network) -> str:
        """Says why they are not what this backbone would give, and is empty if they are."""
        theirs, ours = self._index["recipe"], recipe_of(backbone)
        if theirs["backbone"] != ours["backbone"]:
            why = (
                f"of another backbone, whose SHA-256 begins {theirs['backbone'][:12]}. "
                f"That of {backbone.settings.file} begins {ours['backbone'][:12]}"
            )
        elif theirs["output"] != ours["output"]:
            why = f"of the output {theirs['output']!r:.80}, which is not the one under [model]"
        elif step := stated.differing_step(theirs["preprocess"], ours["preprocess"]):
            value = theirs["preprocess"].get(step)
            setting = f"no {step}" if value is None else f"{step} = {json.dumps(value):.400}"
            why = f"made with {setting}, which is not what [preprocess] has"
        elif "probe" not in self._index:  # release 0.4 published none
            if not backbone.is_quantised:
                return ""
            why = "of a backbone that computes in integers, and must be packed again to show that they hold here"
        elif self._differ_here(backbone):
            why = f"not what {backbone.settings.file} gives on this computer"
        else:
            return ""
        return f"The operator's features are refused, because they are {why}."

    def _differ_here(self, backbone: Network) -> bool:
        probe, rows = self._index["probe"], backbone.run(self.stand_ins)
        if not all(isinstance(row, np.ndarray) and len(row) == self.width for row in rows):
            return True
        return deviates(np.array(rows)[:, probe["columns"]], np.array(probe["values"]), np.array(probe["spreads"]))

    def file_for(self, part: File) -> File | None:
        digest = self._index["parts"].get(part.digest)
        return file_of(digest) if digest else None

    def holds(self, part: File) -> bool:
        """The file is checked when it is read."""
        file = self.file_for(part)
        return file is not None and file.path(self.folder).exists()

    def table(self, part: File, subject: str) -> Table:
        """Raises `ManifestError` if the file is missing or damaged."""
        file = self.file_for(part)
        assert file
        return decode(file.read(self.folder), subject)

    @cached_property
    def stand_ins(self) -> list[Path]:
        outlines = enumerate(self._index["outlines"])
        return [stand_ins.write(outline, self.folder / f"stand-in-{n}") for n, outline in outlines]
