"""Images whose values use fewer bits than their files declare. They would be read as almost black, or flat."""

from __future__ import annotations

from typing import Any

import numpy as np

from .settings import Preprocess

SLIVER = 1 / 4
"""The share of a range that is filled by values of two bits fewer."""
_SLIVER_OF_A_BYTE = 1 / 16
_FEWEST_GREYS = 4
"""An image of 8 bits may well be dark, or a mask. One that is this dark and yet varied was cut from a deeper one."""


class SliverError(ValueError):
    """An image fills too little of its depth."""


def is_sliver(values: Any, bits: int) -> bool:
    highest = max(float(values.max()), -float(values.min()))
    if bits > 8:
        return bool(0 < highest < SLIVER * 2**bits)
    return highest < _SLIVER_OF_A_BYTE * 2**bits and len(np.unique(values)) >= _FEWEST_GREYS


def used_by(values: Any, declared: int, preprocess: Preprocess) -> int:
    """How many bits the values have. One image cannot tell 12 bits from a dark one of 14, so the settings must."""
    bits = preprocess.bits
    if bits and bits < declared and values.max() < 2**bits:
        if not is_sliver(values, bits) or preprocess.standardise:
            return bits
        declared = bits
    # Standardising takes any gain away.
    if preprocess.standardise or not is_sliver(values, declared):
        return declared
    raise SliverError(
        f"its values reach only {values.max():.0f} of {2**declared - 1}, so it would be read as almost blank. If the "
        "scanner stores fewer bits than that, say how many under [preprocess], as in bits = 12"
    )
