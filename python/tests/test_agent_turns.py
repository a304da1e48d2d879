"""One fault stops no more of a turn than it must, and exit statuses and limits are true."""

import json
import os
import shutil
import ssl
import sys
from contextlib import closing
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

import httpcore
import pytest
from test_agent import ITEMS, SHARDS, make_clinic
from test_agent_models import TWO_FUNCTIONS

from lab import agents
from lab.cluster import Cluster, Link
from lab.webserver import WebServer
from logitx import _traffic
from logitx._agent import agent, archives, context, member, settings, supply


def test_a_training_command_is_given_only_intact_items(cluster: Cluster, tmp_path: Path) -> None:
    clinic, item = make_clinic(cluster, tmp_path), tmp_path / "reference/041.png"
    clinic.set(f'archives = "{clinic.pack()}"')
    clinic.once()
    reads = "import os; assert all(os.stat(r.split(',')[0])[6] for r in [*open(os.environ['LOGITX_CONSENSUS'])][1:])"
    clinic.set(f"learn.command = {json.dumps([sys.executable, '-c', reads])}")
    for left_out in (0, 1):
        item.write_bytes(b"")
        assert ("lacks 1 damaged item" in clinic.once()) == bool(left_out)
        given = (tmp_path / "clinic.json.agent/consensus.csv").read_text().splitlines()[1:]
        assert len(given) == SHARDS * ITEMS - left_out
        shutil.rmtree(tmp_path / "archives", ignore_errors=True)


def test_one_archive_with_a_servers_error_stops_no_other(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic, broken, send = make_clinic(cluster, tmp_path), list[str](), BaseHTTPRequestHandler.send_response

    def fail_the_first_shard(handler: BaseHTTPRequestHandler, code: int, *_: Any) -> None:
        broken.extend([handler.path] * ("index" not in handler.path))
        send(handler, 500 if handler.path in broken[:1] else code)

    monkeypatch.setattr(BaseHTTPRequestHandler, "send_response", fail_the_first_shard)
    with closing(WebServer(clinic.pack())) as server:
        clinic.set(f'archives = "{server.url}"')
        clinic.once(ok=False)
    assert clinic.listed()["receipts"] == SHARDS - 1


def test_an_exchange_that_cannot_be_opened_gives_the_others_no_further_turns(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    make_clinic(cluster, tmp_path / "a")
    (tmp_path / "site.toml").write_text(TWO_FUNCTIONS)
    turns, tries = list[object](), list[object]()

    def stop_at_the_third(*_: object) -> None:
        tries.append(None)
        if len(tries) == 3:
            raise KeyboardInterrupt

    monkeypatch.setattr(agent, "_OFFLINE_REST_S", 0.4)
    monkeypatch.setattr(agent, "_note_failure", stop_at_the_third)
    monkeypatch.setattr(member.Member, "turn", lambda self, once: turns.append(self))
    with pytest.raises(KeyboardInterrupt):
        agent.run_for_ever(settings.load(tmp_path / "site.toml"))
    assert len(turns) == 1


def test_an_earlier_models_receipts_do_not_count_for_one_that_has_no_items(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    clinic.edit("triage.py", "-1.0", "-2.0")
    monkeypatch.setattr("logitx._agent.usage.Usage.allows_items", lambda _: False)
    with closing(WebServer(clinic.pack())) as server:
        clinic.set(f'archives = "{server.url}"')
        assert not agent.run_once(settings.load(tmp_path / "site.toml"))
    assert agents.record(clinic.credentials)["receipts"] == 0


def test_a_student_whose_command_has_never_run_is_not_done(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    cluster.enrol(clinic.exchange, tmp_path / "student.json", "reader")
    clinic.edit("site.toml", "clinic.json", "student.json")
    clinic.set('learn.command = ["true"]')
    assert "no model yet" in clinic.once(ok=False)


def test_a_hospital_that_only_receives_takes_all_shards(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    cluster.run("site", "set", "clinic", "--exchange", clinic.exchange, "--kind", "hospital")
    clinic.set('upload = false\nlearn.command = ["true"]')
    monkeypatch.setattr(supply, "CLINIC_SHARDS", 1)
    assert agent.run_once(settings.load(tmp_path / "site.toml"))
    assert len(agents.record(clinic.credentials)["assigned"]) == SHARDS


def test_outputs_are_saved_though_the_items_are_on_a_full_volume(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda folder: (10**10, 0, 0 if folder.name == "reference" else 10**9))
    assert agent.run_once(settings.load(tmp_path / "site.toml"))
    assert "no room" not in str(agents.record(clinic.credentials)["warnings"])


def test_a_failed_handshake_counts_as_data(monkeypatch: pytest.MonkeyPatch) -> None:
    class Untrusted(httpcore.NetworkStream):
        def start_tls(self, *_: Any, **__: Any) -> httpcore.NetworkStream:
            raise httpcore.ConnectError("not trusted")

    monkeypatch.setattr(_traffic, "TRAFFIC", _traffic.Traffic())
    with pytest.raises(httpcore.ConnectError):
        _traffic.CountedStream(Untrusted()).start_tls(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    assert _traffic.TRAFFIC.received_bytes > 1000


def test_what_a_function_masks_is_not_uploaded(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(
        "import numpy\n"
        "def predict(ps): return numpy.ma.masked_equal([[9 if p.stem == '041' else -2] * 2 for p in ps], 9)"
    )
    assert "041.png" in clinic.once()
    assert clinic.version(1).probabilities[1, 0] < 0.5


def test_an_offline_turn_ends_though_the_saved_description_is_older_than_the_cache(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic, turns, once = make_clinic(cluster, tmp_path), list[object](), agent.Agent.once

    def counted(self: agent.Agent) -> bool:
        turns.append(self)
        assert len(turns) < 3
        return once(self)

    cluster.run("exchange", "set", clinic.exchange, "--add-class", "new")
    with closing(Link(clinic.credentials)) as link:
        clinic.once()
        for description in (tmp_path / "clinic.json.spool").glob("*.json"):
            description.unlink()
        link.do("down")
        monkeypatch.setattr(context, "OFFLINE_S", 0.2)
        monkeypatch.setattr(agent, "_ONCE_OFFLINE_S", 0.2)
        monkeypatch.setattr(agent.Agent, "once", counted)
        agent.run_once(settings.load(tmp_path / "site.toml"))
    assert len(turns) == 1


def test_check_fetches_nothing_beside_an_agent_or_beyond_the_months_data(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    with closing(WebServer(clinic.pack())) as server:
        clinic.set(f'archives = "{server.url}"')
        with closing(agent.lock_of(settings.load(tmp_path / "site.toml").exchanges[0])) as lock:
            assert lock.take()
            assert "The running agent fetches them" in agents.command(tmp_path, "check")
        clinic.set('data = "1kB/month"')
        agents.command(tmp_path, "check")
        assert not server.requests
    assert json.loads(agents.command(tmp_path, "status", "--json", ok=False))["data"]["received_bytes"] > 0


def test_an_archive_that_cannot_be_read_stops_no_other(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic, read = make_clinic(cluster, tmp_path), archives._Archive.read
    clinic.set(f'archives = "{clinic.pack()}"')
    bad = next(file for file in (tmp_path / "archives").glob("*.zip") if file.stem != "index")
    len_of_header = 30

    def fail_at_a_member(self: archives._Archive, size: int = -1) -> bytes:
        if Path(str(self.name)) == bad and size == len_of_header:
            with bad.open("ab") as unreadable:
                os.dup2(unreadable.fileno(), self.fileno())
        return read(self, size)

    monkeypatch.setattr(archives._Archive, "read", fail_at_a_member)
    assert not agent.run_once(settings.load(tmp_path / "site.toml"))
    assert f"{bad} is damaged" in str(agents.record(clinic.credentials)["problems"])
    assert clinic.listed()["receipts"] == SHARDS - 1


def test_the_first_exchange_leaves_the_second_its_share_of_the_disk(cluster: Cluster, tmp_path: Path) -> None:
    clinics = [make_clinic(cluster, tmp_path / name, side=side) for name, side in (("a", 200), ("b", 220))]
    text = TWO_FUNCTIONS
    for clinic in clinics:
        line = f'reference = "{clinic.folder.name}/'
        text = text.replace(line, f'archives = "{clinic.pack()}"\n{line}')
    (tmp_path / "site.toml").write_text(f'disk = "8MB"\n{text}')
    assert agent.run_once(settings.load(tmp_path / "site.toml"))
    assert 0 < agents.record(clinics[0].credentials)["held"] < SHARDS
