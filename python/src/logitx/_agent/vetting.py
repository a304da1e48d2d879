"""Whether the labels in a site's table belong to its files. The agent learns nothing from a table in which they do not.

Four witnesses score the cases. Two have not seen their labels: the consensus, and heads that are fitted to the table's
other rows. Two speak for the past: the model in use, and the labels that the same files had in the last table that was
taken. A table is refused if one witness shows beyond chance that its labels are misplaced, and no other contradicts it.
New patients, or a new scanner, show no such thing.

Evidence is in standard errors. journal/bugs/AGENT-100-labels-that-slip.md has the error rates.
"""

from __future__ import annotations

import hashlib
import io
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import asdict, dataclass
from functools import cached_property
from itertools import combinations, zip_longest
from pathlib import Path
from zipfile import BadZipFile

import numpy as np
from numpy.typing import NDArray

from .. import _disk as disk
from .._exchange import Exchange
from .._values import Doubles, Floats
from .head import Consensus, Fitter, Head

_BEYOND_CHANCE = 4.0
"""Chance gives this once in 30,000 tries. A table is tried in many ways, and again whenever it changes."""
_BORNE_OUT = 2.5
_FOLDS = 5
_DECAY = 10.0
_LIGHT_DECAY = 1.0
_WORTH = 3000.0
_SLIPS = {1: "one row above", -1: "one row below", 2: "two rows above", -2: "two rows below"}
_STRETCHES = 16
_CONSENSUS_SHARE = 0.5
"""Of the skill that it claims. The site's patients may be unlike the exchange's."""
_SURE_LOGIT = 20.0


@dataclass(frozen=True)
class Vetted:
    """What is kept of a table, to judge the next one by. It has no names."""

    files: NDArray[np.uint64]
    """A digest of each case's features."""
    labels: Doubles
    skill: Doubles
    """For each class, the evidence that its labels go with the files, from a witness that has not seen them."""
    stamps: NDArray[np.uint64]
    """A digest of the size and times of each case's files, which outlasts a change of the backbone. It may be empty."""

    def strengths(self) -> Doubles:
        """They are correlations, which do not grow with the table."""
        return np.asarray(self.skill / np.sqrt(np.maximum(np.isfinite(self.labels).sum(axis=0), 1)))

    def labels_of(self, files: NDArray[np.uint64], stamps: NDArray[np.uint64]) -> Doubles:
        """They are NaN for a file that it lacks."""
        row_of = {key: row for keys in (self.files, self.stamps) for row, key in enumerate(keys.tolist())}
        pairs = zip_longest(files.tolist(), stamps.tolist())
        padded = np.pad(self.labels, ((0, 1), (0, 0)), constant_values=np.nan)
        return np.asarray(padded[[row_of.get(stamp, row_of.get(file, -1)) for file, stamp in pairs]])

    def save(self, file: Path, classes: Sequence[str]) -> None:
        content = io.BytesIO()
        np.savez(content, classes=np.array(classes), **asdict(self))
        disk.replace(file, content.getvalue())

    @classmethod
    def load(cls, file: Path, classes: Sequence[str]) -> Vetted | None:
        """Classes may have been appended since. After a restore, or in a new cluster, others may have their places."""
        try:
            with np.load(file) as saved:
                own = saved["classes"].tolist()
                columns = [own.index(name) if name in own else len(own) for name in classes]
                labels = np.pad(saved["labels"], ((0, 0), (0, 1)), constant_values=np.nan)
                stamps = saved["stamps"] if "stamps" in saved else digests([])  # release 0.4 kept none
                return cls(saved["files"], labels[:, columns], np.append(saved["skill"], 0)[columns], stamps)
        except (OSError, ValueError, KeyError, EOFError, BadZipFile):
            return None


def digests(contents: Iterable[bytes]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(hashlib.sha256(content).digest()[:8] for content in contents), np.uint64)


def vet(
    features: Floats,
    labels: Doubles,
    consensus: Consensus,
    exchange: Exchange,
    *,
    in_use: Head | Doubles | None,
    last: Vetted | None,
    reliable: NDArray[np.bool_],
    stamps: NDArray[np.uint64] | None = None,
) -> tuple[str, Vetted]:
    """Gives a clause that says what is wrong with the table, which is empty if nothing is. The rows are in its order.

    Outside the `reliable` classes the consensus may be the one that is wrong, so there it can only show a slip.
    `in_use` is that model's head, or its logits for the cases.
    """
    names, unknown = exchange.classes, np.full_like(labels, np.nan)
    crossed, taught = _unbiased_logits(features, labels, consensus, single_label=exchange.single_label)
    files, stamps = digests(row.tobytes() for row in features), digests([]) if stamps is None else stamps
    used = in_use.logits(features) if isinstance(in_use, Head) else unknown if in_use is None else in_use
    remembered = _SURE_LOGIT * (2 * last.labels_of(files, stamps) - 1) if last else unknown
    itself, teachers, model, earlier = (
        _Witness(logits, labels, single_label=exchange.single_label) for logits in (crossed, taught, used, remembered)
    )
    table = Vetted(files, labels, np.maximum(itself.skill, teachers.skill), stamps)
    was_borne_out = last.skill > _BORNE_OUT if last else np.ones(len(names), bool)
    # Or the correction of a slip would pass for one.
    is_weaker = last is None or table.strengths().sum() < last.strengths().sum()
    past = [of.only_in(was_borne_out) for of in (model, earlier)]
    # Swapped labels teach themselves as well as right ones do. Only the past or the consensus can tell them apart.
    experts = teachers.only_in(reliable)
    accusers, hearers = [*past, experts], [model, teachers]

    # A witness that has no skill in a class favours some slip by luck, and the more so the more of them are tried.
    luck = np.log(len(_SLIPS) * (len(names) + 1)) / _BEYOND_CHANCE

    def faults() -> Iterator[str]:
        for c, d in combinations(range(len(names)), 2):
            if _is_shown(*([of.gain_by_swap(c, d) for of in some] for some in (accusers, hearers))):
                yield f"its labels of {names[c]} fit {names[d]} better, and the reverse, so the two seem to be swapped"
        for c, name in enumerate(names):
            if _is_shown(*([-of.skill[c] for of in some] for some in (accusers, hearers))):
                yield f"the cases that it gives {name} look least like that, so its 0 and 1 seem to be swapped"
        # These come after those, since any slip would improve on labels that are inverted.
        for by, where in _SLIPS.items():
            unbiased = [of.gains_by_slip(by) for of in (itself, teachers)]
            by_past = [of.gains_by_slip(by) for of in past if is_weaker]
            if _is_shown([*(gains - luck for gains in unbiased), *by_past], unbiased):
                yield f"many of its labels fit the file {where} better than their own, so they seem to have slipped"
        is_borne_out = table.skill > _BORNE_OUT
        for c in np.flatnonzero(was_borne_out & ~is_borne_out & is_weaker).tolist():
            if earlier.has_lost_skill([c], share=1.0):
                yield f"its labels of {names[c]} went with the files before, and now seem to be in a random order"
        for c in np.flatnonzero(~is_borne_out).tolist():
            if experts.has_lost_skill([c], experts.share_shown(np.arange(len(names)) != c)):
                yield f"the consensus predicts its other labels, and not those of {names[c]}, which may be out of order"
        if not is_borne_out.any() and experts.has_lost_skill(range(len(names)), _CONSENSUS_SHARE):
            yield "neither the consensus nor its own other rows can predict its labels, which may be in a random order"

    return next(faults(), ""), table


def _unbiased_logits(
    features: Floats, labels: Doubles, consensus: Consensus, *, single_label: bool
) -> tuple[Doubles, Doubles]:
    """Each case's logits by the table's other rows, and by the consensus. They are NaN where nothing is known."""
    fitter = Fitter(features, labels, consensus, single_label=single_label)
    nothing, fold_of = np.zeros(labels.shape[1]), np.arange(len(labels)) % _FOLDS
    crossed = np.empty_like(labels)
    for fold in np.unique(fold_of):
        rows = fold_of == fold
        crossed[rows] = fitter.fit(_DECAY, nothing, ~rows).logits(features[rows])
    taught = fitter.fit(_LIGHT_DECAY, nothing + _WORTH, np.zeros(len(labels), bool))
    return crossed, np.where(consensus.known, taught.logits(features), np.nan)


def _is_shown(accusers: Sequence[Doubles | float], witnesses: Sequence[Doubles | float]) -> bool:
    """Each gives its evidence for one fault, or for each of several."""
    is_accused = np.max(np.array(accusers), axis=0) > _BEYOND_CHANCE
    return bool((is_accused & (np.min(np.array(witnesses), axis=0) > -_BORNE_OUT)).any())


class _Witness:
    """Only the order of its scores counts as evidence, so a few confident mistakes prove nothing."""

    def __init__(self, logits: Doubles, labels: Doubles, *, single_label: bool) -> None:
        """A logit is NaN where it has no opinion."""
        self._logits, self._labels, self._single_label = logits, labels, single_label
        known = np.nan_to_num(logits, nan=-_SURE_LOGIT)
        total = np.logaddexp.reduce(known, axis=1, keepdims=True) if single_label else np.logaddexp(0, known)
        self._log_p = logits - total
        self._ranks = np.stack([_centred_ranks(column) for column in self._log_p.T], axis=1)
        self._counted = np.isfinite(logits + labels)

    def only_in(self, classes: NDArray[np.bool_]) -> _Witness:
        return _Witness(np.where(classes, self._logits, np.nan), self._labels, single_label=self._single_label)

    def _agreement(self, scores: Doubles, c: int) -> float:
        """That of these scores with the labels of a class. It is standard normal if the labels are shuffled."""
        scores, labels = scores[self._counted[:, c]], self._labels[self._counted[:, c], c]
        if not len(labels) or not np.ptp(scores) or not np.ptp(labels):
            return 0.0
        return float(np.corrcoef(scores, labels)[0, 1] * np.sqrt(len(labels) - 1))

    @cached_property
    def skill(self) -> Doubles:
        return np.array([self._agreement(ranks, c) for c, ranks in enumerate(self._ranks.T)])

    def gain_by_swap(self, c: int, d: int) -> float:
        """Findings go together, so each column must fit the other's scores better than its own."""
        if not self._counted[:, [c, d]].any(axis=0).all():
            return 0.0
        lead = self._ranks[:, d] - self._ranks[:, c]
        gains = self._agreement(lead, c), self._agreement(-lead, d)
        return float(min(sum(gains) / np.sqrt(2), 2 * min(gains)))

    def gains_by_slip(self, by: int) -> Doubles:
        """What the files gain by the labels that stand `by` rows further down, from each of several rows to the end.

        A slip begins where a cell was inserted or deleted, and may be in one column or in all.
        """
        gains = self._ranks * np.nan_to_num(np.roll(self._labels, -by, axis=0) - self._labels)
        starts = np.linspace(0, len(gains), _STRETCHES, endpoint=False).astype(int)
        gains = np.c_[gains, gains.sum(axis=1)]
        sums, squares = (np.cumsum(of[::-1], axis=0)[::-1][starts] for of in (gains, gains**2))
        return np.asarray(sums / np.sqrt(squares + 1e-12)).ravel()

    def has_lost_skill(self, classes: Sequence[int], share: float) -> bool:
        """Whether no skill at all explains these columns far better than this share of the skill that it claims."""
        expected, shown = share * self._claims[list(classes)], self.skill[list(classes)]
        return bool(expected @ (expected / 2 - shown) > _BEYOND_CHANCE**2 / 2)

    def share_shown(self, classes: NDArray[np.bool_]) -> float:
        """How much of the skill that it claims these columns bear out, less a standard error."""
        claims = self._claims[classes]
        size = float(np.linalg.norm(claims))
        return float(np.clip((claims @ self.skill[classes] / size - 1) / size, 0, 1)) if size else 0.0

    @cached_property
    def _claims(self) -> Doubles:
        """The skill that it would show in each class, if its probabilities were right."""
        claims = np.zeros(self._labels.shape[1])
        for c, rows in enumerate(self._counted.T):
            p, ranks = np.exp(self._log_p[rows, c]), self._ranks[rows, c]
            if 0 < p.sum() < len(p) and np.ptp(ranks):
                lead = ranks @ p / p.sum() - ranks @ (1 - p) / (1 - p).sum()
                claims[c] = lead * np.sqrt(len(p)) * self._labels[rows, c].std() / ranks.std()
        return claims


def _centred_ranks(scores: Doubles) -> Doubles:
    """They are within -1/2 and 1/2. Equal scores have equal ranks, and NaN has 0."""
    ordered = np.sort(scores[~np.isnan(scores)])
    below = np.searchsorted(ordered, scores, "left") + np.searchsorted(ordered, scores, "right")
    return np.where(np.isnan(scores), 0, below / (2 * max(len(ordered), 1)) - 0.5)
