"""What a reader keeps by version number: the labels of its last datasets, and who stands behind them."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from pathlib import Path

from . import _support
from ._database import Disposable
from ._exchange import Credentials
from ._frames import labels_checksum
from ._made_for import MadeFor, fits
from ._migration.databases import upgrade_kept
from ._version import Encoded, classes_in

DATASETS_KEPT = 5

_SCHEMA = """
CREATE TABLE IF NOT EXISTS labels (
    shard INTEGER,
    number INTEGER,
    asked INTEGER,            -- the stride that the dataset asked for
    stride INTEGER,           -- the one that it got, which may be another offline
    checksum INTEGER,
    made_for BLOB,
    dataset INTEGER NOT NULL, -- the serial number of the latest dataset that had the version
    data BLOB,
    PRIMARY KEY (shard, number, asked)
);
CREATE TABLE IF NOT EXISTS counts (
    shard INTEGER PRIMARY KEY, number INTEGER, checksum INTEGER, made_for BLOB, data BLOB
);
"""
_CHECKED = "CAST(checksum AS INTEGER), CAST(made_for AS BLOB), CAST(data AS BLOB)"


class Kept:
    """A row that is damaged, or does not fit the exchange, counts as absent."""

    def __init__(self, directory: Path, credentials: Credentials) -> None:
        self._now = MadeFor.of(credentials)
        path = directory / "versions.sqlite"
        self._database = Disposable(path, _SCHEMA, lambda db: upgrade_kept(db, directory, credentials))
        self._database.keep_log_small()

    def close(self) -> None:
        self._database.close()

    def versions(self, numbers: Mapping[int, int], asked: int) -> dict[int, Encoded]:
        query = f"SELECT {_CHECKED}, stride FROM labels WHERE shard = ? AND number = ? AND asked = {asked}"
        return self._find(query, numbers, classes_in)

    def support(self, numbers: Mapping[int, int]) -> dict[int, bytes]:
        query = f"SELECT {_CHECKED}, 0 FROM counts WHERE shard = ? AND number = ?"
        return {shard: found.data for shard, found in self._find(query, numbers, _support.classes_in).items()}

    def put_dataset(self, numbers: Mapping[int, int], asked: int, versions: Mapping[int, Encoded]) -> None:
        """A dataset that brings no new version pushes no other out, however often it is made."""
        known, made_for = self.versions(numbers, asked), self._now.encode()
        new = [
            (int(shard), numbers[shard], asked, stride, labels_checksum(shard, numbers[shard], data), made_for, data)
            for shard, (data, stride) in versions.items()
            if known.get(shard) != (data, stride)
        ]
        with self._database.write() as db:
            (latest,) = db.execute("SELECT coalesce(max(dataset), 0) FROM labels").fetchone()
            serial = latest + bool(new)
            db.executemany("INSERT OR REPLACE INTO labels VALUES (?, ?, ?, ?, ?, ?, 0, ?)", new)
            db.executemany(
                "UPDATE labels SET dataset = ? WHERE shard = ? AND number = ? AND asked = ? AND dataset != ?",
                [(serial, shard, number, asked, serial) for shard, number in numbers.items()],
            )
            db.execute("DELETE FROM labels WHERE dataset <= ?", (serial - DATASETS_KEPT,))

    def put_support(self, numbers: Mapping[int, int], support: Mapping[int, bytes]) -> None:
        made_for = self._now.encode()
        rows = [
            (int(shard), numbers[shard], labels_checksum(shard, numbers[shard], data), made_for, data)
            for shard, data in support.items()
        ]
        with self._database.write() as db:
            db.executemany("INSERT OR REPLACE INTO counts VALUES (?, ?, ?, ?, ?)", rows)

    def _find(self, query: str, numbers: Mapping[int, int], width: Callable[[bytes], int]) -> dict[int, Encoded]:
        found = {}
        with self._database.read() as db:
            for shard, number in numbers.items():
                for checksum, made_for, data, stride in db.execute(query, (int(shard), number)).fetchall():
                    is_whole = data and checksum == labels_checksum(shard, number, data)
                    if is_whole and fits(made_for, self._now, classes=width(data), shard=shard):
                        found[shard] = Encoded(data, stride)
        return found
