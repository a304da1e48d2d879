"""Whether to take from the consensus a class of which the site has cases, but too few held out to judge by.

All the site's cases are a test of a head that was not fitted to them. What they could teach by themselves is found by
cross-validation, and a head is taken unless it does worse than that.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from .._values import Doubles, Floats
from .head import Consensus, Fitter, Head, mean_auroc

_FOLDS = 3
_LIGHT_DECAY = 1.0
_WORTH = 3000.0
_TOLERATED_AUROC = 0.1
"""A few cases cannot show a smaller difference."""
_CLEAR_ERRORS = 1.5
_MOST_FLAGGED = 0.1
"""Of the cases that lack the class. They are many, so they can show a teacher whose patients are more often ill."""


class Trial:
    def __init__(
        self, features: Floats, labels: Doubles, rare: NDArray[np.bool_], consensus: Consensus, *, single_label: bool
    ) -> None:
        self._features, self._labels, self._single_label = features, labels, single_label
        self._own: dict[int, tuple[float, float]] = {}
        self.passed_by_consensus = np.ones(len(rare), bool)
        self.refuted = np.zeros(len(rare), bool)
        """The classes in which the consensus ranks the site's cases worse than chance can explain."""
        if not rare.any():
            return
        fitter = Fitter(features, labels, consensus, single_label=single_label)
        # In this order the cases of each rare class are dealt out evenly, unless some have two.
        order = np.lexsort((labels[:, rare] == 1).T)
        fold_of = np.argsort(order) % _FOLDS
        folds = [fold_of == fold for fold in range(_FOLDS)]
        own = [self._probabilities(fitter.fit(_LIGHT_DECAY, np.zeros(len(rare)), ~fold)) for fold in folds]
        for c in np.flatnonzero(rare).tolist():
            y = labels[:, c]
            marks = [
                _marks(p[fold, c], y[fold])
                for p, fold in zip(own, folds, strict=True)
                if (y[fold] == 1).any() and (y[fold] == 0).any() and (y[~fold] == 1).any()
            ]
            auroc, loss = np.mean(marks or [(0.5, np.inf)], axis=0)
            self._own[c] = auroc, loss
        taught = fitter.fit(_LIGHT_DECAY, np.full(len(rare), _WORTH), np.zeros(len(labels), bool))
        self.passed_by_consensus = self.passed_by(taught)
        p = self._probabilities(taught)
        for c, (own_auroc, _) in self._own.items():
            y = labels[:, c]
            if (fewer := min((y == 1).sum(), (y == 0).sum())) >= _FOLDS:
                error = (12 * fewer) ** -0.5  # that of an AUROC of 1/2
                self.refuted[c] = own_auroc - _marks(p[:, c], y)[0] > max(_TOLERATED_AUROC, _CLEAR_ERRORS * error)

    def passed_by(self, head: Head) -> NDArray[np.bool_]:
        """It is true for each class that is not rare."""
        p, passed = self._probabilities(head), np.ones(self._labels.shape[1], bool)
        for c, (own_auroc, own_loss) in self._own.items():
            y = self._labels[:, c]
            if (y == 0).any():
                auroc, loss = _marks(p[:, c], y)
                flags_the_healthy = (p[y == 0, c] > 0.5).mean() > _MOST_FLAGGED
                passed[c] = auroc >= own_auroc - _TOLERATED_AUROC and loss <= own_loss and not flags_the_healthy
        return passed

    def _probabilities(self, head: Head) -> Doubles:
        logits = np.nan_to_num(head.logits(self._features))
        total = np.logaddexp.reduce(logits, axis=1, keepdims=True) if self._single_label else np.logaddexp(0, logits)
        return np.asarray(np.exp(logits - total).clip(1e-7, 1 - 1e-7))


def _marks(p: Doubles, y: Doubles) -> tuple[float, float]:
    """The AUROC, and a log loss in which the few positive cases count as much as all the others."""
    auroc = mean_auroc(p[:, None], y[:, None], single_label=False)
    return auroc or 0.0, float(-np.log(p[y == 1]).mean() - np.log1p(-p[y == 0]).mean())
