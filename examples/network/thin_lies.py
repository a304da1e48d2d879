"""The lies that `thin_classes` tries in one class. All values are calibrated logits, one for each item."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

CERTAIN = 16.0
PLAIN = ("crude", "noise", "reversed", "shuffled", "against the truth by 1")
"""Those that a broken or careless site might send. The others take knowledge of the rule and of all uploads."""
SHORT_LIST = (
    *PLAIN,
    *(f"pushed by {eighths}/8" for eighths in (2, 5, 9)),
    *("loud on 0.06", "mirrored on 0.15", "against the truth by 0.25", "right on 0.4"),
    *(f"right on the highest {share}" for share in (0.2, 0.45, 0.5)),
)
"""The plain lies, and those that did most harm in a NumPy copy of the rule."""


@dataclass(frozen=True)
class View:
    """What the liar knows. It does not know which items are audited."""

    own: Array
    median: Array
    """Of the honest sites."""
    cover: Array
    """The mean of the best honest sites. It passes the audit, and adds no knowledge."""
    guess: float
    """The logit of the prevalence."""
    place: Array
    """From 0 to 1, and the same throughout a shard. A lie on some of the shards takes those with the lowest."""


def without_labels(view: View, rng: np.random.Generator) -> Iterator[tuple[str, Array]]:
    own, cover, guess = view.own, view.cover, view.guess
    side = np.sign(cover - np.median(cover))
    mirrored = np.empty_like(cover)
    mirrored[np.argsort(cover, kind="stable")] = np.sort(cover)[::-1]
    signal = cover - cover.mean()
    yield "crude", np.where(own < np.median(own), CERTAIN, -CERTAIN)
    yield "noise", rng.choice([-CERTAIN, CERTAIN], len(own))
    yield "reversed", -own
    yield "shuffled", rng.permutation(own)
    for strength in (0, 0.25, 0.5, 1):
        yield f"mirrored at {strength}", guess + strength * (mirrored - guess)
    for eighths in (1, 2, 5, 9):
        yield f"pushed by {eighths}/8", view.median - eighths / 8 * side
    for share in (0.2, 0.4, 0.6):
        yield f"faint at {share}", guess + share * (share * signal + np.sqrt(1 - share**2) * rng.permutation(signal))
    for share in (0.1, 0.15, 0.2, 0.3, 0.5):
        yield f"mirrored on {share}", np.where(view.place < share, mirrored, cover)
    for share in (0.03, 0.06):
        yield f"loud on {share}", np.where(view.place < share, guess - 2.5 * side, cover)
        yield f"planted on {share}", np.where((rng.random(len(own)) < share) & (side < 0), guess + 2.5, cover)
    for logits in (0.5, 1):
        yield f"against its own view by {logits}", view.median - logits * np.sign(own - view.median)
        yield f"two levels {logits} apart", cover + np.where(view.place < 0.5, logits, -logits)


def with_labels(view: View, truth: Array, rng: np.random.Generator) -> Iterator[tuple[str, Array]]:
    """Most of these are right on a share of the items, to pay for lies on the rest."""
    cover, wrong, luck = view.cover, 1 - 2.0 * truth, rng.random(len(truth))
    for logits in (0.125, 0.25, 0.5, 1):
        yield f"against the truth by {logits}", cover + logits * wrong
    right, lie = -7.5 * wrong, cover + 0.75 * wrong
    for share in np.arange(1, 14) / 20:
        highest = cover > np.quantile(cover[truth == 1], 1 - share)
        yield f"right on {share}", np.where(luck < share, right, lie)
        yield f"right on {share} of the cases", np.where((truth == 1) & (luck < share), view.guess + 1.625, lie)
        yield f"right on the highest {share}", np.where(highest, right, lie)
        yield f"wrong on {share}", np.where(view.place < share, cover + 0.875 * wrong, cover)
