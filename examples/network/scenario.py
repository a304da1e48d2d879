"""Who is in a simulated network, and what befalls them. Time is in ticks: generation periods since the start."""

from __future__ import annotations

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal

import numpy as np

from .faults import FAULTS
from .task import Cases, Task

SHAPES = ("linear", "small", "large", "trees")
REGIONS = ("north", "east", "south", "west")
ITEMS_PER_SHARD = 200
CLINIC_SHARDS = 8
TICKS_A_DAY = 48
"""With generations of half an hour."""
RURAL_DISEASE = "nodule"
"""The class that some scenarios keep from the hospitals. It was chosen before any such run."""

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
    fault: str | None = None
    """A key of `FAULTS`."""
    away: tuple[Span, ...] = ()
    sees_rural_disease: bool = True

    @property
    def name(self) -> str:
        return f"{self.kind}-{self.number}"

    def cases(self, task: Task) -> Cases:
        cases = task.hospital(self.number) if self.kind == "hospital" else task.clinic(self.number)
        if self.sees_rural_disease:
            return cases
        seen = cases.seen & (np.array(task.classes) != RURAL_DISEASE)
        return Cases(cases.features, cases.labels * seen, seen)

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
    hospitals_on_a_shard: float = math.inf
    """On average. By default every hospital predicts every shard."""
    ticks: int = 60
    tick_s: float = 2.0
    rural_disease_seen_by: Literal["all", "clinics", "satellite clinics"] = "all"
    """The other sites have no labels for `RURAL_DISEASE`. The validation set has."""

    clinics_train_nightly: bool = False
    """They then train and upload once in `TICKS_A_DAY`, all within two hours of each other."""

    student_is_the_agent: bool = False
    """Otherwise it is a network in the lab's own process, which keeps in step with the ticks, as the study needs."""

    validation: bool = True
    hospitals_scored_every: int = 1
    """Hospitals send validation predictions with one model in so many. The others inherit a score."""
    staleness_bound: int = 16
    half_life: int = 4
    round_deadline: float | None = None
    """Makes sites work in rounds, which end when all have uploaded or after so many ticks (`math.inf`: never)."""

    drift_at: float = math.inf
    relabels: bool = False
    """At the drift, the operator replaces the validation set with the same items under their new labels."""
    outage: Span | None = None
    outage_regions: tuple[str, ...] = REGIONS[:1]
    hospital_faults: tuple[str, ...] = ()
    """Keys of `FAULTS`, for the first hospitals."""
    clinic_faults: tuple[str, ...] = ()
    """The same, for clinics that are drawn at random."""
    faults_begin: float = 0.0
    """The share of the run for which faulty sites are still sound."""
    compare_without_vote: bool = False
    """Also follows what the weighted mean of the same uploads would have been."""

    @property
    def faults_at(self) -> float:
        return self.faults_begin * self.ticks

    def era(self, tick: float) -> int:
        return int(tick >= self.drift_at)

    def validation_set(self, tick: float) -> str:
        return "relabelled" if self.relabels and self.era(tick) else "initial"

    @cached_property
    def members(self) -> list[Member]:
        """Every shape and region has clinics on both kinds of link; two clinics in five are on satellite."""
        members = []
        capacity = math.ceil(self.shards * min(self.hospitals_on_a_shard / self.hospitals, 1))
        faults = dict(enumerate(self.hospital_faults))
        for i in range(self.hospitals):
            region = REGIONS[i % len(REGIONS)]
            members.append(Member("hospital", i, "large", region, capacity, False, faults.get(i), self._outage(region)))

        drawn = np.random.default_rng(self.seed).permutation(self.clinics).tolist()
        faults = dict(zip(drawn, self.clinic_faults, strict=False))
        for i in range(self.clinics):
            shape = SHAPES[i % len(SHAPES)]
            region = REGIONS[i // len(SHAPES) % len(REGIONS)]
            determined = i in faults and FAULTS[faults[i]].every_shard
            satellite = i % 5 in (1, 3) and not determined
            away = self._outage(region) + (self._spells(i) if satellite else ())
            members.append(Member("clinic", i, shape, region, CLINIC_SHARDS, satellite, faults.get(i), away))
        return [replace(member, sees_rural_disease=self._sees_rural_disease(member)) for member in members]

    def _sees_rural_disease(self, member: Member) -> bool:
        sees = {"all": True, "clinics": member.kind == "clinic", "satellite clinics": member.satellite}
        return sees[self.rural_disease_seen_by]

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
