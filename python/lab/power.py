"""What a loss of power could leave of a folder, at every moment of a program's run.

Only a sync saves anything: a file's own saves its content, and its folder's saves its name. So the worst moment to lose
power is just before each, when the program has promised the most. Whatever is unsaved then may be there or not.
"""

from __future__ import annotations

import json
import os
import random
import subprocess
import sys
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

_SECTOR_BYTES = 512

Inode = tuple[int, int]
Tree = dict[Inode, bytes | dict[str, Inode]]


@dataclass(frozen=True)
class Moment:
    said: list[list[Any]]
    """The lines that the program had printed."""
    root: Inode
    saved: Tree
    written: Tree

    def leave(self, path: Path, kept: float, rng: random.Random, inode: Inode | None = None) -> None:
        """Writes out what is left if each unsaved name, length and sector survives with the chance `kept`."""

        def pick(old: Any, new: Any) -> Any:
            return new if rng.random() < kept else old

        new = self.written[inode or self.root]
        old: Any = self.saved.get(inode or self.root, type(new)())
        if isinstance(new, dict):
            path.mkdir()
            for name in sorted({*old, *new}):
                if child := pick(old.get(name), new.get(name)):
                    self.leave(path / name, kept, rng, child)
            return
        size = pick(len(old), len(new))
        spans = (slice(at, at + _SECTOR_BYTES) for at in range(0, size, _SECTOR_BYTES))
        path.write_bytes(b"".join(pick(old[s], new[s]).ljust(_SECTOR_BYTES, b"\0") for s in spans)[:size])


class Disk:
    """Watches a new, empty folder."""

    def __init__(self, root: Path) -> None:
        root.mkdir()
        self.moments: list[Moment] = []
        self._root, self._shim = root, root.with_name("power.so")
        self._said: list[list[Any]] = []
        self._saved: Tree = {}
        self._written: Tree = {}
        self._held: list[int] = []  # open, so that no inode's number is used twice
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self._shim, Path(__file__).with_suffix(".c")], check=True)

    def close(self) -> None:
        for fd in self._held:
            os.close(fd)

    def run(self, *args: object) -> None:
        """Runs a Python program that prints JSON lists. After `["doomed"]` it is killed, just before its next sync."""
        command, pipe = [sys.executable, *map(str, args)], subprocess.PIPE
        env, doomed = {**os.environ, "LD_PRELOAD": str(self._shim)}, False
        with subprocess.Popen(command, env=env, cwd=Path(__file__).parents[1], stdin=pipe, stdout=pipe) as program:
            assert program.stdin
            assert program.stdout
            for line in map(json.loads, program.stdout):
                if line[0] != "sync":
                    self._said.append(line)
                    doomed |= line == ["doomed"]
                    continue
                self._note()
                if doomed:
                    program.kill()
                    break
                if (inode := (line[1], line[2])) in self._written:
                    self._saved[inode] = self._written[inode]
                os.write(program.stdin.fileno(), b".")
        assert program.returncode == (-9 if doomed else 0)
        self._note()

    def _note(self) -> None:
        root = self._scan(self._root)
        self.moments.append(Moment(list(self._said), root, dict(self._saved), dict(self._written)))

    def _scan(self, path: Path) -> Inode:
        self._held.append(fd := os.open(path, os.O_RDONLY))
        status = os.fstat(fd)
        inode, names = (status.st_dev, status.st_ino), {}
        is_folder = path.is_dir()
        for child in path.iterdir() if is_folder else ():
            with suppress(FileNotFoundError):  # another thread is still running
                names[child.name] = self._scan(child)
        content = names if is_folder else os.pread(fd, status.st_size, 0)
        if inode in self._written:
            os.close(self._held.pop())
        self._written[inode] = content
        return inode
