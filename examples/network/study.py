"""The study of journal/learning-study.md: prints its tables. It takes about 35 minutes on 8 cores."""

from __future__ import annotations

import argparse
import math
import sys
import threading
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from statistics import fmean

import logitx
import numpy as np

from . import machine
from .baselines import Baselines
from .cluster import Cluster, local_cluster
from .learners import CONSENSUS, STUDENT
from .outcome import GROUPS, Outcome, clinics, is_clinic, outcome
from .receipts import tally
from .run import Run
from .scenario import REGIONS, SHAPES, Scenario

TICKS, DRIFT_AT = 60, 25

_CLEAN = Scenario("clean", ticks=TICKS)
_NO_VALIDATION = replace(_CLEAN, name="no-validation", validation=False)
_TIMELESS = replace(_CLEAN, staleness_bound=1000, half_life=0)
_DRIFT = replace(
    _NO_VALIDATION, drift_at=DRIFT_AT, outage=(DRIFT_AT, math.inf), outage_regions=(REGIONS[0], REGIONS[3])
)

PARTS = {
    "rounds": {
        "this system": _CLEAN,
        "rounds that wait for all": replace(_TIMELESS, name="wait", round_deadline=math.inf),
        "rounds with a deadline of 4 ticks": replace(_TIMELESS, name="deadline", round_deadline=4),
    },
    "staleness": {
        "no staleness handling": replace(_DRIFT, name="drift-none", staleness_bound=1000, half_life=0),
        "bound 16, half-life 4": replace(_DRIFT, name="drift"),
        "the same, with validation labels from before the drift": replace(
            _DRIFT, name="drift-validation", validation=True
        ),
    },
    "broken": {
        "quality weights, all sound": _CLEAN,
        "quality weights, 30% of clinics broken": replace(_CLEAN, name="broken", broken_share=0.3),
        "quality weights, a hospital honest only on the validation": replace(
            _CLEAN, name="two-faced", two_faced_hospital=True
        ),
        "no validation set, all sound": _NO_VALIDATION,
        "no validation set, 30% of clinics broken": replace(
            _NO_VALIDATION, name="no-validation-broken", broken_share=0.3
        ),
    },
}
FULL = Scenario("full", hospitals=14, clinics=620, shards=400, ticks=40, tick_s=10, outage=(12, 24))

_stopping = threading.Event()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=[*PARTS, "full"], default=[*PARTS, "full"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3, 4, 5])
    options = parser.parse_args()
    machine.exit_on_signal()

    # Arms that are compared run side by side, so that they meet the same load on the machine.
    arms = {s.name: s for part in reversed(options.parts) for s in PARTS.get(part, {}).values()}
    with local_cluster() as cluster, ThreadPoolExecutor(max(1, 2 * machine.CORES // 3)) as threads:
        try:
            started = {
                (name, seed): threads.submit(play, cluster, replace(arm, name=f"{name}-{seed}", seed=seed), 2)
                for seed in options.seeds
                for name, arm in arms.items()
            }
            runs = {name: [started[name, seed].result() for seed in options.seeds] for name in arms}
        finally:
            _stopping.set()
            threads.shutdown(cancel_futures=True)
    if "rounds" in options.parts:
        _print_outcomes("Alone and in the exchange", runs[_CLEAN.name])
        _print_over_time("Rounds", PARTS["rounds"], runs, (10, 20, 40, TICKS))
    if "staleness" in options.parts:
        _print_over_time("Drift with an outage", PARTS["staleness"], runs, (DRIFT_AT - 1, DRIFT_AT + 10, TICKS))
    if "broken" in options.parts:
        _print_broken(runs)
    if "full" in options.parts:
        _stopping.clear()
        with local_cluster() as cluster:
            run = play(cluster, replace(FULL, seed=options.seeds[0]), machine.CORES)
        _print_outcomes(f"{len(FULL.members)} sites", [run])


def play(cluster: Cluster, scenario: Scenario, workers: int) -> Run:
    with Run(cluster, scenario, workers) as run:
        run.start()
        while not run.finished:
            if _stopping.wait(0.05):
                raise InterruptedError
            run.poll()
    with logitx.Reader(run.folder / f"{STUDENT}.json") as reader:
        counted = tally(reader, run.receipts)
        run.last_versions = [reader.version(shard) for shard in range(scenario.shards)]
    print(
        f"{time.strftime('%X')} {scenario.name}: consensus {run.auroc(CONSENSUS):.4f}, {counted}, "
        f"{sum(run.pending.values())} unanswered, refused {dict(run.refusals)}",
        file=sys.stderr,
    )
    if counted.lost or counted.doubled:
        raise RuntimeError(f"{scenario.name}: {counted}")
    return run


def _spread(values: Iterable[float], form: str = ".3f") -> str:
    """The mean over seeds, and the standard deviation."""
    a = np.array(list(values))
    return f"{a.mean():{form}}" + (f" ± {a.std(ddof=1):{form.lstrip('+')}}" if len(a) > 1 else "")


def _table(title: str, head: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    print(f"\n**{title}**\n")
    for row in (head, ["---"] * len(head), *rows):
        print("| " + " | ".join(row) + " |", flush=True)


def _print_outcomes(title: str, runs: Sequence[Run]) -> None:
    with machine.pool() as pool:
        ends: list[Outcome] = list(map(outcome, runs, [Baselines(run.scenario, pool) for run in runs]))
    rows = [[name, *(_spread(o.mean(s, among) for o in ends) for s in ("alone", "exchange"))] for name, among in GROUPS]
    rows += [["student", "", _spread(o.student for o in ends)], ["pooled data", "", _spread(o.pooled for o in ends)]]
    _table(title, ["", "alone", "in the exchange"], rows)

    differences = {
        "clinics' gain": [o.gain() for o in ends],
        "the same, on the classes that a clinic has labels for": [o.gain("_seen") for o in ends],
        "student less pooled data": [o.student - o.pooled for o in ends],
        **{f"satellite clinics behind the others, {shape}": [o.satellite_gap(shape) for o in ends] for shape in SHAPES},
    }
    rows = [[name, _spread(d, "+.3f"), " ".join(f"{x:+.3f}" for x in d)] for name, d in differences.items()]
    for satellite, name in ((False, "land line"), (True, "satellite")):
        counts = [
            fmean(len(r.receipts[m.name]) for m in r.scenario.members if clinics(None, satellite)(m)) for r in runs
        ]
        rows.append([f"receipts a clinic, {name}", _spread(counts, ".0f"), " ".join(f"{n:.0f}" for n in counts)])
    _table(f"{title}: differences", ["", "mean", "each seed"], rows)


def _clinics(run: Run, tick: float = math.inf) -> float:
    """Sound clinics only; after a drift, only those that the outage has spared."""
    s = run.scenario
    chosen = [m for m in s.members if is_clinic(m) and not m.flaw and not (s.outage and m.region in s.outage_regions)]
    return float(np.mean([run.auroc(m.name, tick) for m in chosen]))


def _print_over_time(title: str, arms: dict[str, Scenario], runs: dict[str, list[Run]], ticks: Sequence[int]) -> None:
    rows = []
    for label, arm in arms.items():
        same = runs[arm.name]
        if arm.round_deadline:
            label += f" ({_spread((run.lab.open_round.value - 1 for run in same), '.1f')} rounds)"
        rows.append([label, CONSENSUS, *(_spread(run.auroc(CONSENSUS, t) for run in same) for t in ticks)])
        rows.append(["", STUDENT, *(_spread(run.auroc(STUDENT, t) for run in same) for t in ticks)])
        rows.append(["", "clinics", *(_spread(_clinics(run, t) for run in same) for t in ticks)])
    _table(title, ["", "", *(f"tick {t}" for t in ticks)], rows)


def _flawed_share(run: Run) -> float:
    """The share of the weight that flawed sites have at the end, as a mean over shards and classes."""
    flawed, shares = {m.name for m in run.scenario.members if m.flaw}, []
    for version in run.last_versions:
        listed, half_life = version.receipts, run.scenario.half_life
        weights = np.array(
            [np.multiply(r.positives, r.quality_weight) * 2 ** (r.generation / half_life) for r in listed]
        )
        shares.append(weights[[r.site in flawed for r in listed]].sum(axis=0) / weights.sum(axis=0).clip(1))
    return float(np.mean(shares))


def _print_broken(runs: dict[str, list[Run]]) -> None:
    def settled(run: Run) -> float:
        return float(np.mean([run.auroc(CONSENSUS, t) for t in range(TICKS - 19, TICKS + 1)]))

    rows = []
    for label, arm in PARTS["broken"].items():
        same, sound = runs[arm.name], runs[(_CLEAN if arm.validation else _NO_VALIDATION).name]
        change = [settled(a) - settled(b) for a, b in zip(same, sound, strict=True)]
        changes = ["", ""] if same is sound else [_spread(change, "+.4f"), f"{min(change):+.4f}"]
        others = [_spread(run.auroc(STUDENT) for run in same), _spread(map(_clinics, same))]
        others.append(_spread(map(_flawed_share, same), ".2%"))
        rows.append([label, _spread(map(settled, same)), *changes, *others])
    head = ["", "consensus, last 20 ticks", "change", "worst seed", STUDENT, "sound clinics", "broken sites' weight"]
    _table("Broken sites", head, rows)


if __name__ == "__main__":
    main()
