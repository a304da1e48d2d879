"""The rows of `logitx-site predict`, and the table in which a watch keeps them.

That table is the watch's only record of what has been scored. So after a kill, no file is left out or is there twice.
"""

from __future__ import annotations

import csv
import hashlib
import itertools
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from .. import _disk as disk
from . import records
from .models import fingerprint, stamps
from .patients import Score
from .problems import ProblemError, printable

_FORMULA = re.compile(r"(^|;)(?=\s*[=+\-@\uff1d\uff0b\uff0d\uff20])")
"""Where a spreadsheet may take a cell to begin with one. In many countries it splits rows at semicolons."""
_BOM = "\ufeff"
"""Without it, Excel misreads names that are not in ASCII."""
_MOST_BLOCKS = 256
"""Of a MiB. No item is longer, and a disk's image must not keep the later patients waiting."""
_UNREAD = "unread"


def times_of(path: Path) -> str:
    """It changes whenever the item is written, but also with its mode or links. Release 0.4 had no other stamp."""
    found = []
    for file in _files_of(path):
        try:
            status = file.stat()
            found.append((status.st_size, status.st_mtime_ns, status.st_ctime_ns))
        except (OSError, ValueError):
            found.append((-1, 0, 0))
    return "s" + fingerprint(found)[:15]  # a spreadsheet must not take it for a number


def stamp_of(path: Path) -> str:
    """Its second part changes only when the item is written. The first is quicker to find."""
    times, digest = times_of(path), hashlib.sha256()
    for file in _files_of(path):
        try:
            if not file.is_file():
                raise FileNotFoundError
            status = file.stat()
            digest.update(repr((status.st_size, status.st_mtime_ns)).encode())
            with file.open("rb") as opened:
                for block in itertools.islice(iter(lambda: opened.read(1 << 20), b""), _MOST_BLOCKS):
                    digest.update(block)
        except (OSError, ValueError):
            times = _UNREAD  # it may become readable with no change of its times, as when a share comes back
    return f"{times}-{digest.hexdigest()[:15]}"


def _files_of(path: Path) -> list[Path]:
    further: list[Path] = []
    if records.is_record(path):
        with suppress(ProblemError):  # it is reported when the record is scored
            further = _further_files(path, stamps([path])[path])
            if not further or any(map(records.is_record, further)):  # its segments may come after it
                further = records.further_files(path)
    return [path, *further]


@lru_cache(maxsize=1 << 16)
def _further_files(path: Path, _stamp: object) -> list[Path]:
    """To read a header takes a hundred times as long as to see that it is unchanged."""
    return records.further_files(path)


def headings(classes: Sequence[str]) -> list[str]:
    flags = (f"flag:{name}" for name in classes)
    return [*map(_text, ["file", *classes, *flags, "sensitivity", "model", "time", "stamp", "note", "error"])]


def cells(path: Path, classes: Sequence[str], score: Score, digest: str, stamp: str) -> list[str]:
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


def _key(name: str) -> bytes:
    """Release 0.4 wrote more letters as escapes."""
    return name.encode("ascii", "backslashreplace")


def _text(text: str) -> str:
    return _FORMULA.sub(r"\1'", printable(text))


def line(row: Iterable[str]) -> str:
    return ",".join('"' + cell.replace('"', '""') + '"' if re.search('[,;"]', cell) else cell for cell in row)


class Model(NamedTuple):
    """As a table names it."""

    digest: str
    classes: frozenset[str]


def _rows_in(file: Path) -> Iterator[tuple[str, Model, str]]:
    """The name, the model and the stamp of each row that is whole."""
    width, classes = 0, frozenset[str]()
    for text in file.read_text("utf-8-sig", "replace").split("\n")[:-1]:
        with suppress(csv.Error):  # a damaged row must not take the later ones with it
            row = next(csv.reader([text]))
            if len(row) == width > 5:
                yield row[0], Model(row[-5], classes), row[-3]
            elif not width:
                width, classes = len(row), frozenset(name[5:] for name in row if name.startswith("flag:"))


def last_model_in(file: Path) -> Model | None:
    return [None, *(model for _, model, _ in _rows_in(file))][-1] if file.is_file() else None


class Table:
    """Rows are only ever appended. If the model gains a class, the table so far gets a number, and a new one begins."""

    def __init__(self, file: Path, is_foreign: Callable[[Model], bool] = lambda _: False) -> None:
        """`is_foreign` says whether a model is another exchange's. Its rows do not count."""
        self._file, self._is_foreign = file, is_foreign
        self._read()

    def _read(self) -> None:
        file, state = self._file, self._state()
        if file.exists() and (first := self._first_line()) and not {"stamp", "model"} <= set(re.findall(r"\w+", first)):
            raise ProblemError(f"{file} is not a table of predictions. Name another file with --out.")
        if (model := last_model_in(file)) and self._is_foreign(model):
            raise ProblemError(f"{file} is the table of another exchange. Name another file with --out.")
        self._times: set[tuple[bytes, str]] = set()
        self._contents: dict[bytes, str] = {}
        """The second part of the stamp in each file's last row."""
        for one in [*itertools.takewhile(Path.exists, self._earlier()), *filter(Path.exists, [file])]:
            for name, model, stamp in _rows_in(one):
                if not self._is_foreign(model):
                    self._note(name, stamp)
        self._read_state = state

    def _state(self) -> object:
        with suppress(FileNotFoundError):
            status = self._file.stat()
            return status.st_ino, status.st_size
        return None

    def _note(self, name: str, stamp: str) -> None:
        times, _, self._contents[_key(name)] = stamp.partition("-")
        self._times.add((_key(name), times))

    def renew(self) -> bool:
        """Reads it again if somebody has deleted or replaced it, and returns whether that was so."""
        if has_changed := self._state() != self._read_state:
            self._read()
        return has_changed

    def _earlier(self) -> Iterator[Path]:
        return (self._file.with_stem(f"{self._file.stem}-{n}") for n in itertools.count(1))

    def _first_line(self) -> str:
        with self._file.open(encoding="utf-8-sig", errors="replace") as file:
            return file.readline().rstrip("\n")

    def is_own(self, path: Path) -> bool:
        own = self._file.resolve()
        is_named = path.suffix == own.suffix and re.fullmatch(rf"{re.escape(own.stem)}(-\d+)?", path.stem)
        return bool(is_named) and path.parent.resolve() == own.parent

    def knows(self, path: Path) -> bool:
        return _key(_name(path)) in self._contents

    def has(self, path: Path, times: str) -> bool:
        return (_key(_name(path)), times) in self._times

    def has_content(self, path: Path, stamp: str) -> bool:
        """Whether the file is as its last row found it. If so, `has` knows that from now on."""
        if is_same := self._contents.get(_key(_name(path))) == stamp.partition("-")[2]:
            self._note(_name(path), stamp)
        return is_same

    def add(self, first: Sequence[str], row: Sequence[str]) -> None:
        """`first` has the headings."""
        is_untouched = self._state() == self._read_state
        if self._file.exists() and self._first_line() != line(first):
            self._file.rename(next(one for one in self._earlier() if not one.exists()))
        if not self._file.exists():
            disk.replace(self._file, f"{_BOM}{line(first)}\n".encode())
        with self._file.open("r+b") as file:
            file.seek(-1, os.SEEK_END)
            if file.read(1) != b"\n":  # a power cut or a full disk has left part of a row
                file.seek(0)
                file.truncate(file.seek(file.read().rfind(b"\n") + 1))
            file.write(f"{line(row)}\n".encode())
            file.flush()
            os.fsync(file.fileno())
            if is_untouched:  # otherwise `renew` has yet to notice
                status = os.fstat(file.fileno())
                self._read_state = status.st_ino, status.st_size
        self._note(row[0], row[-3])
