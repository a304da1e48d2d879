"""The generation of a model that the agent first sees while its link is down."""

import json
import time
from contextlib import closing
from pathlib import Path

import pytest
from test_agent import SHARDS, Clinic, make_clinic

import logitx
from lab import agents
from lab.cluster import Cluster, Link
from logitx._agent import agent, context, settings, uptime

PERIOD_S = 3600


@pytest.fixture
def clinic(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Clinic:
    """It has been away for longer than the bound, and has a new model. Its agent takes a generation for an hour."""
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 8)
    clinic.once()
    clinic.pass_generations(12)
    clinic.edit("triage.py", "-1.0", "-2.0")
    monkeypatch.setattr(context.Context, "period_s", PERIOD_S)
    return clinic


def start(clinic: Clinic) -> agent.Agent:
    return agent.Agent(settings.load(clinic.folder / "site.toml"))


def restart_the_box(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(uptime, "now", lambda: uptime.Moment("another boot", time.monotonic()))


def turn_offline(opened: agent.Agent, link: Link) -> None:
    link.do("down")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(context, "OFFLINE_S", 0.2)
        patch.setattr(agent, "_ONCE_OFFLINE_S", 0.2)
        assert not opened.once()
    link.do("up")


@pytest.mark.parametrize("periods_offline", [0, 10])
def test_a_model_that_is_first_seen_offline_is_as_old_as_the_time_since(clinic: Clinic, periods_offline: int) -> None:
    with closing(Link(clinic.credentials)) as link:
        with start(clinic).opened() as opened:
            turn_offline(opened, link)
        if periods_offline:
            record = agents.record(clinic.credentials)
            [seen] = record["seen_offline"].values()
            seen[1] -= periods_offline * PERIOD_S
            (clinic.folder / "clinic.json.agent/record.json").write_text(json.dumps(record))
        with start(clinic).opened() as opened:
            assert opened.once() == (not periods_offline)
    assert clinic.listed()["receipts"] == (SHARDS if periods_offline else 2 * SHARDS)
    assert ("is stale" in agents.record(clinic.credentials)["age_problem"]) == bool(periods_offline)


def test_a_clock_that_is_set_when_the_link_returns_does_not_age_the_model(
    clinic: Clinic, monkeypatch: pytest.MonkeyPatch
) -> None:
    with closing(Link(clinic.credentials)) as link, start(clinic).opened() as opened:
        turn_offline(opened, link)
        unset = time.time
        monkeypatch.setattr(time, "time", lambda: unset() + 100 * PERIOD_S)
        opened.once()
    assert clinic.listed()["receipts"] == 2 * SHARDS


def test_a_clock_that_stood_still_while_the_box_was_off_does_not_make_the_model_new(
    clinic: Clinic, monkeypatch: pytest.MonkeyPatch
) -> None:
    right = time.time
    monkeypatch.setattr(time, "time", lambda: right() - 10 * PERIOD_S)  # the box was switched off that long ago
    with closing(Link(clinic.credentials)) as link:
        with start(clinic).opened() as opened:
            turn_offline(opened, link)
        restart_the_box(monkeypatch)
        with start(clinic).opened() as opened:
            assert not opened.once()
    assert clinic.listed()["receipts"] == SHARDS


def test_a_clock_that_ran_ahead_and_then_stood_still_does_not_make_the_model_new(
    clinic: Clinic, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The clock was ten periods ahead when the model was seen, and the box was then off for just as long."""
    with closing(Link(clinic.credentials)) as link:
        with start(clinic).opened() as opened:
            turn_offline(opened, link)
        clinic.pass_generations(10)
        restart_the_box(monkeypatch)
        with start(clinic).opened() as opened:
            opened.once()
        assert clinic.listed()["receipts"] == SHARDS
        assert "--new-model" in agents.record(clinic.credentials)["age_problem"]
        agents.command(clinic.folder, "run", "--once", "--new-model")
        clinic.pass_generations(10)
        assert "is stale" in agents.command(clinic.folder, "run", "--once", "--new-model", ok=False)


def test_a_period_that_is_lengthened_meanwhile_does_not_make_the_model_new(
    clinic: Clinic, monkeypatch: pytest.MonkeyPatch
) -> None:
    with closing(Link(clinic.credentials)) as link, start(clinic).opened() as opened:
        monkeypatch.setattr(context.Context, "period_s", 0.001)
        turn_offline(opened, link)
        clinic.pass_generations(10)
        monkeypatch.setattr(context.Context, "period_s", PERIOD_S)
        assert not opened.once()
    assert clinic.listed()["receipts"] == SHARDS


def test_a_model_grows_older_while_the_site_is_refused(clinic: Clinic, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse(*_: object) -> None:
        raise logitx.SetupError("the proxy answers 403")

    with monkeypatch.context() as patch, start(clinic).opened() as opened:
        patch.setattr(logitx.Reader, "_describe", refuse)
        assert not opened.once()
    restart_the_box(monkeypatch)
    with start(clinic).opened() as opened:
        assert not opened.once()
    assert "is stale" in agents.record(clinic.credentials)["age_problem"]
