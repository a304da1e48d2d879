"""Four shapes of model, all from scikit-learn, that learn from hard and soft labels alike."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Protocol

import numpy as np
from sklearn.ensemble import ExtraTreesRegressor
from sklearn.neural_network import MLPRegressor

from .task import FEATURES, Array, Cases, sigmoid


@dataclass(frozen=True)
class Lesson:
    """Items and the probabilities to learn for them; NaN where nothing is known of a class."""

    features: Array
    targets: Array


def own_lesson(cases: Cases, era: int) -> Lesson:
    return Lesson(cases.features, np.where(cases.seen, cases.labels[era], np.float32("nan")))


class Model(Protocol):
    def learn(self, own: Lesson | None, consensus: Lesson | None) -> None:
        """One round of training, on the site's own cases and on the consensus, whichever there are."""

    def logits(self, features: Array) -> Array: ...


def new_model(shape: str, classes: int, seed: int) -> Model:
    if shape == "trees":
        return Trees(classes, seed)
    return Network({"linear": (), "small": (32,), "large": (128, 64)}[shape], classes, seed)


_PRIOR_LOGIT = -3.0
_STEPS = 16
_BATCH = 256
# A site trusts the consensus as much as this many cases of its own: a hospital leads it, a clinic follows.
_CONSENSUS_CASES = 3000


def _own_share(own: Lesson | None, consensus: Lesson | None) -> float:
    if own is None or consensus is None:
        return float(own is not None)
    return len(own.features) / (len(own.features) + _CONSENSUS_CASES)


class Network:
    def __init__(self, hidden: tuple[int, ...], classes: int, seed: int) -> None:
        self._rng = np.random.default_rng(seed)
        self._net = MLPRegressor(
            hidden_layer_sizes=hidden, learning_rate_init=0.01 if len(hidden) < 2 else 0.005,
            alpha=0.4, batch_size=_BATCH, shuffle=False, random_state=seed,
        )  # fmt: skip
        self._net.partial_fit(np.zeros((_BATCH, FEATURES), np.float32), np.zeros((_BATCH, classes), np.float32))

    def learn(self, own: Lesson | None, consensus: Lesson | None) -> None:
        from_own = round(_BATCH * _own_share(own, consensus))
        parts = [(lesson, n) for lesson, n in ((own, from_own), (consensus, _BATCH - from_own)) if lesson]
        for _ in range(_STEPS if parts else 0):
            drawn = [(lesson, self._rng.integers(len(lesson.features), size=n)) for lesson, n in parts]
            features = np.concatenate([lesson.features[rows] for lesson, rows in drawn])
            targets = np.concatenate([lesson.targets[rows] for lesson, rows in drawn])
            # scikit-learn's classifiers take no soft labels. Squared error towards
            # "output + target - probability" has exactly the gradient of cross-entropy.
            output = self._net.predict(features)
            self._net.partial_fit(features, output + np.nan_to_num(targets - sigmoid(output + _PRIOR_LOGIT)))
        # Weight decay drives unused weights into subnormal numbers, which make training several times slower.
        for weights in self._net.coefs_:
            weights[np.abs(weights) < 1e-6] = 1e-6

    def logits(self, features: Array) -> Array:
        logits: Array = self._net.predict(features) + _PRIOR_LOGIT
        return logits


class Trees:
    """A forest that grows a few trees each round and drops its oldest."""

    def __init__(self, classes: int, seed: int) -> None:
        self._classes, self._rng = classes, np.random.default_rng(seed)
        self._groves: list[ExtraTreesRegressor] = []

    def learn(self, own: Lesson | None, consensus: Lesson | None) -> None:
        share = _own_share(own, consensus)
        lessons = [(lesson, w) for lesson, w in ((own, share), (consensus, 1 - share)) if lesson]
        if not lessons:
            return
        targets = np.concatenate([lesson.targets for lesson, _ in lessons])
        known = ~np.isnan(targets)
        typical = (np.nansum(targets, axis=0) + 0.05) / (known.sum(axis=0) + 1)
        grove = ExtraTreesRegressor(
            n_estimators=8, min_samples_leaf=3, max_features=0.5, random_state=int(self._rng.integers(2**31))
        )
        grove.fit(
            np.concatenate([lesson.features for lesson, _ in lessons]),
            np.where(known, targets, typical),
            sample_weight=np.concatenate([np.full(len(x.features), w / len(x.features)) for x, w in lessons]),
        )
        self._groves = [*self._groves[-3:], grove]

    def logits(self, features: Array) -> Array:
        p = np.clip(np.mean([grove.predict(features) for grove in self._groves], axis=0), 1e-3, 1 - 1e-3)
        logits: Array = np.log(p / (1 - p)).astype(np.float32)
        return logits
