"""In which form uploads go to a node. The spool has them packed, which every release takes."""

from __future__ import annotations

import math
import time
import zlib
from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _clock, _rows
from ._frames import PACKED, ROWS, frame, is_intact, with_checksum

if TYPE_CHECKING:
    from ._backlog import Upload

_ROWS_HEADER = "Logitx-Rows"
_FAST_BYTES_PER_S = 250_000
_FAST_FOR_S = 10.0
_LONGER_ON_A_FAST_LINK = 1.05
"""Rows of classes that do not depend on each other are 2.5% longer than packed values, and still cost a node less."""
_REFUSED_FOR_S = 600.0
_SHARE_OF_A_CORE = 0.05
"""The most that making rows may take, over `_SHARE_SPAN_S`. A faster site is held up by its own processor."""
_SHARE_SPAN_S = 2.0
_VALUES_AT_ONCE = 1 << 17
"""These fit a core's cache."""


class Encodings:
    """Shared by every thread that uses one link."""

    def __init__(self) -> None:
        self._asks_for_rows: dict[str, bool] = {}
        self._refused_until: dict[str, float] = {}
        self._fast_until = -math.inf
        self._paid_at = -math.inf
        """When the share will have paid for the rows that were made so far. A lost update only allows a few more."""

    def hear(self, node: str, headers: Mapping[str, str]) -> None:
        """Notes a response to uploads."""
        self._asks_for_rows[node] = _ROWS_HEADER in headers

    def delivered(self, size_bytes: int, took_s: float) -> None:
        if size_bytes >= _FAST_BYTES_PER_S * took_s:
            self._fast_until = _clock.now() + _FAST_FOR_S

    def frames(self, node: str, uploads: Sequence[Upload]) -> list[bytes]:
        """The uploads are of one model. On a slow link none is longer than it is in the spool."""
        now = _clock.now()
        bodies = [(upload.body, PACKED) for upload in uploads]
        is_asked = self._asks_for_rows.get(node) and now >= self._refused_until.get(node, -math.inf)
        if is_asked and self._paid_at < now + _SHARE_SPAN_S:
            began = time.thread_time()
            longest = _LONGER_ON_A_FAST_LINK if now < self._fast_until else 1
            for place, body in _as_rows(uploads):
                if len(body) <= longest * len(uploads[place].body):
                    bodies[place] = body, ROWS
            self._paid_at = max(self._paid_at, now) + (time.thread_time() - began) / _SHARE_OF_A_CORE
        return [
            frame(u.classes, u.shard, u.revision, u.generation, *body) for u, body in zip(uploads, bodies, strict=True)
        ]

    def is_about_rows(self, node: str, sent: bytes, answer: Mapping[str, Any]) -> bool:
        """Whether an answer may refuse only the frame's form, as an earlier release at the node's address would.

        The upload is then to go again, and that node gets packed values for a while.
        """
        if sent[1] != ROWS or answer.get("reason") != "malformed":
            return False
        self._refused_until[node] = _clock.now() + _REFUSED_FOR_S
        return True


def _as_rows(uploads: Sequence[Upload]) -> Iterator[tuple[int, bytes]]:
    """Gives the places and the checksummed bodies of those that are intact."""
    opened = ((place, upload.classes, raw) for place, upload in enumerate(uploads) if (raw := _inflated(upload)))
    for (classes, size), alike in groupby(opened, key=lambda each: (each[1], len(each[2]))):
        places, _, raws = zip(*alike, strict=True)
        joined = np.frombuffer(b"".join(raws), np.int8).reshape(-1, size)
        values = joined[:, classes:].reshape(len(raws), classes, -1) + joined[:, :classes, None]
        terms, at_once = _rows.choose_terms(values), max(_VALUES_AT_ONCE // size, 1)
        for first in range(0, len(places), at_once):
            for place, rows in zip(places[first:], _rows.encode(values[first : first + at_once], terms), strict=False):
                yield place, with_checksum(uploads[place].body[:classes], rows)


def _inflated(upload: Upload) -> bytes | None:
    """The centres and the centred values. A damaged upload goes as it is, since a new checksum would hide that."""
    if not is_intact(upload.body):
        return None
    try:
        raw = zlib.decompress(upload.body[upload.classes : -4], wbits=-15)
    except zlib.error:
        return None
    return raw if 0 < upload.classes < len(raw) and len(raw) % upload.classes == 0 else None
