"""A SQLite file that threads and processes share."""

import sqlite3
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ._disk import make_folder, sync_names
from ._errors import SpoolError

_BUSY_S = 60.0


class Database:
    def __init__(self, path: Path, schema: str, *, durable: bool) -> None:
        self._path = path
        self._lock = threading.RLock()
        with self._failures():
            make_folder(path.parent)
            self._db = sqlite3.connect(path, timeout=_BUSY_S, isolation_level=None, check_same_thread=False)
            self._db.row_factory = sqlite3.Row
            self._use_write_ahead_log()
            self._db.executescript(f"""
                PRAGMA synchronous = {"FULL" if durable else "NORMAL"};
                PRAGMA fullfsync = ON;
                PRAGMA foreign_keys = ON;
                PRAGMA journal_size_limit = 8000000;
                BEGIN IMMEDIATE; {schema} COMMIT;""")
            if durable:
                sync_names(path)

    @contextmanager
    def read(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._failures():
            yield self._db

    @contextmanager
    def write(self) -> Iterator[sqlite3.Connection]:
        """One transaction: all of it is on disk when the block ends, or none."""
        with self.read() as db, db:
            db.execute("BEGIN IMMEDIATE")
            yield db

    def close(self) -> None:
        with self._lock:
            self._db.close()

    def _use_write_ahead_log(self) -> None:
        """SQLite does not wait for this lock, which processes that start together compete for."""
        deadline = time.monotonic() + _BUSY_S
        while True:
            try:
                self._db.execute("PRAGMA journal_mode = WAL")
                return
            except sqlite3.OperationalError as error:
                if "locked" not in str(error) or time.monotonic() > deadline:
                    raise
                time.sleep(0.01)

    @contextmanager
    def _failures(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            raise SpoolError(f"cannot use {self._path}: {error}") from error


class Turn:
    """A lock between processes that ends with its holder, however that dies. SQLite's works on every system."""

    def __init__(self, path: Path) -> None:
        self._db = sqlite3.connect(path, timeout=0, isolation_level=None, check_same_thread=False)

    def take(self) -> bool:
        try:
            if not self._db.in_transaction:
                self._db.execute("PRAGMA journal_mode = OFF")
                self._db.execute("BEGIN IMMEDIATE")
        except sqlite3.OperationalError as error:
            if "locked" not in str(error):
                raise SpoolError(f"cannot lock the spool: {error}") from error
        return self._db.in_transaction

    def close(self) -> None:
        self._db.close()
