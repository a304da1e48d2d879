"""The built-in learner: which head to upload, and which to keep for triage.

A quarter of the site's cases are held out, and no head that is uploaded has seen them. If one had, the consensus would
carry their labels back, and learning from it would look better than it is.
"""

from __future__ import annotations

import io
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from zipfile import BadZipFile

import numpy as np
from numpy.typing import NDArray

from .._exchange import Exchange
from .._values import Doubles, Floats
from . import rare, trust
from .head import Consensus, Fitter, Head, losses, mean_auroc, mean_loss

_DECAYS = (100.0, 10.0, 1.0, 0.1)
_USUAL_DECAY = 10.0
_WORTHS = (3000.0, 300.0, 30.0)
"""How many of the site's own cases the consensus may count as. Counting it as none is tried as well."""
_TOLERATED_SHARE = 0.05
"""How many more of the held-out cases a softmax may get wrong for the sake of a further class."""
FEWEST_CASES = 3
"""To learn from, to hold out, and of each kind to judge a class by."""
MANY_HELD_OUT = 50
"""From this many on, a site has a fair model of its own, and enough cases to tell a real gain from a lucky one."""


@dataclass(frozen=True)
class Lesson:
    """What one round of learning gives."""

    twin: Head
    """The best of the heads that never saw the held-out cases."""
    shared: Head
    """Its predictions are uploaded. It is `twin`, unless that would only echo the consensus in a class."""
    triage: Head
    """The same recipe, fitted to all the cases. It never leaves the site."""
    alone: Head
    """The best head without the consensus, for comparison with `twin`."""
    worth: float
    positives: Doubles
    has_cases: NDArray[np.bool_]
    judged: NDArray[np.bool_]
    """The classes of which the held-out cases have a few of both kinds. In any other they reward a constant answer."""
    borrowed: NDArray[np.bool_]
    """The classes that were taken from the consensus unjudged."""
    known: NDArray[np.bool_]
    """The classes that `triage` has learnt. In a single-label exchange it may have ignored the consensus."""
    trial: rare.Trial
    from_consensus: NDArray[np.bool_]
    """The classes in which `twin` and `triage` have learnt from the consensus, judged or not."""
    is_trusted: bool
    """Whether all the cases bear out the consensus, which then has much worth whatever the held-out loss."""
    from_cases: Mapping[str, Head]
    """A rival of `triage` in the contest, which has nothing from the consensus, and its twin, which is `kept`."""
    cases: int
    triage_alone: Head
    """The recipe of `alone`, fitted to all the cases. It is what `triage` would be with no consensus."""


@dataclass(frozen=True)
class HeldOut:
    """The cases on which heads are compared."""

    features: Floats
    labels: Doubles
    single_label: bool

    def loss(self, head: Head) -> float:
        return mean_loss(head.logits(self.features), self.labels, single_label=self.single_label)

    @property
    def tested(self) -> NDArray[np.bool_]:
        """The classes that count towards the loss."""
        return np.asarray(~np.isnan(self.labels).all(axis=0))

    def class_losses(self, logits: Doubles) -> Doubles:
        """They add up to the loss."""
        return np.asarray(losses(logits, self.labels, single_label=self.single_label).mean(axis=0))

    def error_of_loss(self, head: Head) -> float:
        own = losses(head.logits(self.features), self.labels, single_label=self.single_label).sum(axis=1)
        return float(own.std(ddof=1) / np.sqrt(len(own)))

    def _gains(self, head: Head, other: Head) -> Doubles:
        ours, theirs = (
            losses(of.logits(self.features), self.labels, single_label=self.single_label) for of in (head, other)
        )
        return theirs - ours

    def is_surely_better(self, head: Head, other: Head) -> bool:
        """Whether its gain is above that gain's standard error."""
        return bool(_is_clear(self._gains(head, other).sum(axis=1)))

    def surely_better_classes(self, head: Head, other: Head, asked: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Those of the classes in which it is surely better. A softmax is so in all of them or in none."""
        return asked & (
            self.is_surely_better(head, other) if self.single_label else _is_clear(self._gains(head, other))
        )

    def is_about_as_right(self, logits: Doubles, others: Doubles) -> bool:
        """For a softmax. Its loss would count against it even a small share for a class that these cases lack."""
        ours, theirs = (int((of.argmax(axis=1) == self.labels.argmax(axis=1)).sum()) for of in (logits, others))
        return ours >= theirs - max(1, _TOLERATED_SHARE * len(self.labels))

    def marks(self, head: Head) -> dict[str, Any]:
        auroc = mean_auroc(head.logits(self.features), self.labels, single_label=self.single_label)
        return {"loss": self.loss(head), "auroc": auroc}


def _is_clear(gains: Doubles) -> NDArray[np.bool_]:
    return np.asarray(gains.mean(axis=0) > gains.std(axis=0, ddof=1) / np.sqrt(len(gains)))


def learn(
    features: Floats,
    labels: Doubles,
    held_out: NDArray[np.bool_],
    consensus: Consensus,
    exchange: Exchange,
    reliable: NDArray[np.bool_] | None = None,
) -> tuple[Lesson, HeldOut]:
    """In a `reliable` class, enough skilled sites teach that the consensus cannot be the echo of this one's uploads."""
    single_label = exchange.single_label
    positives = np.nansum(labels[~held_out], axis=0)
    has_cases = np.nansum(labels, axis=0) > 0
    judged = np.minimum((labels[held_out] == 1).sum(axis=0), (labels[held_out] == 0).sum(axis=0)) >= FEWEST_CASES
    is_small = int(held_out.sum()) < MANY_HELD_OUT and not single_label
    if is_small and reliable is not None:
        consensus = trust.without_shift(features[~held_out], labels[~held_out], judged & reliable, consensus)
    trial = rare.Trial(features, labels, has_cases & ~judged, consensus, single_label=single_label)
    # Where the held-out cases cannot judge, the consensus decides, unless the site's few cases speak against it.
    wanted = consensus.known & ~judged & trial.passed_by_consensus

    def judge_without(classes: NDArray[np.bool_]) -> HeldOut:
        masked = np.where(classes & (not single_label), np.nan, labels[held_out])
        return HeldOut(features[held_out], masked, single_label)

    untaught = ~judged & (positives == 0)

    def worths(worth: float) -> Doubles:
        return np.where(wanted & (not single_label), _WORTHS[0], worth * ~trial.refuted)

    judge = judge_without(untaught | wanted)
    fitter = Fitter(features[~held_out], labels[~held_out], consensus, single_label=single_label)
    alone = {decay: fitter.fit(decay, np.zeros(len(judged))) for decay in _DECAYS}
    decay = min(alone, key=lambda tried: judge_without(untaught).loss(alone[tried]))
    recipes = {(decay, 0.0): fitter.fit(decay, worths(0.0)) if worths(0.0).any() else alone[decay]}
    if consensus.known.any():
        # The consensus steadies a head as decay does, so a head that has it needs little of that.
        light = min(decay, 1.0)
        recipes.update({(light, worth): fitter.fit(light, worths(worth)) for worth in _WORTHS})
    best = min(recipes, key=lambda recipe: judge.loss(recipes[recipe]))
    # Of many rounds some win by luck, and a lucky head would then be kept for triage.
    if held_out.sum() >= MANY_HELD_OUT and not judge.is_surely_better(recipes[best], recipes[decay, 0.0]):
        best = decay, 0.0
    least_worth = trust.least_worth(features, labels, held_out, judged, consensus, alone[decay]) if is_small else 0
    if is_trusted := least_worth > 0:
        best = min(decay, 1.0), max(best[1], least_worth)
    shared = recipes[best]
    # A softmax is learnt as a whole, and the site's cases reward one that never gives a class which they lack.
    # Of many rare classes some pass their trial by luck, so most must.
    is_borne_out = (wanted & ~has_cases).any() or 2 * (wanted & has_cases).sum() > (consensus.known & ~judged).sum()
    if single_label and not best[1] and is_borne_out:
        taught = min((recipe for recipe in recipes if recipe[1]), key=lambda recipe: judge.loss(recipes[recipe]))
        if judge.is_about_as_right(recipes[taught].logits(judge.features), recipes[best].logits(judge.features)):
            best = taught
    del fitter  # its matrices are most of the memory that learning takes
    fitter = Fitter(features, labels, consensus, single_label=single_label)
    triage = fitter.fit(best[0], worths(best[1]))
    from_cases = {"kept": alone[_USUAL_DECAY], "triage": fitter.fit(_USUAL_DECAY, np.zeros(len(judged)))}
    triage_alone = from_cases["triage"] if decay == _USUAL_DECAY else fitter.fit(decay, np.zeros(len(judged)))
    from_consensus = consensus.known & (worths(best[1]) > 0)
    known = has_cases | from_consensus
    borrowed = from_consensus & (wanted | untaught)
    # The site has a voice in a class as soon as it has a case. An unjudged echo would keep a withdrawn lie alive.
    echoed = (borrowed if single_label else consensus.known & ~judged) & (positives > 0)
    if not single_label:
        shared = Head(np.where(echoed, alone[decay].weights, shared.weights))
    elif not echoed.any():
        shared = recipes[best]
    heads = recipes[best], shared, triage, alone[decay]
    classes = has_cases, judged, borrowed, known
    return Lesson(
        *heads, best[1], positives, *classes, trial, from_consensus, is_trusted, from_cases, len(labels), triage_alone
    ), judge


def from_consensus_alone(features: Floats, consensus: Consensus, exchange: Exchange) -> Head:
    """`features` are those of some reference items, and serve only to scale the rest."""
    labels = np.zeros((len(features), len(exchange.classes)))
    fitter = Fitter(features, labels, consensus, single_label=exchange.single_label)
    return fitter.fit(1.0, np.full(len(exchange.classes), _WORTHS[0]), np.zeros(len(features), bool))


def pack_heads(key: str, heads: Mapping[str, Head]) -> bytes:
    """`key` names the backbone and the classes that they fit."""
    content = io.BytesIO()
    np.savez(content, key=key, names=list(heads), weights=[head.weights for head in heads.values()])
    return content.getvalue()


def load_heads(file: Path | io.BytesIO, key: str) -> dict[str, Head]:
    """It is empty if the file is missing, is damaged, or is for another backbone. Heads can be learnt again."""
    try:
        with np.load(file) as saved:
            if saved["key"] != key:
                return {}
            return {str(name): Head(weights) for name, weights in zip(saved["names"], saved["weights"], strict=True)}
    except (OSError, ValueError, KeyError, EOFError, BadZipFile):
        return {}
