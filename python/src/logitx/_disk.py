"""Folders and small files that outlast a loss of power."""

import errno
import glob
import os
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

_UNFINISHED = ".unfinished-"


def path_in(folder: Path, name: str) -> Path:
    """The file that a manifest, a table or the settings name. On disk its name is in UTF-8, whatever the locale.

    One that a program has named in the locale's own encoding is found too.
    """
    if name.isascii():
        return folder / name
    in_utf_8 = folder / os.fsdecode(name.encode(errors="surrogateescape"))
    return folder / name if not os.path.lexists(in_utf_8) and os.path.lexists(folder / name) else in_utf_8


def text_of(path: str | Path) -> str:
    """Undoes `path_in`. Bytes that are neither UTF-8 nor of the locale stay lone surrogates."""
    try:
        return os.fsencode(path).decode()
    except UnicodeError:
        return os.fspath(path)


def make_folder(path: Path) -> None:
    path.mkdir(mode=0o700, parents=True, exist_ok=True)


def sync_names(path: Path) -> None:
    """Saves the name of this file, and of every folder above it: a run that was killed may have made any of them."""
    if os.name != "posix":
        return
    _sync(path.parent)
    for folder in path.parent.parents:
        with suppress(OSError):  # one that cannot be read or synced is not of our making
            _sync(folder)


def sync_file(path: Path) -> None:
    """Saves what another program has written there, and its name. It may be a link."""
    if os.name == "posix":
        _sync(path)
    else:
        with suppress(PermissionError), path.open("r+b") as file:  # Windows syncs only what is open for writing
            os.fsync(file.fileno())
    for name in {path.absolute(), path.resolve()}:
        sync_names(name)


def replace(path: Path, data: bytes, check: Callable[[Path], None] = lambda _: None) -> None:
    """A crash leaves the old content or the new. `check` is shown the new file, and raises to keep the old."""
    make_folder(path.parent)
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=path.name + _UNFINISHED, delete=False) as file:
        try:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
            file.close()
            check(Path(file.name))
            Path(file.name).replace(path)
        finally:
            Path(file.name).unlink(missing_ok=True)
    sync_names(path)


def delete_unfinished(path: Path) -> None:
    """Deletes what `replace` left if it was killed. Only the file's one writer may call it."""
    for left in path.parent.glob(glob.escape(path.name + _UNFINISHED) + "*"):
        left.unlink(missing_ok=True)


def _sync(path: Path) -> None:
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOTSUP):  # some shared folders have no such thing
            raise OSError(error.errno, error.strerror, str(path)) from error
    finally:
        os.close(fd)
