"""Who is in a simulated network, and what befalls them. Time is in ticks: generation periods since the start."""

from __future__ import annotations

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from .task import Cases, Task

SHAPES = ("linear", "small", "large", "trees")
REGIONS = ("north", "east", "south", "west")
FLAWS = ("inverted", "permuted", "constant")
ITEMS_PER_SHARD = 200

Span = tuple[float, float]


@dataclass(frozen=True)
class Member:
    """One site."""

    kind: str
    number: int
    shape: str
    region: str
    capacity: int
    satellite: bool = False
    flaw: str | None = None
    away: tuple[Span, ...] = ()

    @property
    def name(self) -> str:
        return f"{self.kind}-{self.number}"

    def cases(self, task: Task) -> Cases:
        return task.hospital(self.number) if self.kind == "hospital" else task.clinic(self.number)

    def online(self, tick: float) -> bool:
        return not any(start <= tick < end for start, end in self.away)


@dataclass(frozen=True)
class Scenario:
    """One exchange, from start to end."""

    name: str
    task: str = "xray"
    seed: int = 0
    hospitals: int = 3
    clinics: int = 32
    shards: int = 24
    ticks: int = 60
    tick_s: float = 2.0

    validation: bool = True
    staleness_bound: int = 16
    half_life: int = 4
    round_deadline: float | None = None
    """Makes sites work in rounds, which end when all have uploaded or after so many ticks (`math.inf`: never)."""

    drift_at: float = math.inf
    outage: Span | None = None
    outage_regions: tuple[str, ...] = REGIONS[:1]
    broken_share: float = 0.0
    two_faced_hospital: bool = False
    """One hospital permutes its classes, except on the validation items."""

    def era(self, tick: float) -> int:
        return int(tick >= self.drift_at)

    @cached_property
    def members(self) -> list[Member]:
        """Every shape and region has clinics on both kinds of link; two clinics in five are on satellite."""
        members = []
        for i in range(self.hospitals):
            region, flaw = REGIONS[i % len(REGIONS)], "two-faced" if self.two_faced_hospital and i == 0 else None
            capacity = math.ceil(1.5 * self.shards / self.hospitals)
            members.append(Member("hospital", i, "large", region, capacity, False, flaw, self._outage(region)))
        broken = np.random.default_rng(self.seed).permutation(self.clinics)[: round(self.broken_share * self.clinics)]
        flaws = {int(clinic): FLAWS[k % len(FLAWS)] for k, clinic in enumerate(broken)}
        for i in range(self.clinics):
            shape, region, satellite = (
                SHAPES[i % len(SHAPES)],
                REGIONS[i // len(SHAPES) % len(REGIONS)],
                i % 5 in (1, 3),
            )
            away = self._outage(region) + (self._spells(i) if satellite else ())
            members.append(Member("clinic", i, shape, region, 8, satellite, flaws.get(i), away))
        return members

    def _outage(self, region: str) -> tuple[Span, ...]:
        return (self.outage,) if self.outage and region in self.outage_regions else ()

    def _spells(self, clinic: int) -> tuple[Span, ...]:
        """A satellite link is down a third of the time, for some 6 ticks as a rule and now and then for 30."""
        rng = np.random.default_rng([self.seed, clinic])
        spells, tick = [], 0.0
        while (start := tick + rng.exponential(16)) < self.ticks:
            tick = start + rng.lognormal(math.log(6), 0.8)
            spells.append((start, tick))
        return tuple(spells)
