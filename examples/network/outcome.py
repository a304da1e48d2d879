"""What a finished run achieved, beside its baselines."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from .baselines import Baselines
from .learners import STUDENT
from .run import Curve, Run, auroc_at
from .scenario import SHAPES, Member, Scenario
from .task import Task
from .watch import Named


@dataclass(frozen=True)
class SiteScore:
    """Macro AUROC, over all classes and over those that the site has labels for."""

    member: Member
    alone: float
    exchange: float
    alone_seen: float
    exchange_seen: float


@dataclass(frozen=True)
class Outcome:
    sites: list[SiteScore]
    student: float
    pooled: float

    def mean(self, score: str, among: Callable[[Member], bool]) -> float:
        scores = [getattr(site, score) for site in self.sites if among(site.member)]
        return float(np.mean(scores)) if scores else float("nan")

    def gain(self, suffix: str = "") -> float:
        return self.mean("exchange" + suffix, is_clinic) - self.mean("alone" + suffix, is_clinic)

    def satellite_gap(self, shape: str) -> float:
        """How far this shape's satellite clinics end behind its other clinics."""
        return self.mean("exchange", clinics(shape, False)) - self.mean("exchange", clinics(shape, True))


@dataclass(frozen=True)
class Record:
    """What the study keeps of a run."""

    scenario: Scenario
    curves: dict[str, Curve]
    receipts: dict[str, int]
    unanswered: int
    rounds: int
    named: list[Named]
    named_at_the_end: set[str]
    planted: float
    outcome: Outcome | None
    """Only of the runs whose baselines are printed."""
    pooled: list[float] | None = None
    """Each class's AUROC with pooled data. Only of the runs that ask what clinics add."""

    @property
    def faulty(self) -> set[str]:
        return {member.name for member in self.scenario.members if member.fault}

    def auroc(self, name: str, tick: float = math.inf) -> float:
        return auroc_at(self.curves.get(name, []), tick)


def is_clinic(member: Member) -> bool:
    return member.kind == "clinic"


def clinics(shape: str | None = None, satellite: bool | None = None) -> Callable[[Member], bool]:
    return lambda m: is_clinic(m) and shape in (None, m.shape) and satellite in (None, m.satellite)


GROUPS: Sequence[tuple[str, Callable[[Member], bool]]] = (
    ("hospitals", lambda m: not is_clinic(m)),
    ("all clinics", is_clinic),
    *(
        (f"clinics, {shape if shape in ('linear', 'trees') else shape + ' network'}", clinics(shape))
        for shape in SHAPES
    ),
    ("clinics on land lines", clinics(satellite=False)),
    ("clinics on satellite", clinics(satellite=True)),
)


def outcome(run: Run, baselines: Baselines) -> Outcome:
    task, sites = Task(run.scenario.task, run.scenario.seed), []
    for member, scores in zip(run.scenario.members, baselines.alone, strict=True):
        alone, joined = np.array(scores.result()), np.array(run.curves[member.name][-1][1])
        seen = member.cases(task).seen
        sites.append(SiteScore(member, alone.mean(), joined.mean(), alone[seen].mean(), joined[seen].mean()))
    return Outcome(sites, run.auroc(STUDENT), float(np.mean(baselines.pooled.result())))
