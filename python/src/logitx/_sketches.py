"""Fetching labels of which few have changed, as in "Sketches" in docs/reference/api.md."""

from __future__ import annotations

import hashlib
import math
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from ._exchange import Exchange, Shard
from ._frames import pack, unpack
from ._values import Values
from ._version import COMPACT, SKETCHED, classes_in, labels_in, with_compact_labels

_TABLES = 3
_DIGEST_BYTES = 8
_BYTES_PER_CELL = 3 * _TABLES
_CELLS_PER_CHANGE = 0.5
"""Decoding needs 0.41. The rest is for shards that have changed more than the last ones."""
_SPARE_CELLS = 6
_WORTHWHILE = 0.7
"""How large a sketch may be, beside the labels. The first is so large."""
_TRIES = 2
"""After so many requests in a row of which no sketch could be decoded, the rest are fetched whole."""
_MOST_PASSES = 50
_SHARDS_AT_ONCE = 16
_VALUES_AT_ONCE = 2**20

Words = NDArray[np.uint32]


def fetch(
    exchange: Exchange,
    shards: Sequence[Shard],
    stride: int,
    held: Callable[[Sequence[int]], dict[int, bytes]],
    ask: Callable[[Sequence[Shard], int], list[bytes]],
) -> Iterator[list[bytes]]:
    """Yields the newest versions of those shards that have changed little from the `held` ones. It leaves the others.

    `ask` gets sketches of so many cells. A node that knows none answers with whole labels.
    """
    items, classes = exchange.items_per_shard, len(exchange.classes)
    expected, start, size, failures = math.inf, 0, 1, 0
    while failures < _TRIES and (some := shards[start : start + size]):
        kept = held(some)
        before = {shard: labels for shard, form, labels in map(labels_in, kept.values()) if form == COMPACT}
        whole_bytes = min(items * classes, max(map(len, before.values()), default=0))
        cells = int(min(_SPARE_CELLS + _CELLS_PER_CHANGE * expected, _WORTHWHILE * whole_bytes / _BYTES_PER_CELL))
        if cells < _SPARE_CELLS:
            return
        found, changes = [], list[int]()
        for version in ask([shard for shard in some if shard in before], cells):
            shard, form, sketch = labels_in(version)
            if form != SKETCHED:
                found.append(version)
                continue
            if classes_in(version) != classes_in(kept[shard]):
                continue
            old = unpack(before[shard], classes_in(version), items)
            if (new := decode(sketch, old)) is not None:
                found.append(with_compact_labels(version, pack(new, stride)))
            changes.append(_TABLES * cells if new is None else int(np.count_nonzero(new != old)))
        yield found
        expected = max(changes, default=math.inf) if found else math.inf
        failures = 0 if found else failures + 1
        start += size
        size = min(2 * size, _SHARDS_AT_ONCE, _VALUES_AT_ONCE // (items * classes)) if found else 1


def decode(sketch: bytes, old: Values) -> Values | None:
    """The values of which this is the sketch, or None if too many differ from the old ones."""
    scrambled, keys, inverses = _constants(old.size)
    # The sums have 24 bits. They are kept in the upper part of 32, where they wrap by themselves.
    sent = np.frombuffer(sketch, np.uint8, offset=_DIGEST_BYTES).reshape(_TABLES, -1, 3)
    left = np.pad(sent, ((0, 0), (0, 0), (1, 0))).view("<u4")[:, :, 0]
    tables = list(zip(left, scrambled % left.shape[1], strict=True))
    values = np.zeros(old.size, np.int32)

    def take_out(where: NDArray[np.intp], amounts: NDArray[np.int32]) -> None:
        values[where] += amounts
        for sums, cells in tables:
            np.subtract.at(sums, cells[where], amounts.view(np.uint32) * keys[where] << 8)

    take_out(np.arange(old.size), old.ravel().astype(np.int32))
    most = 1  # small differences are the likeliest, and the fewer are allowed, the fewer fit by chance
    for _ in range(_MOST_PASSES):
        before = left.copy()
        for sums, cells in tables:
            # A cell in which one value differs holds that difference times the value's key.
            amounts = (sums[cells] * inverses).view(np.int32) >> 8
            alone = np.flatnonzero((amounts != 0) & (amounts >= -most) & (amounts <= most))
            # Some values fit by chance. One that really differs has left a trace in all of its cells.
            alone = alone[np.all([others[places[alone]] for others, places in tables], axis=0)]
            take_out(alone, amounts[alone])
        if not left.any():
            break
        if np.array_equal(left, before):
            most = min(4 * most, 255)
    new = values.astype(np.int8).reshape(old.shape)
    return new if hashlib.sha256(new.tobytes()).digest().startswith(sketch[:_DIGEST_BYTES]) else None


@lru_cache(maxsize=4)
def _constants(values: int) -> tuple[Words, Words, Words]:
    """For each value: a number for each table, its key, and the key's inverse modulo 2**32."""
    z = np.arange(1, values * (_TABLES + 1) + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ z >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    scrambled = (z ^ z >> np.uint64(31)).astype(np.uint32).reshape(values, -1).T
    keys = inverses = scrambled[_TABLES] | np.uint32(1)
    for _ in range(4):  # each of Newton's steps doubles the three bits that are right at first
        inverses = inverses * (np.uint32(2) - keys * inverses)
    return scrambled[:_TABLES], keys, inverses
