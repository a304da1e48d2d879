"""Which node a link uses."""

from __future__ import annotations

import math
import threading

from . import _clock
from ._addresses import Addresses
from ._pace import chance

_ADVICE_S = 4.0
"""How long a node is believed that has said that it is slow, unless it says otherwise."""
_SILENT_S = 15.0
"""How long a node that has let another answer first counts as slow, unless it answers after all."""
_FIRST_AWAY_S, _LONGEST_AWAY_S = 4.0, 16.0
"""How long to stay away before looking whether the home node is well again. Each look costs a handshake."""
_FEWEST_WITH_ZONES = 6
"""A cluster has three zones or five. In a smaller one, no zone has more nodes than a link allows to fail anyway."""


def _in_other_zones(node: str, nodes: list[str]) -> list[str]:
    """A site is not told the zones. But the cluster lists its nodes zone by zone, and credentials so or in turns."""
    count = len(nodes)
    if count < _FEWEST_WITH_ZONES or node not in nodes:
        return []
    far = [step for step in range(count) if count <= 3 * step <= 2 * count]
    far = [step for step in far if all(count % zones or step % zones for zones in (3, 5))]
    return [nodes[(nodes.index(node) + step) % count] for step in far]


class Choice:
    """Uses a random home node while that is well, so that sites stay evenly spread. Any thread may use it."""

    def __init__(self, addresses: Addresses) -> None:
        self._addresses = addresses
        self._lock = threading.Lock()
        self._salt = chance.random()
        self._slow_until: dict[str, float] = {}
        self._overtaken_at: dict[str, float] = {}
        self._home = chance.choice(addresses.current)
        self._away_s = _FIRST_AWAY_S
        self._look_home_at = math.inf
        self._returned_at = -math.inf
        self.node = self._home

    def in_order(self, first: str) -> list[str]:
        """Every address once. Each link has its own order, so the sites of a failed node spread over others.

        The second is in another zone than the first, since a whole zone can fall silent.
        """
        current = self._addresses.current

        def rank(node: str) -> tuple[bool, bool, int]:
            return node not in current, self.is_slow(node), hash(f"{self._salt} {node}")

        others = sorted(self._addresses.beginning_with(first)[1:], key=rank)
        elsewhere = [node for node in _in_other_zones(first, current) if not self.is_slow(node)]
        return list(dict.fromkeys([first, *sorted(elsewhere, key=rank)[:1], *others]))

    def is_slow(self, node: str) -> bool:
        return _clock.now() < self._slow_until.get(node, 0.0)

    def hear(self, node: str, *, slow: bool) -> None:
        """Takes a node's word on its own speed."""
        self._slow_until[node] = _clock.now() + _ADVICE_S if slow else 0.0

    def pass_over(self, node: str) -> None:
        """Puts a silent node last, so that the next request does not wait for it too."""
        self._slow_until[node] = _clock.now() + _SILENT_S
        self.overtake(node)

    def overtake(self, node: str) -> None:
        """Notes that a node which was asked later has answered first."""
        self._overtaken_at[node] = _clock.now()

    def kept_up(self, node: str, since: float) -> bool:
        """If not, the time that a request to it has taken says nothing of the link."""
        return self._overtaken_at.get(node, -math.inf) < since

    def use(self, node: str) -> None:
        with self._lock:
            self._use(node)

    def return_home(self) -> None:
        with self._lock:
            self._returned_at = _clock.now()
            self._use(self._home)

    def follow_answer(self, node: str, asked_at: float) -> None:
        """Goes to a node that has answered, unless the link has gone home while the answer was on its way."""
        with self._lock:
            if self._returned_at < asked_at:
                self._use(node)

    def leave(self, node: str) -> None:
        """Goes on to the next node, unless another request already has. Failures in a row visit every address."""
        with self._lock:
            if self.node != node:
                return
            ring = self.in_order(self._home)
            after = ring.index(node) + 1 if node in ring else 0
            self._use(ring[after % len(ring)])

    def take_advice(self, node: str) -> None:
        """Leaves a node that is slow, if there is another that has not said so too."""
        with self._lock:
            others = [other for other in self.in_order(node)[1:] if other in self._addresses.current]
            if self.node == node and others and not self.is_slow(others[0]):
                self._use(others[0])

    def home_to_try(self) -> str | None:
        """The home node, if it is time to look whether it is well again."""
        with self._lock:
            if _clock.now() < self._look_home_at or self._home not in self._addresses.current:
                return None
            self._away_s = min(2 * self._away_s, _LONGEST_AWAY_S)
            self._stay_away()
            return self._home

    def _use(self, node: str) -> None:
        if node == self._home:
            self._look_home_at = math.inf
        elif self.node == self._home:
            self._away_s = _FIRST_AWAY_S
            self._stay_away()
        self.node = node

    def _stay_away(self) -> None:
        self._look_home_at = _clock.now() + self._away_s * chance.uniform(0.5, 1.5)
