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
_UNMARKED_PERCENT = 97
_SAMPLED_SIDE = 256


class SliverError(ValueError):
    """An image fills too little of its depth."""


def reach(values: Any) -> float:
    """The largest size of an image's values, apart from a few far larger ones, such as a burnt-in marker's."""
    highest = max(float(values.max()), -float(values.min()))
    step = max(1, min(values.shape[:2]) // _SAMPLED_SIDE)
    sizes = np.abs(values[::step, ::step].astype(np.float32))
    sizes = sizes[sizes > 0]  # or a small subject on black would be taken for a marker
    most = float(np.percentile(sizes, _UNMARKED_PERCENT, method="higher")) if sizes.size else highest
    return most if most < SLIVER * highest else highest


def is_sliver(values: Any, bits: int) -> bool:
    if bits > 8:
        return 0 < reach(values) < SLIVER * 2**bits
    highest = max(float(values.max()), -float(values.min()))
    return highest < _SLIVER_OF_A_BYTE * 2**bits and len(np.unique(values)) >= _FEWEST_GREYS


def is_flat(grey: Any) -> bool:
    """Whether an image in 0..1 fills only a sliver of that, at either end."""
    return min(reach(grey - grey.min()), reach(grey.max() - grey)) <= SLIVER


def scaled(values: Any, bits: int) -> Any:
    """Puts values of so many bits into 0..1. A marker that is brighter still becomes white."""
    shares = np.divide(values, 2**bits - 1, dtype=np.float32 if values.dtype == np.uint8 else None)
    return np.minimum(shares, 1, out=shares) if values.max() > 2**bits - 1 else shares


def used_by(values: Any, declared: int, preprocess: Preprocess) -> int:
    """How many bits the values have. One image cannot tell 12 bits from a dark one of 14, so the settings must."""
    bits = preprocess.bits
    if not bits and (preprocess.standardise or not is_sliver(values, declared)):
        return declared
    highest = min(float(values.max()), reach(values))
    if bits and bits < declared and highest < 2**bits:
        if not is_sliver(values, bits) or preprocess.standardise:
            return bits
        declared = bits
    # Standardising takes any gain away.
    if preprocess.standardise or not is_sliver(values, declared):
        return declared
    raise SliverError(
        f"its values reach only {highest:.0f} of {2**declared - 1}, so it would be read as almost blank. If the "
        "scanner stores fewer bits than that, say how many under [preprocess], as in bits = 12"
    )


def of_16_bits(values: Any, preprocess: Preprocess) -> Any:
    """Puts them into 0..1. Fewer bits lie at the top of the range if an export has inverted them."""
    negative = 2**16 - 1 - values
    if preprocess.bits and is_sliver(negative, 16):
        return 1 - scaled(negative, used_by(negative, 16, preprocess))
    bits = used_by(values, 16, preprocess)
    if bits == 16 and is_sliver(negative, 16) and not preprocess.standardise:
        raise SliverError(
            "its values lie in the top quarter of its 16 bits, so it would be read as almost blank. If it is the "
            "negative of an image of fewer bits, say how many under [preprocess], as in bits = 12"
        )
    return scaled(values, bits)
