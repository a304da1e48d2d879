"""The agent, while a restore has undone the validation set."""

from pathlib import Path
from typing import Any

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
