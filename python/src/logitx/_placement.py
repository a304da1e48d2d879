"""Which nodes hold which shards, in a cluster that has zones. It is only advice: any node gives the same answers."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

LASTS_S = 600.0
"""How long a placement is used. One that is out of date only costs the cluster some work."""
FEWEST_NODES = 4
"""In a smaller cluster every node holds every shard."""


class Placement:
    def __init__(self, answer: Mapping[str, Any] | None = None) -> None:
        zones = answer["zones"] if answer else []
        self._zones: list[list[str]] = [[z["addresses"][i] for i in z["slices"]] for z in zones if z["addresses"]]
        """For each zone, the holder of each of the partitions."""

    def owners(self, shard: int) -> tuple[str, ...]:
        """Shards with the same owners can be stored at the same times."""
        return tuple(zone[shard % len(zone)] for zone in self._zones)

    def holders(self, shard: int, home: str, known: Sequence[str]) -> tuple[str, ...]:
        """The shard's holder in each zone, beginning in that of `home`. A token goes only to `known` addresses."""
        first = next((i for i, zone in enumerate(self._zones) if home in zone), 0)
        holders = (zone[shard % len(zone)] for zone in self._zones[first:] + self._zones[:first])
        return tuple(node for node in holders if node in known)
