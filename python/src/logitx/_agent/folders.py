"""Finds the patients' files in a folder and below it, once or for as long as it is watched."""

from __future__ import annotations

import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from . import litter

_NO_ITEMS = (".dat", ".mat", ".csv", ".txt", ".json", ".xml", ".lock")
"""In a folder, these are the parts of records, or notes."""
_SWEEP_S = 0.025
"""How long each look goes on through the files that it knows. They seldom change, and there may be years of them."""


class _Listing(NamedTuple):
    stamp: object
    files: frozenset[tuple[str, int]]
    """Their names and inodes."""
    folders: list[str]


def _is_folder(entry: os.DirEntry[str]) -> bool:
    try:
        return entry.is_dir()
    except OSError:  # a link that cannot be followed gets a row with the reason
        return False


class Tree:
    """It follows links. A folder that cannot be listed comes among the files, so that it gets a row with an error."""

    def __init__(self, root: Path, say: Callable[[str], None]) -> None:
        """`say` is told once of each thing that is passed over."""
        self._root, self._say = os.fspath(root), say
        self._listings: dict[str, _Listing] = {}
        self._named: set[str] = set()
        self._sweep: Iterator[Path] = iter(())

    def all(self) -> Iterator[Path]:
        for folder, listing in self._walk({}):
            yield from (Path(folder, name) for name, _ in sorted(listing.files))

    def new(self) -> list[Path]:
        """The files that have come since the last call. It lists only the folders whose times have changed."""
        before, self._listings = self._listings, dict(self._walk(self._listings))
        found: list[Path] = []
        for folder, listing in self._listings.items():
            if listing is not (earlier := before.get(folder)):
                added = listing.files - earlier.files if earlier else listing.files
                found += (Path(folder, name) for name, _ in sorted(added))
        return found

    def some(self) -> Iterator[Path]:
        """The next of all the files, for a moment. So it finds what no folder's time shows, such as a rewritten one."""
        until = time.monotonic() + _SWEEP_S
        for path in self._sweep:
            yield path
            if time.monotonic() > until:
                return
        self._sweep = self.all()

    def _walk(self, known: dict[str, _Listing]) -> Iterator[tuple[str, _Listing]]:
        left = [self._root]
        while left:
            folder = left.pop()
            try:
                status = Path(folder).stat()
                stamp = status.st_ino, status.st_mtime_ns, status.st_ctime_ns
                listing = known.get(folder)
                if listing is None or listing.stamp != stamp:
                    listing = _Listing(stamp, *self._entries(folder))
            except OSError as error:
                if folder == self._root:
                    raise
                if isinstance(error, FileNotFoundError):
                    continue
                listing = _Listing(None, frozenset({("", 0)}), [])
            yield folder, listing
            left += reversed(listing.folders)

    def _entries(self, folder: str) -> tuple[frozenset[tuple[str, int]], list[str]]:
        with os.scandir(folder) as listed:
            entries = sorted(listed, key=lambda entry: entry.name)
        files, folders, others = [], [], []
        for entry in entries:
            is_folder = _is_folder(entry)
            if entry.name.startswith(".") or litter.is_no_patients(entry.name):
                self._pass_over(entry.path, "its name is that of a hidden, unfinished or system file")
            elif is_folder and entry.is_symlink() and self._leads_back(entry.path):
                self._pass_over(entry.path, "it is a link back into the folder, or to one above it")
            elif is_folder:
                folders.append(entry.path)
            elif entry.name.lower().endswith(_NO_ITEMS):
                others.append(entry)
            else:
                files.append((entry.name, entry.inode()))
        stems = {name.rpartition(".")[0] for name, _ in files} if others else set()
        for entry in others:
            if entry.name.rpartition(".")[0] not in stems:
                self._pass_over(entry.path, "by its ending it is a note, or a signal without its header")
        return frozenset(files), folders

    def _leads_back(self, link: str) -> bool:
        target, way = Path(link).resolve(), (folder.resolve() for folder in Path(link).parents)
        return target.is_relative_to(Path(self._root).resolve()) or any(on.is_relative_to(target) for on in way)

    def _pass_over(self, path: str, why: str) -> None:
        if path not in self._named:
            self._named.add(path)
            self._say(f"{path} is passed over: {why}.")
