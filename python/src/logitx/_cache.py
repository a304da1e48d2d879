"""Consensus labels kept on disk, for training without a connection."""

from __future__ import annotations

import logging
import sqlite3
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from . import _notes as notes
from ._database import DiscardedError, Disposable
from ._errors import SpoolError
from ._exchange import Credentials
from ._frames import labels_checksum
from ._made_for import MadeFor, fits
from ._migration.databases import upgrade_cache
from ._version import Encoded, classes_in, parse_version

log = logging.getLogger("logitx")

_SCHEMA = """
CREATE TABLE IF NOT EXISTS labels (shard INTEGER PRIMARY KEY, number INTEGER NOT NULL, data BLOB NOT NULL);
-- The step in which a shard's labels were fetched, in eighths of a logit: 0 if exact, and 1 with no row.
CREATE TABLE IF NOT EXISTS strides (shard INTEGER PRIMARY KEY REFERENCES labels ON DELETE CASCADE, stride INTEGER);
CREATE TABLE IF NOT EXISTS checksums (shard INTEGER PRIMARY KEY REFERENCES labels ON DELETE CASCADE, checksum INTEGER);
"""
_ROW = """
SELECT shard, CAST(number AS INTEGER) AS number, CAST(data AS BLOB) AS data, CAST(checksum AS INTEGER) AS checksum,
       CAST(coalesce(stride, 1) AS INTEGER) AS stride
FROM labels LEFT JOIN checksums USING (shard) LEFT JOIN strides USING (shard)
WHERE shard = ?
"""


class Cache:
    """One version of each shard. A row that is damaged, or does not fit the exchange, is fetched again."""

    def __init__(self, directory: Path, credentials: Credentials, *, may_take_over: bool) -> None:
        self._credentials = credentials
        self._now = MadeFor.of(credentials)
        self._owner = [credentials.origin, credentials.exchange.name]
        self._may_take_over = may_take_over
        self._path = directory / "labels.sqlite"
        try:
            self._open()
        except DiscardedError as error:
            self._start_anew(error)

    def _start_anew(self, error: DiscardedError) -> None:
        log.warning("%s was damaged, so its labels are fetched again: %s", self._path, error.__cause__)
        self._open()

    def _open(self) -> None:
        credentials = self._credentials
        self._database = Disposable(self._path, notes.SCHEMA + _SCHEMA, lambda db: upgrade_cache(db, credentials))
        with self._database.write() as db:
            if not self._may_take_over:
                self._check_owner(db)
            if notes.get(db, "owner") != self._owner:
                db.execute("DELETE FROM labels")
                db.execute("DELETE FROM notes")
                notes.put(db, "owner", self._owner)

    def _check_owner(self, db: sqlite3.Connection) -> None:
        if notes.get(db, "owner", self._owner) != self._owner:
            raise SpoolError(f"a reader of another exchange has taken {self._path.parent}; give each its own spool=")

    def close(self) -> None:
        self._database.close()

    def survey(self, shards: Sequence[int], stride: int) -> tuple[dict[int, int], set[int]]:
        """`numbers`, and the shards to fetch whatever their number: too coarse, damaged or unfit."""
        try:
            return self.numbers(), self._coarser_than(stride) | self._unproven(shards)
        except DiscardedError as error:
            self._start_anew(error)
            return {}, set()

    def _unproven(self, shards: Sequence[int]) -> set[int]:
        with self._database.read() as db:
            rows = ((shard, db.execute(_ROW, (shard,)).fetchone()) for shard in shards)
            return {s for s, row in rows if row and not (_is_whole(row) and self._fits(db, row))}

    def _fits(self, db: sqlite3.Connection, row: sqlite3.Row) -> bool:
        """The records are notes, since a reader of release 0.2 would delete a file that had another table."""
        made_for = notes.get(db, f"made for {row['shard']}/{row['number']}", "").encode()
        return fits(made_for, self._now, classes=classes_in(row["data"]), shard=row["shard"])

    def numbers(self) -> dict[int, int]:
        with self._database.read() as db:
            return {shard: number for shard, number in db.execute("SELECT shard, number FROM labels")}  # noqa: C416

    def _coarser_than(self, stride: int) -> set[int]:
        with self._database.read() as db:
            return {shard for (shard,) in db.execute("SELECT shard FROM strides WHERE stride > ?", (stride,))}

    def put(self, versions: list[bytes], stride: int, before: dict[int, int], known: Credentials) -> list[int]:
        """`before` is what `numbers` gave before these were asked for. A later version that has come since stays.

        One that was there before gives way to a lower number, which only a restore can cause. Returns their shards.
        `known` describes their exchange, which may have grown since the cache was opened.
        """
        rows = [((v := parse_version(data, known.exchange)).shard, v.number, data) for data in versions]
        shards = [shard for shard, *_ in rows]
        with self._database.write() as db:
            self._check_owner(db)
            later = "SELECT 1 FROM labels WHERE shard = ? AND number > ? AND number != ?"
            rows = [row for row in rows if not db.execute(later, (*row[:2], before.get(row[0], 0))).fetchone()]
            db.executemany("INSERT OR REPLACE INTO labels VALUES (?, ?, ?)", rows)
            db.executemany("INSERT OR REPLACE INTO strides VALUES (?, ?)", [(shard, stride) for shard, *_ in rows])
            db.executemany(
                "INSERT OR REPLACE INTO checksums VALUES (?, ?)", [(r[0], labels_checksum(*r)) for r in rows]
            )
            made_for = MadeFor.of(known).encode().decode()
            for shard, number, _ in rows:
                db.execute("DELETE FROM notes WHERE name > :of AND name < :of || 'x'", {"of": f"made for {shard}/"})
                notes.put(db, f"made for {shard}/{number}", made_for)
        return shards

    def note_labelled(self, numbers: Sequence[int]) -> None:
        """Remembers which shards have labels, given the number of each one's newest version."""
        labelled = np.packbits(np.array(numbers, dtype=bool)).tobytes().hex()
        with self._database.write() as db:
            self._check_owner(db)
            if notes.get(db, "labelled") != labelled:
                notes.put(db, "labelled", labelled)

    def labelled(self, shards: Sequence[int]) -> set[int]:
        """Those of these shards that had labels when the cluster was last asked. If it never was, any of them may."""
        with self._database.read() as db:
            noted = notes.get(db, "labelled")
        if noted is None:
            return set(shards)
        bits = np.unpackbits(np.frombuffer(bytes.fromhex(noted), dtype=np.uint8))
        return set(np.flatnonzero(bits).tolist()).intersection(shards)

    def drop(self, shard: int, number: int) -> None:
        """Any other version than this one has come since the cluster said that there was none, and stays."""
        with self._database.write() as db:
            db.execute("DELETE FROM labels WHERE shard = ? AND number = ?", (shard, number))

    def versions(self, shards: Sequence[int]) -> dict[int, Encoded]:
        """The version of each of these shards that has one."""
        found = {}
        with self._database.read() as db:
            for shard in shards:
                row = db.execute(_ROW, (shard,)).fetchone()
                if row and not _is_whole(row):
                    log.warning("the cached labels of shard %d are damaged, so it has none until a refresh", shard)
                elif row and self._fits(db, row):
                    found[shard] = Encoded(row["data"], row["stride"])
            self._check_owner(db)
        return found


def _is_whole(row: sqlite3.Row) -> bool:
    return bool(row["checksum"] == labels_checksum(row["shard"], row["number"], row["data"]))
