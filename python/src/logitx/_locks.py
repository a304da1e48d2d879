"""Locks between processes that belong to one open file.

SQLite's own are POSIX locks, which a process loses as soon as it closes the file anywhere, as it does when it copies,
archives or hashes the folder. On Windows they belong to the open file already, so there these do nothing.
"""

import sys
import time
from pathlib import Path
from typing import BinaryIO

if sys.platform != "win32":
    import fcntl

_POLL_S = 0.001


def lock(path: Path, wait_s: float = 0.0) -> BinaryIO | None:
    """The lock lasts until the file that this returns is closed. It returns None if another has it for too long."""
    deadline = time.monotonic() + wait_s
    beside = path.with_name(f"{path.name}-lock")
    try:
        file = beside.open("ab", buffering=0)  # NFS locks only a file that is open for writing
    except PermissionError:  # a command under sudo may have made it
        if not beside.exists():
            raise
        file = beside.open("rb", buffering=0)
    try:
        while not _try_to_lock(file):
            if time.monotonic() >= deadline:
                file.close()
                return None
            time.sleep(_POLL_S)
        return file
    except BaseException:
        file.close()  # the traceback of a Ctrl-C would keep it locked
        raise


def _try_to_lock(file: BinaryIO) -> bool:
    if sys.platform != "win32":
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True
