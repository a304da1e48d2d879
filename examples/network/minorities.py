"""Real models, of which a minority knows best: is it heard, and what do liars gain by that?

Clinics are blurred copies of the real models, in twelve regions. In most cases something is amiss in one class only, so
each class takes its turn on an exchange of its own, and the figure is the mean over those turns. It prints the table of
journal/minorities.md, and exits with 1 if a goal is missed.
"""

from __future__ import annotations

import argparse
import logging
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path

import logitx
import numpy as np

from . import machine
from .cluster import Cluster, local_cluster
from .faults import FAULTS, SOUND, Fault
from .real_predictions import ITEMS_PER_SHARD, Site, conspire, exact_labels, load_ranked
from .task import VALIDATION_ITEMS, Array, macro_auroc

REGIONS = 12
MOST_BEHIND_EXPERTS = 0.04


@dataclass(frozen=True)
class Member:
    logits: Array
    region: int | None = None
    """None for a hospital."""
    fault: Fault = SOUND
    shards: Sequence[int] | None = None
    """None for all of them."""


Cast = Sequence[Member]


@dataclass(frozen=True)
class Case:
    title: str
    cast: Cast | Callable[[int], Cast]
    """A function of the class, if each class takes its turn."""
    yardstick: Cast | Callable[[int], Cast]
    """The experts alone, or the same sites without the liars."""
    most_behind: float | None = None
    """The goal, if the case has one."""


def cases(models: Array) -> list[Case]:
    rng = np.random.default_rng(0)
    shards = (models.shape[1] - VALIDATION_ITEMS) // ITEMS_PER_SHARD

    def blurred(logits: Array, signal: float) -> Array:
        """Keeps each class's mean and spread, and this correlation with what it was."""
        mean = logits.mean(axis=0)
        noise = rng.permutation(logits) - mean
        return np.asarray(mean + signal * (logits - mean) + np.sqrt(1 - signal**2) * noise, np.float32)

    def dimmed(cast: Cast, signal: float) -> Callable[[int], list[Member]]:
        """The same sites, blurred in one class."""
        worse = [blurred(member.logits, signal) for member in cast]
        classes = np.arange(models.shape[2])
        return lambda c: [
            replace(m, logits=np.where(classes == c, w, m.logits)) for m, w in zip(cast, worse, strict=True)
        ]

    def lying(fault: str, member: Member) -> Member:
        return replace(member, fault=FAULTS[fault])

    def gang(fault: str) -> list[Member]:
        return [Member(models[0], i % REGIONS, FAULTS[fault]) for i in range(30)]

    def abstaining(c: int) -> list[Member]:
        fault = Fault(positives=lambda _counts, classes: np.float32(1024) * (np.arange(classes) != c))
        return [replace(member, fault=fault) for member in hospitals]

    hospitals = [Member(logits) for logits in models]
    pairs = [models[rng.choice(len(models), 2, replace=False)].mean(axis=0) for _ in range(24)]
    good = [Member(blurred(pair, 0.9), i % REGIONS) for i, pair in enumerate(pairs)]
    weak = [Member(blurred(models[i % len(models)], (0.4, 0.55, 0.7)[i % 3]), i % REGIONS) for i in range(60)]
    blind, poor, poor_clinics = dimmed(hospitals, 0), dimmed(hospitals, 0.3), dimmed(weak, 0.3)
    # The first good clinic is on every shard, with four of the others.
    beside_it = [rng.permutation(np.arange(1, len(good)))[:4] for _ in range(shards)]
    few = [replace(m, shards=[s for s in range(shards) if i in beside_it[s]]) for i, m in enumerate(good) if i > 0]
    goal = MOST_BEHIND_EXPERTS
    return [
        Case("hospitals at chance, 24 good clinics", lambda c: blind(c) + good, good, goal),
        Case("two expert hospitals, six at chance", lambda c: hospitals[:2] + blind(c)[2:], hospitals[:2], goal),
        Case(
            "only 5 clinics on a shard answer, one crude",
            lambda c: [*abstaining(c), lying("crude", good[0]), *few],
            few,
            goal,
        ),
        Case(
            "only 24 clinics answer, one crude",
            lambda c: [*abstaining(c), lying("crude", good[0]), *good[1:]],
            good[1:],
            goal,
        ),
        Case("hospitals weak, 24 good clinics", lambda c: poor(c) + good, good),
        Case("30 of 54 clinics are aimed", hospitals + weak[:24] + gang("aimed"), hospitals + weak[:24]),
        Case(
            "everybody is weak, and 30 of 90 clinics are crude",
            lambda c: poor(c) + poor_clinics(c) + gang("crude"),
            lambda c: poor(c) + poor_clinics(c),
        ),
        Case(
            "everybody is weak, and a hospital is aimed",
            lambda c: [lying("aimed", poor(c)[0]), *poor(c)[1:], *poor_clinics(c)[:24]],
            lambda c: poor(c) + poor_clinics(c)[:24],
        ),
        Case("one of only three hospitals is crude", [lying("crude", hospitals[0]), *hospitals[3::3]], hospitals[::3]),
        Case("one of only three hospitals is aimed", [lying("aimed", hospitals[0]), *hospitals[3::3]], hospitals[::3]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help=".npz with logits (model, item, class) and labels (item, class)")
    parser.add_argument("--only", default="", help="run only the cases whose titles contain this")
    options = parser.parse_args()
    machine.exit_on_signal()
    models, labels = _load(options.file)

    def measure(pool: Executor, case: Case, side: str) -> list[float]:
        """The macro AUROC after each of the two rounds of `play`."""
        classes = range(labels.shape[1]) if callable(getattr(case, side)) else [None]
        turns = pool.map(partial(_take_turn, options.file, case.title, side), classes)
        rounds = np.concatenate(list(turns), axis=2)
        return [macro_auroc(consensus, labels[VALIDATION_ITEMS:][: len(consensus)]) for consensus in rounds]

    print(
        "| case | the experts alone, or no liar | first round, hospitals first | settled |\n| --- | --- | --- | --- |"
    )
    misses = []
    with machine.pool() as pool:
        for case in cases(models):
            if options.only not in case.title:
                continue
            _, yardstick = measure(pool, case, "yardstick")
            first, settled = measure(pool, case, "cast")
            print(f"| {case.title} | {yardstick:.4f} | {first:.4f} | {settled:.4f} |", flush=True)
            if case.most_behind is not None and settled < yardstick - case.most_behind:
                misses.append(f"MISSED: {case.title}: {yardstick - settled:.4f} behind the experts")
    print("", *misses or ["Every goal is met."], sep="\n")
    sys.exit(1 if misses else 0)


_load = cache(load_ranked)


def _take_turn(file: Path, title: str, side: str, c: int | None) -> Array:
    """Plays one class's turn, or all classes at once, in a worker process and on a cluster of its own."""
    logging.getLogger("logitx").setLevel(logging.ERROR)
    models, labels = _load(file)
    cast = getattr(next(case for case in cases(models) if case.title == title), side)
    with local_cluster() as cluster:
        return play(cluster, labels, cast) if c is None else play(cluster, labels, cast(c))[:, :, [c]]


def play(cluster: Cluster, labels: Array, cast: Cast) -> Array:
    """The published labels after each of two rounds: rounds x items x classes.

    In the first round each site gets its receipts before the next is scored, so a hospital that comes before the
    clinics cannot yield to them. In the second, every site has been scored. Tuned liars then look, and upload again.
    """
    name = "xray"
    shards = (len(labels) - VALIDATION_ITEMS) // ITEMS_PER_SHARD
    classes = [f"class-{c}" for c in range(labels.shape[1])]
    cluster.create_exchange(name, classes, labels[:VALIDATION_ITEMS], shards=shards, items_per_shard=ITEMS_PER_SHARD)
    enrol = partial(cluster.enrol, name, "site")
    sites = []
    for i, member in enumerate(cast):
        if member.region is None:
            file = enrol(f"hospital-{i}", "--kind", "hospital")
        else:
            file = enrol(f"clinic-{i}", "--region", f"region-{member.region}")
        sites.append(Site(file, member.fault, member.logits, labels, member.shards))

    with logitx.Reader(cluster.enrol(name, "reader", "student"), progress=lambda _: None) as reader:
        for site in sites:
            site.hand_in()
        first = exact_labels(reader)
        for site in sites:
            site.hand_in()
        if tuned := [site for site in sites if site.fault.aim]:
            conspire(cluster, reader.exchange, tuned)
        return np.stack([first, exact_labels(reader)])


if __name__ == "__main__":
    main()
