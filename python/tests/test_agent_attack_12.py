"""Sequences of rounds in which the triage model goes wrong."""

from __future__ import annotations

from pathlib import Path

import numpy as np
from test_agent_rare_classes import Rare

import logitx
from lab.cluster import Cluster
from logitx._agent import cases


def test_a_withdrawal_forces_no_softmax_over_one_that_never_used_the_consensus(
    cluster: Cluster, tmp_path: Path
) -> None:
    """The file is older than the site that is withdrawn. The table is damaged, which the held-out cases show."""
    clinic = Rare(cluster, tmp_path, "--single-label")
    clinic.add_a_case_of_c2_that_is_not_held_out()
    clinic.once()
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0", "c1", "c2"), 1, 1))
    for case, (path, kind) in zip(read, list(clinic.own.items()), strict=True):
        clinic.own[path] = kind if case.held_out else (1, 0, 2)[kind]
    clinic.label()
    assert "an earlier one stays" in clinic.once()
    clinic.teach("passing", np.eye(3)[clinic.kinds])
    cluster.run("site", "withdraw", "passing", "--exchange", clinic.exchange)
    printed = clinic.once()
    assert clinic.flagged(0, among=0) > 0.9, printed
