"""Tables as people save them from spreadsheets. The rules are those of the operator's tables, in internal/cli/sheet."""

from __future__ import annotations

import csv
import io
import json
import re
import unicodedata
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from . import quotes
from .problems import ProblemError

_SEPARATORS = ",;\t|"
_MOST_TITLE_ROWS = 20
_ACCENTS = re.compile("[\u0300-\u036f]")
_INVISIBLE = "\ufeff\u200b\u200c\u200d\u200e\u200f\u202a\u202b\u202c\u202d\u202e\u2060"
_FORMULA_ERROR = re.compile(r"#[\w/¡¿]+[!?]|Err:\d{3}")
_NUMBER = re.compile(r"([01])([.,]0+)?(e[+-]?0+)?")
_NAN = float("nan")
_WORDS = {
    **dict.fromkeys(("yes", "y", "true"), 1.0),
    **dict.fromkeys(("no", "n", "false"), 0.0),
    **dict.fromkeys(("", "na", "n/a", "#n/a", "nan", "null", "?"), _NAN),
}


def fold(name: str) -> str:
    """It is the same for "Lung nodule" and "lung_nodule". Between digits a mark counts, so that "1.1" is not "11"."""
    plain = _ACCENTS.sub("", unicodedata.normalize("NFKD", name)).casefold()
    spaced = "".join(" " if unicodedata.category(c)[0] in "PZC" else c for c in plain)
    return re.sub(r"(?<!\d) | (?!\d)", "", " ".join(spaced.split()))


def label(cell: str) -> float | None:
    """1 or 0, or NaN if the cell says that it is not known. It is None for any other text."""
    number = _NUMBER.fullmatch(cell.lower())
    return float(number[1]) if number else _WORDS.get(cell.lower())


@dataclass(frozen=True)
class Sheet:
    file: Path
    headings: list[str]
    rows: dict[int, list[str]]
    """Those that are not empty, by the line on which they begin. Each has a cell for every heading."""

    def column(self, name: str, *others: str) -> int | None:
        """The one that has this name, or else one of the others. Raises if two could be meant."""
        for names in ([name], others):
            found = [i for i, heading in enumerate(self.headings) if fold(heading) in map(fold, names)]
            if found:
                return self.only(found, name)
        return None

    def only(self, columns: Sequence[int], name: str) -> int:
        if len(columns) > 1:
            first, second = (self.headings[column] for column in columns[:2])
            raise ProblemError(
                f"In {self.file}, both {first!r} and {second!r} could be the column {name!r}. Make them one column, "
                "or give one of them another heading."
            )
        return columns[0]

    def text(self, line: int, column: int | None) -> str:
        """A cell whose very letters matter."""
        cell = "" if column is None else self.rows[line][column]
        if "\n" in cell:
            raise _open_quote(self.file, line)
        if _FORMULA_ERROR.fullmatch(cell):
            raise ProblemError(f"Row {line} of {self.file} has {cell!r:.40}, which is a formula's error. Correct it.")
        return cell


def parse(file: Path, content: bytes, keys: Sequence[str]) -> Sheet:
    """The headings are the first row that has one of the keys."""
    try:
        text = content.decode(json.detect_encoding(content))  # UTF-8, UTF-16 or UTF-32
    except UnicodeDecodeError:
        text = content.decode("cp1252", errors="replace")  # what a spreadsheet on Windows saves
    lines = io.StringIO(text, newline=None).readlines()
    found = {separator: _headings(lines, separator, keys) for separator in _SEPARATORS}
    separator = max(found, key=lambda tried: len(found[tried][1]))
    heading_line, headings = found[separator]
    if not headings:
        raise ProblemError(
            f'{file} has no column "{keys[0]}"; it begins with {text[:60]!r}. Put headings above the columns, and '
            'save it as "CSV UTF-8".'
        )
    rows, written = {}, {}
    for line, untrimmed in _rows(file, lines, separator, heading_line):
        cells = _trimmed(untrimmed)
        if len(cells) > len(headings):
            raise ProblemError(
                f"Row {line} of {file} has {cells[-1]!r:.40} with no heading above it. Several findings go into one "
                f"cell, with | between them, and a cell with {separator!r} in it needs quotes."
            )
        if cells and cells != headings:  # tables that were joined repeat their headings
            rows[line] = cells + [""] * (len(headings) - len(cells))
        if line in rows or line == heading_line:
            written[line] = untrimmed
    widths = len(headings), len(written[heading_line])
    if stray := quotes.first_stray(written, "".join(lines[heading_line - 1 :]), separator, widths):
        if any("\n" in cell for cell in written[stray]):
            raise _open_quote(file, stray)
        raise ProblemError(
            f'In row {stray} of {file}, two quotes (") seem to join several cells. Remove them, or give the row as '
            "many cells as the others have."
        )
    *earlier, (last_line, last) = written.items()
    fewest = min([len(headings), *(len(cells) for _, cells in earlier)])
    if last_line == len(lines) and not lines[-1].endswith("\n") and len(last) < fewest:
        raise ProblemError(
            f"{file} seems to be cut short: its last row, {last_line}, has fewer cells than the others. Copy it "
            "again. If the row is whole, press Enter at its end."
        )
    return Sheet(file, headings, rows)


def _trimmed(row: Sequence[str]) -> list[str]:
    """Without the spaces around its cells, and the empty cells at its end."""
    cells = [cell.strip().strip(_INVISIBLE).strip() for cell in row]
    while cells and not cells[-1]:
        cells.pop()
    return cells


def _headings(lines: Sequence[str], separator: str, keys: Sequence[str]) -> tuple[int, list[str]]:
    """Gives the line on which they begin. A title above them may have any quotes."""
    first = next((i for i, line in enumerate(lines) if line.strip(f"{_SEPARATORS} \n")), 0)
    for line in range(first + 1, first + 1 + _MOST_TITLE_ROWS):
        with suppress(ProblemError, StopIteration):
            cells = _trimmed(next(_rows(Path(), lines[: line + _MOST_TITLE_ROWS], separator, line))[1])
            if any(fold(cell) in map(fold, keys) for cell in cells):
                return line, cells
    return 0, []


def _rows(file: Path, lines: Sequence[str], separator: str, first: int) -> Iterator[tuple[int, list[str]]]:
    """Each from that line on, with the line on which it begins."""
    reader = csv.reader(lines[first - 1 :], delimiter=separator, skipinitialspace=True, strict=True)
    line = first
    try:
        for row in reader:
            yield line, row
            line = first + reader.line_num
    except csv.Error as error:
        raise ProblemError(
            f'Row {line} of {file} cannot be read ({error}). A quote (") in it may be left open.'
        ) from error


def _open_quote(file: Path, line: int) -> ProblemError:
    return ProblemError(
        f"Row {line} of {file} has a quote (\") that is closed only in a later row. Remove it, or put that cell's "
        "text on one line."
    )
