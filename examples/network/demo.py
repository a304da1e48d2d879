"""The whole network in small: two exchanges on three nodes, through an outage, a storm and the leader's death."""

from __future__ import annotations

import argparse
import math
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

import logitx
import numpy as np

from . import machine
from .baselines import Baselines
from .cluster import Cluster, local_cluster
from .learners import STUDENT
from .outcome import GROUPS, Outcome, is_clinic, outcome
from .plot import plot
from .receipts import Tally, tally
from .run import Run
from .scenario import Scenario

TICKS, OUTAGE, KILL_AT, RESTART_AT = 40, (10, 20), 20.5, 28

SCENARIOS = (
    Scenario("xray", "xray", ticks=TICKS, outage=OUTAGE, staleness_bound=8),
    Scenario("ecg", "ecg", ticks=TICKS, outage=OUTAGE, staleness_bound=8, hospitals=2, clinics=10, shards=10),
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plot", type=Path, default=Path("out/demo.png"), help="where to save the plot")
    machine.exit_on_signal()
    raise SystemExit(0 if demo(SCENARIOS, parser.parse_args().plot) else 1)


def demo(scenarios: Sequence[Scenario], picture: Path) -> bool:
    """Returns whether every upload was answered, and every receipt counted exactly once."""
    members = [m for scenario in scenarios for m in scenario.members]
    clinics, satellites = sum(map(is_clinic, members)), sum(m.satellite for m in members)
    print(f"Starting 3 nodes, {len(members) - clinics} hospitals and {clinics} clinics; {satellites} are on satellite.")
    with local_cluster() as cluster, machine.pool() as pool, ExitStack() as stack:
        print(f"To watch, open {cluster.dashboard()} and log in with {cluster.admin_file}", flush=True)
        share = machine.CORES / len(members)
        runs = [stack.enter_context(Run(cluster, s, math.ceil(share * len(s.members)))) for s in scenarios]
        for run in runs:
            run.wait_until_ready()
        baselines = [Baselines(scenario, pool) for scenario in scenarios]
        _play(cluster, runs)
        print("\nLooking for every receipt in the published versions.", flush=True)
        tallies = [_tally(run) for run in runs]
        outcomes = list(map(outcome, runs, baselines))

    _print_table(runs, outcomes)
    for run, t in zip(runs, tallies, strict=True):
        refused = ", ".join(f"{n} {reason}" for reason, n in run.refusals.most_common()) or "none"
        print(
            f"{run.scenario.name}: {t.receipts} receipts, {t.lost} lost, {t.doubled} doubled; "
            f"{sum(run.pending.values())} uploads unanswered; refusals: {refused}"
        )
    print("(A site that was offline reports `stale` past the bound, and `superseded` for what a newer model replaced.)")
    plot(runs, outcomes, KILL_AT * scenarios[0].ticks / TICKS, picture)
    print(f"\nThe plot is in {picture}")
    return all(t.receipts and not t.lost and not t.doubled for t in tallies) and not any(
        any(run.pending.values()) for run in runs
    )


def _play(cluster: Cluster, runs: Sequence[Run]) -> None:
    first, leader = runs[0], ""
    assert first.scenario.outage
    scale = first.scenario.ticks / TICKS

    def kill() -> str:
        nonlocal leader
        cluster.kill(leader := cluster.leader())
        return f"kill -9 {leader}, the leader"

    def restart() -> str:
        cluster.restart(leader)
        return f"{leader} is started again; {cluster.leader()} leads"

    script: list[tuple[float, Callable[[], str]]] = [
        (first.scenario.outage[0], lambda: "the north region loses its links; its sites go on training and spooling"),
        (first.scenario.outage[1], lambda: "the north is back, all at once"),
        (KILL_AT * scale, kill),
        (RESTART_AT * scale, restart),
    ]
    print(f"\n{'':34}" + "".join(f"{run.scenario.name + ' AUROC':>19}" for run in runs))
    print("time  offline  receipts   spooled " + "   clinics  student" * len(runs))
    for run in runs:
        run.start()
    shown = 0
    while not all(run.finished for run in runs):
        for run in runs:
            run.poll()
        if script and first.lab.tick >= script[0][0]:
            print(f"  >> {script.pop(0)[1]()}", flush=True)
        if first.lab.tick >= shown + 2:
            shown += 2
            print(_progress(shown * first.scenario.tick_s, runs), flush=True)
        time.sleep(0.05)


def _progress(time_s: float, runs: Sequence[Run]) -> str:
    offline, spooled = sum(len(run.offline) for run in runs), sum(sum(run.pending.values()) for run in runs)
    receipts = sum(len(held) for run in runs for held in run.receipts.values())
    line = f"{time_s:3.0f}s {offline:8} {receipts:9} {spooled:9} "
    for run in runs:
        clinics = np.mean([run.auroc(m.name) for m in run.scenario.members if is_clinic(m)])
        line += f"{clinics:10.3f}{run.auroc(STUDENT):9.3f}"
    return line


def _tally(run: Run) -> Tally:
    with logitx.Reader(run.folder / f"{STUDENT}.json") as reader:
        return tally(reader, run.receipts)


def _print_table(runs: Sequence[Run], outcomes: Sequence[Outcome]) -> None:
    print(f"\n{'macro AUROC':26}" + "".join(f"{run.scenario.name:>26}" for run in runs))
    print(" " * 26 + "     alone  exchange  gain" * len(runs))
    for name, among in GROUPS:
        scores = [(o.mean("alone", among), o.mean("exchange", among)) for o in outcomes]
        print(f"{name:26}" + "".join(f"{alone:10.3f}{joined:10.3f}{joined - alone:+6.2f}" for alone, joined in scores))
    print(f"{'student, consensus only':26}" + "".join(f"{o.student:20.3f}{'':6}" for o in outcomes).rstrip())
    print(f"{'pooled data':26}" + "".join(f"{o.pooled:20.3f}{'':6}" for o in outcomes).rstrip(), end="\n\n")


if __name__ == "__main__":
    main()
