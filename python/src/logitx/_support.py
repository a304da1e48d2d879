"""Who stands behind each class of a version, and its binary form."""

from __future__ import annotations

import zlib
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from ._errors import LogitxError

COUNTED = ("voices", "hospitals", "clinics")
SHARDS_AT_ONCE = 256
"""With the long numbers that versions have after a restore, their path stays within the 8 kB that gateways allow."""

_NUMBER_BYTES = 8
_MOST_CLASSES = 1024

Counts = NDArray[np.int64]


def path_of(shards: Sequence[int], numbers: Mapping[int, int] | None) -> str:
    path = f"/support?shards={','.join(map(str, shards))}"
    return path if numbers is None else f"{path}&versions={','.join(str(numbers[shard]) for shard in shards)}"


def split(answer: bytes, shards: Sequence[int]) -> dict[int, bytes]:
    """The counts of those shards for which the answer has a version."""
    most = _NUMBER_BYTES + len(COUNTED) * _MOST_CLASSES
    try:
        plain = zlib.decompressobj().decompress(answer, most * len(shards) + 1)
    except zlib.error as error:
        raise LogitxError(f"cannot read the support of {len(shards)} shards: {error}") from error
    size, rest = divmod(len(plain), len(shards))
    if rest or size <= _NUMBER_BYTES or (size - _NUMBER_BYTES) % len(COUNTED):
        raise LogitxError(f"cannot read the support of {len(shards)} shards: it has {len(plain)} bytes")
    parts = {shard: plain[i * size : (i + 1) * size] for i, shard in enumerate(shards)}
    return {shard: part[_NUMBER_BYTES:] for shard, part in parts.items() if any(part[:_NUMBER_BYTES])}


def classes_in(counts: bytes) -> int:
    return len(counts) // len(COUNTED)


def counts_of(found: Mapping[int, bytes], shards: Sequence[int], classes: int) -> Counts:
    """Shards x classes x `COUNTED`, with 0 for a shard or a class that was not found."""
    size = len(COUNTED) * classes
    joined = np.frombuffer(b"".join(found.get(shard, b"")[:size].ljust(size, b"\0") for shard in shards), np.uint8)
    return joined.reshape(len(shards), classes, len(COUNTED)).astype(np.int64)
