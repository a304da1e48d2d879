"""Keeps the agent within the disk that it is given."""

from __future__ import annotations

import os
import shutil
import sys
from pathlib import Path

from .models import files_of
from .problems import ProblemError, size
from .settings import Settings

_RESERVE_BYTES = 50_000_000
_RESERVE_SHARE = 0.02
"""The less of these is left free, so that the spool can always take in uploads and save their answers."""
_RESERVE_FILES = 100
TRAININGS_COPIES = 3
"""A training is left room for so many times its model."""
_KEPT_COPIES = 2


class NoRoomError(ProblemError):
    pass


class Room:
    """The limit covers the items, the saved outputs and the spool of every exchange together."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._folders = {folder for x in settings.exchanges for folder in (x.reference, x.state, x.spool)}
        self._used_bytes: int | None = None

    def recount(self) -> None:
        """Between two counts, what is taken is only added up."""
        self._used_bytes = None

    def take(
        self, size_bytes: int, purpose: str, *folders: Path, leaving_bytes: int = 0, for_rollback: bool = False
    ) -> None:
        """Raises `NoRoomError` unless these folders have room for this much more, and `leaving_bytes` beside it.

        With `for_rollback` it leaves room for earlier models too. Those do not count towards the limit.
        """
        models_bytes = self._export_bytes() + (self._rollback_bytes() if for_rollback else 0)
        needed = size_bytes + leaving_bytes
        for folder in map(_existing, folders):
            _, _, free = shutil.disk_usage(folder)
            if free < needed + models_bytes + reserve_bytes(folder):
                raise NoRoomError(
                    f"The disk of {folder} is full: {size(free)} is free, which is too little for {purpose}. "
                    "Free some space. Uploads that are waiting are kept."
                )
        limit = self._settings.disk_bytes
        if limit is None:
            return
        if self._used_bytes is None:
            self._used_bytes = sum(map(bytes_in, self._folders))
        if self._used_bytes + needed > limit:
            raise NoRoomError(
                f"The agent uses {size(self._used_bytes)} of the {size(limit)} that it may, which leaves no room for "
                f"{purpose}. Raise disk or lower shards in {self._settings.file}."
            )
        self._used_bytes += size_bytes

    def check_files(self, files: int, purpose: str, *folders: Path) -> None:
        """Raises `NoRoomError` unless so many more files can be made. A disk can run out of inodes before bytes."""
        for folder in map(_existing, folders) if sys.platform != "win32" else ():
            disk = os.statvfs(folder)
            if disk.f_files and disk.f_favail < files + _RESERVE_FILES:
                raise NoRoomError(
                    f"The disk of {folder} can hold only {disk.f_favail} more files, which is too few for {purpose}. "
                    "Delete some files."
                )

    def _export_bytes(self) -> int:
        """What is still needed for the exported file and its copy. The next two are written beside them."""
        learning = {
            (x.model.file, of.export)
            for x in self._settings.exchanges
            if x.learner
            for of in (x.learner, x.learner.in_use)
        }
        return sum(max(0, 4 * _size_of(backbone) - 2 * _size_of(export)) for backbone, export in learning)

    def _rollback_bytes(self) -> int:
        return sum(
            (_KEPT_COPIES + TRAININGS_COPIES * bool(x.command)) * sum(map(_size_of, files_of(x.model)))
            for x in self._settings.exchanges
            if x.learner or x.command
        )


def reserve_bytes(folder: Path) -> int:
    total, _, _ = shutil.disk_usage(folder)
    return int(min(_RESERVE_BYTES, total * _RESERVE_SHARE))


def _existing(folder: Path) -> Path:
    """The folder, or the one in which it will be made."""
    return next(filter(Path.exists, (folder, *folder.parents)))


def _size_of(file: Path) -> int:
    try:
        return file.stat().st_size
    except OSError:  # it is not there yet, or has just been removed
        return 0


def bytes_in(folder: Path) -> int:
    return sum(_size_of(Path(parent, name)) for parent, _, names in os.walk(folder) for name in names)
