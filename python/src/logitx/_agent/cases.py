"""The site's own labelled cases: a table saved as CSV, whose rows name their files."""

from __future__ import annotations

import difflib
import hashlib
import os
import re
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from .._disk import path_in
from .._errors import BadInputError
from .._exchange import Exchange
from .._values import Doubles, places
from . import items, litter, records, sheet
from .models import stamps
from .problems import ProblemError, count

_FILE = "file", "path", "filename", "image", "image index"
_PATIENT = "patient", "patient id", "patient code", "patient number", "patient no", "patients"
_LABEL = "label", "labels"
_MISSPELT = 0.8
"""How like one of the known headings another must be, to be taken for a slip."""
HELD_OUT_SHARE = 0.25
_MOST_OF_ONE_PATIENT = 0.1


@dataclass(frozen=True)
class Case:
    path: Path
    stamp: tuple[object, ...]
    """It changes whenever one of its files is written, replaced or renamed."""
    labels: tuple[float, ...]
    """1 or 0 for each of the exchange's classes, or NaN where the table does not say."""
    held_out: bool
    """It follows from the name of the patient or the file. It changes only if another file comes to share that name."""


def labels_of(cases: list[Case]) -> Doubles:
    return np.array([case.labels for case in cases], np.float64)


def read(file: Path, exchange: Exchange, warn: Callable[[str], None] = lambda _: None) -> list[Case]:
    try:
        content = file.read_bytes()
    except OSError as error:
        raise ProblemError(f"Cannot read the cases {file}: {error.strerror}. Check cases under [learn].") from error
    table = _Table(sheet.parse(file, content, _FILE), exchange)
    if table.ignored:
        warn(f"These columns of {file} are not used, since they are no class: {table.ignored!r:.400}.")
    by_file: dict[str, _Row] = {}
    rows = [*map(table.row, table.lines)]
    if littered := litter.among([row.path for row in rows]):
        first = next(row for row in rows if row.path in littered)
        warn(
            f"{file} names {count(len(littered), 'file')} in the trash, in a snapshot, among thumbnails or the like, "
            f"such as {first.path} in row {first.line}. Those are left out. Delete their rows, or move the files."
        )
    for row in (row for row in rows if row.path not in littered):
        key = os.path.normcase(os.path.normpath(file.parent / row.path))
        by_file[key] = table.joined(by_file[key], row) if key in by_file else row
    _refuse_rounded_patients(file, [row.patient for row in by_file.values()])
    namesakes, unsought = Counter(row.path.name for row in by_file.values()), table.unsought([*by_file.values()])
    cases = []
    for row in by_file.values():
        labels = row.labels
        labels[unsought] = np.nan
        if exchange.single_label:
            if np.nansum(labels) != 1:
                raise ProblemError(
                    f"Row {row.line} of {file}, with any other row of its file, must have exactly one class, since "
                    f"each item of {exchange.name} has."
                )
            labels = np.nan_to_num(labels)
        path = path_in(file.parent, str(row.path))
        # Files that are all called IM0001 must not all fall on one side.
        name = row.path.name if namesakes[row.path.name] == 1 else row.path.as_posix()
        draw = hashlib.sha256((row.patient or name).encode()).digest()[0] / 256
        stamp = tuple(stamps([path, *records.further_files(path)]).values())
        cases.append(Case(path, stamp, tuple(labels.tolist()), held_out=draw < HELD_OUT_SHARE))
    items.note_group([case.path for case in cases])
    return cases


def _patient(cell: str) -> str:
    """A table that is saved again may have 1019 as "1019.0", "1,019", "1.019" or "1 019"."""
    number = re.fullmatch(r"(\d+)[.,]0{1,2}|(\d{1,3}(?:[,.\s]\d{3})+)(?:[.,]0+)?", cell)
    return (number[1] or re.sub(r"\D", "", number[2])) if number else cell


def _refuse_rounded_patients(file: Path, patients: list[str]) -> None:
    """Patients who pass for one are held out together. That skews the test only if they have many of the cases."""
    for patient, cases in Counter(patients).items():
        number = re.fullmatch(r"\d(?:[.,](\d+))?[eE]\+(\d{1,3})", patient)
        if number and len(number[1] or "") < int(number[2]) and cases > max(1, _MOST_OF_ONE_PATIENT * len(patients)):
            raise ProblemError(
                f"{cases} of the {len(patients)} cases of {file} have the patient {patient!r}, since a spreadsheet has "
                "rounded their numbers. Format that column as text, and fill it in again from your records."
            )


def _plain(name: str) -> tuple[str, list[str]]:
    """Marks that only join words do not count. Those of "?nodule" and "nodule (-)" do."""
    return sheet.fold(name), re.findall(r"[^\w\s]", re.sub(r"(?<=\w)[-.](?=\w)", "", name))


@dataclass(frozen=True)
class _Row:
    line: int
    path: Path
    patient: str
    labels: Doubles


class _Table:
    """Knows what each column of a sheet is for."""

    def __init__(self, cells: sheet.Sheet, exchange: Exchange) -> None:
        self._sheet, self._exchange = cells, exchange
        self.lines = list(cells.rows)
        self._file, self._patient, self._label = (cells.column(*names) for names in (_FILE, _PATIENT, _LABEL))
        others = [i for i in range(len(cells.headings)) if i not in (self._file, self._patient, self._label)]
        meant = {i: self._spelt(cells.headings[i]) for i in others}
        self._classes = {
            name: cells.only([i for i in others if meant[i] == name], name)
            for name in exchange.classes
            if name in meant.values()
        }
        self._unused = [i for i in others if i not in self._classes.values()]
        self.ignored = [cells.headings[i] for i in self._unused if cells.headings[i]]
        for column in filter(self._may_be_misspelt, self._unused):
            self._places(f"The first row of {cells.file}", [cells.headings[column]])
        if bool(self._classes) == (self._label is not None):
            raise ProblemError(
                f'Beside "file" and "patient", {cells.file} must have either one column "label" or a column for each '
                f"class that you label, out of: {', '.join(exchange.classes)}. Correct its first row."
            )

    def _spelt(self, name: str) -> str:
        """As the exchange spells it, if it can be only one of its classes."""
        if name in self._exchange.classes:
            return name
        alike = [known for known in self._exchange.classes if name and _plain(known) == _plain(name)]
        return alike[0] if len(alike) == 1 else name

    def _may_be_misspelt(self, column: int) -> bool:
        """A column of remarks does no harm. One that has labels, or nearly a class's name, must not be passed over."""
        cells = [row[column] for row in self._sheet.rows.values() if row[column]]
        lacking = [sheet.fold(name) for name in self._exchange.classes if name not in self._classes]
        is_close = difflib.get_close_matches(sheet.fold(self._sheet.headings[column]), lacking, 1, _MISSPELT)
        return bool(is_close or not self.lines or (cells and None not in map(sheet.label, cells)))

    def row(self, line: int) -> _Row:
        where, name = f"Row {line} of {self._sheet.file}", self._sheet.text(line, self._file)
        if not name:
            raise ProblemError(f"{where} names no file. Fill it in, or delete the row.")
        labels = self._from_columns(where, line) if self._classes else self._from_label(where, line)
        return _Row(line, Path(name.replace("\\", "/")), _patient(self._sheet.text(line, self._patient)), labels)

    def _from_columns(self, where: str, line: int) -> Doubles:
        labels = np.full(len(self._exchange.classes), np.nan)
        for name, column in self._classes.items():
            cell = self._sheet.rows[line][column]
            if (label := sheet.label(cell)) is None:
                raise ProblemError(
                    f"{where} has {cell!r:.40} under {name}. Write 1 or 0, or nothing if it is not known."
                )
            labels[self._exchange.classes.index(name)] = label
        return labels

    def _from_label(self, where: str, line: int) -> Doubles:
        """The cell names the classes that the case has, with | between them. It has none of the others."""
        labels = np.zeros(len(self._exchange.classes))
        names = [self._spelt(name.strip()) for name in self._sheet.text(line, self._label).split("|") if name.strip()]
        if names:
            labels[self._places(where, list(dict.fromkeys(names)))] = 1
        for column in self._unused:
            cell = self._sheet.rows[line][column]
            further = {self._spelt(name.strip()) for name in re.split("[|,;]", cell)}
            if further <= set(self._exchange.classes) and further - set(names):
                raise ProblemError(
                    f'{where} has {cell!r:.80} outside the column "label". Put all of its findings into that column, '
                    "with | between them, or delete the other column."
                )
        return labels

    def joined(self, first: _Row, second: _Row) -> _Row:
        """A database exports a case with a row for each of its findings."""
        where = f"Rows {first.line} and {second.line} of {self._sheet.file} name the same file"
        if first.patient and second.patient and first.patient != second.patient:
            raise ProblemError(f"{where}, but different patients. Correct one of them, or delete it.")
        if (first.labels + second.labels == 1).any() if self._classes else first.labels.any() != second.labels.any():
            raise ProblemError(f"{where}, and one denies a finding that the other has. Make them one row.")
        return _Row(first.line, first.path, first.patient or second.patient, np.fmax(first.labels, second.labels))

    def unsought(self, rows: list[_Row]) -> list[int]:
        """A column `label` that never names an appended class may be from before anybody looked for it."""
        x = self._exchange
        appended = range(min(x.earlier_class_counts, default=len(x.classes)), len(x.classes))
        return [] if self._classes else [c for c in appended if not any(row.labels[c] for row in rows)]

    def _places(self, where: str, names: list[str]) -> list[int]:
        try:
            return places(where, names, self._exchange.classes)
        except BadInputError as error:
            raise ProblemError(f"{error}. Correct the name, or remove it.") from error
