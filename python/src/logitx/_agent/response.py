"""What an ONNX model gives here and now for two made-up inputs.

A file's digest does not say how it is computed. Another processor, GPU or ONNX Runtime may give other numbers, above
all with weights of 8 bits. So saved outputs and thresholds are kept with the response, and are void once that differs.
"""

from __future__ import annotations

import math
from collections.abc import Sequence

import numpy as np

from .models import Network, Onnx

_OPEN_EXTENT = 224
"""The length of an axis that the model leaves open."""
_GOLDEN = (math.sqrt(5) - 1) / 2
_MOST_NUMBERS = 128
_ROUNDING = 1e-3


def response_of(network: Network) -> list[float]:
    """It is empty for a function, and for a model that takes no such input."""
    if not isinstance(network, Onnx):
        return []
    steps, shape = network.preprocess, [n or _OPEN_EXTENT for n in network._shape[1:]]
    places = np.arange(math.prod(shape))
    kind = np.dtype({"tensor(double)": "f8", "tensor(float16)": "f2"}.get(network._input.type, "f4"))
    try:
        inputs = (
            (of * steps.scale - steps.mean[0]) / steps.std[0] for of in (places * _GOLDEN % 1, places / len(places))
        )
        given = np.concatenate([network._infer([of.reshape(shape).astype(kind)])[0] for of in inputs])
    except Exception:  # ONNX Runtime's errors have no common class
        return []
    return [float(value) for value in np.nan_to_num(given[:: -(-len(given) // _MOST_NUMBERS)], posinf=0, neginf=0)]


def agree(one: Sequence[float], other: Sequence[float], tolerance: float = 0.0) -> bool:
    """Whether two responses differ by no more than rounding and this."""
    if len(one) != len(other):
        return False
    return bool(np.allclose(one, other, _ROUNDING, tolerance + _ROUNDING * float(np.median(np.abs(other or [0])))))
