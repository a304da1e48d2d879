"""What a finished run achieved, beside its baselines."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial

import numpy as np

from . import baselines
from .learners import STUDENT
from .run import Run
from .scenario import SHAPES, Member
from .task import Task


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


def outcome(run: Run, pool: Executor) -> Outcome:
    scenario = run.scenario
    task = Task(scenario.task, scenario.seed)
    pooled = pool.submit(baselines.pooled, scenario)
    sites = []
    for member, scores in zip(
        scenario.members, pool.map(partial(baselines.alone, scenario), scenario.members), strict=True
    ):
        alone, joined, seen = np.array(scores), np.array(run.curves[member.name][-1][1]), member.cases(task).seen
        sites.append(SiteScore(member, alone.mean(), joined.mean(), alone[seen].mean(), joined[seen].mean()))
    return Outcome(sites, run.auroc(STUDENT), float(np.mean(pooled.result())))
