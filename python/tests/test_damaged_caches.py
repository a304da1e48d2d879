"""What a site keeps only to save work is fetched or computed again if the disk damages it."""

import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from steps import drain, outcomes, submit
from test_agent_room import CASES, open_outputs
from test_made_for import Scene
from test_migration import as_format_1

import logitx
from lab.cluster import Cluster

ROOM: Any = SimpleNamespace(take=lambda *_: None)


def fill(file: Path) -> tuple[Path, Any]:
    with logitx.Site(file) as site:
        submit(site, 1, [1, 2])
        drain(site)
        return Path(f"{file}.spool/labels.sqlite"), site.labels()


def flip(database: Path, query: str, at: int) -> None:
    with closing(sqlite3.connect(database)) as db:
        (value,) = db.execute(query).fetchone()
    content = bytearray(database.read_bytes())
    content[content.index(value) + at % len(value)] ^= 1
    database.write_bytes(content)


def zero(database: Path, table: str) -> None:
    with closing(sqlite3.connect(database)) as db:
        (page,) = db.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", (table,)).fetchone()
    with database.open("r+b") as file:
        file.seek(4096 * (page - 1))
        file.write(bytes(4096))


def test_cached_labels_with_a_flipped_bit_are_not_returned_and_are_fetched_again(file: Path) -> None:
    database, right = fill(file)
    flip(database, "SELECT data FROM labels WHERE shard = 1", -3)
    with logitx.Reader(file) as reader:
        assert np.isnan(reader.labels([1], refresh=False)).all()
        assert (reader.refresh(), reader.refresh()) == (1, 0)
        np.testing.assert_array_equal(reader.labels(refresh=False), right)


@pytest.mark.parametrize("part", ["notes", "labels", "strides", "the text of a note"])
def test_a_cache_that_cannot_be_read_is_fetched_again(file: Path, part: str) -> None:
    database, right = fill(file)
    if part.isalpha():
        zero(database, part)
    else:
        flip(database, "SELECT CAST(value AS BLOB) FROM notes WHERE name = 'owner'", 0)
    with logitx.Reader(file) as reader:
        np.testing.assert_array_equal(reader.labels(), right)


def test_a_cached_pin_with_a_flipped_bit_is_fetched_again(cluster: Cluster, tmp_path: Path) -> None:
    scene = Scene(cluster, tmp_path)
    scene.pin("ab")
    with logitx.Reader(scene.file) as reader:
        reader.reference(scene.items("ab"))
        pin = reader._credentials.description["manifest"]
    saved = Path(f"{scene.file}.spool/description.json")
    saved.write_text(saved.read_text().replace(pin, chr(ord(pin[0]) ^ 1) + pin[1:]))
    with logitx.Reader(scene.file) as reader:
        assert len(reader.reference(scene.items("ab"))) == 8


@pytest.mark.parametrize(("table", "word"), [("labels", "number"), ("strides", "CASCADE"), ("notes", "checksum")])
def test_a_cache_with_a_flipped_bit_in_its_schema_is_fetched_again(file: Path, table: str, word: str) -> None:
    database, right = fill(file)
    query = f"SELECT CAST(sql AS BLOB) FROM sqlite_master WHERE name = '{table}'"
    with closing(sqlite3.connect(database)) as db:
        at = db.execute(query).fetchone()[0].index(word.encode())
    flip(database, query, at)
    with logitx.Reader(file) as reader:
        np.testing.assert_array_equal(reader.labels(), right)


def test_no_damaged_note_of_the_spool_stops_the_site_or_misleads_it(file: Path) -> None:
    fill(file)
    spool = f"{file}.spool/spool.sqlite"
    with closing(sqlite3.connect(spool)) as db:
        names = [name for (name,) in db.execute("SELECT name FROM notes")]
    assert {"owner", "generation", "history", "highest_revision", "proof"} <= set(names)
    for count, name in enumerate(names, start=2):
        with closing(sqlite3.connect(spool)) as db, db:
            db.execute("UPDATE notes SET value = '987654321' WHERE name = ?", (name,))
        with logitx.Site(file) as site:
            model = submit(site, count, [1], site.new_model(site.generation()))
            assert (outcomes(drain(site)), model.revision // 1_000_000) == ([(1, count)], count), name


def test_a_site_opens_while_another_process_is_stuck_in_writing_its_cache(file: Path) -> None:
    database, _ = fill(file)
    with closing(sqlite3.connect(database)) as stuck:
        stuck.execute("BEGIN IMMEDIATE")
        began = time.monotonic()
        with logitx.Site(file):
            assert time.monotonic() - began < 30


def test_labels_that_an_earlier_release_cached_serve_until_they_are_fetched_again(file: Path) -> None:
    database, right = fill(file)
    as_format_1(file)
    with closing(sqlite3.connect(database)) as db:
        db.execute("DROP TABLE IF EXISTS checksums")
    with logitx.Reader(file) as reader:
        np.testing.assert_array_equal(reader.labels(refresh=False), right)
        assert (reader.refresh(), reader.refresh()) == (2, 0)


@pytest.mark.parametrize("damage", ["a bit", "a page"])
def test_damaged_outputs_are_computed_again(tmp_path: Path, damage: str) -> None:
    with closing(open_outputs(tmp_path, 8, "a", ROOM)) as saved:
        right = saved.table(CASES[:1]).rows
    if damage == "a bit":
        flip(tmp_path / "outputs.sqlite", "SELECT CAST(item || output AS BLOB) FROM outputs", 35)
    else:
        zero(tmp_path / "outputs.sqlite", "outputs")
    with closing(open_outputs(tmp_path, 8, "a", ROOM)) as saved:
        with suppress(logitx.SpoolError):
            saved.table(CASES[:1])
        np.testing.assert_array_equal(saved.table(CASES[:1]).rows, right)
