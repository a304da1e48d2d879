"""A SQLite file that threads and processes share."""

import os
import sqlite3
import threading
import time
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from functools import cache
from pathlib import Path
from typing import BinaryIO, NamedTuple

from . import _clock
from ._disk import make_folder
from ._errors import SpoolError
from ._interrupts import safe_contextmanager
from ._locks import lock
from ._migration.databases import checksum_notes

BUSY_S = 60.0
SMALL_LOG_BYTES = 600_000
_SMALL_LOG_PAGES = 128
_SIGNS_OF_DAMAGE = ("malformed", "not a database", "Could not decode", "unsupported file format")
_KNOCK_S = 2.5
"""Some file systems keep times only to two seconds."""
INTERRUPTED = (
    "this call has interrupted another that is using the spool, so it has done nothing; "
    "let the signal handler set a flag, and make the call outside it"
)


class _Connection:
    """A connection that is used only under its lock, so that a fork can wait until no thread is inside SQLite.

    Otherwise the child could inherit one of SQLite's own locks from a thread that it does not have, and wait for ever.
    """

    _db: sqlite3.Connection

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._file_locks: tuple[BinaryIO, ...] = ()
        with _registry_lock:
            _connections.add(self)

    def close(self) -> None:
        with self._lock:
            self._disconnect()
            self._unlock_file()

    def _disconnect(self) -> None:
        if hasattr(self, "_db"):  # it may still have been to open
            self._db.close()

    def _unlock_file(self) -> None:
        for file in self._file_locks:
            file.close()


_registry_lock = threading.RLock()
_connections: weakref.WeakSet[_Connection] = weakref.WeakSet()
_held_for_fork: list[_Connection] = []


def _before_fork() -> None:
    _registry_lock.acquire()
    for connection in list(_connections):
        connection._lock.acquire()
        _held_for_fork.append(connection)


def _after_fork() -> None:
    while _held_for_fork:
        _held_for_fork.pop()._lock.release()
    _registry_lock.release()


def _after_fork_in_child() -> None:
    """SQLite keeps one record of file locks for a whole process. While the parent's connections were in it, the child's
    own would rely on locks that it does not hold. It must not share the parent's other locks either."""
    for connection in _held_for_fork:
        with suppress(sqlite3.Error):
            connection.close()
    _after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_after_fork_in_child)


Upgrade = Callable[[sqlite3.Connection], object]
"""Brings a file of an earlier format up to date, and does nothing to any other."""


class Database(_Connection, ABC):
    """Threads use it in turn. A signal handler may read in the midst of its own thread's use."""

    def __init__(self, path: Path, schema: str, upgrade: Upgrade) -> None:
        super().__init__()
        self._path = path
        self._is_in_use = False
        self._is_connected = False
        self._process = os.getpid()
        self._log_bytes = 8_000_000
        try:
            with self._lock, self._failures():
                make_folder(path.parent)
                self._open()
            with self.read() as db, db:
                db.executescript(f"BEGIN IMMEDIATE; {schema}")
                upgrade(db)
        except BaseException:
            self.close()
            raise

    def keep_log_small(self) -> None:
        """However little the file holds, its log or journal could otherwise grow to megabytes."""
        with self.read() as db:
            self._log_bytes = SMALL_LOG_BYTES
            db.execute(f"PRAGMA wal_autocheckpoint = {_SMALL_LOG_PAGES}")
            db.execute(f"PRAGMA journal_size_limit = {SMALL_LOG_BYTES}")

    @safe_contextmanager
    def read(self) -> Iterator[sqlite3.Connection]:
        check_process(self._process)
        with self._lock, self._failures():
            if self._is_connected:
                yield self._db
                return
            if self._is_in_use:
                raise SpoolError(INTERRUPTED)
            try:
                self._is_in_use = True  # first, or a signal handler could wait for the lock that its own thread has
                with self._use():
                    try:
                        self._is_connected = True
                        yield self._db
                    finally:
                        self._is_connected = False
            finally:
                self._is_in_use = False

    @safe_contextmanager
    def write(self) -> Iterator[sqlite3.Connection]:
        """One transaction: all of it is on disk when the block ends, or none."""
        with self.read() as db:
            if db.in_transaction:  # to fail any later would roll that one back, and its caller would never know
                raise SpoolError(INTERRUPTED)
            with db:
                db.execute("BEGIN IMMEDIATE")
                yield db

    def is_interrupted(self) -> bool:
        """Whether this thread is in the midst of using the file, as a signal handler's may be."""
        with self._lock:
            return self._is_in_use

    @abstractmethod
    def _open(self) -> None:
        """Is called once, before the first use."""

    @abstractmethod
    def _use(self) -> AbstractContextManager[None]:
        """Within this, `_db` is connected."""

    def _connect(self, options: str = "") -> None:
        name = f"{self._path.as_uri()}?{options}" if options else self._path
        self._db = sqlite3.connect(
            name, timeout=BUSY_S, isolation_level=None, check_same_thread=False, uri=bool(options)
        )
        self._db.row_factory = sqlite3.Row

    def _configure(self, *, synchronous: str) -> None:
        self._db.executescript(f"""
            PRAGMA fullfsync = ON;
            PRAGMA synchronous = {synchronous};
            PRAGMA foreign_keys = ON;
            PRAGMA journal_size_limit = {self._log_bytes};""")

    @contextmanager
    def _failures(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            raise SpoolError(f"cannot use {self._path}: {error}") from error


class DiscardedError(SpoolError):
    """A `Disposable` was damaged. It is closed, and the next one to be opened at its path is empty."""


class Disposable(Database):
    """It deletes itself when it proves to be damaged. What a later release has added to it is no damage.

    Releases up to 0.4 delete a file that has any table, index or column which they do not know. So a file that one of
    them uses must never get one, and what is new goes into a file of its own.
    """

    is_discarded = False

    def __init__(self, path: Path, schema: str, upgrade: Upgrade = checksum_notes) -> None:
        def upgrade_and_check(db: sqlite3.Connection) -> None:
            try:
                upgrade(db)
            finally:  # a table with other columns may be why that has failed
                _check_schema(db, schema, path)

        super().__init__(path, schema, upgrade_and_check)

    def _open(self) -> None:
        self._connect()
        self._use_write_ahead_log()
        self._configure(synchronous="NORMAL")

    def _use(self) -> AbstractContextManager[None]:
        return nullcontext()

    def _use_write_ahead_log(self) -> None:
        """SQLite does not wait for this lock, which processes that start together compete for."""
        deadline = _clock.now() + BUSY_S
        while True:
            try:
                self._db.execute("PRAGMA journal_mode = WAL")
                return
            except sqlite3.OperationalError as error:
                if "locked" not in str(error) or _clock.now() > deadline:
                    raise
                _clock.sleep(0.01)

    @contextmanager
    def _failures(self) -> Iterator[None]:
        with super()._failures():
            try:
                yield
            except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # SQLite's message can quote the damage
                if isinstance(error, sqlite3.Error) and not any(sign in str(error) for sign in _SIGNS_OF_DAMAGE):
                    raise
                self.is_discarded = True
                self._db.close()
                for ending in ("-wal", "-shm", ""):
                    Path(f"{self._path}{ending}").unlink(missing_ok=True)
                raise DiscardedError(f"{self._path} was damaged and will be made anew, so try again") from error


def _check_schema(db: sqlite3.Connection, schema: str, path: Path) -> None:
    found = _definitions(db)
    for name, wanted in _definitions_of(schema).items():
        if found.get(name) == wanted:
            continue
        if name in found and set(found[name].columns) > set(wanted.columns):
            raise SpoolError(f"a later release of logitx has written {path}; update this program, or pass spool=")
        raise sqlite3.DatabaseError("its schema is malformed")


class _Definition(NamedTuple):
    sql: bytes | None
    columns: list[bytes]


def _definitions(db: sqlite3.Connection) -> dict[bytes, _Definition]:
    columns = "SELECT CAST(name AS BLOB) FROM pragma_table_info(CAST(? AS TEXT))"
    rows = db.execute("SELECT CAST(name AS BLOB), CAST(sql AS BLOB) FROM sqlite_master").fetchall()
    return {name: _Definition(sql, [column for (column,) in db.execute(columns, (name,))]) for name, sql in rows}


@cache
def _definitions_of(schema: str) -> dict[bytes, _Definition]:
    with closing(sqlite3.connect(":memory:")) as db:
        db.executescript(schema)
        return _definitions(db)


class Turn(_Connection):
    """A lock between processes that ends with its holder, however that dies.

    It is SQLite's, which works on every system, and one that the holder cannot lose by reading the folder.
    """

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._is_held = False
        with self._lock:
            self._db = sqlite3.connect(path, timeout=0, isolation_level=None, check_same_thread=False)

    def take(self) -> bool:
        with self._lock:
            if self._is_held:
                return True
            try:
                if file := lock(self._path):
                    self._file_locks = (file,)
                    self._db.execute("PRAGMA journal_mode = OFF")
                    self._db.execute("BEGIN IMMEDIATE")
                    self._is_held = True
            except (sqlite3.OperationalError, OSError) as error:
                if isinstance(error, OSError) or "locked" not in str(error):
                    raise SpoolError(f"cannot lock the spool: {error}") from error
            finally:
                if not self._is_held:
                    self._unlock_file()
            return self._is_held

    def give_up(self) -> None:
        with self._lock, suppress(sqlite3.ProgrammingError):  # it may be closed
            self._is_held = False
            self._db.rollback()
            self._unlock_file()

    def knock(self) -> None:
        """Tells another holder that somebody waits. To open the file would end this process's locks on it."""
        if not self._is_held:
            with suppress(OSError):
                os.utime(self._path)

    def was_knocked(self) -> bool:
        try:
            return abs(time.time() - self._path.stat().st_mtime) < _KNOCK_S
        except OSError:
            return False


def check_process(opened_in: int) -> None:
    """A forked child has none of its parent's threads, and shares its connections."""
    if opened_in != os.getpid():
        raise SpoolError("this Site or Reader was opened before the process forked; open another in the child")
