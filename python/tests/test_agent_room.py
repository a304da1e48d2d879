"""The agent on a disk that cannot hold all of its shards."""

import errno
import os
import shutil
import sqlite3
import tempfile
from contextlib import closing
from itertools import islice
from pathlib import Path
from types import SimpleNamespace as Parts
from typing import Any

import numpy as np
import pytest
from test_agent import ITEMS, SHARDS, Clinic, make_clinic

from lab import agents, files
from lab.cluster import Cluster
from lab.webserver import WebServer
from logitx import _notes as notes
from logitx._agent import agent, outputs, settings, status
from logitx._agent.room import NoRoomError, Room, bytes_in


def make_learner(cluster: Cluster, folder: Path, width: int) -> Clinic:
    clinic, rng = make_clinic(cluster, folder), np.random.default_rng(0)
    files.write_network(
        folder / "backbone.onnx", (1, 4, 4), ("Flatten", [], {}), ("MatMul", [rng.normal(size=(16, width))], {})
    )
    write_cases(folder, 40)
    (folder / "site.toml").write_text(
        f'credentials = "clinic.json"\nreference = "reference"\narchives = "{clinic.pack()}"\n'
        '[model]\nbackbone = "backbone.onnx"\n[learn]\ncases = "cases.csv"\n'
    )
    return clinic


def write_cases(folder: Path, cases: int) -> None:
    rng = np.random.default_rng(1)
    paths = [files.write_png(folder / f"cases/{number}.png", rng.random((4, 4))) for number in range(cases)]
    files.write_cases(folder / "cases.csv", paths, ["c0"], np.arange(cases)[:, None] % 2)


def used_bytes(folder: Path) -> int:
    return sum(bytes_in(folder / name) for name in ("reference", "clinic.json.agent", "clinic.json.spool"))


def open_outputs(folder: Path, width: int, key: str, room: Any) -> outputs.Outputs:
    def batches(sources: Any) -> Any:
        while batch := list(islice(sources, 16)):
            yield np.ones((len(batch), width), np.float32)

    network: Any = Parts(key=key, batches=batches, check=lambda _: None)
    return outputs.Outputs(folder, network, room)


CASES: Any = [Parts(path=Path(f"{number}.png"), stamp=0) for number in range(800)]


@pytest.mark.parametrize("width", [14, 200, 480, 512, 768, 1024, 1280, 2048])
def test_saved_outputs_take_no_more_than_is_reckoned(tmp_path: Path, width: int) -> None:
    taken: list[int] = []
    with closing(open_outputs(tmp_path, width, "a", Parts(take=lambda size, *_: taken.append(size)))) as saved:
        saved.table(CASES)
    empty_bytes = 6 * 4096
    assert 0.8 * sum(taken) < bytes_in(tmp_path) < sum(taken) + empty_bytes


def test_a_new_model_needs_no_room_for_what_the_last_one_took(tmp_path: Path) -> None:
    with closing(open_outputs(tmp_path, 512, "a", Parts(take=lambda *_: None))) as saved:
        saved.table(CASES)
    taken: list[int] = []
    with closing(open_outputs(tmp_path, 512, "b", Parts(take=lambda size, *_: taken.append(size)))) as saved:
        assert (tmp_path / "outputs.sqlite-wal").stat().st_size < 100_000  # nor any to discard them
        with saved._database.read() as db, closing(sqlite3.connect(":memory:")) as usual:
            assert (
                db.execute("PRAGMA secure_delete").fetchone()[0] == usual.execute("PRAGMA secure_delete").fetchone()[0]
            )
        saved.table(CASES[:700])
    assert not any(taken)


def test_it_takes_no_shard_whose_outputs_would_not_fit(cluster: Cluster, tmp_path: Path) -> None:
    """The outputs of all three shards and of the cases would fit the limit, but not beside the write-ahead logs."""
    clinic = make_learner(cluster, tmp_path, 512)
    clinic.set('disk = "2MB"')
    printed = clinic.once()
    assert "The site works on only" in printed
    assert "no room to save" not in printed
    assert 0 < clinic.listed()["receipts"] < SHARDS  # type: ignore[operator]


def test_a_site_that_has_outgrown_its_disk_goes_on_learning(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_learner(cluster, tmp_path, 512)
    clinic.once()
    clinic.set(f'disk = "{used_bytes(tmp_path) // 1000}kB"')
    write_cases(tmp_path, 40 + ITEMS)
    assert "no room to save all of the model's outputs" in clinic.once()
    assert agents.record(clinic.credentials)["lesson"]["cases"] == 40 + ITEMS
    assert clinic.listed()["receipts"] == 2 * SHARDS


def test_room_is_left_for_the_exported_model(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    make_learner(cluster, tmp_path, 512)
    (tmp_path / "reference").mkdir()
    backbone_bytes = (tmp_path / "backbone.onnx").stat().st_size
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (0, 0, 5 * backbone_bytes))
    room = Room(settings.load(tmp_path / "site.toml"))
    room.take(backbone_bytes, "items", tmp_path)
    with pytest.raises(NoRoomError):
        room.take(2 * backbone_bytes, "items", tmp_path)


@pytest.mark.parametrize(
    ("number", "told"), [(errno.ENOSPC, "full"), (errno.EDQUOT, "full"), (errno.EROFS, "read-only")]
)
def test_status_says_when_the_agent_can_make_no_file(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, number: int, told: str
) -> None:
    def refuse(**_: object) -> None:
        raise OSError(number, os.strerror(number))

    make_clinic(cluster, tmp_path).once()
    [exchange] = settings.load(tmp_path / "site.toml").exchanges
    assert not status.gather(exchange)["problems"]
    monkeypatch.setattr(tempfile, "TemporaryFile", refuse)
    [problem] = status.gather(exchange)["problems"]
    assert f"{told}, so this may be out of date" in problem


def test_it_takes_no_shard_that_would_use_up_the_inodes(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.set(f'archives = "{clinic.pack()}"')
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (10**9, 0, 10**9))
    monkeypatch.setattr(os, "statvfs", lambda _: Parts(f_files=1000, f_favail=200 - len([*tmp_path.rglob("*.png")])))
    with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as opened:
        assert opened.once()
    assert clinic.listed()["receipts"] == 1


def test_it_takes_its_shards_up_again_once_there_is_room(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.set(f'archives = "{clinic.pack()}"')
    with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as opened:
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda _: (10**9, 0, 0 if any(tmp_path.rglob("*.png")) else 10**9))
            assert opened.once()
        assert clinic.listed()["receipts"] == 1
        assert opened.once()
    assert clinic.listed()["receipts"] == SHARDS
    assert not [warning for warning in agents.record(clinic.credentials)["warnings"] if "is full" in warning]


def test_a_site_that_is_short_of_room_keeps_a_download_that_it_has_begun(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, side=200)
    with closing(WebServer(clinic.pack())) as server:
        clinic.set(f'archives = "{server.url}"\ndisk = "6MB"')
        with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as opened:
            assert opened.once()
            assert clinic.listed()["receipts"] != SHARDS
            begun = tmp_path / "clinic.json.agent/downloads/validation.zip"
            begun.write_bytes(b"PK")
            assert opened.once()
    assert begun.exists()


def test_the_logs_of_a_running_agent_stay_within_what_is_reckoned(cluster: Cluster, tmp_path: Path) -> None:
    make_clinic(cluster, tmp_path)
    with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as opened:
        assert opened.once()
        [member] = opened._members
        assert member._site
        for database in (member._site._spool.database, member.context.outputs()._database):
            for number in range(300):
                with database.write() as db:
                    notes.put(db, "filler", str(number) * 4000)
        logs = [log.stat().st_size for kind in ("wal", "journal") for log in tmp_path.rglob(f"*.sqlite-{kind}")]
    assert len(logs) == 2
    assert max(logs) < 600_000


def test_a_site_that_is_short_of_room_keeps_a_download_between_runs(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, side=200)
    with closing(WebServer(clinic.pack())) as server:
        clinic.set(f'archives = "{server.url}"\ndisk = "6MB"')
        assert "The site works on only" in clinic.once()
        begun = tmp_path / "clinic.json.agent/downloads/validation.zip"
        begun.write_bytes(b"PK")
        clinic.once()
    assert begun.exists()


def test_a_half_fetched_archive_does_not_take_the_room_of_its_own_shard(cluster: Cluster, tmp_path: Path) -> None:
    """The limit is just enough for the last shard."""
    clinic = make_clinic(cluster, tmp_path, side=300)
    with closing(WebServer(clinic.pack())) as server:
        clinic.set(f'archives = "{server.url}"\nshards = 2')
        clinic.once()
        limit_bytes = 2 * bytes_in(tmp_path / "reference") + 1_600_000
        clinic.edit("site.toml", "shards = 2", f'disk = "{limit_bytes // 1000}kB"')
        for archive in (tmp_path / "archives").glob("0*.zip"):
            if int(archive.stem) not in agents.record(clinic.credentials)["assigned"]:
                (tmp_path / "clinic.json.agent/downloads" / archive.name).write_bytes(archive.read_bytes()[:2_500_000])
        server.requests.clear()
        clinic.once()
    assert server.requests[0][1] == 2_500_000


@pytest.mark.parametrize("disk_mb", [14, 18])
def test_the_first_turn_takes_all_the_shards_that_fit(cluster: Cluster, tmp_path: Path, disk_mb: int) -> None:
    """A turn adds up each archive, and what is unpacked from it, although it then deletes the archive."""
    clinic = make_clinic(cluster, tmp_path, side=300)
    with closing(WebServer(clinic.pack())) as server:
        clinic.set(f'archives = "{server.url}"\ndisk = "{disk_mb}MB"')
        clinic.once()
        server.requests.clear()
        clinic.once()
    assert not server.requests
