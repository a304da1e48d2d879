"""Whether all of a small site's cases bear out the consensus, where its few held-out ones would often miss that.

The consensus may carry back the cases that the uploaded head has seen. So it must also differ from the site's own head,
and rank the held-out cases as well. journal/bugs/L-49-forty-cases-are-worse-than-none.md has the trials.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from .._values import Doubles, Floats
from .head import Consensus, Fitter, Head, mean_auroc, mean_loss

_FOLDS = 4
_LIGHT_DECAY = 1.0
_WORTH = 3000.0
_WORTH_IF_AS_GOOD = 300.0
_LEAST_AUROC = 0.8
"""With 40 cases that is three standard errors above chance."""
_TOLERATED_AUROC = 0.05
_CLEAR_LEAD = 0.1
_SHIFT_ERRORS = 3.0
_SHIFTS = np.linspace(-10, 10, 201)
_TOLERATED_LOSS = 1.25
_ECHO = 0.9
"""A consensus that correlates so well with the site's own head may be that head."""


def least_worth(
    features: Floats,
    labels: Doubles,
    held_out: NDArray[np.bool_],
    judged: NDArray[np.bool_],
    consensus: Consensus,
    alone: Head,
) -> float:
    """It is 0 unless they do so in all its `judged` classes. `alone` has not seen the held-out cases."""
    classes = np.flatnonzero(judged & consensus.known).tolist()
    if not classes:
        return 0
    fitter, nothing = Fitter(features, labels, consensus, single_label=False), np.zeros(len(judged))
    taught = fitter.fit(_LIGHT_DECAY, nothing + _WORTH, np.zeros(len(labels), bool))
    theirs, ours = taught.logits(features), alone.logits(features)

    def auroc(logits: Doubles, some: list[int], rows: NDArray[np.bool_] | slice = slice(None)) -> float:
        return mean_auroc(logits[rows][:, some], labels[rows][:, some], single_label=False) or 0.0

    if auroc(theirs, classes, held_out) < auroc(ours, classes, held_out):
        return 0
    if any(auroc(theirs, [c]) <= _LEAST_AUROC or consensus.correlation(taught, alone, c) >= _ECHO for c in classes):
        return 0
    if any(_is_shifted(theirs[:, c], labels[:, c]) for c in classes):
        return 0
    crossed = np.zeros_like(theirs)
    for fold in range(_FOLDS):
        rows = np.arange(len(labels)) % _FOLDS == fold
        crossed[rows] = fitter.fit(_LIGHT_DECAY, nothing, ~rows).logits(features[rows])
    their_loss, our_loss = (
        mean_loss(of[:, classes], labels[:, classes], single_label=False) for of in (theirs, crossed)
    )
    lead = auroc(theirs, classes) - auroc(crossed, classes)
    if lead < -_TOLERATED_AUROC or their_loss > _TOLERATED_LOSS * our_loss:
        return 0
    return _WORTH if lead > _CLEAR_LEAD else _WORTH_IF_AS_GOOD


def without_shift(features: Floats, labels: Doubles, classes: NDArray[np.bool_], consensus: Consensus) -> Consensus:
    """Moves each of these classes that expects another number of positive cases than there are, until it does not.

    A few cases would turn a shifted consensus down for its loss, however well it ranks them.
    """
    if not classes.any():
        return consensus
    fitter, shifts = Fitter(features, labels, consensus, single_label=False), np.zeros(len(classes))
    theirs = fitter.fit(_LIGHT_DECAY, shifts + _WORTH, np.zeros(len(labels), bool)).logits(features)
    for c in np.flatnonzero(classes & consensus.known).tolist():
        if _is_shifted(theirs[:, c], labels[:, c]):
            known = ~np.isnan(labels[:, c])
            expected = (1 + np.tanh((theirs[known, c] + _SHIFTS[:, None]) / 2)).sum(axis=1) / 2
            shifts[c] = _SHIFTS[np.abs(expected - labels[known, c].sum()).argmin()]
    return consensus.shifted(shifts) if shifts.any() else consensus


def _is_shifted(logits: Doubles, labels: Doubles) -> bool:
    """Whether it expects another number of positive cases than there are."""
    known = ~np.isnan(labels)
    p = (1 + np.tanh(logits[known] / 2)) / 2
    return bool(abs((p - labels[known]).sum()) > _SHIFT_ERRORS * np.sqrt((p * (1 - p)).sum()))
