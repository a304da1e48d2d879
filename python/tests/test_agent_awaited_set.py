"""The agent, while a restore has undone the validation set."""

from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from test_agent import SHARDS, make_clinic

import logitx
from lab import agents
from lab.cluster import Cluster
from logitx._agent import agent, settings


def test_no_pass_begins_while_the_validation_set_is_awaited(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic, describe = make_clinic(cluster, tmp_path), logitx.Reader._describe

    def after_a_restore(reader: logitx.Reader, timeout_s: float) -> Any:
        described, error = describe(reader, timeout_s)
        return described | {"awaited_validation_set": "spring"}, error

    monkeypatch.setattr(logitx.Reader, "_describe", after_a_restore)
    assert not agent.run_once(settings.load(tmp_path / "site.toml"))
    assert "spring" in str(agents.record(clinic.credentials)["warnings"])
    assert clinic.listed()["receipts"] == 0
    clinic.once()
    assert clinic.listed()["receipts"] == SHARDS


def test_a_new_model_costs_no_weight_while_the_first_set_is_awaited(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        clinic = make_clinic(cluster, tmp_path)
        clinic.once()
        cluster.run("backup", tmp_path / "backup")
        np.save(tmp_path / "labels.npy", np.random.default_rng(0).integers(2, size=(200, 3), dtype=np.uint8))
        labels = "--set", "spring", "--validation-labels", tmp_path / "labels.npy"
        cluster.run("exchange", "replace-validation", clinic.exchange, *labels)
        cluster.run("revocations", "--out", tmp_path / "list")
        cluster.restore(tmp_path / "backup", "--revocations", tmp_path / "list")
        clinic.edit("triage.py", "-1.0", "-2.25")
        clinic.once(ok=False)
        with logitx.Reader(clinic.credentials, spool=tmp_path / "reader") as reader:
            (receipt,) = reader.version(0).receipts
        assert any(receipt.quality_weight), "its weight has fallen to 0"
