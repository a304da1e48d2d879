"""The end of the demo: a new clinic joins with the site agent, takes one turn, and scores its first patient."""

from __future__ import annotations

import csv
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from .cluster import Cluster
from .scenario import Scenario
from .student import PROGRAM
from .task import Task

NAME = "new-clinic"
SENSITIVITY = 0.8
_CASES = 100
_POPULATION = 10_000
"""No member of a scenario has this number, so the clinic's patients are new to all of them."""

_SETTINGS = """\
credentials = "../{name}.json"
reference = "../reference"
link = "fast"
shards = 4
model.backbone = "../backbone.onnx"
learn.cases = "cases.csv"
"""


@dataclass(frozen=True)
class Patient:
    findings: dict[str, bool]
    """What the patient really has."""
    row: dict[str, str]
    """What `logitx-site predict` has printed, by column."""


def first_patient(cluster: Cluster, scenario: Scenario, folder: Path) -> Patient:
    """`folder` is one that `student.prepare` has filled. The patient is the clinic's next one who has any finding."""
    task, home = Task(scenario.task, scenario.seed), folder / NAME
    patients = task.hospital(_POPULATION)
    labels = patients.labels[0].astype(int)
    home.mkdir()
    with (home / "cases.csv").open("w", newline="") as table:
        rows = csv.writer(table)
        rows.writerow(["file", *task.classes])
        for number in range(_CASES):
            np.save(home / f"{number}.npy", patients.features[number])
            rows.writerow([f"{number}.npy", *labels[number]])
    patient = _CASES + int(labels[_CASES:].any(axis=1).argmax())
    np.save(home / "patient.npy", patients.features[patient])
    (home / "site.toml").write_text(_SETTINGS.format(name=NAME))

    cluster.admin("exchange", "set", scenario.name, "--sensitivity", SENSITIVITY)
    cluster.enrol(scenario.name, "site", NAME)
    _agent(home, "run", "--once")
    [row] = csv.DictReader(_agent(home, "predict", "patient.npy").splitlines())
    return Patient(dict(zip(task.classes, map(bool, labels[patient]), strict=True)), row)


def describe(patient: Patient) -> str:
    lines = [
        f"A new clinic has joined with {_CASES} cases, taken one turn, and run `logitx-site predict` on its next "
        "patient who has a finding.",
        f"{'finding':16}{'probability':>12}{'flagged':>9}{'really':>8}",
    ]
    for name, is_present in patient.findings.items():
        probability = f"{float(patient.row[name]):.3f}" if patient.row[name] else "-"
        flag = {"1": "yes", "0": "no", "": "-"}[patient.row[f"flag:{name}"]]
        lines.append(f"{name:16}{probability:>12}{flag:>9}{'yes' if is_present else 'no':>8}")
    lines.append(f"The flags are set to find {SENSITIVITY:.0%} of cases. A finding with too few known cases has none.")
    return "\n".join(lines)


def _agent(home: Path, *arguments: str) -> str:
    done = subprocess.run([PROGRAM, *arguments], cwd=home, capture_output=True, text=True, check=False)
    if done.returncode:
        raise RuntimeError(f"logitx-site {' '.join(arguments)} failed:\n{done.stdout}{done.stderr}")
    return done.stdout
