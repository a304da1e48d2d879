"""From a caller's arrays to the signed bytes of an upload."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._errors import BadInputError

FINE = 0.125
"""The default step between logits, and the finest that an upload can carry."""
COARSE = 0.5
"""A step for slow links: two bits a value fewer."""

MAX_POSITIVES_CODE = 11
_UNDECLARED = MAX_POSITIVES_CODE
"""The cluster lowers every count to the site's cap, so a site that keeps its counts to itself is given its cap."""

Floats = NDArray[np.float32]
Values = NDArray[np.int8]
"""Logits times 8, as classes x items: the order of the wire."""


def stride_of(step: float) -> int:
    """How many of the wire's units make a step."""
    if step not in (0.125, 0.25, 0.5, 1.0):
        raise BadInputError(f"step is {step!r}; it must be 0.125, 0.25, 0.5 or 1")
    return int(step / FINE)


def from_logits(what: str, array: Any, shape: tuple[int | None, int], *, single_label: bool, stride: int) -> Values:
    """If the first of `shape` is None, the array may have any number of items."""
    logits = _checked(what, array, shape)
    if not single_label:
        return _quantise(logits, stride)
    # The wire carries one sigmoid for each class, so a softmax has to be taken here.
    logits = np.clip(logits, -1e30, 1e30)
    odds = np.exp(logits - logits.max(axis=1, keepdims=True))
    return _quantise(_logit(odds / odds.sum(axis=1, keepdims=True)), stride)


def from_probabilities(array: Any, shape: tuple[int, int], *, stride: int) -> Values:
    p = _checked("probabilities", array, shape)
    if p.min() < 0 or p.max() > 1:
        raise BadInputError(f"probabilities must be in 0..1, but run from {p.min():g} to {p.max():g}; are they logits?")
    return _quantise(_logit(p), stride)


def positives_codes(positives: Any, classes: int) -> bytes:
    """Rounds counts to powers of two, so that the exact counts never leave the site."""
    if positives is None:
        return bytes([_UNDECLARED] * classes)
    counts = _checked("positives", positives, (classes,))
    if counts.min() < 0:
        raise BadInputError(f"positives counts cases, so it cannot hold {counts.min():g}")
    codes = np.minimum(np.rint(np.log2(np.maximum(counts, 1))) + 1, MAX_POSITIVES_CODE)
    return np.where(counts == 0, 0, codes).astype(np.uint8).tobytes()


def _checked(what: str, array: Any, shape: tuple[int | None, ...]) -> NDArray[np.float64]:
    if hasattr(array, "detach"):  # a torch tensor, which may need a gradient, be on a GPU or be bfloat16
        array = array.detach().cpu().double().numpy()
    try:
        given = np.asarray(array)
        if given.dtype.kind not in "biuf":
            raise TypeError(f"its type is {given.dtype}")
    except (TypeError, ValueError) as error:
        raise BadInputError(f"{what} must be an array of real numbers: {error}") from error
    if shape[0] is None and given.ndim == len(shape) and len(given):
        shape = (len(given), *shape[1:])
    if given.shape != shape:
        meaning = "items x classes" if len(shape) == 2 else "one for each class"
        raise BadInputError(f"{what} has shape {given.shape}; this exchange needs {shape}, {meaning}")
    floats = given.astype(np.float64)
    if (nan := np.isnan(floats)).any():
        raise BadInputError(f"{what} holds {nan.sum()} NaN, the first at {np.argwhere(nan)[0].tolist()}")
    return floats


def _logit(p: NDArray[np.float64]) -> NDArray[np.float64]:
    p = np.clip(p, 1e-9, 1 - 1e-9)
    return np.asarray(np.log(p) - np.log1p(-p))


def _quantise(logits: NDArray[np.float64], stride: int) -> Values:
    steps = np.rint(np.clip(logits.T, -17, 17) / (FINE * stride))
    return np.ascontiguousarray(np.clip(steps, -128 // stride, 127 // stride) * stride, dtype=np.int8)
