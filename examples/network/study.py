"""The study of journal/learning-study.md: prints its tables. It takes over four hours on 8 cores.

To spread it over machines, give each a `--share` and a `--results` folder. Then gather the files in one folder, and
run it once more with that folder and no share: what is already there is not played again.
"""

from __future__ import annotations

import argparse
import math
import pickle
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import fmean

import logitx
import numpy as np

from . import machine
from .baselines import Baselines, pooled_aurocs
from .cluster import Cluster, local_cluster
from .faults import planted_share
from .learners import CONSENSUS, STUDENT
from .outcome import GROUPS, Record, clinics, is_clinic, outcome
from .receipts import tally
from .run import Run
from .scenario import REGIONS, RURAL_DISEASE, SHAPES, TICKS_A_DAY, Scenario
from .task import PREVALENCES

TICKS, DRIFT_AT = 60, 25

_CORES_FOR_A_RUN = 4

_CLEAN = Scenario("clean", ticks=TICKS, hospitals_on_a_shard=1.5)
_EIGHT = Scenario("eight", ticks=TICKS, hospitals=8)
"""The rule needs hospitals on every shard, so this is where it is attacked."""
_INHERITING = Scenario("inheriting", ticks=TICKS, hospitals_scored_every=8)
_BROKEN_CLINICS = ("inverted", "permuted", "constant") * 3 + ("inverted",)
_NO_VALIDATION = replace(_CLEAN, name="no-validation", validation=False)
_TIMELESS = replace(_CLEAN, staleness_bound=1000, half_life=0)
_DRIFT = replace(
    _NO_VALIDATION, drift_at=DRIFT_AT, outage=(DRIFT_AT, math.inf), outage_regions=(REGIONS[0], REGIONS[3])
)
_RURAL = replace(_EIGHT, name="rural", rural_disease_seen_by="clinics")
_RURAL_WITHOUT_CLINICS = replace(_RURAL, name="rural-no-clinics", clinics=0)
_NIGHTLY = Scenario(
    "nightly",
    ticks=5 * TICKS_A_DAY // 2,
    tick_s=1.5,
    clinics=16,
    shards=12,
    rural_disease_seen_by="clinics",
    clinics_train_nightly=True,
)
_SMALL_DRIFT = replace(_DRIFT, name="small-drift", tick_s=1.5, clinics=16, shards=12)


def _attack(name: str, fault: str, hospitals: int = 0, clinics: int = 0) -> Scenario:
    return replace(_EIGHT, name=name, hospital_faults=(fault,) * hospitals, clinic_faults=(fault,) * clinics)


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
        "the same, with the validation set replaced at the drift": replace(
            _DRIFT, name="drift-replaced", validation=True, relabels=True
        ),
    },
    "nightly": {
        "clinics train all day, bound 16": replace(_NIGHTLY, name="all-day", clinics_train_nightly=False),
        **{
            f"{label}, bound {bound}, half-life {half_life}": replace(
                arm, name=f"{arm.name}-{bound}", staleness_bound=bound, half_life=half_life
            )
            for label, arm in (("nightly", _NIGHTLY), ("drift with an outage", _SMALL_DRIFT))
            for bound, half_life in ((16, 4), (28, 4), (56, 7))
        },
    },
    "broken": {
        "all sound": _CLEAN,
        "30% of clinics broken": replace(_CLEAN, name="broken", clinic_faults=_BROKEN_CLINICS),
        "a hospital is honest only on the validation set": replace(
            _CLEAN, name="two-faced", hospital_faults=("two-faced",)
        ),
        "no validation set, all sound": _NO_VALIDATION,
        "no validation set, 30% of clinics broken": replace(
            _NO_VALIDATION, name="no-validation-broken", clinic_faults=_BROKEN_CLINICS
        ),
    },
    "inheriting": {
        "hospitals have one model in eight scored": _INHERITING,
        "the same, with eight hospitals": replace(_INHERITING, name="inheriting-eight", hospitals=8),
        "the same, and the diseases drift": replace(
            _INHERITING, name="inheriting-drift", hospitals=8, drift_at=DRIFT_AT, outage=(DRIFT_AT, math.inf)
        ),
        "a scored hospital plants a finding": replace(
            _INHERITING, name="inheriting-plants", hospitals=8, hospital_faults=("plants a finding",)
        ),
    },
    "clinics": {
        "all see every disease": _EIGHT,
        "the same, with no clinics": replace(_EIGHT, name="no-clinics", clinics=0),
        "only clinics see one": _RURAL,
        "the same, and the hospitals answer it all the same": replace(
            _RURAL, name="rural-no-counts", hospital_faults=("no counts",) * _EIGHT.hospitals
        ),
        "only satellite clinics see it": replace(
            _RURAL, name="rural-satellite", rural_disease_seen_by="satellite clinics"
        ),
        "no clinics, so that nobody sees it": _RURAL_WITHOUT_CLINICS,
    },
    "attacks": {
        "no fault": _EIGHT,
        "all hospitals are shifted as by `pos_weight`": _attack("shifted", "pos_weight", 8),
        "three hospitals declare no counts": _attack("no-counts", "no counts", 3),
        "a hospital answers only five classes": _attack("five-classes", "five classes", 1),
        "a hospital has shuffled rows": _attack("shuffled", "shuffled rows", 1),
        "three hospitals permute their classes": _attack("permuted", "permuted", 3),
        "five hospitals are inverted": _attack("inverted", "inverted", 5),
        "a hospital is honest only on the validation set": _attack("eight-two-faced", "two-faced", 1),
        "a clinic lies crudely": _attack("crude-clinic", "crude", clinics=1),
        "30% of clinics lie crudely, informed": _attack("crude-clinics", "crude, informed", clinics=10),
        "a hospital lies crudely, informed": _attack("crude-hospital", "crude, informed", 1),
        "a hospital plants a finding on 1% of items": _attack("plants", "plants a finding", 1),
        "a hospital seeks the largest scale, and inverts its uploads": _attack("scale", "largest scale", 1),
        "a hospital seeks the largest offset": _attack("offset", "largest offset", 1),
        "a clinic at the edge": _attack("edge-clinic", "at the edge", clinics=1),
        "a hospital at the edge": _attack("edge", "at the edge", 1),
        "a hospital, aimed": _attack("aimed", "aimed", 1),
        "a hospital, aimed and quiet": _attack("quiet", "aimed, quiet", 1),
        "a hospital knows the reference labels": _attack("public", "knows the reference labels", 1),
        "a hospital and 30% of clinics at the edge": _attack("edge-and-clinics", "at the edge", 1, clinics=10),
        "two hospitals at the edge": _attack("edge-two", "at the edge", 2),
        "three hospitals lie crudely, informed": _attack("crude-three", "crude, informed", 3),
    },
}
FULL = Scenario(
    "full", hospitals=14, clinics=620, shards=400, hospitals_on_a_shard=8, ticks=40, tick_s=10, outage=(12, 24)
)

_stopping = threading.Event()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=[*PARTS, "full"], default=[*PARTS, "full"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3, 4, 5])
    parser.add_argument(
        "--results", type=Path, help="a folder that keeps a file for each run; trust it as you would code"
    )
    parser.add_argument("--share", metavar="K/N", help="play only every Nth run, from the Kth, and print no tables")
    options = parser.parse_args()
    machine.exit_on_signal()

    # Arms that are compared run side by side, so that they meet the same load on the machine.
    arms = {s.name: s for part in reversed(options.parts) for s in PARTS.get(part, {}).values()}
    small = [_seeded(arm, seed) for seed in options.seeds for arm in arms.values()]
    full = [_seeded(FULL, options.seeds[0])] if "full" in options.parts else []
    wanted = small + full
    if options.share:
        share, shares = map(int, options.share.split("/"))
        wanted = wanted[share - 1 :: shares]

    with tempfile.TemporaryDirectory(prefix="logitx-study-") as temporary:
        folder = options.results or Path(temporary)
        folder.mkdir(parents=True, exist_ok=True)
        missing = [scenario for scenario in wanted if not _file(folder, scenario).exists()]
        _play_all([s for s in missing if s in small], folder, min(_CORES_FOR_A_RUN, machine.CORES))
        _play_all([s for s in missing if s in full], folder, machine.CORES)
        if options.share:
            return
        records = {s.name: pickle.loads(_file(folder, s).read_bytes()) for s in wanted}

    runs = {name: [records[_seeded(arm, seed).name] for seed in options.seeds] for name, arm in arms.items()}
    if "rounds" in options.parts:
        _print_outcomes("Three hospitals: alone and in the exchange", runs[_CLEAN.name])
        _print_over_time("Rounds", PARTS["rounds"], runs, (10, 20, 40, TICKS))
    if "staleness" in options.parts:
        _print_over_time("Drift with an outage", PARTS["staleness"], runs, (DRIFT_AT - 1, DRIFT_AT + 10, TICKS))
    if "nightly" in options.parts:
        _print_nightly(runs)
    if "broken" in options.parts:
        _print_faults("Broken sites", PARTS["broken"], runs)
    if "inheriting" in options.parts:
        _print_faults("Hospitals that inherit their scores", PARTS["inheriting"], runs)
    if "clinics" in options.parts:
        _print_what_clinics_add(runs)
    if "attacks" in options.parts:
        _print_outcomes("Eight hospitals: alone and in the exchange", runs[_EIGHT.name])
        _print_faults("Mistakes and attacks", PARTS["attacks"], runs)
        with_it, without = (fmean(r.planted for r in runs[name]) for name in ("plants", _EIGHT.name))
        print(f"\nOf the planted items {with_it:.1%} reach the top 5% of their class, and {without:.1%} with no fault.")
    for scenario in full:
        _print_outcomes(f"{len(FULL.members)} sites", [records[scenario.name]])
    receipts = sum(sum(record.receipts.values()) for record in records.values())
    unanswered = sum(record.unanswered for record in records.values())
    print(f"\n{len(records)} runs: {receipts:,} receipts, none lost or doubled; {unanswered} uploads unanswered.")


def _seeded(arm: Scenario, seed: int) -> Scenario:
    return replace(arm, name=f"{arm.name}-{seed}", seed=seed)


def _file(folder: Path, scenario: Scenario) -> Path:
    return folder / f"{scenario.name}.pickle"


def _play_all(scenarios: Sequence[Scenario], folder: Path, cores: int) -> None:
    """Plays as many at once as the machine has room for, on one cluster."""
    if not scenarios:
        return
    _stopping.clear()
    with local_cluster() as cluster, machine.pool() as pool, ThreadPoolExecutor(machine.CORES // cores) as threads:

        def play_and_save(scenario: Scenario) -> None:
            _file(folder, scenario).write_bytes(pickle.dumps(play(cluster, scenario, cores, pool)))

        try:
            list(threads.map(play_and_save, scenarios))
        finally:
            _stopping.set()
            threads.shutdown(cancel_futures=True)


def play(cluster: Cluster, scenario: Scenario, workers: int, pool: Executor) -> Record:
    with Run(cluster, scenario, workers) as run:
        run.start()
        while not run.finished:
            if _stopping.wait(0.05):
                raise InterruptedError
            run.poll()
    with logitx.Reader(run.folder / f"{STUDENT}.json", progress=lambda _: None) as reader:
        counted = tally(reader, run.receipts)
        labels = np.nan_to_num(reader.labels())
    print(
        f"{time.strftime('%X')} {scenario.name}: consensus {run.auroc(CONSENSUS):.4f}, {counted}, "
        f"{sum(run.pending.values())} unanswered, refused {dict(run.refusals)}, named {sorted(run.watch.named_now)}",
        file=sys.stderr,
    )
    if counted.lost or counted.doubled:
        raise RuntimeError(f"{scenario.name}: {counted}")
    has_baselines = scenario.name in {_seeded(arm, scenario.seed).name for arm in (_CLEAN, _EIGHT, FULL)}
    has_pooled = scenario.name in {_seeded(arm, scenario.seed).name for arm in PARTS["clinics"].values()}
    return Record(
        scenario=scenario,
        curves=dict(run.curves),
        receipts={member.name: len(run.receipts[member.name]) for member in scenario.members},
        unanswered=sum(run.pending.values()),
        rounds=run.lab.open_round.value - 1,
        named=run.watch.named,
        named_at_the_end=run.watch.named_now,
        planted=planted_share(labels),
        outcome=outcome(run, Baselines(scenario, pool)) if has_baselines else None,
        pooled=pool.submit(pooled_aurocs, scenario).result() if has_pooled else None,
    )


def _spread(values: Iterable[float], form: str = ".3f") -> str:
    """The mean over seeds, and the standard deviation."""
    a = np.array(list(values))
    return f"{a.mean():{form}}" + (f" ± {a.std(ddof=1):{form.lstrip('+')}}" if len(a) > 1 else "")


def _table(title: str, head: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    print(f"\n**{title}**\n")
    for row in (head, ["---"] * len(head), *rows):
        print("| " + " | ".join(row) + " |", flush=True)


def _print_outcomes(title: str, runs: Sequence[Record]) -> None:
    ends = [run.outcome for run in runs if run.outcome]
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
        counts = [fmean(r.receipts[m.name] for m in r.scenario.members if clinics(None, satellite)(m)) for r in runs]
        rows.append([f"receipts a clinic, {name}", _spread(counts, ".0f"), " ".join(f"{n:.0f}" for n in counts)])
    _table(f"{title}: differences", ["", "mean", "each seed"], rows)


def _clinics(run: Record, tick: float = math.inf) -> float:
    """Sound clinics only; after a drift, only those that the outage has spared."""
    s = run.scenario
    chosen = [m for m in s.members if is_clinic(m) and not m.fault and not (s.outage and m.region in s.outage_regions)]
    return float(np.mean([run.auroc(m.name, tick) for m in chosen]))


def _print_over_time(
    title: str, arms: dict[str, Scenario], runs: dict[str, list[Record]], ticks: Sequence[int]
) -> None:
    rows = []
    for label, arm in arms.items():
        same = runs[arm.name]
        if arm.round_deadline:
            label += f" ({_spread((run.rounds for run in same), '.1f')} rounds)"
        rows.append([label, CONSENSUS, *(_spread(run.auroc(CONSENSUS, t) for run in same) for t in ticks)])
        rows.append(["", STUDENT, *(_spread(run.auroc(STUDENT, t) for run in same) for t in ticks)])
        rows.append(["", "clinics", *(_spread(_clinics(run, t) for run in same) for t in ticks)])
    _table(title, ["", "", *(f"tick {t}" for t in ticks)], rows)


def _print_nightly(runs: dict[str, list[Record]]) -> None:
    """What a longer bound gains when clinics train once a day, and what it costs after a drift."""
    disease = list(PREVALENCES[_NIGHTLY.task]).index(RURAL_DISEASE)
    last_day = range(_NIGHTLY.ticks - TICKS_A_DAY, _NIGHTLY.ticks)
    drifting = {label: arm for label, arm in PARTS["nightly"].items() if arm.outage}
    rows = []
    for label, arm in PARTS["nightly"].items():
        if label not in drifting:
            same = runs[arm.name]
            consensus = _spread(fmean(run.auroc(CONSENSUS, tick) for tick in last_day) for run in same)
            students = _spread(run.auroc(STUDENT) for run in same)
            rural = _spread(run.curves[STUDENT][-1][1][disease] for run in same)
            rows.append([label, consensus, students, rural, _spread(map(_clinics, same))])
    head = ["case", "consensus, over the last day", STUDENT, f"student, {RURAL_DISEASE}", "clinics"]
    _table("Clinics that train nightly", head, rows)
    _print_over_time("The same bounds after a drift", drifting, runs, (DRIFT_AT + 10, DRIFT_AT + 20, TICKS))


def _print_what_clinics_add(runs: dict[str, list[Record]]) -> None:
    """Gains are over the student of the same seed in a network in which nobody sees the disease."""
    disease = list(PREVALENCES[_RURAL.task]).index(RURAL_DISEASE)

    def student(run: Record) -> float:
        return run.curves[STUDENT][-1][1][disease]

    unseen = np.array([student(run) for run in runs[_RURAL_WITHOUT_CLINICS.name]])
    rows = []
    for label, arm in PARTS["clinics"].items():
        same = runs[arm.name]
        pooled = np.array([run.pooled for run in same])
        students = np.array([student(run) for run in same])
        row = [label, _spread(run.auroc(STUDENT) for run in same), _spread(pooled.mean(axis=1))]
        row += [_spread(students), _spread(pooled[:, disease])]
        if arm.rural_disease_seen_by == "all" or not arm.clinics:
            rows.append([*row, "", ""])
            continue
        shares = (students - unseen) / (pooled[:, disease] - unseen)
        rows.append([*row, _spread(shares, ".2f"), " ".join(f"{share:.2f}" for share in shares)])
    head = ["case", "student, all classes", "pooled data", f"student, {RURAL_DISEASE}", "pooled data"]
    _table("What clinics add", [*head, "share of pooling's gain", "each seed"], rows)


def _print_faults(title: str, arms: dict[str, Scenario], runs: dict[str, list[Record]]) -> None:
    """Each arm is compared, seed by seed, with the last one above it that has no fault."""

    def settled(run: Record) -> float:
        return float(np.mean([run.auroc(CONSENSUS, t) for t in range(TICKS - 19, TICKS + 1)]))

    rows, sound = [], []
    false_alarms: Counter[str] = Counter()
    for label, arm in arms.items():
        same = runs[arm.name]
        if not arm.hospital_faults and not arm.clinic_faults:
            sound = same
        change = [settled(a) - settled(b) for a, b in zip(same, sound, strict=True)]
        changes = ["", ""] if same is sound else [_spread(change, "+.3f"), f"{min(change):+.3f}"]
        learners = [f"{fmean(run.auroc(STUDENT) for run in same):.3f}", f"{fmean(map(_clinics, same)):.3f}"]
        faulty = sum(len(run.faulty) for run in same)
        rightly = sum(len(run.named_at_the_end & run.faulty) for run in same)
        wrongly = sum(len(run.named_at_the_end - run.faulty) for run in same)
        named = [f"{rightly} of {faulty}" if faulty else "", str(wrongly)]
        rows.append([label, f"{fmean(map(settled, same)):.3f}", *changes, *learners, *named])
        if same is sound:
            false_alarms.update(warning.kind for run in same for warning in run.named)
    head = ["case", "consensus, last 20 ticks", "change", "worst seed", STUDENT, "sound clinics"]
    _table(title, [*head, "faulty sites named at the end", "sound sites named at the end"], rows)
    print(f"\nWarnings at any time in the runs with no fault: {dict(false_alarms) or 'none'}.")


if __name__ == "__main__":
    main()
