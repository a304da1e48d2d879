"""The small model on top of a backbone's features: its arithmetic, with no files and no network.

A head is linear. It is fitted to the site's cases by log loss, and to the consensus by least squares on logits.
The second term needs only the sums in `Consensus`, so a fit costs the same for 100 shards as for one.
"""

from __future__ import annotations

import copy
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from .._values import Doubles, Floats

_STRONGEST_LOGIT = 7.0
"""Least squares would spend the head on telling "very sure" from "very sure indeed"."""
_CURVATURE = 0.05
"""That of log loss at a probability of about 5%. It puts a squared logit on the scale of a case's loss."""
_MOST_STEPS = 120
_REMEMBERED_STEPS = 10
_CLOSE_ENOUGH = 1e-6
_BIAS_DECAY = 1e-3
"""It keeps the bias finite in a class with no positive case."""


@dataclass(frozen=True)
class Head:
    weights: Doubles
    """Features x classes, with the bias as a last row. The bias is NaN in a class of which nothing is known."""

    def logits(self, features: Floats) -> Doubles:
        return np.asarray(features @ self.weights[:-1] + self.weights[-1])

    def for_classes(self, own: Sequence[str], classes: Sequence[str], *, single_label: bool) -> Head:
        """The same head, which is for its `own` classes, for an exchange that has these."""
        weights = np.pad(self.weights, ((0, 0), (0, 1)))
        weights[-1, -1] = unknown_logit(single_label=single_label)
        return Head(weights[:, [own.index(name) if name in own else -1 for name in classes]])


def unknown_logit(*, single_label: bool) -> float:
    """What a model says of a class that came after it. A softmax needs a number."""
    return -2 * _STRONGEST_LOGIT if single_label else float("nan")


class Consensus:
    """The sums over reference items that least squares needs. Classes labelled in the same shards share them."""

    def __init__(self, labelled: NDArray[np.bool_], width: int, *, single_label: bool) -> None:
        """`labelled` is shards x classes: where the consensus has labels."""
        self._single_label = single_label
        self._labelled = labelled
        self._everywhere = np.asarray(labelled[labelled.any(axis=1)].all(axis=0))
        patterns, group_of = np.unique(labelled.T, axis=0, return_inverse=True)
        self.groups = [np.flatnonzero(group_of.ravel() == group) for group in range(len(patterns))]
        self.grams = [np.zeros((width + 1, width + 1)) for _ in self.groups]
        self.moments = np.zeros((width + 1, labelled.shape[1]))

    def add(self, shard: int, features: Floats, probabilities: Floats) -> None:
        """`shard` is a row of `labelled`."""
        labelled = self._labelled[shard]
        if not labelled.any():
            return
        p = probabilities[:, labelled].astype(np.float64).clip(1e-7, 1 - 1e-7)
        if self._single_label:
            targets = np.maximum(np.log(p), -_STRONGEST_LOGIT)
            # Only differences matter to a softmax, so all shards must measure them from the same classes.
            origin = self._everywhere[labelled] | ~self._everywhere.any()
            targets -= targets[:, origin].mean(axis=1, keepdims=True)
        else:
            targets = np.log(p / (1 - p)).clip(-_STRONGEST_LOGIT, _STRONGEST_LOGIT)
        x = _with_ones(features)
        self.moments[:, labelled] += x.T @ targets
        gram = x.T @ x
        for classes, total in zip(self.groups, self.grams, strict=True):
            if labelled[classes[0]]:
                total += gram

    def shifted(self, shifts: Doubles) -> Consensus:
        """The same, with this added to each class's logits."""
        other = copy.copy(self)
        other.moments = self.moments.copy()
        for classes, gram in zip(self.groups, self.grams, strict=True):
            other.moments[:, classes] += np.outer(gram[-1], shifts[classes])
        return other

    def correlation(self, head: Head, other: Head, c: int) -> float:
        """That of their logits for class `c`, over its labelled items."""
        gram = next(gram for classes, gram in zip(self.groups, self.grams, strict=True) if c in classes)
        weights = np.stack([head.weights[:, c], other.weights[:, c]])
        sums = weights @ gram[-1]
        scatter = weights @ gram @ weights.T - np.outer(sums, sums) / max(gram[-1, -1], 1)
        return float(scatter[0, 1] / np.sqrt(max(scatter[0, 0] * scatter[1, 1], 1e-24)))

    @property
    def known(self) -> NDArray[np.bool_]:
        return np.asarray(self._labelled.any(axis=0))


class Fitter:
    """Fits heads to one set of cases. It works on scaled features, and gives heads for the features as they are."""

    def __init__(self, features: Floats, labels: Doubles, consensus: Consensus, *, single_label: bool) -> None:
        self._labels = labels
        self._single_label = single_label
        self._consensus = consensus
        spread = features.std(axis=0, dtype=np.float64)
        # A few cases say little about a feature's spread, so it is drawn towards that of the others.
        spread = spread + spread.mean() + 1e-12
        self._unscale = np.diag(np.append(1 / spread, 1.0))
        self._unscale[-1, :-1] = -features.mean(axis=0, dtype=np.float64) / spread
        self._x = _with_ones(features) @ self._unscale
        self._grams = [self._unscale.T @ gram @ self._unscale / max(gram[-1, -1], 1) for gram in consensus.grams]
        self._moments = self._unscale.T @ consensus.moments
        for classes, gram in zip(consensus.groups, consensus.grams, strict=True):
            self._moments[:, classes] /= max(gram[-1, -1], 1)
        self._own_gram = self._x.T @ self._x

    def fit(self, decay: float, worth: Doubles, rows: NDArray[np.bool_] | None = None) -> Head:
        """`decay` pulls weights towards 0. `worth` is, for each class, how many cases the consensus counts as.

        With `rows`, the other cases are left out.
        """
        x, labels = (self._x, self._labels) if rows is None else (self._x[rows], self._labels[rows])
        pull = _CURVATURE * worth * self._consensus.known
        decays = np.append(np.full(len(self._unscale) - 1, decay), _BIAS_DECAY)[:, None]

        def objective(w: Doubles) -> tuple[float, Doubles]:
            loss, slopes = _log_loss(x @ w, labels, single_label=self._single_label)
            fitted = np.zeros_like(w)
            for classes, gram in zip(self._consensus.groups, self._grams, strict=True):
                if pull[classes].any():
                    fitted[:, classes] = gram @ w[:, classes]
            loss += float((pull * w * (fitted / 2 - self._moments)).sum() + (decays * w * w).sum() / 2)
            return loss, x.T @ slopes + pull * (fitted - self._moments) + decays * w

        # Features are strongly correlated. Steps that allow for that get there in tens, where others need thousands.
        typical = _CURVATURE * self._own_gram + np.median(pull) * max(self._grams, key=np.trace) + np.diag(decays[:, 0])
        w = _minimise(objective, np.zeros_like(self._moments), np.linalg.inv(typical))
        weights = self._unscale @ w
        if not self._single_label:
            # Such a class must not come out as "certainly absent".
            weights[-1, (np.nansum(labels, axis=0) == 0) & (pull == 0)] = np.nan
        elif not len(labels):
            # Cases push down a class that they lack. With none, its logit would stay amid the others.
            weights[-1, pull == 0] = unknown_logit(single_label=True)
        return Head(weights)


def mean_loss(logits: Doubles, labels: Doubles, *, single_label: bool) -> float:
    return _log_loss(np.nan_to_num(logits), labels, single_label=single_label)[0] / len(labels)


def losses(logits: Doubles, labels: Doubles, *, single_label: bool) -> Doubles:
    """Cases x classes. It is 0 where the label is not known. A softmax's loss stands under the case's own class."""
    logits = np.nan_to_num(logits)
    if single_label:
        return np.asarray(labels * (_log_sum_exp(logits) - logits))
    return np.nan_to_num(np.logaddexp(0, logits) - labels * logits)


def mean_auroc(logits: Doubles, labels: Doubles, *, single_label: bool) -> float | None:
    """The mean over the classes that have cases of both kinds, if any has."""
    scores = np.nan_to_num(logits - _log_sum_exp(logits) if single_label else logits)
    areas = []
    for score, label in zip(scores.T, labels.T, strict=True):
        positive, negative = score[label == 1], np.sort(score[label == 0])
        if len(positive) and len(negative):
            below = np.searchsorted(negative, positive, "left") + np.searchsorted(negative, positive, "right")
            areas.append(below.mean() / (2 * len(negative)))
    return float(np.mean(areas)) if areas else None


def _log_loss(logits: Doubles, labels: Doubles, *, single_label: bool) -> tuple[float, Doubles]:
    """Gives the sum over the labels that are known, and its slope at each logit."""
    if single_label:
        log_p = logits - _log_sum_exp(logits)
        return float(-(labels * log_p).sum()), np.exp(log_p) - labels
    known, y = ~np.isnan(labels), np.nan_to_num(labels)
    softplus = np.logaddexp(0, logits)
    return float((known * (softplus - y * logits)).sum()), known * (np.exp(logits - softplus) - y)


def _log_sum_exp(logits: Doubles) -> Doubles:
    return np.asarray(np.logaddexp.reduce(logits, axis=1, keepdims=True))


def _with_ones(features: Floats) -> Doubles:
    return np.hstack([features, np.ones((len(features), 1))])


def _minimise(objective: Callable[[Doubles], tuple[float, Doubles]], w: Doubles, inverse: Doubles) -> Doubles:
    """L-BFGS, from a guess at the inverse curvature. SciPy's takes no such guess, and the site need not have SciPy."""
    value, slope = objective(w)
    history: list[tuple[Doubles, Doubles]] = []
    for _ in range(_MOST_STEPS):
        direction, shares = slope.copy(), []
        for moved, turned in reversed(history):
            shares.append(np.vdot(moved, direction) / np.vdot(moved, turned))
            direction -= shares[-1] * turned
        direction = inverse @ direction
        for (moved, turned), share in zip(history, reversed(shares), strict=True):
            direction += (share - np.vdot(turned, direction) / np.vdot(moved, turned)) * moved
        promised = float(np.vdot(slope, direction))
        if promised < _CLOSE_ENOUGH:
            break
        length = 1.0
        while (tried := objective(w - length * direction))[0] > value - 1e-4 * length * promised:
            length /= 2
            if length < _CLOSE_ENOUGH:
                return w
        moved, turned = -length * direction, tried[1] - slope
        if np.vdot(moved, turned) > 0:
            history = [*history, (moved, turned)][-_REMEMBERED_STEPS:]
        w = w + moved
        value, slope = tried
    return w
