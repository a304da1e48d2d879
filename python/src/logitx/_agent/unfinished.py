"""Images whose copy has stopped, in a file that was given its whole length first. The rest of it is zeros.

A sound image may end in zeros too, if it has a black border. But the edge of a border runs on from row to row, whereas
a copy stops in the middle of one.
"""

from __future__ import annotations

import os
from pathlib import Path
from typing import Any

import numpy as np

from . import depth

COPY_AGAIN = "a part of its file is all zeros, as in a copy that has not finished: copy it again"
_LEAST_ZEROS = 32
_NARROWEST = 16
_LEAST_WIDTH = 1 / 4
"""The share of the width that a row must fill to be more than the foot of a marker."""
_SHARPER = 4
_LONG_BAND = 1 / 4
_UNEVEN = 1 / 20
"""By this share of the height, the borders above and below a centred field may differ."""
_BLOCK_BYTES = 4096
_LONG_RUN_OF_A_SIGNAL = 1 / 50
_RUN = "ends in a longer run of zeros than the model's items, so it may be a copy that has not finished: copy it again"
_BAND = (
    "ends in a wide band of zeros that its beginning lacks, so it may be a copy that has not finished. If it is whole, "
    "crop that band, or save it as PNG"
)


def ends_in_zeros(path: Path) -> bool:
    with path.open("rb") as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - _LEAST_ZEROS))
        return file.read() == bytes(_LEAST_ZEROS)


def check_pixels(path: Path, stored: Any) -> None:
    """`stored` has its rows in the file's order, and any colours last."""
    planes = np.moveaxis(np.atleast_3d(stored), -1, 0)
    if _has_hole(planes[0]):
        raise ValueError(COPY_AGAIN)
    if not ends_in_zeros(path):
        return
    filled = (planes != planes[:, -1:, -1:]).any(axis=0).sum(axis=1)
    if not (rows := np.flatnonzero(filled)).size:
        return
    above, below = rows[0] / len(stored), (len(stored) - 1 - rows[-1]) / len(stored)
    is_centred, pixel_bytes = above > 0 and below - above < _UNEVEN, stored[:1, :1].nbytes
    to_next_block = -len(path.read_bytes().rstrip(b"\0")) % _BLOCK_BYTES  # most copies stop at the end of one
    if not is_centred or to_next_block < pixel_bytes:  # the edge of a shutter can step by a row too
        for plane in planes:
            check_rows(plane)
    is_abrupt = 2 * filled[rows[-2:]].max() >= filled.max()
    may_stop_in_margin = not is_centred and to_next_block <= (stored.shape[1] - filled[rows[-1]] + 1) * pixel_bytes
    if is_abrupt and below - (0 if may_stop_in_margin else above) >= _LONG_BAND:
        depth.tell(path, _BAND)


def is_signal(array: Any) -> bool:
    """Whether it is a few long leads, along either axis."""
    *leads, samples = sorted(array.squeeze().shape) or [1]
    return bool(len(leads) <= 1 and sum(leads) < _NARROWEST and samples >= _LEAST_ZEROS)


def zeros_at_end(path: Path) -> float:
    """The share of an array's values by which the zeros at the end of its file outnumber those at the beginning."""
    values = np.load(path, allow_pickle=False).ravel(order="K") != 0
    run = int(values[::-1].argmax() - values.argmax())
    return float(run / values.size) if run >= _LEAST_ZEROS else 0.0


def check_array(path: Path, usual_zeros: float) -> None:
    """`usual_zeros` is the `zeros_at_end` of sound arrays, which may have been filled with 0 on purpose."""
    is_of_leads = is_signal(np.load(path, allow_pickle=False))
    if zeros_at_end(path) - usual_zeros >= (_LONG_RUN_OF_A_SIGNAL if is_of_leads else _LONG_BAND):
        depth.tell(path, _RUN)


def check_rows(plane: Any) -> None:
    """A frame that is turned by a hair breaks off too, but then at both ends."""
    zero = plane[-1, -1]  # a decoder may have inverted it
    if _breaks_off(plane, zero) and not _breaks_off(plane[::-1, ::-1], zero):
        raise ValueError(COPY_AGAIN)


def _has_hole(plane: Any) -> bool:
    """A copy in several streams can leave one. It begins in the middle of a row, and ends in the middle of another."""
    rows = np.flatnonzero(plane.any(axis=1))
    gaps = ((rows[n], rows[n + 1]) for n in np.flatnonzero(np.diff(rows) > 1))
    return any(
        _breaks_off(plane[max(0, last - 2) : last + 2], 0) and _breaks_off(plane[first - 1 : first + 3][::-1, ::-1], 0)
        for last, first in gaps
    )


def _breaks_off(plane: Any, zero: Any) -> bool:
    """Whether the last row that has anything stops short, where the two rows before it go on."""
    has = plane != zero
    rows, width = np.flatnonzero(has.any(axis=1)), plane.shape[1]
    if width < _NARROWEST or not rows.size or not 2 <= (last := rows[-1]) < len(plane) - 1:
        return False
    earlier, above, own = has[last - 2 : last + 1]
    end = np.flatnonzero(own)[-1] + 1
    drift = (earlier != above).sum() + (above != own)[:end].sum()
    sizes = np.abs(plane[last - 1 : last + 1, :end].astype(np.float64) - float(zero)).sum(axis=1)
    is_fading = 2 * sizes[1] < sizes[0]
    return bool(above[end:].sum() > _SHARPER * drift and above.sum() >= _LEAST_WIDTH * width and not is_fading)
