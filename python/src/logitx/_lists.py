"""The lists that a reader holds, so that it need ask only for what has changed in them."""

from __future__ import annotations

import threading

from ._version import HeldList

_RECEIPTS_KEPT = 100_000
"""That is under 100 MB with 14 classes."""


class HeldLists:
    """The latest list of the shards that were read most recently. Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._lists: dict[int, HeldList] = {}
        self._receipts = 0

    def get(self, shard: int) -> HeldList:
        """It is the empty list for a shard of which none is held."""
        with self._lock:
            return self._lists.get(shard, HeldList())

    def put(self, shard: int, held: HeldList | None) -> None:
        with self._lock:
            self._forget(shard)
            if held is not None:
                self._lists[shard] = held
                self._receipts += len(held.receipts)
            while self._receipts > _RECEIPTS_KEPT:
                self._forget(next(iter(self._lists)))

    def _forget(self, shard: int) -> None:
        self._receipts -= len(self._lists.pop(shard, HeldList()).receipts)
