"""Shards that the cluster cannot store for now, while it can store others.

That happens only in a cluster with zones, when too many of one shard's owners have failed. The oldest upload
is always sent first, so without this a single blocked shard would keep the whole spool waiting.
"""

from __future__ import annotations

import time

_FIRST_WAIT_S = 0.25


class BlockedShards:
    """Their uploads stay in the spool. Now and then one shard is tried again, and if that works, all are."""

    def __init__(self) -> None:
        self._shards: dict[int, None] = {}
        """In the order in which they are to be tried."""
        self._trial: int | None = None
        self._tried_at = 0.0
        self._wait_s = _FIRST_WAIT_S

    def add(self, shard: int) -> None:
        if not self._shards and self._trial is None:
            self._tried_at = time.monotonic()
        self._shards[shard] = None

    def answered(self, shard: int) -> None:
        """Notes a receipt or a final refusal."""
        if shard == self._trial:
            self._clear()

    def held_back(self, longest_wait_s: float) -> list[int]:
        """The shards not to send now. The wait between trials doubles, up to `longest_wait_s`."""
        now = time.monotonic()
        if now - self._tried_at >= min(self._wait_s, longest_wait_s):
            if self._trial is not None and self._trial not in self._shards:
                self._clear()  # it was not refused again
            elif self._shards:
                self._trial = next(iter(self._shards))
                del self._shards[self._trial]
                self._tried_at = now
                self._wait_s = min(2 * self._wait_s, longest_wait_s)
        return list(self._shards)

    def _clear(self) -> None:
        self._shards.clear()
        self._trial = None
        self._wait_s = _FIRST_WAIT_S
