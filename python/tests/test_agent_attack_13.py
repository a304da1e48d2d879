"""Sequences of rounds in which the triage model goes wrong."""

from __future__ import annotations

from pathlib import Path

import numpy as np
from test_agent_triage import make_learner, teach, triage, write_cases

import logitx
from lab import files
from lab.cluster import Cluster
from logitx._agent import cases


def test_a_renewed_class_is_judged_as_it_is_in_the_file_by_a_held_out_case(cluster: Cluster, tmp_path: Path) -> None:
    """A liar's c1 is taken into a file whose twin has the honest c1. Then a held-out case shows the lie."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    teach(cluster, clinic.exchange, tmp_path / "honest/honest.json", -4.0)
    clinic.once()
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    misread = np.array([[not case.held_out and n % 3 == 0] for n, case in enumerate(read)])
    c0 = labels.astype(bool) ^ misread
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], c0)
    for liar in ("liar", "fibber"):
        teach(cluster, clinic.exchange, tmp_path / f"{liar}/{liar}.json", 6.0)
    assert "an earlier one stays" in clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() > 0.7
    firsts = [next(n for n, case in enumerate(read) if case.held_out == side) for side in (False, True)]
    files.write_cases(tmp_path / "cases.csv", paths, ["c0", "c1"], np.c_[c0, np.isin(np.arange(60), firsts)])
    printed = clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() < 0.5, printed
