"""The kind of database that the spool is: no commit is lost, whatever else opens or copies the file."""

import os
import sqlite3
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from . import _locks as locks
from ._database import BUSY_S, Database, Upgrade
from ._disk import sync_names
from ._errors import SpoolError
from ._interrupts import safe_contextmanager

_MODE_AT, _WRITE_AHEAD_LOG = 18, b"\2"
"""The byte of SQLite's header that tells the kind of journal."""
_HEADER_BYTES = 100
"""SQLite's header counts the commits, except for those to a write-ahead log."""


class Durable(Database):
    """Each use has the file to itself, under locks that take the place of SQLite's, and reads its pages afresh.

    So nothing rests on a lock that the program can drop, or on pages that an earlier use has cached.
    To connect costs more than most uses do, so a connection is kept until another writes to the file or a use fails.
    The file has a rollback journal. Releases 0.1 and 0.2 give it a write-ahead log, and while one of them has it open
    it cannot be used. See journal/bugs/LIB-26-spool-shared-with-0-2.md.
    """

    def __init__(self, path: Path, schema: str, upgrade: Upgrade) -> None:
        self._original: BinaryIO | None = None
        """Kept open, so that no file which takes its place can have its number."""
        self._header_left: bytes | None = None
        """The file's header as the last use left it, if its connection may be used again."""
        super().__init__(path.absolute(), schema, upgrade)
        with self._failures():
            sync_names(path)

    def close(self) -> None:
        with self._lock:
            if self._original:
                self._original.close()
            super().close()

    def _open(self) -> None:
        self._original = self._path.open("ab", buffering=0)

    @safe_contextmanager
    def _use(self) -> Iterator[None]:
        if not self._original or self._original.closed:
            raise SpoolError(f"cannot use {self._path}: it has been closed")
        header_left, self._header_left = self._header_left, None
        if header_left is None:  # under a debugger, an interrupt can skip the end of a `with` statement
            self._disconnect()
        self._unlock_file()
        with locks.open_beside(self._path) as beside, self._path.open("r+b", buffering=0) as file:
            self._file_locks = (file, beside)
            if not os.path.sameopenfile(file.fileno(), self._original.fileno()):
                raise SpoolError(f"{self._path} was replaced while it was open; open the site again")
            if not locks.wait_until(lambda: locks.try_to_lock(beside) and self._keep_others_out(file), BUSY_S):
                raise SpoolError(f"cannot use {self._path}: another process has had it locked for {BUSY_S:g} s")
            try:
                if _header(file) != header_left:
                    self._disconnect()
                    self._connect("" if sys.platform == "win32" else "vfs=unix-none")
                    self._use_rollback_journal()
                yield
                if not self._db.in_transaction:
                    self._db.execute("PRAGMA shrink_memory")
                    self._header_left = _header(file)
            finally:
                if self._header_left is None:
                    self._disconnect()

    def _keep_others_out(self, file: BinaryIO) -> bool:
        """An earlier release holds its lock until it ends, unless it has lost it by copying its folder."""
        is_locked = locks.try_to_lock_out_sqlite(file)
        file.seek(_MODE_AT)
        if file.read(1) == _WRITE_AHEAD_LOG:
            log = Path(f"{self._path}-wal")
            if not is_locked or (is_open := locks.is_open_for_writing(log)) or locks.is_seen_open(log):
                raise self._shared_error()
            if is_open is None:  # a program that has lost its locks looks like one that was killed
                raise SpoolError(
                    f"a program of an earlier release may have {self._path} open, and only the owner of {log.name} "
                    f"can tell; end that program, make this user the owner of {log} with chown, and try again"
                )
        return is_locked

    def _use_rollback_journal(self) -> None:
        """Takes in the write-ahead log, if an earlier release has left one."""
        if sys.platform != "win32":  # without its locks, SQLite reads such a log only in this mode
            self._db.execute("PRAGMA locking_mode = EXCLUSIVE")
        self._configure(synchronous="FULL")
        try:
            self._db.execute("PRAGMA journal_mode = PERSIST")
        except sqlite3.OperationalError as error:
            if "locked" in str(error):
                raise self._shared_error() from error
            raise
        # In the exclusive mode SQLite neither counts every commit nor looks for the journal of a killed process.
        # It leaves that mode at its next read.
        self._db.executescript("PRAGMA locking_mode = NORMAL; PRAGMA schema_version")

    def _shared_error(self) -> SpoolError:
        return SpoolError(f"a program of an earlier release has {self._path} open; end it, and try again")


def _header(file: BinaryIO) -> bytes:
    file.seek(0)
    return file.read(_HEADER_BYTES)
