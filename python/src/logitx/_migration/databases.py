"""The spool and the caches. Each is upgraded in one transaction, so a crash leaves one format or the other."""

from __future__ import annotations

import json
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from .. import _notes as notes
from .._exchange import Credentials, mark_of
from .._frames import checksum, labels_checksum, write_answer
from . import FORMAT

_UNKNOWN_INCARNATION = -1
_COARSER_THAN_ANY = 1 << 30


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
    _add_columns(db, schema)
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


def upgrade_cache(db: sqlite3.Connection, credentials: Credentials) -> None:
    if not checksum_notes(db):
        return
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


def _add_columns(db: sqlite3.Connection, schema: str) -> None:
    with closing(sqlite3.connect(":memory:")) as wanted:
        wanted.executescript(schema)
        for table in ("models", "uploads"):
            present = {name for _, name, *_ in db.execute(f"PRAGMA table_info({table})").fetchall()}
            for _, name, kind, _, default, _ in wanted.execute(f"PRAGMA table_info({table})").fetchall():
                if name not in present:
                    constraint = "" if default is None else f"NOT NULL DEFAULT {default}"
                    db.execute(f"ALTER TABLE {table} ADD COLUMN {name} {kind} {constraint}")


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
    """Opening the file as a `Cache` could empty it, and would wait for any writer."""
    path = directory / "labels.sqlite"
    if not path.exists():
        return None
    with suppress(sqlite3.Error, ValueError, AttributeError), closing(sqlite3.connect(path)) as db:
        noted = {name: json.loads(value) for name, value in db.execute("SELECT name, value FROM notes")}
        if noted.get("owner") == owner:
            pin: str | None = noted.get("manifest") or (noted.get("description") or {}).get("manifest")
            return pin
    return None
