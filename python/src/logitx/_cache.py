"""Consensus labels kept on disk, for training without a connection."""

from __future__ import annotations

import logging
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from . import _notes as notes
from ._database import DiscardedError, Disposable
from ._exchange import Credentials
from ._frames import labels_checksum
from ._migration.databases import upgrade_cache
from ._version import parse_version

log = logging.getLogger("logitx")

_SCHEMA = """
CREATE TABLE IF NOT EXISTS labels (shard INTEGER PRIMARY KEY, number INTEGER NOT NULL, data BLOB NOT NULL);
-- The step in which a shard's labels were fetched, in eighths of a logit: 0 if exact, and 1 with no row.
CREATE TABLE IF NOT EXISTS strides (shard INTEGER PRIMARY KEY REFERENCES labels ON DELETE CASCADE, stride INTEGER);
CREATE TABLE IF NOT EXISTS checksums (shard INTEGER PRIMARY KEY REFERENCES labels ON DELETE CASCADE, checksum INTEGER);
"""
_ROW = """
SELECT CAST(number AS INTEGER) AS number, CAST(data AS BLOB) AS data, CAST(checksum AS INTEGER) AS checksum
FROM labels LEFT JOIN checksums USING (shard) WHERE shard = ?
"""


class Cache:
    """One version of each shard, and what is known of the exchange. All can be fetched again."""

    def __init__(self, directory: Path, credentials: Credentials) -> None:
        self._exchange = credentials.exchange
        self._credentials = credentials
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
        owner = [credentials.origin, self._exchange.name]
        with self._database.write() as db:
            if notes.get(db, "owner") != owner:
                db.execute("DELETE FROM labels")
                notes.put(db, "manifest", None)
                notes.put(db, "description", None)
                notes.put(db, "owner", owner)

    def close(self) -> None:
        self._database.close()

    def manifest(self, fetch: Callable[[], str]) -> str:
        """A pin never changes, so it is fetched once."""
        with self._database.read() as db:
            known = notes.get(db, "manifest")
        digest: str = known or fetch()
        with self._database.read() as db:
            notes.put(db, "manifest", digest)
        return digest

    def survey(self, shards: Sequence[int], stride: int) -> tuple[dict[int, int], set[int]]:
        """`numbers`, and the shards to fetch whatever their number: too coarse, or damaged."""
        try:
            return self.numbers(), self._coarser_than(stride) | self._unproven(shards)
        except DiscardedError as error:
            self._start_anew(error)
            return {}, set()

    def _unproven(self, shards: Sequence[int]) -> set[int]:
        with self._database.read() as db:
            rows = ((shard, db.execute(_ROW, (shard,)).fetchone()) for shard in shards)
            return {s for s, row in rows if row and row["checksum"] != labels_checksum(s, row["number"], row["data"])}

    def numbers(self) -> dict[int, int]:
        with self._database.read() as db:
            return {shard: number for shard, number in db.execute("SELECT shard, number FROM labels")}  # noqa: C416

    def _coarser_than(self, stride: int) -> set[int]:
        with self._database.read() as db:
            return {shard for (shard,) in db.execute("SELECT shard FROM strides WHERE stride > ?", (stride,))}

    def description(self) -> dict[str, Any] | None:
        with self._database.read() as db:
            described: dict[str, Any] | None = notes.get(db, "description")
        return described

    def put_description(self, described: dict[str, Any]) -> None:
        with self._database.write() as db:
            notes.put(db, "description", described)

    def put(self, versions: list[bytes], stride: int, before: dict[int, int]) -> list[int]:
        """`before` is what `numbers` gave before these were asked for. A later version that has come since stays.

        One that was there before gives way to a lower number, which only a restore can cause. Returns their shards.
        """
        rows = [((v := parse_version(data, self._exchange)).shard, v.number, data) for data in versions]
        shards = [shard for shard, *_ in rows]
        with self._database.write() as db:
            later = "SELECT 1 FROM labels WHERE shard = ? AND number > ? AND number != ?"
            rows = [row for row in rows if not db.execute(later, (*row[:2], before.get(row[0], 0))).fetchone()]
            db.executemany("INSERT OR REPLACE INTO labels VALUES (?, ?, ?)", rows)
            db.executemany("INSERT OR REPLACE INTO strides VALUES (?, ?)", [(shard, stride) for shard, *_ in rows])
            db.executemany(
                "INSERT OR REPLACE INTO checksums VALUES (?, ?)", [(r[0], labels_checksum(*r)) for r in rows]
            )
        return shards

    def drop(self, shard: int, number: int) -> None:
        """Any other version than this one has come since the cluster said that there was none, and stays."""
        with self._database.write() as db:
            db.execute("DELETE FROM labels WHERE shard = ? AND number = ?", (shard, number))

    def versions(self, shards: Sequence[int]) -> dict[int, bytes]:
        """The version of each of these shards that has one, in its binary form."""
        found = {}
        with self._database.read() as db:
            for shard in shards:
                row = db.execute(_ROW, (shard,)).fetchone()
                if row and row["checksum"] == labels_checksum(shard, row["number"], row["data"]):
                    found[shard] = row["data"]
                elif row:
                    log.warning("the cached labels of shard %d are damaged, so it has none until a refresh", shard)
        return found
