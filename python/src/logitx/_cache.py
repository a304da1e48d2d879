"""Consensus labels kept on disk, for training without a connection."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _notes as notes
from ._database import Database
from ._exchange import Credentials
from ._values import Floats
from ._version import parse_version

_SCHEMA = """
CREATE TABLE IF NOT EXISTS labels (shard INTEGER PRIMARY KEY, number INTEGER NOT NULL, data BLOB NOT NULL);
-- The step in which a shard's labels were fetched, in eighths of a logit. With no row it is 1.
CREATE TABLE IF NOT EXISTS strides (shard INTEGER PRIMARY KEY REFERENCES labels ON DELETE CASCADE, stride INTEGER);
"""


class Cache:
    """One compact version of each shard, and what is known of the exchange. All can be fetched again."""

    def __init__(self, directory: Path, credentials: Credentials) -> None:
        self._exchange = credentials.exchange
        self._database = Database(directory / "labels.sqlite", notes.SCHEMA + _SCHEMA, durable=False)
        owner = [credentials.cluster, self._exchange.name]
        with self._database.write() as db:
            if (former := notes.get(db, "owner")) != owner:
                db.execute("DELETE FROM labels")
                notes.put(db, "manifest", None)
                # An earlier release went by the authority alone. What it knew stands until the next answer.
                is_updated = former == [credentials.authority, self._exchange.name]
                generation = (notes.get(db, "description") or {}).get("generation", 0)
                if not is_updated or generation <= credentials.clock["generation"]:
                    notes.put(db, "description", None)
                notes.put(db, "owner", owner)

    def close(self) -> None:
        self._database.close()

    def manifest(self, fetch: Callable[[], str]) -> str:
        """A pin never changes, so it is fetched once."""
        with self._database.read() as db:
            digest: str = notes.get(db, "manifest") or fetch()
            notes.put(db, "manifest", digest)
        return digest

    def numbers(self) -> dict[int, int]:
        with self._database.read() as db:
            return {shard: number for shard, number in db.execute("SELECT shard, number FROM labels")}  # noqa: C416

    def coarser_than(self, stride: int) -> set[int]:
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
        return shards

    def drop(self, shard: int, number: int) -> None:
        """Any other version than this one has come since the cluster said that there was none, and stays."""
        with self._database.write() as db:
            db.execute("DELETE FROM labels WHERE shard = ? AND number = ?", (shard, number))

    def array(self, shards: Sequence[int]) -> Floats:
        x = self._exchange
        labels = np.full((len(shards), x.items_per_shard, len(x.classes)), np.nan, np.float32)
        with self._database.read() as db:
            for i, shard in enumerate(shards):
                if row := db.execute("SELECT data FROM labels WHERE shard = ?", (shard,)).fetchone():
                    labels[i] = parse_version(row[0], x).probabilities
        return labels.reshape(-1, len(x.classes))


class Dataset:
    """Pairs of an item and its soft labels, for `torch.utils.data.DataLoader` or any other loop.

    It holds no connection and no file, so worker processes can share it.
    """

    def __init__(self, rows: NDArray[np.int64], labels: Floats, items: Any = None) -> None:
        self.rows = rows
        """The row of the reference set behind each pair."""
        self.labels = labels
        self._items = items

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, index: int) -> tuple[Any, Floats]:
        row = int(self.rows[index])
        return row if self._items is None else self._items[row], self.labels[index]
