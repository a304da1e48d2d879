"""The spool and the caches. Each is upgraded in one transaction, so a crash leaves one format or the other."""

from __future__ import annotations

import json
import sqlite3
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from .. import _notes as notes
from .._exchange import Credentials, mark_of, origin_of
from .._frames import checksum, labels_checksum, write_answer
from .._made_for import UNKNOWN, MadeFor
from . import FORMAT

_UNKNOWN_INCARNATION = -1
_COARSER_THAN_ANY = 1 << 30
_SIGNS_OF_A_PASSING_FAULT = "disk is full", "disk I/O error", "locked", "unable to open"


def checksum_notes(db: sqlite3.Connection) -> bool:
    """Gives the notes of format 1 their checksums. Returns whether the file was of that format."""
    if len(db.execute("PRAGMA table_info(notes)").fetchall()) != len(("name", "value")):
        return False
    rows = db.execute("SELECT CAST(name AS BLOB), CAST(value AS BLOB) FROM notes").fetchall()
    db.execute("DROP TABLE notes")
    db.execute(notes.SCHEMA)
    for name, value in rows:
        with suppress(ValueError):
            notes.put(db, name.decode(), json.loads(value))
    return True


def upgrade_spool(db: sqlite3.Connection, schema: str, directory: Path, credentials: Credentials) -> None:
    if "first_receipt" in _add_columns(db, schema):
        _note_first_receipts(db)
    if not checksum_notes(db):
        return
    _add_checksums(db)
    cluster = notes.get(db, "cluster")
    if owner := notes.get(db, "owner"):
        notes.put(db, "owner", [FORMAT, *owner[1:]])
    # Which exchange the models were made for is not known, but mostly their items are.
    pin = notes.get(db, "manifest") or _cached_pin(directory, [cluster, credentials.exchange.name])
    notes.put(db, "manifest", pin)
    db.execute("UPDATE models SET reference = ?", (mark_of(pin),))
    if _is_same_cluster(cluster, credentials):
        notes.put(db, "cluster", credentials.origin)
        if cluster != credentials.cluster:  # what it knew stands until the next answer, which may show otherwise
            notes.put(db, "history", _UNKNOWN_INCARNATION)
            notes.put(db, "credentials_clock", credentials.clock)


def guess_made_for(model: sqlite3.Row, known: MadeFor) -> MadeFor:
    """An earlier release noted only a model's exchange and first pin. The rest is taken to be as it was last known."""
    lacking = model["width"] - len(known.classes)
    named = []
    with suppress(ValueError, TypeError):  # it may have named none
        named = [name for name in json.loads(model["names"]) if lacking == 1 and name not in known.classes]
    # After a restore, a class whose name is lost must not pass for whichever is appended next.
    nameless = "whose name was not kept" if known.incarnation else UNKNOWN
    classes = (*known.classes, *named, *[nameless] * lacking)[: model["width"]]
    return replace(known, origin=origin_of(model["identity"]), classes=classes).for_items(model["reference"])


def upgrade_cache(db: sqlite3.Connection, credentials: Credentials) -> None:
    if checksum_notes(db):
        _upgrade_cache_of_format_1(db, credentials)
    unnoted = "SELECT 'made for ' || shard || '/' || number AS n FROM labels WHERE n NOT IN (SELECT name FROM notes)"
    made_for = MadeFor.of(credentials).encode().decode()
    for (name,) in db.execute(unnoted).fetchall():
        notes.put(db, name, made_for)


def move_kept(
    write: Callable[[], AbstractContextManager[sqlite3.Connection]], directory: Path, credentials: Credentials
) -> None:
    """Release 0.2 kept only exact labels. Its checksums tell the cluster, and its cache which exchange of the name.

    They move to a file of another name, since a reader of 0.2 that is still running would delete one that had changed.
    """
    path = directory / "versions.sqlite"
    if not path.exists():
        return
    owner, made_for = [credentials.origin, credentials.exchange.name], MadeFor.of(credentials).encode()
    is_own = _cached_notes(directory).get("owner", owner) == owner

    def rows(table: str, dataset: str) -> Iterator[tuple[int, int, int, bytes, bytes, int]]:
        query = f"SELECT shard, number, checksum, CAST(data AS BLOB), {dataset} FROM {table}"
        with _unless_damaged(), closing(_open_if_there(path)) as old:
            for shard, number, noted, data, serial in old.execute(query):
                covered = f"{credentials.cluster} {credentials.exchange.name} {shard} {number}".encode()
                if is_own and data and noted == zlib.crc32(covered + data):
                    yield shard, number, labels_checksum(shard, number, data), made_for, data, serial

    with suppress(_NotNowError):  # the file stays, for the next time
        with write() as db:
            (latest,) = db.execute("SELECT coalesce(max(dataset), 0) FROM labels").fetchone()
            db.executemany(
                """REPLACE INTO labels (shard, number, checksum, made_for, data, dataset, asked, stride)
                   VALUES (?, ?, ?, ?, ?, ?, 0, 0)""",
                rows("versions", f"dataset + {latest}"),
            )
            db.executemany("REPLACE INTO counts VALUES (?, ?, ?, ?, ?)", (row[:-1] for row in rows("support", "0")))
        for ending in ("", "-wal", "-shm"):
            Path(f"{path}{ending}").unlink(missing_ok=True)


class _NotNowError(Exception):
    """A file cannot be read, and may yet be whole."""


@contextmanager
def _unless_damaged() -> Iterator[None]:
    try:
        yield
    except sqlite3.DatabaseError as error:
        if any(sign in str(error) for sign in _SIGNS_OF_A_PASSING_FAULT):
            raise _NotNowError from error


def earlier_descriptions(directory: Path, credentials: Credentials) -> list[dict[str, Any]]:
    """Earlier releases kept one in the cache, and the pin beside it. Release 0.2 kept another if the exchange grew."""
    noted, found = _cached_notes(directory), []
    cluster, name = noted.get("owner", (None, None))
    if cluster != credentials.origin and not _is_same_cluster(cluster, credentials):
        name = None
    if name != credentials.exchange.name:
        noted = {}
    if noted.get("description"):
        found.append(noted["description"])
    with suppress(OSError, ValueError, TypeError):
        text, saved_checksum = json.loads((directory / "exchange.json").read_bytes())
        if saved_checksum == checksum(credentials.origin, text):
            found.append(json.loads(text))
    pin = {"manifest": noted["manifest"]} if noted.get("manifest") else {}
    return [pin | x for x in (*found, credentials.description) if x["name"] == credentials.exchange.name]


def _upgrade_cache_of_format_1(db: sqlite3.Connection, credentials: Credentials) -> None:
    match notes.get(db, "owner"):
        case [cluster, exchange] if _is_same_cluster(cluster, credentials):
            notes.put(db, "owner", [credentials.origin, exchange])
    # Labels that had no checksum serve until the next refresh, which fetches them again.
    query = "SELECT shard, number, CAST(data AS BLOB) FROM labels WHERE shard NOT IN (SELECT shard FROM checksums)"
    for shard, number, data in db.execute(query).fetchall():
        db.execute("INSERT INTO checksums VALUES (?, ?)", (shard, labels_checksum(shard, number, data)))
        db.execute("INSERT OR REPLACE INTO strides VALUES (?, ?)", (shard, _COARSER_THAN_ANY))


def _is_same_cluster(noted: str | None, credentials: Credentials) -> bool:
    """Before 14aac4f5, all clusters with no authority were noted alike. One with an identity is later than that."""
    return noted == credentials.cluster or (noted == credentials.authority and not credentials.identity)


def _add_columns(db: sqlite3.Connection, schema: str) -> set[str]:
    added = set()
    with closing(sqlite3.connect(":memory:")) as wanted:
        wanted.executescript(schema)
        for table in ("models", "uploads"):
            present = {name for _, name, *_ in db.execute(f"PRAGMA table_info({table})").fetchall()}
            for _, name, kind, _, default, _ in wanted.execute(f"PRAGMA table_info({table})").fetchall():
                if name not in present:
                    constraint = "" if default is None else f"NOT NULL DEFAULT {default}"
                    db.execute(f"ALTER TABLE {table} ADD COLUMN {name} {kind} {constraint}")
                    added.add(name)
    return added


def _note_first_receipts(db: sqlite3.Connection) -> None:
    """Up to release 0.4 only an upload's answer named the receipt that it had before."""
    query = """SELECT id, CAST(answer AS BLOB) FROM uploads WHERE answer LIKE '%"replaces":%'"""
    for upload, answer in db.execute(query).fetchall():
        with suppress(ValueError, TypeError, KeyError):  # the disk has damaged it
            db.execute("UPDATE uploads SET first_receipt = ? WHERE id = ?", (json.loads(answer)["replaces"], upload))


def _add_checksums(db: sqlite3.Connection) -> None:
    for model, revision in db.execute("SELECT id, revision FROM models WHERE fixed AND checksum IS NULL").fetchall():
        db.execute("UPDATE models SET checksum = ? WHERE id = ?", (checksum(revision), model))
    for upload, *covered in db.execute(
        """SELECT u.id, u.model, u.shard, m.generation, CAST(u.digest AS BLOB)
           FROM uploads u JOIN models m ON m.id = u.model WHERE u.checksum IS NULL"""
    ).fetchall():
        db.execute("UPDATE uploads SET checksum = ? WHERE id = ?", (checksum(*covered), upload))
    for upload, answer, shard, revision in db.execute(
        """SELECT u.id, CAST(u.answer AS BLOB), u.shard, m.revision + u.raised
           FROM uploads u JOIN models m ON m.id = u.model WHERE u.answer NOT LIKE '%"checksum":%'"""
    ).fetchall():
        with suppress(ValueError, TypeError):  # a damaged answer stays so
            checksummed = write_answer(json.loads(answer), shard, revision)
            db.execute("UPDATE uploads SET answer = ? WHERE id = ?", (checksummed, upload))


def _cached_pin(directory: Path, owner: list[Any]) -> str | None:
    noted = _cached_notes(directory)
    pin: str | None = noted.get("manifest") or (noted.get("description") or {}).get("manifest")
    return pin if noted.get("owner") == owner else None


def _cached_notes(directory: Path) -> dict[str, Any]:
    """Opening the file as a `Cache` could empty it, and would wait for any writer."""
    with suppress(sqlite3.Error, ValueError, TypeError), closing(_open_if_there(directory / "labels.sqlite")) as db:
        rows = db.execute("SELECT * FROM notes WHERE name IN ('owner', 'manifest', 'description')").fetchall()
        noted = {name: notes.get(db, name) if checked else json.loads(value) for name, value, *checked in rows}
        return {name: value for name, value in noted.items() if value is not None}
    return {}


def _open_if_there(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True)
