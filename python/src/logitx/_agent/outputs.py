"""A network's output for each item, kept on disk so that none is computed twice.

That is how work resumes in the middle of a shard, and why a backbone runs only once on each reference item.
"""

from __future__ import annotations

import time
import zlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from .. import _notes as notes
from .._database import DiscardedError, Disposable
from .._errors import ManifestError
from .._reference import Item
from .._values import Floats
from .cases import Case
from .items import note_group
from .models import Network, Onnx, fingerprint
from .problems import ProblemError, UnreadableError
from .response import agree, response_of
from .room import NoRoomError, Room

_SCHEMA = "CREATE TABLE IF NOT EXISTS outputs (item TEXT NOT NULL UNIQUE, output BLOB NOT NULL);"
_PAGE_BYTES = 4096
_CHECKSUM_BYTES = 4
_ROW_BYTES = 50 + _CHECKSUM_BYTES
_INDEX_ENTRY_BYTES = 60
"""What SQLite takes for an output beside its numbers, in the table and in the index."""


@dataclass(frozen=True)
class Table:
    """The outputs for some items, in their order."""

    rows: Floats
    """Those of unreadable items are 0."""
    unreadable: dict[int, str]
    """The reason, by row."""
    is_saved: bool = True
    """It is False if there was no room for some rows, which will then be computed again."""
    steps: Floats | None = None
    """If the outputs have been rounded, the step of each."""

    @property
    def readable(self) -> list[int]:
        return [row for row in range(len(self.rows)) if row not in self.unreadable]


class Outputs:
    """It holds those of one network. After a power cut it may lack the latest, which are then computed again."""

    def __init__(
        self, folder: Path, network: Network, room: Room, key: str = "", confirm: Callable[[], None] = lambda: None
    ) -> None:
        """A `key` takes the place of the network's own. `confirm` raises to keep a batch from being saved."""
        self._confirm = confirm
        self.network = network
        self._name = key or network.key
        self._response = response_of(network) if isinstance(network, Onnx) and not network.settings.classes else []
        self.key = self._name
        """It also changes when a backbone computes in another way."""
        self._room = room
        self._path = folder / "outputs.sqlite"
        try:
            self._open()
        except DiscardedError:
            self._open()

    @property
    def _database(self) -> Disposable:
        if self._opened.is_discarded:
            self._open()
        return self._opened

    def _open(self) -> None:
        self._opened = Disposable(self._path, notes.SCHEMA + _SCHEMA)
        self._opened.keep_log_small()
        with self._opened.write() as db:
            response = notes.get(db, "response") or []
            if notes.get(db, "network") != self._name or not agree(response, self._response):
                (wipes,) = db.execute("PRAGMA secure_delete").fetchone()
                db.execute("PRAGMA secure_delete = OFF")  # to wipe the pages takes a log as large as the file
                db.execute("DELETE FROM outputs")
                db.execute(f"PRAGMA secure_delete = {wipes}")
                notes.put(db, "network", self._name)
                notes.put(db, "response", response := self._response)
                notes.put(db, "seconds_per_item", None)
            self.key = fingerprint(self._name, response) if response else self._name
            self.seconds_per_item: float | None = notes.get(db, "seconds_per_item")

    def are_of(self, key: str) -> bool:
        return self._name == key

    def close(self) -> None:
        self._opened.close()

    def lacking(self, items: Sequence[Item | Case]) -> int:
        with self._database.read() as db:
            query = "SELECT 1 FROM outputs WHERE item = ?"
            return sum(db.execute(query, (_key(item),)).fetchone() is None for item in items)

    def forget(self, items: Sequence[Item | Case]) -> None:
        with self._database.write() as db:
            db.executemany("DELETE FROM outputs WHERE item = ?", [(_key(item),) for item in items])

    def forget_all(self) -> None:
        with self._database.write() as db:
            notes.put(db, "network", None)
        self.close()
        self._open()

    def sample(self, items: Sequence[Item]) -> None:
        """Computes a few outputs, to learn `seconds_per_item`."""
        self.table(items[: self.network.batch])

    def saved(self, items: Sequence[Item | Case]) -> dict[int, Floats]:
        """Those that it has, by the item's place."""
        return self._saved(items, [_key(item) for item in items])

    def _saved(self, items: Sequence[Item | Case], keys: list[str]) -> dict[int, Floats]:
        note_group([item.path for item in items])
        with self._database.read() as db:
            query = "SELECT CAST(output AS BLOB) FROM outputs WHERE item = ?"
            found = [db.execute(query, (key,)).fetchone() for key in keys]
        return {
            i: np.frombuffer(row[0], np.float32, offset=_CHECKSUM_BYTES)
            for i, row in enumerate(found)
            if row and row[0] and row[0] == _with_checksum(keys[i], row[0][_CHECKSUM_BYTES:])
        }

    def table(self, items: Sequence[Item | Case], on_batch: Callable[[], None] = lambda: None) -> Table:
        """Computes the outputs that it lacks. An item is checked against the manifest just before it is read."""
        keys = [_key(item) for item in items]
        rows = self._saved(items, keys)
        lacking = [i for i in range(len(items)) if i not in rows]
        unreadable: dict[int, str] = {}
        is_saved = True
        began, places = time.monotonic(), iter(lacking)
        for batch in self.network.batches(partial(_checked_path, items[i]) for i in lacking):
            computed = {}
            for row, i in zip(batch, places, strict=False):
                if isinstance(row, UnreadableError):
                    unreadable[i] = str(row)
                else:
                    rows[i] = computed[keys[i]] = row
            if computed:
                self._confirm()
                is_saved &= self._save(computed, time.monotonic() - began)
            began = time.monotonic()
            on_batch()
        table = table_of(rows, len(items), self.network)
        if rows:
            self.network.check(next(iter(rows.values())))  # the settings may have changed since they were saved
        return Table(table, unreadable, is_saved)

    def _save(self, rows: dict[str, Floats], took_s: float) -> bool:
        """Returns False if there is no room. That costs only time, so it must not stop the site."""
        measured = took_s / len(rows)
        self.seconds_per_item = (measured + (self.seconds_per_item or measured)) / 2
        needed = sum(saved_bytes(len(row)) for row in rows.values())
        with self._database.read() as db:
            reusable = db.execute("PRAGMA freelist_count").fetchone()[0] * _PAGE_BYTES  # what an earlier model took
        try:
            self._room.take(max(0, needed - reusable), "the model's outputs", self._path.parent)
        except NoRoomError:
            return False
        with self._database.write() as db:
            saved = [(key, _with_checksum(key, row.tobytes())) for key, row in rows.items()]
            db.executemany("INSERT OR REPLACE INTO outputs VALUES (?, ?)", saved)
            notes.put(db, "seconds_per_item", self.seconds_per_item)
        return True


def table_of(rows: Mapping[int, Floats], items: int, network: Network) -> Floats:
    """The other items' rows are 0."""
    widths = {len(row) for row in rows.values()}
    if len(widths) > 1:
        file = network.settings.file
        raise ProblemError(f"{file} gives more numbers for some items than for others. Set size under [preprocess].")
    table = np.zeros((items, max(widths, default=0)), np.float32)
    for i, row in rows.items():
        table[i] = row
    return table


def is_intact(item: Item) -> bool:
    try:
        item.verify()
    except ManifestError:
        return False
    return True


def _checked_path(item: Item | Case) -> Path:
    try:
        if isinstance(item, Item):
            item.verify()
    except ManifestError as error:
        raise UnreadableError(str(error)) from error
    return item.path


def saved_bytes(width: int) -> int:
    """About what one output takes. A long row fills pages of its own, and SQLite never splits what remains."""
    pages, rest = divmod(4 * width + _ROW_BYTES, _PAGE_BYTES)
    rest = max(rest, _PAGE_BYTES // 8 if pages else 1)
    return pages * _PAGE_BYTES + _PAGE_BYTES // (_PAGE_BYTES // rest) + _INDEX_ENTRY_BYTES


def _with_checksum(key: str, output: bytes) -> bytes:
    return zlib.crc32(key.encode() + output).to_bytes(_CHECKSUM_BYTES, "little") + output


def _key(item: Item | Case) -> str:
    return fingerprint(item.files) if isinstance(item, Item) else fingerprint(item.path, item.stamp)
