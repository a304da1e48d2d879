"""`logitx-site predict`: a row of CSV for each patient's file, of those that are named or that come into a folder.

The table of a watched folder is its own record of what has been scored. So after a kill, no file is left out or is
there twice.
"""

from __future__ import annotations

import argparse
import csv
import itertools
import os
import re
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from pathlib import Path

from .. import _disk as disk
from .._database import Turn
from . import litter, records
from . import settings as settings_file
from .models import ModelChangedError, fingerprint
from .patients import Score, Scorer
from .problems import ProblemError, printable
from .settings import ExchangeSettings, Settings

_POLL_S = 0.5
_STEADY_S = 2.0
"""A file that has not changed for so long is taken to be whole. If it changes later, it is scored again."""
_FORMULA = re.compile(r"(^|;)(?=\s*[=+\-@\uff1d\uff0b\uff0d\uff20])")
"""Where a spreadsheet may take a cell to begin with one. In many countries it splits rows at semicolons."""
_NO_ITEMS = (".dat", ".mat", ".csv", ".txt", ".json", ".xml", ".lock")
"""In a folder, these are the parts of records, or notes."""
_BOM = "\ufeff"
"""Without it, Excel misreads names that are not in ASCII."""
_CHANGES = 3


def obey(top: Settings, arguments: argparse.Namespace) -> bool:
    """Returns whether every file has got a score."""
    if bool(arguments.files) == bool(arguments.watch):
        raise ProblemError("Name the files to score, or one folder with --watch.")
    if arguments.out and not arguments.watch:
        raise ProblemError("--out is for --watch. To save these scores, end the command with: > scores.csv")
    with closing(_Model(top, settings_file.chosen(top, arguments.exchange))) as model:
        if arguments.watch:
            _watch(model, arguments.watch, arguments.out or top.file.with_name("predictions.csv"))
        has_failed, classes = False, model.scorer.classes
        print(_line(_headings(classes)), flush=True)
        for named in arguments.files:
            for path in _files_in(named) if named.is_dir() else [named]:
                score, digest, stamp = model.score(path)
                print(_line(_cells(path, classes, score, digest, stamp)), flush=True)
                if score.error:
                    print(printable(score.error), file=sys.stderr)
                    has_failed = True
        return not has_failed


class _Model:
    """Follows the agent, which may replace the model at any moment."""

    def __init__(self, top: Settings, settings: ExchangeSettings) -> None:
        self._top, self._settings = top, settings
        self.scorer = self._loaded()

    def _loaded(self) -> Scorer:
        for _ in range(_CHANGES):
            try:
                return Scorer(self._top, self._settings)
            except ModelChangedError:
                continue
        return Scorer(self._top, self._settings)

    def close(self) -> None:
        self.scorer.close()

    def renew(self) -> None:
        if not self.scorer.is_current():
            earlier, self.scorer = self.scorer, self._loaded()
            earlier.close()

    def score(self, path: Path) -> tuple[Score, str, str]:
        """Also gives the model's digest, and the stamp that the file had."""
        self.renew()
        stamp = _stamp(path)
        score = self.scorer.score(path)
        if _stamp(path) != stamp:
            score = Score(error=f"{path} changed while it was being read")
        return score, self.scorer.digest, stamp


def _stamp(path: Path) -> str:
    """It changes whenever the item is written, and stays if the disk is mounted again."""
    found = []
    for file in [path, *records.further_files(path)]:
        try:
            status = file.stat()
            found.append((status.st_size, status.st_mtime_ns, status.st_ctime_ns))
        except (OSError, ValueError):
            found.append((-1, 0, 0))
    return "s" + fingerprint(found)[:15]  # a spreadsheet must not take it for a number


def _files_in(folder: Path) -> Iterator[Path]:
    def is_wanted(name: str) -> bool:
        return not name.startswith(".") and not litter.is_litter(name)

    def fail(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError) or error.filename == os.fspath(folder):
            raise error

    for parent, folders, names in os.walk(folder, onerror=fail):
        folders[:] = sorted(filter(is_wanted, folders))
        yield from (Path(parent, n) for n in sorted(names) if is_wanted(n) and not n.lower().endswith(_NO_ITEMS))


def _headings(classes: Sequence[str]) -> list[str]:
    flags = (f"flag:{name}" for name in classes)
    return [*map(_text, ["file", *classes, *flags, "sensitivity", "model", "time", "stamp", "note", "error"])]


def _cells(path: Path, classes: Sequence[str], score: Score, digest: str, stamp: str) -> list[str]:
    return [
        _name(path),
        *(f"{score.probabilities[name]:.6g}" if name in score.probabilities else "" for name in classes),
        *(str(int(score.flags[name])) if name in score.flags else "" for name in classes),
        f"{score.sensitivity_percent / 100:g}" if score.sensitivity_percent else "",
        digest,
        time.strftime("%Y-%m-%dT%H:%M:%S%z"),
        stamp,
        _text(score.note),
        _text(score.error),
    ]


def _name(path: Path) -> str:
    """A name that would pass for a formula stays the name of the same file."""
    return _text(f".{os.sep}{path}" if _FORMULA.match(str(path)) else str(path))


def _text(text: str) -> str:
    return _FORMULA.sub(r"\1'", printable(text))


def _line(cells: Iterable[str]) -> str:
    return ",".join('"' + cell.replace('"', '""') + '"' if re.search('[,;"]', cell) else cell for cell in cells)


def _watch(model: _Model, folder: Path, out: Path) -> None:
    if not folder.is_dir():
        raise ProblemError(f"{folder} is no folder.")
    folder = folder.resolve()
    with closing(Turn(out.with_name(f".{out.name}.lock"))) as lock:
        if not lock.take():
            raise ProblemError(f"Another `logitx-site predict` is already writing {out}.")
        table = _Table(out)
        seen: dict[Path, tuple[str, float]] = {}
        shown: Sequence[str] = ()
        told = ""
        while True:
            try:
                before, seen = seen, {}
                for path in _files_in(folder):
                    stamp = _stamp(path)
                    if table.has(_name(path), stamp) or path == out.resolve():
                        continue
                    seen[path] = before[path] if before.get(path, ("",))[0] == stamp else (stamp, time.monotonic())
                    if time.monotonic() - seen[path][1] >= _STEADY_S:
                        scored = model.score(path)
                        classes = model.scorer.classes
                        cells = _cells(path, classes, *scored)
                        table.add(_headings(classes), cells)
                        if shown != classes:
                            print(_line(_headings(shown := classes)))
                        print(_line(cells), flush=True)
                told = ""
            except BrokenPipeError:
                raise
            except (ProblemError, OSError) as error:  # a share may be away, or the model be about to be mended
                if str(error) != told:
                    print(f"Nothing is scored for now: {printable(told := str(error))}", file=sys.stderr)
            time.sleep(_POLL_S)


class _Table:
    """Rows are only ever appended. If the model gains a class, the table so far gets a number, and a new one begins."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self._scored: set[tuple[str, str]] = set()
        if file.exists() and (first := self._first_line()) and not {"stamp", "model"} <= set(re.findall(r"\w+", first)):
            raise ProblemError(f"{file} is not a table of predictions. Name another file with --out.")
        for one in [*itertools.takewhile(Path.exists, self._earlier()), *filter(Path.exists, [file])]:
            lines = one.read_text("utf-8-sig", "replace").split("\n")[:-1]
            rows = csv.reader(lines)
            headings = next(rows, [])
            self._scored.update((row[0], row[-3]) for row in rows if len(row) == len(headings) > 3)

    def _earlier(self) -> Iterator[Path]:
        return (self._file.with_stem(f"{self._file.stem}-{n}") for n in itertools.count(1))

    def _first_line(self) -> str:
        with self._file.open(encoding="utf-8-sig", errors="replace") as file:
            return file.readline().rstrip("\n")

    def has(self, name: str, stamp: str) -> bool:
        return (name, stamp) in self._scored

    def add(self, headings: Sequence[str], cells: Sequence[str]) -> None:
        if self._file.exists() and self._first_line() != _line(headings):
            self._file.rename(next(one for one in self._earlier() if not one.exists()))
        if not self._file.exists():
            disk.replace(self._file, f"{_BOM}{_line(headings)}\n".encode())
        with self._file.open("r+b") as file:
            file.seek(-1, os.SEEK_END)
            if file.read(1) != b"\n":  # a power cut or a full disk has left part of a row
                file.seek(0)
                file.truncate(file.seek(file.read().rfind(b"\n") + 1))
            file.write(f"{_line(cells)}\n".encode())
            file.flush()
            os.fsync(file.fileno())
        self._scored.add((cells[0], cells[-3]))
