"""What a reader keeps by version number: the labels of its last datasets, and who stands behind them."""

from __future__ import annotations

import json
from collections.abc import Callable, Mapping
from contextlib import ExitStack, closing
from pathlib import Path

from . import _support
from ._database import Disposable
from ._exchange import Credentials
from ._frames import checksum, labels_checksum
from ._made_for import MadeFor, fits
from ._migration.databases import move_kept
from ._version import Encoded, classes_in

DATASETS_KEPT = 5
_ORDERS_KEPT = 20

_SCHEMA = """
CREATE TABLE IF NOT EXISTS labels (
    shard INTEGER,
    number INTEGER,
    asked INTEGER,            -- the stride that the dataset asked for or, if it got another, the dataset's own key
    stride INTEGER,           -- the one that it got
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
_ORDERS = """
CREATE TABLE IF NOT EXISTS orders (versions INTEGER, checksum INTEGER, shards TEXT, UNIQUE (versions, checksum));
"""
_CHECKED = "CAST(checksum AS INTEGER), CAST(made_for AS BLOB), CAST(data AS BLOB)"


class Kept:
    """A row that is damaged, or does not fit the exchange, counts as absent."""

    def __init__(self, directory: Path, credentials: Credentials) -> None:
        self._now = MadeFor.of(credentials)
        self._database = Disposable(directory / "datasets.sqlite", _SCHEMA)
        with ExitStack() as opened:
            opened.callback(self._database.close)
            self._database.keep_log_small()
            move_kept(self._database.write, directory, credentials)
            self._orders = opened.enter_context(closing(Disposable(directory / "orders.sqlite", _ORDERS)))
            self._orders.keep_log_small()
            self._opened = opened.pop_all()

    def close(self) -> None:
        self._opened.close()

    def versions(self, numbers: Mapping[int, int], asked: int) -> dict[int, Encoded]:
        query = f"SELECT {_CHECKED}, stride FROM labels WHERE shard = ? AND number = ? AND asked = {asked}"
        return self._find(query, numbers, classes_in)

    def dataset(self, numbers: Mapping[int, int], asked: int) -> dict[int, Encoded]:
        """Is `versions`, but as the dataset of just these had them. Offline it may have had them rounded."""
        return self.versions(numbers, asked) | self.versions(numbers, _own_key(numbers, asked))

    def orders(self, numbers: Mapping[int, int]) -> list[list[int]]:
        """Each order of the shards in which a recent dataset has had just these versions."""
        query = "SELECT CAST(checksum AS INTEGER), CAST(shards AS BLOB) FROM orders WHERE versions = ?"
        with self._orders.read() as db:
            rows = db.execute(query, (_own_key(numbers, 0),)).fetchall()
        # Release 0.4 keeps its orders among the datasets. If their table went, its programs would delete that file.
        with self._database.read() as db:
            if db.execute("SELECT 1 FROM sqlite_master WHERE name = 'orders'").fetchone():
                rows += db.execute(query, (_own_key(numbers, 0),)).fetchall()
        texts = dict.fromkeys((noted, (shards or b"").decode(errors="replace")) for noted, shards in rows)
        orders = (json.loads(text) for noted, text in texts if noted == checksum(text))
        return [order for order in orders if set(order) == set(numbers)]

    def support(self, numbers: Mapping[int, int]) -> dict[int, bytes]:
        query = f"SELECT {_CHECKED}, 0 FROM counts WHERE shard = ? AND number = ?"
        return {shard: found.data for shard, found in self._find(query, numbers, _support.classes_in).items()}

    def put_dataset(self, numbers: Mapping[int, int], asked: int, versions: Mapping[int, Encoded]) -> None:
        """A dataset that brings no new version pushes no other out, however often it is made."""
        known, made_for, own_key = self.dataset(numbers, asked), self._now.encode(), _own_key(numbers, asked)
        keys = {shard: asked if version.stride == asked else own_key for shard, version in versions.items()}
        new = [
            (int(s), numbers[s], keys[s], stride, labels_checksum(s, numbers[s], data), made_for, data)
            for s, (data, stride) in versions.items()
            if known.get(s) != (data, stride)
        ]
        with self._database.write() as db:
            (latest,) = db.execute("SELECT coalesce(max(dataset), 0) FROM labels").fetchone()
            serial = latest + bool(new)
            db.executemany("DELETE FROM labels WHERE shard = ? AND asked = ?", [(row[0], own_key) for row in new])
            db.executemany("INSERT OR REPLACE INTO labels VALUES (?, ?, ?, ?, ?, ?, 0, ?)", new)
            db.executemany(
                "UPDATE labels SET dataset = ? WHERE shard = ? AND number = ? AND asked = ? AND dataset != ?",
                [(serial, shard, number, keys[shard], serial) for shard, number in numbers.items()],
            )
            db.execute("DELETE FROM labels WHERE dataset <= ?", (serial - DATASETS_KEPT,))
        with self._orders.write() as db:
            order = json.dumps([*map(int, numbers)], separators=(",", ":"))
            db.execute("INSERT OR IGNORE INTO orders VALUES (?, ?, ?)", (_own_key(numbers, 0), checksum(order), order))
            db.execute("DELETE FROM orders WHERE rowid <= (SELECT max(rowid) FROM orders) - ?", (_ORDERS_KEPT,))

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
                for noted, made_for, data, stride in db.execute(query, (int(shard), number)).fetchall():
                    is_whole = data and noted == labels_checksum(shard, number, data)
                    if is_whole and fits(made_for, self._now, classes=width(data), shard=shard):
                        found[shard] = Encoded(data, stride)
        return found


def _own_key(numbers: Mapping[int, int], asked: int) -> int:
    """It is negative, unlike any stride."""
    return -1 - checksum(asked, sorted((int(shard), number) for shard, number in numbers.items()))
