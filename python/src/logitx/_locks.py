"""Locks between processes that belong to one open file, and last until that is closed.

SQLite's own are POSIX locks, which a process loses as soon as it closes the file anywhere, as it does when it copies,
archives or hashes the folder. On Windows they belong to the open file already, so there these do nothing.
"""

import errno
import os
import signal
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from . import _clock

if sys.platform != "win32":
    import fcntl

_POLL_S = 0.001
_F_OFD_SETLK = 37
"""Linux's. A Python that was built with old headers lacks the name."""


def lock(path: Path) -> BinaryIO | None:
    """Locks the file beside `path`, and returns it. It returns None if another has the lock."""
    file = open_beside(path)
    try:
        if try_to_lock(file):
            return file
    except BaseException:
        file.close()  # the traceback of a Ctrl-C would keep it locked
        raise
    file.close()
    return None


def open_beside(path: Path) -> BinaryIO:
    beside = path.with_name(f"{path.name}-lock")
    try:
        return beside.open("ab", buffering=0)  # NFS locks only a file that is open for writing
    except PermissionError:  # a command under sudo may have made it
        if not beside.exists():
            raise
        return beside.open("rb", buffering=0)


def wait_until(is_locked: Callable[[], bool], wait_s: float) -> bool:
    deadline = _clock.now() + wait_s
    while not is_locked():
        if _clock.now() >= deadline:
            return False
        _clock.sleep(_POLL_S)
    return True


def try_to_lock(file: BinaryIO) -> bool:
    if sys.platform != "win32":
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def try_to_lock_out_sqlite(database: BinaryIO) -> bool:
    """Takes a lock that conflicts with POSIX locks, even with this process's. On macOS and the BSDs `flock` does."""
    if sys.platform != "linux":
        return try_to_lock(database)
    whole_file = struct.pack("h62x", fcntl.F_WRLCK)  # a `struct flock` whose other fields are 0
    try:
        fcntl.fcntl(database, _F_OFD_SETLK, whole_file)
    except (BlockingIOError, PermissionError):
        return False
    except OSError as error:
        if error.errno != errno.EINVAL:  # Linux before 3.15 has no such locks
            raise
    return True


def is_seen_open(path: Path) -> bool:
    """Whether Linux shows a process that has the file open. It hides those of other users and containers."""
    if sys.platform != "linux" or not path.exists():
        return False
    target = path.resolve()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError), os.scandir(process / "fd") as descriptors:
            for descriptor in descriptors:
                with suppress(OSError):  # it has just been closed
                    if Path(descriptor).readlink() == target:
                        return True
    return False


def is_open_for_writing(path: Path) -> bool | None:
    """Whether Linux refuses a lease for that reason, as it does in any container.

    None says that Linux would tell only the file's owner.
    """
    if sys.platform != "linux":
        return False
    with suppress(OSError), path.open("rb", buffering=0) as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # an open meanwhile would send SIGIO, which ends a program
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            return not _is_on_a_network(os.fstat(file.fileno()).st_dev)
        except PermissionError:
            return None
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)  # a forked child may share the open file
    return False


def _is_on_a_network(device: int) -> bool:
    """Such a file system refuses every lease that its server has not granted."""
    for mount in Path("/proc/self/mountinfo").read_bytes().splitlines():
        if mount.split()[2].decode() == f"{os.major(device)}:{os.minor(device)}":
            return mount.partition(b" - ")[2].startswith((b"nfs", b"cifs", b"smb"))
    return False
