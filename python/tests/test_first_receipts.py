"""What has ended or muted an upload's first receipt holds through retries and through any number of restores."""

import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from steps import drain, outcomes, submit

import logitx
from lab import releases
from lab.cluster import Cluster


@pytest.fixture
def own(tmp_path: Path) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        yield cluster


def undo_an_upload(own: Cluster, folder: Path) -> tuple[str, Path]:
    exchange = own.exchange()
    file = own.enrol(exchange, folder / "clinic.json")
    own.run("backup", folder / "first")
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    own.restore(folder / "first")
    return exchange, file


def answers_after_a_restore(file: Path) -> list[tuple[int, int | str]]:
    with logitx.Site(file) as site:
        site.generation()
        return outcomes(drain(site))


@pytest.mark.parametrize("refused_in_0_4", [False, True])
def test_a_retry_brings_back_no_erased_upload(own: Cluster, tmp_path: Path, refused_in_0_4: bool) -> None:
    exchange, file = undo_an_upload(own, tmp_path)
    own.run("site", "withdraw", "clinic", "--exchange", exchange, "--erase")
    own.run("site", "withdraw", "clinic", "--exchange", exchange, "--undo")
    assert answers_after_a_restore(file) == [(0, "superseded")]
    if refused_in_0_4:
        with closing(sqlite3.connect(f"{file}.spool/spool.sqlite")) as db:
            db.execute("DROP TRIGGER keep_first_receipt")
            db.execute("ALTER TABLE uploads RENAME COLUMN first_receipt TO unknown")
    for _ in range(2):
        with logitx.Site(file) as site:
            submit(site, 1, [0], site.last_model())
            assert outcomes(drain(site)) == [(0, "superseded")]


def test_a_retry_brings_back_nothing_that_was_refused_to_a_program_of_0_4(own: Cluster, tmp_path: Path) -> None:
    exchange, file = undo_an_upload(own, tmp_path)
    own.run("site", "withdraw", "clinic", "--exchange", exchange, "--erase")
    own.run("site", "withdraw", "clinic", "--exchange", exchange, "--undo")
    program = "import sys, logitx\nwith logitx.Site(sys.argv[1]) as s: s.generation(); print(s.flush(120)[0].reason)"
    environment = {"PYTHONPATH": releases.unpack("0.4", tmp_path)}
    assert subprocess.check_output([sys.executable, "-c", program, file], env=environment) == b"superseded\n"
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.last_model())
        assert outcomes(drain(site)) == [(0, "superseded")]


def test_a_muted_upload_abstains_after_every_restore(own: Cluster, tmp_path: Path) -> None:
    exchange, file = undo_an_upload(own, tmp_path)
    own.run("site", "mute", "clinic", "--exchange", exchange, "--class", "c0")
    own.run("site", "mute", "clinic", "--exchange", exchange, "--class", "c0", "--undo")
    own.run("backup", tmp_path / "second")
    for restores in range(3):
        if restores:
            own.restore(tmp_path / "second")
        answers_after_a_restore(file)
        with logitx.Reader(file) as reader:
            (receipt,) = reader.version(0).receipts
        assert [count > 0 for count in receipt.positives] == [False, True, True]
