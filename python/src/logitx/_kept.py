"""What a reader keeps by version number: the exact labels of its last datasets, and who stands behind them."""

from __future__ import annotations

import zlib
from collections.abc import Mapping
from pathlib import Path

from ._database import Disposable
from ._exchange import Credentials

DATASETS_KEPT = 5

_SCHEMA = """
-- `dataset` is the serial number of the latest dataset that had the version.
CREATE TABLE IF NOT EXISTS versions (
    shard INTEGER, number INTEGER, dataset INTEGER NOT NULL, checksum INTEGER, data BLOB, PRIMARY KEY (shard, number)
);
CREATE TABLE IF NOT EXISTS support (shard INTEGER PRIMARY KEY, number INTEGER, checksum INTEGER, data BLOB);
"""


class Kept:
    """A checksum covers the cluster and the exchange too, so a row that is damaged or another's counts as absent."""

    def __init__(self, directory: Path, credentials: Credentials) -> None:
        self._owner = f"{credentials.origin} {credentials.exchange.name}"
        self._database = Disposable(directory / "versions.sqlite", _SCHEMA)
        self._database.keep_log_small()

    def close(self) -> None:
        self._database.close()

    def versions(self, numbers: Mapping[int, int]) -> dict[int, bytes]:
        return self._find("versions", numbers)

    def support(self, numbers: Mapping[int, int]) -> dict[int, bytes]:
        return self._find("support", numbers)

    def put_dataset(self, numbers: Mapping[int, int], versions: Mapping[int, bytes]) -> None:
        """A dataset that brings no new version pushes no other out, however often it is made."""
        known = self.versions(numbers)
        new = [self._row(shard, numbers[shard], data) for shard, data in versions.items() if shard not in known]
        with self._database.write() as db:
            (latest,) = db.execute("SELECT coalesce(max(dataset), 0) FROM versions").fetchone()
            serial = latest + bool(new)
            db.executemany("INSERT OR REPLACE INTO versions VALUES (?, ?, 0, ?, ?)", new)
            db.executemany(
                "UPDATE versions SET dataset = ? WHERE shard = ? AND number = ? AND dataset != ?",
                [(serial, shard, number, serial) for shard, number in numbers.items()],
            )
            db.execute("DELETE FROM versions WHERE dataset <= ?", (serial - DATASETS_KEPT,))

    def put_support(self, numbers: Mapping[int, int], support: Mapping[int, bytes]) -> None:
        with self._database.write() as db:
            rows = [self._row(shard, numbers[shard], data) for shard, data in support.items()]
            db.executemany("INSERT OR REPLACE INTO support VALUES (?, ?, ?, ?)", rows)

    def _row(self, shard: int, number: int, data: bytes) -> tuple[int, int, int, bytes]:
        return int(shard), number, zlib.crc32(data, zlib.crc32(f"{self._owner} {int(shard)} {number}".encode())), data

    def _find(self, table: str, numbers: Mapping[int, int]) -> dict[int, bytes]:
        query = f"SELECT CAST(checksum AS INTEGER), CAST(data AS BLOB) FROM {table} WHERE shard = ? AND number = ?"
        found = {}
        with self._database.read() as db:
            for shard, number in numbers.items():
                row = db.execute(query, (int(shard), number)).fetchone()
                if row and row[1] and tuple(row) == self._row(shard, number, row[1])[2:]:
                    found[shard] = row[1]
        return found
