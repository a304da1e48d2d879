"""Shards that the cluster does not take for now, while it may take others.

With zones, too many of one shard's owners may have failed. A site at its quota has each shard accepted only now and
then. The oldest upload is always sent first, so without this a single such shard would keep the whole spool waiting.
"""

from __future__ import annotations

import math
from collections.abc import Hashable
from dataclasses import dataclass, field
from itertools import islice

from . import _clock

_FIRST_WAIT_S = 0.25


@dataclass
class _Group:
    """Shards that wait for the same thing."""

    due_at: dict[int, float] = field(default_factory=dict)
    """When each is let go in any case, in the order in which they are to be tried."""
    on_trial: set[int] = field(default_factory=set)
    tried_at: float = field(default_factory=lambda: _clock.now())
    wait_s: float = _FIRST_WAIT_S
    least_wait_s: float = 0.0

    def try_next(self, count: int) -> None:
        for shard in list(islice(self.due_at, count)):
            del self.due_at[shard]
            self.on_trial.add(shard)


class BlockedShards:
    """Their uploads stay in the spool. Now and then one shard of each cause is tried, and two more if it goes."""

    def __init__(self) -> None:
        self._groups: dict[Hashable, _Group] = {}

    def add(self, shard: int, cause: Hashable, *, least_wait_s: float = 0.0, longest_wait_s: float = math.inf) -> None:
        group = self._groups.setdefault(cause, _Group())
        group.on_trial.discard(shard)
        group.due_at[shard] = _clock.now() + max(longest_wait_s, least_wait_s)
        group.least_wait_s = least_wait_s

    def answered(self, shard: int) -> None:
        """Notes a receipt or a final refusal."""
        for cause, group in list(self._groups.items()):
            group.due_at.pop(shard, None)
            if shard in group.on_trial:
                group.on_trial.remove(shard)
                group.try_next(2)
            if not group.due_at:
                del self._groups[cause]

    def held_back(self, longest_wait_s: float) -> list[int]:
        """The shards not to send now. The wait between trials doubles, up to `longest_wait_s`."""
        now = _clock.now()
        for group in self._groups.values():
            group.due_at = {shard: due_at for shard, due_at in group.due_at.items() if due_at > now}
            if now - group.tried_at >= max(min(group.wait_s, longest_wait_s), group.least_wait_s):
                group.try_next(1)
                group.tried_at = now
                group.wait_s = min(2 * group.wait_s, longest_wait_s)
        return [shard for group in self._groups.values() for shard in group.due_at]
