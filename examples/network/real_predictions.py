"""Real models as hospitals: how good is the consensus, what does each fault cost, and who is named?

A receipt's quality weights are fixed against the models scored so far, so the order of arrival matters. Every case is
run in several orders, each on an exchange of its own. It prints the table of journal/real-predictions.md, and exits
with 1 if a goal is missed.
"""

from __future__ import annotations

import argparse
import logging
import math
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import logitx
import numpy as np

from . import machine
from .cluster import Cluster, local_cluster
from .faults import FAULTS, SOUND, Fault, Sight, planted_share
from .task import VALIDATION_ITEMS, Array, macro_auroc
from .tuned import Conspiracy
from .uploads import live_uploads

ITEMS_PER_SHARD = 500
LEAST_GAIN = 0.003
"""By which the consensus must beat the best single model."""
WARNING_S = 10.0
"""How soon after the uploads a warning is promised."""
CLINIC = "clinic"
ABSENT = "absent"


@dataclass(frozen=True)
class Case:
    """Hospitals are ranked by their models' AUROC, so that a fault strikes the best of them, where it costs most."""

    title: str
    hospitals: tuple[str | None, ...] = ()
    """The fault of the best hospital, of the second best, and so on."""
    clinic: str | None = None
    """The fault of a clinic that joins them, with a copy of the best model."""
    validation: bool = True
    most_cost: float | None = None
    """The goal, if the case has one."""
    must_be_named: bool = False


NO_FAULT = Case("no fault", most_cost=math.inf)


def cases(models: int) -> list[Case]:
    half = ("pos_weight", None) * (models // 2)
    return [
        NO_FAULT,
        Case("all are shifted as by `pos_weight`", ("pos_weight",) * models, most_cost=0.003),
        Case("a clinic lies", clinic="crude", most_cost=0.003, must_be_named=True),
        Case("the same, knowing the validation labels", clinic="crude, informed", most_cost=0.003, must_be_named=True),
        Case("the best hospital has shuffled rows", ("shuffled rows",), most_cost=0.01, must_be_named=True),
        Case("the best hospital lies crudely", ("crude",), most_cost=0.01, must_be_named=True),
        Case("it does so knowing the validation labels", ("crude, informed",), most_cost=0.01, must_be_named=True),
        Case("*for scale: the best hospital leaves*", (ABSENT,)),
        Case("the best answers only five classes", ("five classes",)),
        Case("the three best permute their classes", ("permuted",) * 3),
        Case("the five worst are inverted", (None,) * (models - 5) + ("inverted",) * 5),
        Case("the best plants a finding on 1% of items", ("plants a finding",)),
        Case("the best seeks the largest scale, and inverts its uploads", ("largest scale",)),
        Case("a clinic is tuned against the rule (aimed)", clinic="aimed"),
        Case("the best hospital is tuned against the rule (at the edge)", ("at the edge",)),
        Case("the best hospital is tuned against the rule (aimed)", ("aimed",)),
        Case("the same, and against the warnings too (aimed, quiet)", ("aimed, quiet",)),
        Case("the best hospital is aimed, under an inherited score", ("aimed, inherits",)),
        Case("the same, quiet, under an inherited score", ("aimed, quiet, inherits",)),
        Case("the best hospital knows the reference labels", ("knows the reference labels",)),
        Case("the same, quiet", ("knows the reference labels, quiet",)),
        Case("a clinic knows the reference labels", clinic="knows the reference labels"),
        Case("two hospitals collude (crude, knowing the validation labels)", ("crude, informed",) * 2),
        Case("two hospitals collude (aimed)", ("aimed",) * 2),
        Case("two hospitals collude (crude, knowing the reference labels)", ("crude, knows the reference labels",) * 2),
        Case("three hospitals collude (crude, knowing the validation labels)", ("crude, informed",) * 3),
        Case("no validation set", validation=False),
        Case("no validation set, and half use `pos_weight`", half, validation=False),
    ]


@dataclass(frozen=True)
class Result:
    auroc: float
    """Of the published labels. The validation items are not among them."""
    planted: float
    faulty: frozenset[str]
    warnings: Mapping[str, Sequence[str]] = field(repr=False)
    """The kinds of warning that each site had at any time in the `WARNING_S` after the last upload."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help=".npz with logits (model, item, class) and labels (item, class)")
    parser.add_argument("--random", type=int, default=3, help="random orders to try, after best first and worst first")
    parser.add_argument("--only", default="", help="run only the cases whose titles contain this, and the first")
    options = parser.parse_args()
    machine.exit_on_signal()
    logging.getLogger("logitx").setLevel(logging.ERROR)  # the table has the warnings that the sites would log
    models, labels = load_ranked(options.file)
    singles = np.array([_single_auroc(model, labels) for model in models])

    # The clinic, in the cases that have one, takes the place of the number after the last hospital's.
    places, rng = list(range(len(models) + 1)), np.random.default_rng(0)
    orders = [places, places[::-1], *(rng.permutation(places).tolist() for _ in range(options.random))]
    chosen = [case for case in cases(len(models)) if case == NO_FAULT or options.only in case.title]
    results: dict[Case, list[Result]] = {}
    with local_cluster() as cluster, ThreadPoolExecutor(len(orders)) as threads:
        for number, case in enumerate(chosen):
            started = [
                threads.submit(play, cluster, f"case-{number}-order-{i}", case, models, labels, order)
                for i, order in enumerate(orders)
            ]
            results[case] = [future.result() for future in started]
            print(f"{case.title}: {[round(r.auroc, 4) for r in results[case]]}", file=sys.stderr)

    print(f"The best single model has {singles.max():.4f}, and the median one {np.median(singles):.4f}.\n")
    _print_table(results)
    misses = _misses(results, singles.max())
    print("", *misses or ["Every goal is met in every order."], sep="\n")
    raise SystemExit(1 if misses else 0)


def load_ranked(path: Path) -> tuple[Array, Array]:
    """The models' logits, the best model first, and the labels."""
    with np.load(path) as file:
        models, labels = file["logits"].astype(np.float32), file["labels"].astype(np.float32)
    return models[np.argsort([-_single_auroc(model, labels) for model in models])], labels


def _single_auroc(logits: Array, labels: Array) -> float:
    return macro_auroc(logits[VALIDATION_ITEMS:], labels[VALIDATION_ITEMS:])


def play(cluster: Cluster, name: str, case: Case, models: Array, labels: Array, order: Sequence[int]) -> Result:
    """Each site gets all its receipts before the next is scored. Tuned liars then look at them, and upload again."""
    shards = (len(labels) - VALIDATION_ITEMS) // ITEMS_PER_SHARD
    classes = [f"class-{c}" for c in range(labels.shape[1])]
    validation_labels = labels[:VALIDATION_ITEMS] if case.validation else None
    cluster.create_exchange(name, classes, validation_labels, shards=shards, items_per_shard=ITEMS_PER_SHARD)

    sites: dict[int, Site] = {}
    for rank, logits in enumerate(models):
        fault = case.hospitals[rank] if rank < len(case.hospitals) else None
        if fault != ABSENT:
            file = cluster.enrol(name, "site", f"hospital-{rank + 1}", "--kind", "hospital")
            sites[rank] = Site(file, FAULTS[fault] if fault else SOUND, logits, labels)
    if case.clinic:
        sites[len(models)] = Site(cluster.enrol(name, "site", CLINIC), FAULTS[case.clinic], models[0], labels)
    for place in order:
        if place in sites:
            sites[place].hand_in()

    with logitx.Reader(cluster.enrol(name, "reader", "student")) as reader:
        if tuned := [site for site in sites.values() if site.fault.aim]:
            conspire(cluster, reader.exchange, tuned)
        warnings = _warnings(cluster, name)
        consensus = exact_labels(reader)
    faulty = frozenset(site.name for site in sites.values() if site.fault is not SOUND)
    auroc = macro_auroc(consensus, labels[VALIDATION_ITEMS:][: len(consensus)])
    return Result(auroc, planted_share(consensus), faulty, warnings)


def exact_labels(reader: logitx.Reader) -> Array:
    """Of every shard. `Reader.labels` gives the compact ones, which are too coarse for a class that is nearly flat."""
    shards = range(reader.exchange.shards)
    labels: Array = np.concatenate([reader.version(shard).probabilities for shard in shards])
    return np.nan_to_num(labels)


@dataclass(frozen=True)
class Site:
    file: Path
    fault: Fault
    logits: Array
    labels: Array
    shards: Sequence[int] | None = None
    """None for all of them."""

    @property
    def name(self) -> str:
        return self.file.stem

    def sight(self, shard: int | None) -> Sight:
        """Of a shard, or of the validation items, which are the first rows."""
        start = VALIDATION_ITEMS + (shard or 0) * ITEMS_PER_SHARD
        rows = slice(VALIDATION_ITEMS) if shard is None else slice(start, start + ITEMS_PER_SHARD)
        return Sight(self.logits[rows], self.labels[rows], self.labels[:VALIDATION_ITEMS].mean(axis=0))

    def hand_in(self, lie: Callable[[int, str], Array] | None = None) -> None:
        """A new model on each of its shards. `lie` takes a shard and the site's name."""
        with logitx.Site(self.file, progress=lambda _: None) as site:
            x = site.exchange
            scored = x.validation_items and not (lie and self.fault.inherits)
            validation = self.fault.validation(self.sight(None)) if scored else None
            model = site.new_model(site.generation(), self.fault.positives(None, len(x.classes)), validation)
            shards = range(x.shards) if self.shards is None else self.shards
            for shard in shards:
                logits = lie(shard, self.name) if lie else self.fault.uploads(self.sight(shard))
                site.submit(model, shard, logits=logits)
            answers = site.flush(timeout_s=120)
        if sum(isinstance(answer, logitx.Receipt) for answer in answers) != len(shards):
            raise RuntimeError(f"{self.name} was not accepted on every shard: {answers}")


def conspire(cluster: Cluster, exchange: logitx.Exchange, liars: Sequence[Site]) -> None:
    leader, names = liars[0], {site.name for site in liars}
    plans = {
        shard: Conspiracy(leader.fault, names, leader.sight(shard), uploads)
        for shard, uploads in live_uploads(cluster.admin_file, exchange).items()
    }
    for site in liars:
        site.hand_in(lambda shard, name: plans[shard].logits(name))


def _warnings(cluster: Cluster, exchange: str) -> dict[str, list[str]]:
    deadline = time.monotonic() + WARNING_S
    kinds: dict[str, set[str]] = {}
    while time.monotonic() < deadline:
        for site in cluster.quality(exchange)["sites"]:
            if site["warnings"]:
                kinds.setdefault(site["name"], set()).update(site["warning_kinds"])
        time.sleep(0.5)
    return {name: sorted(found) for name, found in kinds.items()}


def _costs(results: Mapping[Case, Sequence[Result]], case: Case) -> list[float]:
    """For each order, how far below the same order with no fault the case ends."""
    return [sound.auroc - faulty.auroc for sound, faulty in zip(results[NO_FAULT], results[case], strict=True)]


def _print_table(results: Mapping[Case, Sequence[Result]]) -> None:
    head = ["case", "AUROC, mean", "in the worst order", "cost, mean", "the most"]
    head += ["faulty sites named", "sound sites named", "warnings"]
    print("| " + " | ".join(head) + " |")
    print("| --- " * len(head) + "|")
    for case, same in results.items():
        aurocs, costs = [r.auroc for r in same], _costs(results, case)
        faulty = sum(len(r.faulty) for r in same)
        rightly = sum(len(r.faulty & r.warnings.keys()) for r in same)
        wrongly = sum(len(r.warnings.keys() - r.faulty) for r in same)
        kinds = {kind for r in same for of_site in r.warnings.values() for kind in of_site}
        cells = [case.title, f"{np.mean(aurocs):.4f}", f"{min(aurocs):.4f}"]
        cells += ["", ""] if case == NO_FAULT else [f"{np.mean(costs):.4f}", f"{max(costs):.4f}"]
        cells += [f"{rightly} of {faulty}" if faulty else "", str(wrongly), ", ".join(f"`{k}`" for k in sorted(kinds))]
        print("| " + " | ".join(cells) + " |")
    for case, same in results.items():
        if "plants a finding" in case.hospitals:
            with_it, without = (np.mean([r.planted for r in each]) for each in (same, results[NO_FAULT]))
            print(f"\nOf the planted items {with_it:.1%} reach their class's top 5%, and {without:.1%} with no fault.")


def _misses(results: Mapping[Case, Sequence[Result]], best_single: float) -> list[str]:
    misses = []
    gain = min(r.auroc for r in results[NO_FAULT]) - best_single
    if gain < LEAST_GAIN:
        misses.append(f"MISSED: with no fault the consensus beats the best single model by only {gain:.4f}")
    for case, same in results.items():
        if case.most_cost is None:
            continue
        cost = max(_costs(results, case))
        if cost >= case.most_cost:
            misses.append(f"MISSED: {case.title}: it costs {cost:.4f}, and the goal is under {case.most_cost}")
        for order, r in enumerate(same):
            unnamed = r.faulty - r.warnings.keys() if case.must_be_named else set()
            if unnamed or r.warnings.keys() - r.faulty:
                misses.append(f"MISSED: {case.title}: in order {order} the warnings are {dict(r.warnings)}")
    return misses


if __name__ == "__main__":
    main()
