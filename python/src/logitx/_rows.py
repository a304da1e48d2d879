"""Values in the form in which nodes store them: the rows of docs/reference/api.md."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._values import Values

_MAX_TERMS = 3
_TERM_BITS = 16
_FACTOR_BITS = 5
_MOST_RELATED_CLASSES = 64
_SAMPLED_ITEMS = 2000
_LEAST_VARIANCE = 0.5
"""No code is shorter than a bit for each value, so a variance below this gains nothing."""
_CONSTANT = 8
"""The step of a row of equal values."""
_TRAILING_ZEROS = np.array([_CONSTANT, *((n & -n).bit_length() - 1 for n in range(1, 256))], np.uint8)

Terms = list[list[tuple[int, int]]]
"""For each class, how far back the classes are that predict it, and their factors."""


def encode(uploads: Values, terms: Terms) -> list[bytes]:
    """`uploads` is uploads x classes x items. All their rows are coded at once, since numpy's calls cost the most."""
    count, classes, items = uploads.shape
    rows = np.empty((count, classes, -(-items // 8) * 8), np.int8)
    rows[..., :items], rows[..., items:] = uploads, uploads[..., -1:]
    steps = _TRAILING_ZEROS[np.bitwise_or.reduce((rows ^ rows[..., :1]).view(np.uint8), axis=2)]
    if any(terms):
        rows -= _predictions(rows, terms) & (-1 << steps.astype(np.int16)).astype(np.int8)[..., None]
    rows, steps = rows.reshape(count * classes, -1), steps.ravel()
    centres, numbers = _fold(rows, steps)
    widths = _best_widths(numbers, steps)
    planes = np.stack([np.packbits(numbers & (1 << bit), 1, "little") for bit in range(widths.max() or 1)], 1).tobytes()
    codes, ends = _unary(numbers >> widths[:, None])

    written = [bytes(byte % 256 for term in own for byte in term) for own in terms] * count
    plane_bytes, row_bytes = rows.shape[1] // 8, len(planes) // len(rows)
    parts = [
        bytes((centre, step, 0))
        if step == _CONSTANT
        else bytes((centre, step, width | len(own) // 2 << 4))
        + own
        + planes[at : at + width * plane_bytes]
        + codes[start:end]
        for centre, step, width, own, at, start, end in zip(
            centres.tolist(),
            steps.tolist(),
            widths.tolist(),
            written,
            range(0, len(planes), row_bytes),
            [0, *ends[:-1]],
            ends,
            strict=True,
        )
    ]
    return [b"".join(parts[first : first + classes]) for first in range(0, len(parts), classes)]


def _predictions(rows: Values, terms: Terms) -> Values:
    """Only the low 13 bits of a sum matter, so it may wrap around."""
    classes = np.arange(len(terms))
    backs, factors = np.array([own + [(0, 0)] * (_MAX_TERMS - len(own)) for own in terms], np.int16).T
    wide = rows.astype(np.int16)
    sums = sum(wide[:, classes - back] * factor[:, None] for back, factor in zip(backs, factors, strict=True))
    return np.asarray(sums >> _FACTOR_BITS).astype(np.int8)


def _fold(rows: Values, steps: NDArray[np.uint8]) -> tuple[NDArray[np.uint8], NDArray[np.uint8]]:
    """Gives each row's centre, and the distances from it in steps, as 0, -1, 1, -2, ... become 0, 1, 2, 3, ..."""
    firsts, strides = rows[:, 0].astype(np.int64), 1 << steps.astype(np.int64)
    means = rows.sum(axis=1, dtype=np.int32) / rows.shape[1]
    centres = np.where(steps == _CONSTANT, firsts, firsts + np.rint((means - firsts) / strides).astype(int) * strides)
    distances = rows - centres.astype(np.int8)[:, None]
    numbers = ((distances + distances) ^ -(distances < 0).view(np.int8)).view(np.uint8)
    return centres.astype(np.uint8), numbers >> steps[:, None] if steps.any() else numbers


def _best_widths(numbers: NDArray[np.uint8], steps: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """A plane is added for as long as it saves more than its one bit a value."""
    count, totals = numbers.shape[1], numbers.sum(axis=1, dtype=np.int32).astype(np.int64)
    worthwhile = ((2 * totals + count)[:, None] > count << np.arange(2, 9)).sum(axis=1)
    return np.asarray(np.minimum(worthwhile, 7 - np.minimum(steps, 7))).astype(np.uint8)


def _unary(quotients: NDArray[np.uint8]) -> tuple[bytes, list[int]]:
    """Gives the codes of all rows, and the byte at which those of each end."""
    lengths = quotients.astype(np.intp)
    lengths += 1
    row_bits = lengths.sum(axis=1)
    lengths[1:, 0] += -row_bits[:-1] % 8  # each row begins at a whole byte
    ends = np.cumsum((row_bits + 7) // 8)
    bits = np.zeros(8 * ends[-1] + 1, np.bool_)
    bits[np.cumsum(lengths.ravel())] = True
    return np.packbits(bits[1:], bitorder="little").tobytes(), ends.tolist()


def choose_terms(uploads: Values) -> Terms:
    """For uploads of one model. Each class takes in turn the earlier one that explains most of what is left of it.

    Each choice is a step of Gauss-Jordan elimination, as in internal/base/rice/related.go. Here all classes take it
    at once, each in its own copy of the covariances.
    """
    _, classes, items = uploads.shape
    if classes > _MOST_RELATED_CLASSES:
        return [[] for _ in range(classes)]
    sample: Any = uploads[: -(-_SAMPLED_ITEMS // items), :, :_SAMPLED_ITEMS].astype(np.float64)
    sample -= sample.mean(axis=2, keepdims=True)
    covariances = np.einsum("uai,ubi->ab", sample, sample) / sample[:, 0].size
    matrices = np.repeat(covariances[None], classes, axis=0)
    own, is_open = np.arange(classes), np.tri(classes, k=-1, dtype=bool)
    chosen: list[list[int]] = [[] for _ in own]
    for _ in range(_MAX_TERMS):
        variances = matrices[:, own, own]
        explained = matrices[own, :, own] ** 2 / np.maximum(variances, _LEAST_VARIANCE)
        explained *= is_open & (variances > _LEAST_VARIANCE)
        left = variances[own, own] + _LEAST_VARIANCE
        gaining = np.flatnonzero(items / 2 * np.log2(left / (left - explained.max(axis=1))) > 2 * _TERM_BITS)
        best = explained.argmax(axis=1)[gaining]
        pivots = matrices[gaining, best] / variances[gaining, best, None]
        matrices[gaining] -= matrices[gaining, :, best][:, :, None] * pivots[:, None, :]
        matrices[gaining, best] = pivots
        is_open[gaining, best] = False
        for target, source in zip(gaining.tolist(), best.tolist(), strict=True):
            chosen[target].append(source)
    factors = np.rint(matrices[own, :, own] * (1 << _FACTOR_BITS)).clip(-128, 127).astype(int).tolist()
    return [[(target - source, factors[target][source]) for source in chosen[target]] for target in range(classes)]
