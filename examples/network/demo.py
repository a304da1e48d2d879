"""The whole network in small: two exchanges on three nodes, through an outage, the leader's death and a liar.

At the end a new clinic joins, and scores its first patient.
"""

from __future__ import annotations

import argparse
import math
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

import logitx
import numpy as np

from . import machine, newcomer
from .baselines import Baselines
from .cluster import Cluster, local_cluster
from .learners import CONSENSUS, STUDENT
from .outcome import GROUPS, Outcome, is_clinic, outcome
from .plot import plot
from .receipts import Tally, tally
from .run import Run
from .scenario import Scenario

TICKS, OUTAGE, KILL_AT, RESTART_AT = 40, (10, 20), 20.5, 28
LIES_AT = 25
NAMING_S = 30.0
"""How long after the end the demo waits for the liar to be named, on a machine too small to keep up."""

SCENARIOS = (
    Scenario(
        "xray", "xray", ticks=TICKS, outage=OUTAGE, staleness_bound=8, hospitals=4, shards=20,
        hospital_faults=("crude",), faults_begin=LIES_AT / TICKS, compare_without_vote=True, student_is_the_agent=True,
    ),
    Scenario(
        "ecg", "ecg", ticks=TICKS, outage=OUTAGE, staleness_bound=8, hospitals=2, clinics=10, shards=10,
        student_is_the_agent=True,
    ),
)  # fmt: skip


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plot", type=Path, default=Path("out/demo.png"), help="where to save the plot")
    machine.exit_on_signal()
    raise SystemExit(0 if demo(SCENARIOS, parser.parse_args().plot) else 1)


def demo(scenarios: Sequence[Scenario], picture: Path) -> bool:
    """Returns whether every upload was answered, every receipt counted exactly once, and every liar named."""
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
        deadline = time.monotonic() + NAMING_S
        while any(map(_unnamed_liars, runs)) and time.monotonic() < deadline:
            time.sleep(0.1)
        print("\nLooking for every receipt in the published versions.", flush=True)
        tallies = [_tally(run) for run in runs]
        judged = [cluster.quality(scenario.name).get("learning", [{}])[-1] for scenario in scenarios]
        outcomes = list(map(outcome, runs, baselines))
        print("A new clinic is joining.", flush=True)
        patient = newcomer.first_patient(cluster, scenarios[0], runs[0].folder)

    _print_table(runs, outcomes)
    for scenario, point in zip(scenarios, judged, strict=True):
        names = {key: key.removesuffix("_auroc").replace("_", " ") for key in point if key.endswith("_auroc")}
        figures = ", ".join(f"{name} {point[key]:.3f}" for key, name in names.items() if point[key])
        print(f"{scenario.name}, as the coordinator scores it on the validation set: {figures or 'nothing yet'}")
    for run, t in zip(runs, tallies, strict=True):
        refused = ", ".join(f"{n} {reason}" for reason, n in run.refusals.most_common()) or "none"
        print(
            f"{run.scenario.name}: {t.receipts} receipts, {t.lost} lost, {t.doubled} doubled; "
            f"{sum(run.pending.values())} uploads unanswered; refusals: {refused}"
        )
    print("(A site that was offline reports `stale` past the bound, and `superseded` for what a newer model replaced.)")
    for run in runs:
        _print_lies(run)
    plot(runs, outcomes, KILL_AT * scenarios[0].ticks / TICKS, picture)
    print(f"\nThe plot is in {picture}")
    print(f"\n{newcomer.describe(patient)}")
    counted_once = all(t.receipts and not t.lost and not t.doubled for t in tallies)
    answered = not any(any(run.pending.values()) for run in runs)
    return counted_once and answered and not any(map(_unnamed_liars, runs))


def _liars(run: Run) -> list[str]:
    return [member.name for member in run.scenario.members if member.fault]


def _unnamed_liars(run: Run) -> set[str]:
    return set(_liars(run)) - {named.site for named in run.watch.named if named.tick >= run.scenario.faults_at}


def _print_lies(run: Run) -> None:
    scenario, liars = run.scenario, _liars(run)
    if liars:
        before, after = run.auroc(CONSENSUS, scenario.faults_at), run.auroc(CONSENSUS)
        print(
            f"\n{scenario.name}: the consensus had an AUROC of {before:.3f} before the lie, and {after:.3f} at the end."
        )
        if run.watch.without_vote:
            print(
                f"With no vote, the weighted mean of the same uploads would have {run.watch.without_vote[-1][1]:.3f}."
            )
    for liar in sorted(_unnamed_liars(run)):
        print(f"{liar} lied, and was NOT named.")
    print(f"Sites of {scenario.name} with a warning at the end: {', '.join(sorted(run.watch.named_now)) or 'none'}")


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
        (first.scenario.faults_at, lambda: f"{', '.join(_liars(first))} starts to lie, but not on the validation set"),
        (RESTART_AT * scale, restart),
    ]
    script.sort(key=lambda event: event[0])
    print(f"\n{'':34}" + "".join(f"{run.scenario.name + ' AUROC':>27}" for run in runs))
    print("time  offline  receipts   spooled " + "    labels clinics  student" * len(runs))
    for run in runs:
        run.start()
    shown = 0
    announced: set[tuple[str, str]] = set()
    while not all(run.finished for run in runs):
        for run in runs:
            run.poll()
            for named in run.watch.named:
                if (run.scenario.name, named.site) not in announced:
                    announced.add((run.scenario.name, named.site))
                    print(f"  !! {run.scenario.name} names {named.site}: {named.sentence}", flush=True)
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
        line += f"{run.auroc(CONSENSUS):10.3f}{clinics:8.3f}{run.auroc(STUDENT):9.3f}"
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
