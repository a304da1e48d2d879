"""Stray quotes in a table. The rule is that of internal/cli/sheet/quotes.go."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Mapping, Sequence

_QUOTED = re.compile(r'"[^"]*"')
_NUMBER_WITH_COMMAS = re.compile(r"\d+(,\d{3})*,\d+(\.\d+)?")


def first_stray(rows: Mapping[int, Sequence[str]], text: str, separator: str, widths: tuple[int, int]) -> int | None:
    """The line of the first row in which two stray quotes make one cell of several cells or rows.

    Each short row and each row of several lines is read again, as if it had no quotes. The quotes are stray if two
    of three signs favour that reading: its widths, its values and its separators. A remark shows one at most.
    `rows` and `text` begin with the headings, whose `widths` are without the empty cells at their end, and with them.
    """
    suspects = {
        line: cells
        for line, cells in rows.items()
        if any("\n" in cell or (separator in cell and len(cells) < widths[1]) for cell in cells)
    }
    if not suspects:
        return None
    is_spaced = f"{separator} " in _QUOTED.sub('"', text)
    values = _values(list(rows.values()))
    for line, cells in suspects.items():
        unquoted = [part.split(separator) for part in separator.join(cells).split("\n") if part.strip()]
        own, others = _values([cells]), _values(unquoted)
        signs = (
            any(sum(len(row) >= width for row in unquoted) > (len(cells) >= width) for width in widths),
            sum(times for value, times in others.items() if values[value] - own[value] + times > 1)
            > sum(values[value] > 1 for value in own),
            widths[0] == 1 or _separates_cells(cells, separator, is_spaced=is_spaced),
        )
        if sum(signs) > 1:
            return line
    return None


def _values(rows: Sequence[Sequence[str]]) -> Counter[tuple[int, str]]:
    return Counter((column, cell.strip()) for cells in rows for column, cell in enumerate(cells) if cell.strip())


def _separates_cells(cells: Sequence[str], separator: str, *, is_spaced: bool) -> bool:
    """Whether half of the separators inside the cells, or more, are written as the table's own are.

    Those of a sentence have a space after them.
    """
    text = "\n".join(cell for cell in cells if not _NUMBER_WITH_COMMAS.fullmatch(cell))
    return separator in text and (is_spaced or 2 * text.count(f"{separator} ") <= text.count(separator))
