"""How the present labels of a class compare, item by item, with ones that were kept.

Neither set is the truth, so this can show only that they fit together or that they do not.
journal/weaker-labels.md has the trials that chose the numbers.
"""

from __future__ import annotations

import math
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from .._values import Doubles, Floats
from .head import Head
from .labels import DAMAGE, RoundLabels

_FEWEST_ITEMS = 100
_LEAST_CONCORDANCE = 1 / 3
_LEAST_SLOPE = 0.8
_HIGH_SKILL = 0.5
_SHARE_OF_SKILL = 0.9
"""Labels that claim a high skill need only this share of the slope that it implies. A low one implies too little."""
_MOST_EXPLAINED = 0.8
"""Steeper labels of whose variance the present ones explain more were only overconfident."""
_LEAST_MEAN_RATIO = 0.75
_SHIFTED = 3.0
"""A mean of the logits of an expert and of a poor model can halve a rare class's mean."""
_NEARLY_THE_SAME = 0.85
_ERRORS = 2.5
_FEWEST_TO_REFIT = 30
_BETTER_FIT = 0.15
_TINY = 1e-12


class Likeness(NamedTuple):
    items: int
    kept_mean: float
    mean: float
    kept_variance: float
    variance: float
    covariance: float

    @property
    def concordance(self) -> float:
        """Lin's, which unlike correlation sees a shift."""
        return 2 * self.covariance / (self.kept_variance + self.variance + (self.kept_mean - self.mean) ** 2 + _TINY)

    @property
    def kept_skill(self) -> float:
        """What their variance claims. It is their slope on labels with which they share no error."""
        return self.kept_variance / max(self.kept_mean * (1 - self.kept_mean), _TINY)

    @property
    def agrees(self) -> bool:
        return self.concordance > _LEAST_CONCORDANCE

    @property
    def contradicts(self) -> bool:
        """Labels that are merely poor do not agree either. But sound ones rise with them, by at least their skill."""
        if self.agrees or self.variance < _TINY:
            return False
        slope_error = math.sqrt(max(0, self.kept_variance) / self.variance / self.items)
        is_shifted = max(self.mean, self.kept_mean) > _SHIFTED * min(self.mean, self.kept_mean)
        return is_shifted or self.covariance / self.variance + _ERRORS * slope_error < self.kept_skill

    @property
    def was_overconfident(self) -> bool:
        """Whether the kept labels are little more than these, made steeper."""
        is_steeper = _LEAST_SLOPE * self.covariance > self.variance
        return is_steeper and self.covariance**2 >= _MOST_EXPLAINED * self.variance * self.kept_variance

    @property
    def bears_out(self) -> bool:
        """Whether the kept labels look like these calibrated ones with knowledge added, and not a fault.

        Of the items that have 0.2 now, a fifth are positive. So better labels must give those about 0.2 on average.
        """
        if self.concordance > _NEARLY_THE_SAME:
            return True
        if self.was_overconfident:
            return False
        error = _ERRORS * math.sqrt(max(0, self.kept_variance + self.variance - 2 * self.covariance) / self.items)
        # Noise lowers the slope of a common class, but shows in a rare one only by raising its mean.
        lowest, highest = _LEAST_MEAN_RATIO * self.mean, (1 + 3 * self.mean**2) * self.mean
        slope = min(_LEAST_SLOPE, _SHARE_OF_SKILL * self.kept_skill) if self.kept_skill > _HIGH_SKILL else _LEAST_SLOPE
        return self.covariance > slope * self.variance and lowest - error <= self.kept_mean <= highest + error


def compare(labels: RoundLabels, kept: Path) -> dict[str, Likeness]:
    """For each class of which both have enough items. It is empty if the file is missing or damaged."""
    x, places = labels.exchange, {int(shard): index for index, shard in enumerate(labels.shards)}
    sums = np.zeros((6, len(x.classes)))
    try:
        for shard, old in labels.read_saved(kept):
            if shard in places:
                new = labels.of(places[shard])
                both = ~np.isnan(old + new)
                p, q = (np.where(both, of, 0).astype(float) for of in (old, new))
                sums += np.sum([both, p, q, p * p, q * q, p * q], axis=1)
    except DAMAGE:
        return {}
    means = (sums[1:] / np.maximum(sums[0], 1)).T.tolist()
    return {
        name: Likeness(int(n), a, b, aa - a * a, bb - b * b, ab - a * b)
        for name, n, (a, b, aa, bb, ab) in zip(x.classes, sums[0], means, strict=True)
        if n >= _FEWEST_ITEMS
    }


class Sample(NamedTuple):
    """The features of one shard's readable rows."""

    shard: int
    rows: list[int]
    features: Floats


def misfits(head: Head, learnt: Head, sample: Sample, kept: Path, present: RoundLabels) -> set[str]:
    """The classes in which a head does not give what it was taught, as after items were misread.

    It falls as those labels rise, or the newly `learnt` head follows them clearly better.
    """
    with suppress(*DAMAGE):
        for shard, labels in present.read_saved(kept):
            if shard == sample.shard and len(sample.rows) >= _FEWEST_TO_REFIT:
                p = labels[sample.rows].astype(float).clip(1e-3, 1 - 1e-3)
                old, new = (_correlations(np.log(p / (1 - p)), of.logits(sample.features)) for of in (head, learnt))
                margin = max(_BETTER_FIT, _ERRORS / math.sqrt(len(sample.rows)))
                return set(np.compress((old < -_TINY) | (new > old + margin), present.exchange.classes).tolist())
    return set()


def _correlations(first: Doubles, second: Doubles) -> Doubles:
    """Those of each pair of columns. That of a constant one is 0."""
    covariances = ((first - first.mean(axis=0)) * (second - second.mean(axis=0))).mean(axis=0)
    return np.asarray(covariances * (np.abs(covariances) > _TINY) / (first.std(axis=0) * second.std(axis=0) + _TINY))
