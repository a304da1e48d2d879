"""How strong the labels of each class are, so that weaker ones do not replace what stronger ones taught.

The exported file notes, for each class that it has from the consensus, the strongest labels that have taught it. New
labels are held against those and not against the last ones, or the model could creep down a little in each round.
Teachers who have been withdrawn since are not waited for. journal/weaker-labels.md has the trials.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from itertools import compress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._support import Counts
from .labels import RoundLabels
from .problems import count

Taught = Mapping[str, Mapping[str, Any]]
"""By class: the digest of the `labels` that it was learnt from and, if it is known, the `strength` to renew it by."""

UNMARKED: Mapping[str, Any] = {"strength": None}
"""Stands for labels that may have been the hospitals', in a file from before their strength was noted."""

_ABOUT_AS_MANY = 2 / 3
_ABOUT_AS_TELLING = 3 / 4
_LEAST_SHARE_OF_SHARDS = 1 / 2
_ALL_CLINICS = 0.5
"""However many they are, clinics count as less than one hospital. The vote gives them no more say than one."""
_CLINICS_FOR_HALF_OF_THAT = 4
_UNSKILLED = 0.01
"""Sites with no skill count for so little that one skilled clinic is about as strong as 14 such hospitals."""
_VOICES_FOR_A_VOTE = 3
_FEWEST_IF_SHARPER = 1 / 2
"""The share of the teachers that is enough, if their labels tell the items apart clearly better."""


class Withdrawn(NamedTuple):
    """A class's mark of withdrawals, and how many hospitals were withdrawn or muted by an operator, if known."""

    mark: int = 0
    hospitals: int | None = 0


def withdrawn_from(described: Mapping[str, Any], marks: Mapping[str, int], classes: Sequence[str]) -> list[Withdrawn]:
    """`marks` are as old as the labels. Counts that are newer would hide a withdrawal that the labels lack."""
    counts, now = described.get("withdrawn"), described.get("withdrawal_marks", [0] * len(classes))
    found = []
    for c, name in enumerate(classes):
        mark = marks.get(name, 0)
        if mark != now[c] or (mark and not counts):
            found.append(Withdrawn(mark, None))
        else:
            found.append(Withdrawn(mark, counts["hospitals"][c]) if counts else Withdrawn())
    return found


@dataclass(frozen=True)
class Strength:
    """That of one class's labels. The counts are means over the shards that have labels."""

    shards: int
    voices: float
    hospitals: float
    clinics: float
    teachers: float
    """Hospitals and clinics together, in hospitals. As voices, one clinic would equal a hospital."""
    spread: float | None
    """The last labels' variance, as a share of the most that it could be. It is None unless they are calibrated.

    Calibration flattens a poor model, but overconfident nonsense has a high spread too. So a fall never holds labels
    back: it may be a fault that has been mended.
    """
    muted: int = 0
    """How many sites the audit had muted in the class."""
    voters: float = 0
    """The hospitals behind the last labels, and one for all the clinics."""
    withdrawn: Sequence[Any] = Withdrawn()

    def after_withdrawals(self, now: Withdrawn) -> Strength | None:
        """What is left of it. It is None unless the sites that were withdrawn since are known to be a minority."""
        then = Withdrawn(*self.withdrawn)
        if now.mark == then.mark:
            return self
        if now.hospitals is None or then.hospitals is None:
            return None
        hospitals = now.hospitals - then.hospitals
        # Neither clinics nor hospitals that have been admitted again are counted, so the mark stands for one teacher.
        lost = max(1, hospitals + (self.clinics > 0))
        if hospitals < 0 or 2 * lost >= self.voters:
            return None
        return replace(self, hospitals=self.hospitals - hospitals, teachers=self.teachers - hospitals)

    def has_shed_a_liar(self, before: Strength) -> bool:
        """With no vote to stop it, such a site may have ruined the earlier labels. Fewer teachers are then better."""
        return self.muted > before.muted and before.voices < _VOICES_FOR_A_VOTE and self.voices > 0

    def is_sharper(self, other: Strength) -> bool:
        return self.spread is not None and other.spread is not None and _ABOUT_AS_TELLING * self.spread > other.spread

    def shortfall(self, before: Strength, shards_wanted: int) -> str:
        """Says how it falls short of the earlier labels, and is empty if it is about as strong."""
        if self.has_shed_a_liar(before):
            return ""
        if not self._has_share_of(before, _FEWEST_IF_SHARPER if self.is_sharper(before) else _ABOUT_AS_MANY):
            return f"{self._sites()} now, and {before._sites()} before"
        if self.shards < _LEAST_SHARE_OF_SHARDS * min(before.shards, shards_wanted):
            return f"labels on {count(self.shards, 'shard')} now, and on {before.shards} before"
        return ""

    def or_stronger(self, before: Strength, shards_wanted: int) -> Strength:
        """What the next labels are held against, once these have renewed a class that had the earlier ones."""
        if self.has_shed_a_liar(before) or not self._has_share_of(before, _ABOUT_AS_MANY):
            return self
        most = max(self, before, key=lambda strength: strength.teachers)
        shards = max(self.shards, min(before.shards, shards_wanted))
        return replace(self, shards=shards, hospitals=most.hospitals, clinics=most.clinics, teachers=most.teachers)

    def _has_share_of(self, other: Strength, share: float) -> bool:
        return self.teachers >= share * other.teachers - 1e-9

    def _sites(self) -> str:
        sites = f"{count(round(self.hospitals), 'hospital')} and {count(round(self.clinics), 'clinic')}"
        return sites if self.voices else f"{sites} with no proven skill"


def measure(
    labels: RoundLabels, c: int, support: Counts, muted: int, withdrawn: Withdrawn, *, is_calibrated: bool
) -> Strength:
    """That of class `c`, in which some shard has labels. `support` is shards x voices, hospitals and clinics."""
    has_labels = labels.labelled[:, c]
    voices, hospitals, clinics = support[has_labels].T
    teachers = hospitals + _ALL_CLINICS * clinics / (clinics + _CLINICS_FOR_HALF_OF_THAT)
    teachers = np.where(voices > 0, teachers, _UNSKILLED * teachers)
    spread = None
    if is_calibrated and voices.any():  # only a model that has been scored is calibrated
        mean, square = (of[has_labels, c][voices > 0].mean() for of in (labels.means, labels.mean_squares))
        spread = float((square - mean**2) / max(mean * (1 - mean), 1e-12))
    means = voices.mean(), hospitals.mean(), clinics.mean(), teachers.mean()
    return Strength(len(voices), *means, spread, muted, (hospitals + (clinics > 0)).mean(), list(withdrawn))


class Teaching:
    """The labels of one round."""

    def __init__(
        self,
        labels: RoundLabels,
        support: Counts | None,
        *,
        is_calibrated: bool,
        muted: Sequence[int] = (),
        withdrawn: Sequence[Withdrawn] = (),
        shards_wanted: int = 0,
    ) -> None:
        """`support` is None if the cluster has not given it. `shards_wanted` includes those whose items are missing."""
        self.labels = labels
        self._classes = classes = labels.exchange.classes
        self.is_measured = support is not None
        self._shards_wanted = max(shards_wanted, len(labels.shards))
        self._withdrawn = dict(zip(classes, withdrawn or [Withdrawn()] * len(classes), strict=True))
        self._strengths = {
            name: measure(
                labels,
                c,
                support[:, c],
                muted[c] if muted else 0,
                self._withdrawn[name],
                is_calibrated=is_calibrated,
            )
            for c, name in enumerate(classes)
            if support is not None and labels.labelled[:, c].any()
        }

    def shortfall(self, taught: Taught, name: str) -> str:
        """Says how a class's labels fall short of those that taught it, and is empty if they do not."""
        now, before = self._strengths.get(name), self._standing(taught, name)
        if before is None and taught.get(name) is not UNMARKED:
            return ""
        if not self.is_measured:
            return "the coordinator has not said who stands behind the labels"
        if now is None:
            return "it has no labels now"
        if before is not None:
            return now.shortfall(before, self._shards_wanted)
        if now.voices and now.hospitals:
            return ""
        return "no skilled hospital teaches it now, and the file does not say who did, so this lasts up to a week"

    def are_weaker(self, taught: Taught) -> NDArray[np.bool_]:
        return np.array([bool(self.shortfall(taught, name)) for name in self._classes])

    def shortfalls(self, taught: Taught, asked: NDArray[np.bool_]) -> dict[str, str]:
        """Those of the classes that have labels. One with none has nothing to hold back."""
        names = compress(self._classes, asked & self.labels.labelled.any(axis=0))
        return {name: self.shortfall(taught, name) for name in names}

    def outlast_withdrawals(self, taught: Taught) -> NDArray[np.bool_]:
        """The classes of which only a minority of the teachers can have been withdrawn. A vote outvotes those.

        Otherwise any of hundreds of clinics could take the hospitals' teaching with it.
        """
        return np.array([self._standing(taught, name) is not None for name in self._classes])

    def doubts(self, taught: Taught, renewed: NDArray[np.bool_]) -> dict[str, Any]:
        """What `status` is to say of the classes that have taken these labels."""
        pairs = ((self._standing(taught, name), self._strengths.get(name)) for name in self._classes)
        flatter = np.array([bool(before and now and before.is_sharper(now)) for before, now in pairs])
        return {
            "is_unguarded": bool(renewed.any()) and not self.is_measured,
            "flatter_classes": list(compress(self._classes, renewed & flatter)),
        }

    def _standing(self, taught: Taught, name: str) -> Strength | None:
        before = _strength_of(taught, name)
        return before.after_withdrawals(self._withdrawn[name]) if before else None

    def notes(self, before: Mapping[str, Any], taken: NDArray[np.bool_], used: NDArray[np.bool_]) -> dict[str, Any]:
        """What a file notes of its labels once it has `taken` classes from this round, which `used` them or not."""
        taught, digest = dict(before.get("taught", {})), self.labels.digest
        for name, is_taken, is_used in zip(self._classes, taken, used, strict=True):
            if is_taken and is_used:
                taught[name] = {"labels": digest, "strength": self._strength_after(taught, name)}
            elif is_taken:
                taught.pop(name, None)
        versions = {**before.get("versions", {}), digest: {str(s): n for s, n in self.labels.versions.items()}}
        return {"taught": taught, "versions": {of["labels"]: versions.get(of["labels"]) for of in taught.values()}}

    def _strength_after(self, taught: Taught, name: str) -> dict[str, Any] | None:
        now, before = self._strengths.get(name), self._standing(taught, name)
        # Weaker labels are taken only where the earlier ones have been found wanting, so those no longer set the mark.
        if now and before and not self.shortfall(taught, name):
            now = now.or_stronger(before, self._shards_wanted)
        strength = now or (before and _strength_of(taught, name))
        return asdict(strength) if strength else None


def _strength_of(taught: Taught, name: str) -> Strength | None:
    noted = taught.get(name, {}).get("strength")
    return Strength(**noted) if noted else None
