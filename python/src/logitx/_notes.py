"""Small facts kept in the spool or a cache, as JSON under a name. Each must be one that can be learnt again."""

import json
import logging
import sqlite3
import zlib
from typing import Any

log = logging.getLogger("logitx")

SCHEMA = (
    "CREATE TABLE IF NOT EXISTS notes (name TEXT PRIMARY KEY, value TEXT NOT NULL, checksum INTEGER) WITHOUT ROWID;"
)


def get(db: sqlite3.Connection, name: str, default: Any = None) -> Any:
    """A note that the disk has damaged counts as missing."""
    query = "SELECT CAST(value AS BLOB), CAST(checksum AS INTEGER) FROM notes WHERE name = ?"
    row = db.execute(query, (name,)).fetchone()
    if row is None:
        return default
    if row[1] != _checksum(name, row[0] or b""):
        log.debug("the note %s is damaged", name)
        return default
    return json.loads(row[0])


def put(db: sqlite3.Connection, name: str, value: Any) -> None:
    """Writes nothing if nothing changed: a small box's flash wears out."""
    if get(db, name) != value:
        text = json.dumps(value)
        db.execute("INSERT OR REPLACE INTO notes VALUES (?, ?, ?)", (name, text, _checksum(name, text.encode())))


def _checksum(name: str, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(name.encode()))
