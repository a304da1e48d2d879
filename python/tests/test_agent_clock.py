"""A box without a battery for its clock may start with the time put back."""

import json
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from test_agent import make_clinic
from test_agent_trained import Trainer

from lab import agents
from lab.cluster import Cluster


def test_status_fails_for_a_stopped_timer_though_the_clock_was_put_back(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    record = {**agents.record(clinic.credentials), "turn_at": time.time() + 365 * 86400}
    (tmp_path / "clinic.json.agent/record.json").write_text(json.dumps(record))
    agents.command(tmp_path, "status", ok=False)


def test_status_fails_for_an_offline_site_whose_clock_was_put_back(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    record = {**agents.record(clinic.credentials), "offline": "no route", "contact_at": time.time() + 30 * 86400}
    (tmp_path / "clinic.json.agent/record.json").write_text(json.dumps(record))
    assert "clock was put back" in agents.command(tmp_path, "status", ok=False)


def test_a_command_trains_while_the_clock_says_1970(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("zipfile.time", SimpleNamespace(time=lambda: 86400.0, localtime=time.localtime))
    assert Trainer(cluster, tmp_path).learn(1) == 1
