"""The site's own labelled cases: a table saved as CSV, with a row for each file."""

from __future__ import annotations

import csv
import hashlib
import io
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from .._errors import BadInputError
from .._exchange import Exchange
from .._values import Doubles, places
from . import records
from .problems import ProblemError

_FILE, _PATIENT, _LABEL = "file", "patient", "label"
_ANSWERS = {"1": 1.0, "1.0": 1.0, "yes": 1.0, "true": 1.0, "0": 0.0, "0.0": 0.0, "no": 0.0, "false": 0.0, "": np.nan}
HELD_OUT_SHARE = 0.25


@dataclass(frozen=True)
class Case:
    path: Path
    stamp: tuple[int, ...]
    """The size and time of each of its files, which show when one has been replaced."""
    labels: tuple[float, ...]
    """1 or 0 for each of the exchange's classes, or NaN where the table does not say."""
    held_out: bool
    """It follows from the name of the patient or the file. It changes only if another file comes to share that name."""


def labels_of(cases: list[Case]) -> Doubles:
    return np.array([case.labels for case in cases], np.float64)


def read(file: Path, exchange: Exchange) -> list[Case]:
    headings, rows = _read_table(file)
    if _FILE not in headings:
        raise ProblemError(f'The first row of {file} must have the headings: "{_FILE}", and the name of each class.')
    names = [heading for heading in headings if heading not in (_FILE, _PATIENT, _LABEL)]
    if bool(names) == (_LABEL in headings):
        raise ProblemError(
            f'Beside "{_FILE}" and "{_PATIENT}", {file} must have either one column "{_LABEL}" or a column for each '
            f"class that you label, out of: {', '.join(exchange.classes)}. Correct its first row."
        )
    if names:
        _places(f"The first row of {file}", names, exchange)
    table = {line: dict(zip(headings, [*cells, *[""] * len(headings)], strict=False)) for line, cells in rows}
    paths = {line: Path(row[_FILE].replace("\\", "/")) for line, row in table.items()}
    namesakes = Counter(path.name for path in set(paths.values()))
    # A table that never names a class which was appended may be from before anybody looked for it.
    named = {name.strip() for row in table.values() for name in row.get(_LABEL, "").split("|")}
    appended = range(min(exchange.earlier_class_counts, default=len(exchange.classes)), len(exchange.classes))
    unsought = [] if names else [column for column in appended if exchange.classes[column] not in named]
    cases = []
    for line, row in table.items():
        where = f"Row {line} of {file}"
        if not row[_FILE]:
            raise ProblemError(f"{where} names no file. Fill it in, or delete the row.")
        labels = _from_columns(where, row, exchange) if names else _from_label(where, row[_LABEL], exchange)
        labels[unsought] = np.nan
        if exchange.single_label:
            if np.nansum(labels) != 1:
                raise ProblemError(f"{where} must have exactly one class, since each item of {exchange.name} has.")
            labels = np.nan_to_num(labels)
        path = file.parent / paths[line]
        # Files that are all called IM0001 must not all fall on one side.
        name = path.name if namesakes[paths[line].name] == 1 else paths[line].as_posix()
        draw = hashlib.sha256((row.get(_PATIENT) or name).encode()).digest()[0] / 256
        stamp = tuple(number for part in (path, *records.further_files(path)) for number in _stamp(part))
        cases.append(Case(path, stamp, tuple(labels.tolist()), held_out=draw < HELD_OUT_SHARE))
    return cases


def _read_table(file: Path) -> tuple[list[str], list[tuple[int, list[str]]]]:
    try:
        content = file.read_bytes()
    except OSError as error:
        raise ProblemError(f"Cannot read the cases {file}: {error.strerror}. Check cases under [learn].") from error
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError:
        text = content.decode("cp1252", errors="replace")  # what a spreadsheet on Windows saves
    # In many countries a spreadsheet separates cells by semicolons.
    delimiter = max(",;\t", key=text.partition("\n")[0].count)
    try:
        table = [
            [cell.strip() for cell in row] for row in csv.reader(io.StringIO(text, newline=""), delimiter=delimiter)
        ]
    except csv.Error as error:
        raise ProblemError(f"{file} is not a CSV file ({error}). In the spreadsheet, save it as CSV.") from error
    rows = [(line, cells) for line, cells in enumerate(table, 1) if any(cells)]
    if not rows:
        return [], []
    headings = [name.lower() if name.lower() in (_FILE, _PATIENT, _LABEL) else name for name in rows[0][1]]
    while not headings[-1]:
        headings.pop()
    return headings, rows[1:]


def _from_columns(where: str, row: dict[str, str], exchange: Exchange) -> Doubles:
    for name in exchange.classes:
        if row.get(name, "").lower() not in _ANSWERS:
            raise ProblemError(f"{where} has {row[name]!r} under {name}. Write 1 or 0, or nothing if it is not known.")
    return np.array([_ANSWERS[row.get(name, "").lower()] for name in exchange.classes])


def _from_label(where: str, cell: str, exchange: Exchange) -> Doubles:
    """The cell names the classes that the case has, with | between them. It has none of the others."""
    labels = np.zeros(len(exchange.classes))
    if cell:
        labels[_places(where, [name.strip() for name in cell.split("|")], exchange)] = 1
    return labels


def _places(where: str, names: list[str], exchange: Exchange) -> list[int]:
    try:
        return places(where, names, exchange.classes)
    except BadInputError as error:
        raise ProblemError(f"{error}. Correct the name, or remove it.") from error


def _stamp(path: Path) -> tuple[int, int]:
    try:
        status = path.stat()
    except OSError:
        return 0, 0  # it is reported when it is read
    return status.st_size, status.st_mtime_ns
