"""No release deletes a file of another's because it does not understand it."""

import json
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from steps import drain, submit

import logitx
from lab import releases
from lab.cluster import Link
from lab.known_bug import known_bug
from logitx import _notes
from logitx._agent import outputs
from logitx._database import Disposable

USE_EVERY_FILE = """
import json, sys
import logitx
with logitx.Site(sys.argv[1]) as site:
    site.flush(timeout_s=120)
    dataset = site.dataset(shards=json.loads(sys.argv[2]))
print(json.dumps([dataset.versions, dataset.digest]))
"""


def dataset_of(release: str, file: Path, shards: list[int]) -> tuple[dict[int, int], str]:
    command = [sys.executable, "-c", USE_EVERY_FILE, str(file), json.dumps(shards)]
    environment = {"PYTHONPATH": releases.unpack(release, file.parent)}
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=True)
    assert "damaged" not in done.stderr, done.stderr
    versions, digest = json.loads(done.stdout)
    return versions, digest


def own_dataset(file: Path) -> logitx.Dataset:
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1, 2, 3])
        drain(site)
        return site.dataset(shards=[1, 0])


def files_of(file: Path) -> list[Path]:
    return sorted(Path(f"{file}.spool").glob("*.sqlite"))


@pytest.mark.parametrize("release", ["0.3", "0.4"])
def test_datasets_outlast_a_program_of_an_earlier_release(file: Path, link: Link, release: str) -> None:
    check_that_datasets_outlast(file, link, [release])


@known_bug("LIB-206: a program of 0.3 takes the table of 0.4's orders for damage", symptom="was damaged")
def test_datasets_outlast_programs_of_0_4_and_0_3_in_one_folder(file: Path, link: Link) -> None:
    check_that_datasets_outlast(file, link, ["0.4", "0.3"])


def test_the_datasets_file_of_release_0_4_keeps_its_tables(file: Path) -> None:
    def tables() -> list[tuple[str]]:
        with closing(sqlite3.connect(f"{file}.spool/datasets.sqlite")) as db:
            return db.execute("SELECT sql FROM sqlite_master").fetchall()

    own_dataset(file)
    dataset_of("0.4", file, [2, 0])
    before = tables()
    with logitx.Reader(file) as reader:
        reader.dataset()
    assert tables() == before


def check_that_datasets_outlast(file: Path, link: Link, earlier: list[str]) -> None:
    own = own_dataset(file)
    made = [(own.versions, own.digest)]
    for shard, release in enumerate(earlier, start=2):
        made.append(dataset_of(release, file, [shard, 0]))
        with logitx.Reader(file) as reader:
            reader.dataset(shards=[0])
    link.do("down")
    with logitx.Reader(file) as reader:
        for versions, digest in made:
            assert reader.dataset(versions=versions, digest=digest).digest == digest


def test_the_orders_that_release_0_4_kept_are_known(file: Path) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1, 2])
        drain(site)
    versions, digest = dataset_of("0.4", file, [2, 0, 1])
    with logitx.Reader(file) as reader:
        assert reader.dataset(versions=dict(sorted(versions.items())), digest=digest).digest == digest


def test_tables_and_indexes_of_a_later_release_are_left_alone(file: Path, link: Link) -> None:
    own = own_dataset(file)
    paths = [path for path in files_of(file) if path.stat().st_size]
    assert {"spool", "labels", "datasets", "orders"} <= {path.stem for path in paths}
    for path in paths:
        with closing(sqlite3.connect(path)) as db:
            db.executescript("CREATE TABLE later (a); CREATE INDEX by_a ON later (a); INSERT INTO later VALUES (7)")
    link.do("down")
    with logitx.Site(file) as site:
        assert site.dataset(versions=own.versions).digest == own.digest
        assert site.dataset(shards=[1, 0], refresh=False).digest == own.digest
    for path in paths:
        with closing(sqlite3.connect(path)) as db:
            assert db.execute("SELECT a FROM later").fetchall() == [(7,)]


@pytest.mark.parametrize(("name", "table"), [("datasets", "labels"), ("labels", "labels"), ("orders", "orders")])
def test_a_table_that_a_later_release_has_widened_is_refused_and_kept(file: Path, name: str, table: str) -> None:
    own_dataset(file)
    path = Path(f"{file}.spool") / f"{name}.sqlite"
    with closing(sqlite3.connect(path)) as db:
        db.execute(f"ALTER TABLE {table} ADD COLUMN later")
    with logitx.Reader(file) as reader, pytest.raises(logitx.SpoolError, match="a later release"):
        reader.dataset()
    with closing(sqlite3.connect(path)) as db:
        assert db.execute(f"SELECT count(*) FROM {table}").fetchone()[0] > 0


def test_an_agents_saved_outputs_have_no_table_that_an_earlier_release_would_delete_them_for(tmp_path: Path) -> None:
    schema = "from logitx import _notes as n; from logitx._agent import outputs as o; print(n.SCHEMA + o._SCHEMA)"
    environment = {"PYTHONPATH": releases.unpack("0.4", tmp_path)}
    earlier = subprocess.run(
        [sys.executable, "-c", schema], env=environment, capture_output=True, text=True, check=True
    )

    def definitions(name: str, schema: str) -> set[tuple[str, ...]]:
        with closing(Disposable(tmp_path / name, schema)) as database, database.read() as db:
            return {tuple(row) for row in db.execute("SELECT name, sql FROM sqlite_master")}

    assert definitions("now", _notes.SCHEMA + outputs._SCHEMA) == definitions("earlier", earlier.stdout)
