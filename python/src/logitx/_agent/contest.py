"""The exported head and the new ones compete on the validation set, class by class.

Labels cannot show whether they are better than the last ones, and a site's own cases are few. The coordinator has true
labels, and names the best head. Where it names none, or cannot be asked, the guard's choice stands: see `holds`.
journal/contest-of-heads.md has the trials.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._values import Floats
from .head import Head

LEARNER, CASES, EXPORTED = range(3)
"""The learner's head, one from the site's cases alone, and the one that is in the exported file."""
BEATEN = "beaten"
"""The name of a saved head, which has the learner's last weights in each class in which those lost."""
_LEAST_COSINE = 0.85
_LEAST_SHARE = 0.5

Classes = NDArray[np.bool_]


class Terms(NamedTuple):
    """What the referee has to know of each class."""

    has_cases: Classes
    """The site has a prevalence of its own there, so a head's shift does not count against it."""
    is_held: Classes
    """The guard holds the class back, and a few validation cases must not overrule that by luck."""


Referee = Callable[[Sequence[Head], Terms], Sequence[int]]
"""Gives the index of each class's best head, or -1. The first head is the guard's choice."""


class UnansweredError(Exception):
    """The referee cannot be asked in this round. The message is a clause that says why."""


class Contest:
    """That of one round."""

    def __init__(
        self, referee: Referee | None, saved: Mapping[str, Head], features: Floats, *, single_label: bool
    ) -> None:
        """`saved` has the heads of the last round. `features` are those of some items to compare heads on."""
        self._referee, self._saved, self._features, self._single_label = referee, saved, features, single_label
        self.to_save: dict[str, Head] = {}
        self.why_unanswered = ""

    def decide(
        self, heads: Mapping[int, Head], allowed: Mapping[int, Classes], is_taken: Classes, terms: Terms
    ) -> tuple[NDArray[np.int64], Classes]:
        """Gives the winner of each class, and the classes in which the validation set has decided.

        Each head competes where it is `allowed` to. `is_taken` has the classes that the guard gives to the learner.
        """
        winners = np.where(is_taken, LEARNER, EXPORTED)
        allowed = {k: self._whole(allowed[k] & np.isfinite(head.weights[-1])) for k, head in heads.items()}
        is_named = np.zeros(len(winners), bool)
        is_answered = False
        entrants = [self._entrants(heads, allowed, c, guarded) for c, guarded in enumerate(winners.tolist())]
        is_open = np.array([bool(set(some) - {guarded}) for some, guarded in zip(entrants, winners, strict=True)])
        if self._referee and is_open.any():
            try:
                is_held = terms.is_held & allowed.get(EXPORTED, False)
                named = self._referee(_in_rows(heads, entrants), terms._replace(is_held=is_held))
            except UnansweredError as error:
                self.why_unanswered = str(error)
            else:
                is_answered, is_named = True, is_open & (np.array(named) >= 0)
                winners[is_named] = [entrants[c][named[c]] for c in np.flatnonzero(is_named).tolist()]
        beaten = self._beaten_by(heads.get(EXPORTED))
        if beaten and not is_answered:
            # Or one round with no answer would bring in the very labels that the last round has kept out.
            is_named = allowed[EXPORTED] & self._goes_the_same_way(heads[LEARNER], beaten, heads[EXPORTED])
            winners[is_named] = EXPORTED
        lasting = np.where(winners == EXPORTED, beaten.weights if beaten else np.nan, np.nan)
        has_lost = is_answered & is_named & (winners != LEARNER)
        self.to_save = {BEATEN: Head(np.where(has_lost, heads[LEARNER].weights, lasting))}
        return winners, is_named

    def _whole(self, classes: Classes) -> Classes:
        """A softmax is taken in all its classes, or in none."""
        return np.full(len(classes), classes.all()) if self._single_label else classes

    def _entrants(self, heads: Mapping[int, Head], allowed: Mapping[int, Classes], c: int, guarded: int) -> list[int]:
        """The guard's choice comes first, and so wins a tie. A head that repeats an earlier one is left out."""
        columns = slice(None) if self._single_label else c
        entrants: list[int] = []
        for k in sorted(heads, key=lambda k: k != guarded):
            own = heads[k].weights[:, columns]
            if allowed[k][c] and not any(np.array_equal(own, heads[other].weights[:, columns]) for other in entrants):
                entrants.append(k)
        return entrants

    def _beaten_by(self, exported: Head | None) -> Head | None:
        """It is NaN in any class that has changed since, as by a rollback."""
        if exported is None or not {BEATEN, "triage"} <= self._saved.keys():
            return None
        is_same = (self._saved["triage"].weights == exported.weights).all(axis=0)
        return Head(np.where(is_same, self._saved[BEATEN].weights, np.nan))

    def _goes_the_same_way(self, head: Head, beaten: Head, exported: Head) -> Classes:
        """Whether it departs from the exported head in the direction of the beaten one, and not much less far."""
        new, lost = (of.logits(self._features) - exported.logits(self._features) for of in (head, beaten))
        axis = None if self._single_label else 0
        product, new_square, lost_square = ((a * b).sum(axis=axis) for a, b in ((new, lost), (new, new), (lost, lost)))
        least = np.maximum(_LEAST_COSINE * np.sqrt(new_square * lost_square), _LEAST_SHARE * lost_square)
        return np.full(new.shape[1], product > least)


def _in_rows(heads: Mapping[int, Head], entrants: Sequence[Sequence[int]]) -> list[Head]:
    """The first head has each class's first entrant, and so on. A class that has no more is unknown to the rest."""
    rows = np.full((max(2, *map(len, entrants)), *heads[LEARNER].weights.shape), np.nan)
    for c, some in enumerate(entrants):
        for row, k in enumerate(some):
            rows[row, :, c] = heads[k].weights[:, c]
    return list(map(Head, rows))
