"""Images whose values use fewer bits than their files declare. They would be read as almost black, or flat."""

from __future__ import annotations

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Any, Literal

import numpy as np

from .._values import Floats
from .settings import Preprocess

log = logging.getLogger("logitx")

SLIVER = 1 / 4
"""The share of a range that is filled by values of two bits fewer."""
_SLIVER_OF_A_BYTE = 1 / 16
_FEWEST_GREYS = 4
"""An image of 8 bits may well be dark, or a mask. One that is this dark and yet varied was cut from a deeper one."""
_UNMARKED_PERCENT = 97
_SAMPLED_SIDE = 256
_GREYS_OF_A_SUBJECT = 64
"""What lies beside a flat white area is the image itself if it has so many greys, and otherwise a background."""
_BAND = 1 / 16
"""The share of 16 bits that 12 fill, wherever an export has put them."""
_SIGN = 2**15
_WHITES = (_SIGN - 1, 2**16 - 1)
"""Those of 16 bits, with a sign and without."""
_SAY_BITS = "say how many under [preprocess], as in bits = 12"
DARK_OR_OF_15 = (
    "keeps to one half of its 16 bits. It is read as it is, since other images beside it use both halves. If it is "
    "from a scanner of 15 bits, that is wrong: save such images with 16. Otherwise write bits = 16 under [preprocess]"
)
_PAPER_OR_NEGATIVE = (
    "lies in the top quarter of its 16 bits, but for a dark line. It is read as it is, like a scan of paper. If "
    "it is the negative of an image of 14 bits, that is wrong: write bits = 14 under [preprocess]. Otherwise bits = 16"
)
_first_in_doubt: dict[str, Path] = {}
_collected = ContextVar[list[tuple[Path, str]] | None]("doubts", default=None)
_ROWS_AT_ONCE = 128
_STRIPS = 8

Reading = Callable[[Any], Any]
"""It turns stored values, as doubles, into 0..1, each by itself."""


class SliverError(ValueError):
    """An image fills too little of its depth."""


class HalfError(SliverError):
    """An image keeps to one half of its 16 bits, so by itself it may be one of 15."""


class WhiteOf15Error(HalfError):
    """It also ends at exactly the white of 15 bits, which are all that an export with a sign has."""


def tell(path: Path, doubt: str) -> None:
    """Sound sites have many such files, and to refuse them has stopped those. So the first of each kind is named."""
    if (collected := _collected.get()) is not None:
        collected.append((path, doubt))
    elif doubt not in _first_in_doubt and _first_in_doubt.setdefault(doubt, path) is path:
        log.warning("%s %s. Further such files are not named.", path, doubt)


@contextmanager
def doubts() -> Iterator[list[tuple[Path, str]]]:
    """Gathers all that this thread is to `tell` meanwhile, since each patient's row must have its own."""
    collected: list[tuple[Path, str]] = []
    token = _collected.set(collected)
    try:
        yield collected
    finally:
        _collected.reset(token)


def miniature(stored: Any) -> Any:
    """What an image's reading is chosen by: a grid of its values as doubles, with the lowest and the highest."""
    step = max(1, min(stored.shape[:2]) // _SAMPLED_SIDE)
    grid = stored[::step, ::step].astype(np.float64)
    grid.flat[grid.argmin()], grid.flat[-1 - grid.ravel()[::-1].argmax()] = stored.min(), stored.max()
    return grid


def applied(reading: Reading, stored: Any) -> Floats:
    """A few rows at a time, since each step over a whole radiograph would take 75 MB."""
    bands = (stored[top : top + _ROWS_AT_ONCE] for top in range(0, len(stored), _ROWS_AT_ONCE))
    return np.concatenate([np.asarray(reading(band.astype(np.float64)), np.float32) for band in bands])


def reach(values: Any) -> float:
    """The largest size of an image's values, apart from far larger ones of a burnt-in marker or a flat border.

    internal/cli/manifest/depth.go has the same rules.
    """
    highest = max(float(values.max()), -float(values.min()))
    step = max(1, min(values.shape[:2]) // _SAMPLED_SIDE)
    sizes = np.abs(values[::step, ::step].astype(np.float32))
    sizes = sizes[sizes > 0]  # or a small subject on black would be taken for a marker
    others = sizes[sizes < np.float32(highest)]
    has_subject = len(np.unique(others)) >= _GREYS_OF_A_SUBJECT
    subject = others if has_subject else sizes
    most = float(np.percentile(subject, _UNMARKED_PERCENT, method="higher")) if subject.size else highest
    if most < SLIVER * highest:
        return most
    # A sound image can be this dark too, but then it has more pixels on the way to white than at it.
    stands_apart = has_subject and highest in _WHITES and (others > highest / 2).sum() < sizes.size - others.size
    return float(others[others <= highest / 2].max()) if stands_apart and most <= highest / 2 else highest


def is_sliver(values: Any, bits: int) -> bool:
    if bits > 8:
        return 0 < reach(values) < SLIVER * 2**bits
    highest = max(float(values.max()), -float(values.min()))
    return highest < _SLIVER_OF_A_BYTE * 2**bits and len(np.unique(values)) >= _FEWEST_GREYS


def is_flat(grey: Any, share: float = SLIVER) -> bool:
    """Whether an image in 0..1 fills no more than this share of that."""
    return min(reach(grey - grey.min()), reach(grey.max() - grey)) <= share


def scaled(values: Any, bits: int) -> Any:
    """Puts values of so many bits into 0..1. A marker that is brighter still becomes white."""
    shares = np.divide(values, 2**bits - 1, dtype=np.float32 if values.dtype == np.uint8 else None)
    return np.minimum(shares, 1, out=shares) if values.max() > 2**bits - 1 else shares


def used_by(values: Any, declared: int, preprocess: Preprocess) -> int:
    """How many bits the values have. One image cannot tell 12 bits from a dark one of 14, so the settings must."""
    stated = [bits for bits in preprocess.depths if bits <= declared]
    top = float(values.max())
    highest = min(top, reach(values)) if stated or declared > 8 else top
    fewer = [bits for bits in stated if bits < declared]
    bits = next((bits for limit in (top, highest) for bits in fewer if limit < 2**bits), declared)
    if bits == declared and declared in stated and top >= SLIVER * 2**declared:
        return declared
    if bits not in stated and highest == top:
        bits = _shown_by(top, stated) or declared
        if bits == 16 and top == _SIGN - 1 and not preprocess.standardise:
            raise WhiteOf15Error
    if preprocess.standardise and (bits < declared or highest == top):  # it takes any gain away, but no marker
        return bits
    if is_sliver(values, bits):
        raise SliverError(
            f"its values reach only {highest:.0f} of {2**bits - 1}, so it would be read as almost blank. If the "
            f"scanner stores fewer bits than that, {_SAY_BITS}, or bits = [12, 14] for two scanners"
        )
    if bits == 16 and bits not in stated and not preprocess.standardise and 0 <= values.min() < highest < _SIGN:
        raise HalfError(
            f"its values reach only {highest:.0f} of {2**bits - 1}, so it may have 15 bits, or be a dark image of 16. "
            f"Say which under [preprocess]: bits = {_with(stated, 15)} or bits = {_with(stated, 16)}"
        )
    return bits


def _shown_by(top: float, stated: list[int]) -> int | None:
    """Beside a scanner of fewer bits, an image that ends at exactly the white of 13 or 14 has that depth."""
    bits = int(top).bit_length()
    return bits if top == 2**bits - 1 and min(stated, default=bits) < bits < 15 else None


def _with(stated: list[int], bits: int) -> int | list[int]:
    return sorted([*stated, bits]) if stated else bits


def of_16_bits(path: Path, values: Any, preprocess: Preprocess) -> Reading:
    """Takes a `miniature`. Fewer bits lie at the top of the range if an export has inverted them."""
    negative, depths = 2**16 - 1 - values, preprocess.depths
    if any(bits < 16 and 0 < reach(negative) < 2**bits <= reach(values) for bits in depths):
        inverted_bits = used_by(negative, 16, preprocess)
        return lambda some: 1 - scaled(2**16 - 1 - some, inverted_bits)
    bits = used_by(values, 16, preprocess)
    reading = partial(scaled, bits=bits)
    if bits < 16 or 16 in depths or preprocess.standardise:
        return reading
    # A scan of paper has a thin black trace, which is no marker.
    darkest = reach(negative)
    if 0 < negative.max() < SLIVER * 2**16 or 0 < darkest < _BAND * 2**16:
        raise SliverError(
            "its values lie in the top quarter of its 16 bits, so it would be read as almost blank. If it is the "
            f"negative of an image of fewer bits, {_SAY_BITS}. If it is meant to be so light, write bits = 16"
        )
    if 0 < darkest < SLIVER * 2**16:
        if not _crosses(negative >= SLIVER * 2**16):
            raise SliverError(
                "its values lie in the top quarter of its 16 bits, but for a dark marker. If it is the negative of an "
                "image of 14 bits, write bits = 14 under [preprocess]. If it is meant to be so light, write bits = 16"
            )
        tell(path, _PAPER_OR_NEGATIVE)
    grey = reading(values)
    if not is_flat(grey, 1 / 2) or len(np.unique(values)) < _GREYS_OF_A_SUBJECT:
        return reading
    if values.min() >= _SIGN or is_flat(grey, _BAND):
        raise (SliverError if is_flat(grey) else HalfError)(
            "its values lie in a band of its 16 bits, so it would be read as dull. If an export has added 32768 to "
            "them, save it without that. Under [preprocess], bits = 15 reads it as the negative of an image of 15 "
            "bits, and bits = 16 as it is"
        )
    return reading


def _crosses(is_dark: Any) -> bool:
    """A trace on paper runs across most of the image, and a marker keeps to a corner or two."""
    lines = (np.flatnonzero(is_dark.any(axis=axis)) * _STRIPS // is_dark.shape[1 - axis] for axis in (0, 1))
    return any(len(np.unique(strips)) > _STRIPS / 2 for strips in lines)


def check_colours(upper_bytes: Any, preprocess: Preprocess) -> None:
    """Pillow gives only the upper 8 bits of colours that have 16."""
    highest = reach(upper_bytes * 257.0)
    told = "it is in colour, and uses only a part of its 16 bits: save it in grey, or with 8 bits"
    if 0 < highest < SLIVER * 2**16:
        raise ValueError(told)
    if 16 in preprocess.depths or preprocess.standardise:
        return
    if np.ptp(upper_bytes) and (255 - upper_bytes.min() < SLIVER * 256 or np.ptp(upper_bytes) <= _BAND * 256):
        raise ValueError(told)
    if 0 < highest < _SIGN:
        raise HalfError(told)


def end_of(values: Any) -> Literal["white of 15", "both halves", "one half"]:
    """What an image of 16 bits says of its scanner's depth."""
    if values.max() == _SIGN - 1:
        return "white of 15"
    return "both halves" if values.min() < _SIGN < reach(values) else "one half"
