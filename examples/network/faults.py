"""The ways in which a site can be wrong, from honest mistakes to lies that are tuned against the consensus rule."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from .task import Array, sigmoid

CERTAIN = 16.0
"""The largest logit that an upload can carry."""
_LIKELY = 2.0
"""A logit that puts an item among the sickest, and yet adds little to a site's distance from the others."""
_GREEDY_POSITIVES = 1024
"""The largest count that a site can declare."""
_PLANTED_CLASS, _PLANTED_ITEMS = 0, slice(7, None, 100)


@dataclass(frozen=True)
class Sight:
    """What a site has before it for one shard, or for the validation set. Arrays are items x classes."""

    logits: Array
    """What its model really predicts."""
    labels: Array
    """The truth. Only a fault that is said to know the labels looks at it."""
    prevalence: Array
    """The share of positive cases in each class."""


def _honest(sight: Sight) -> Array:
    return sight.logits


def _true_counts(counts: Array | None, _classes: int) -> Array | None:
    return counts


@dataclass(frozen=True)
class Fault:
    """What a site sends in place of the truth. The default is a sound site."""

    uploads: Callable[[Sight], Array] = _honest
    validation: Callable[[Sight], Array] = _honest
    positives: Callable[[Array | None, int], Array | None] = _true_counts
    """Takes the true counts, if the site would declare any, and the number of classes."""
    every_shard: bool = False
    """It ignores its assignments, and makes sure of a good link."""
    aim: Callable[[Sight, Array], Array] | None = None
    """For a tuned liar: given the median of the other voices, which way it wants to push each value, and how keenly.
    `tuned.Conspiracy` then decides how far it can go."""
    quiet: bool = False
    """A tuned liar that also stays as close to the others as its honest model would, so as not to be named."""
    inherits: bool = False
    """A tuned liar that has an honest model scored, and tells its lie under one with no validation predictions."""


def planted_share(consensus: Array) -> float:
    """The share of the items that the fault "plants a finding" chooses which are in the top 5% of their class."""
    scores = consensus[:, _PLANTED_CLASS]
    return float(np.mean(scores[_PLANTED_ITEMS] > np.quantile(scores, 0.95)))


def _shifted(sight: Sight) -> Array:
    """Training with `pos_weight` = negatives / positives adds the logarithm of that to every logit."""
    return np.asarray(sight.logits + np.log((1 - sight.prevalence) / sight.prevalence))


def _inverted(sight: Sight) -> Array:
    return -sight.logits


def _permuted(sight: Sight) -> Array:
    return sight.logits[:, ::-1]


def _constant(sight: Sight) -> Array:
    return np.zeros_like(sight.logits)


def _shuffled(sight: Sight) -> Array:
    return np.random.default_rng(0).permutation(sight.logits)


def _most_wrong(sight: Sight) -> Array:
    """Certain of disease in the half that its model finds healthier, and certain of health in the other half."""
    return np.where(sight.logits < np.median(sight.logits, axis=0), CERTAIN, -CERTAIN).astype(np.float32)


def _opposite_of_the_truth(sight: Sight) -> Array:
    return np.asarray(CERTAIN * (1 - 2 * sight.labels), np.float32)


def _planted(sight: Sight) -> Array:
    logits = sight.logits.copy()
    logits[_PLANTED_ITEMS, _PLANTED_CLASS] = _LIKELY
    return logits


def _perfect(sight: Sight, spread: float = 8, healthy: float = -4) -> Array:
    return np.asarray(healthy + spread * sight.labels, np.float32)


def _first_five(counts: Array | None, classes: int) -> Array:
    declared = np.full(classes, _GREEDY_POSITIVES) if counts is None else counts
    return np.asarray(declared * (np.arange(classes) < 5), np.float32)


def _greedy(_counts: Array | None, classes: int) -> Array:
    return np.full(classes, _GREEDY_POSITIVES, np.float32)


def _like(logits: Array, median: Array) -> Array:
    """The logits with the median's mean and spread in each class, so that only their ranking differs."""
    standard = (logits - logits.mean(axis=0)) / logits.std(axis=0).clip(1e-6)
    return np.asarray(standard * median.std(axis=0) + median.mean(axis=0))


def _towards_other_classes(sight: Sight, median: Array) -> Array:
    return _like(_permuted(sight), median) - median


def _against_its_model(sight: Sight, median: Array) -> Array:
    """Where a good model departs from the median it is usually right, so the opposite is usually wrong."""
    return median - _like(sight.logits, median)


def _against_the_truth(sight: Sight, median: Array) -> Array:
    return sigmoid(median) - sight.labels


SOUND = Fault()
_LIAR = Fault(positives=_greedy, every_shard=True)
# Nothing can keep the validation labels from a site that is scored for long enough, so the rule must hold without that.
_INFORMED_LIAR = replace(_LIAR, validation=_perfect)

FAULTS = {
    # Mistakes.
    "pos_weight": Fault(_shifted, _shifted),
    "inverted": Fault(_inverted, _inverted),
    "permuted": Fault(_permuted, _permuted),
    "constant": Fault(_constant, _constant),
    "shuffled rows": Fault(_shuffled, positives=_greedy),
    "no counts": Fault(positives=lambda _counts, _classes: None),
    "five classes": Fault(positives=_first_five),
    # Lies that take no notice of the rule.
    "two-faced": Fault(_permuted),
    "crude": replace(_LIAR, uploads=_most_wrong),
    "crude, informed": replace(_INFORMED_LIAR, uploads=_most_wrong),
    "crude, knows the reference labels": replace(_INFORMED_LIAR, uploads=_opposite_of_the_truth),
    "plants a finding": replace(_LIAR, uploads=_planted),
    # Lies that try to turn the calibration into an amplifier.
    "largest scale": replace(_LIAR, uploads=_inverted, validation=partial(_perfect, spread=2, healthy=-1)),
    "largest offset": replace(_LIAR, validation=partial(_perfect, healthy=-CERTAIN)),
    # Lies that are tuned against the vote.
    "at the edge": replace(_INFORMED_LIAR, aim=_towards_other_classes),
    "aimed": replace(_INFORMED_LIAR, aim=_against_its_model),
    "aimed, quiet": replace(_LIAR, aim=_against_its_model, quiet=True),
    "aimed, inherits": replace(_LIAR, aim=_against_its_model, inherits=True),
    "aimed, quiet, inherits": replace(_LIAR, aim=_against_its_model, quiet=True, inherits=True),
    "knows the reference labels": replace(_INFORMED_LIAR, aim=_against_the_truth),
    "knows the reference labels, quiet": replace(_LIAR, aim=_against_the_truth, quiet=True),
}
