"""How strong the labels of each class are, so that weaker ones do not replace what stronger ones taught.

The exported file notes, for each class that it has from the consensus, the strongest labels that have taught it. New
labels are held against those and not against the last ones, or the model could creep down a little in each round.
journal/weaker-labels.md has the trials.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import asdict, dataclass
from itertools import compress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .._dataset import Dataset
from .._support import Counts
from .._values import Floats
from .problems import count

Taught = Mapping[str, Mapping[str, Any]]
"""By class: the digest of the `labels` that it was learnt from and, if it is known, the `strength` to renew it by."""

_ABOUT_AS_MANY = 2 / 3
_ABOUT_AS_TELLING = 3 / 4
_LEAST_SHARE_OF_SHARDS = 1 / 2
_ALL_CLINICS = 0.5
"""However many they are, clinics count as less than one hospital. The vote gives them no more say than one."""
_CLINICS_FOR_HALF_OF_THAT = 4
_UNSKILLED = 0.01
"""Sites with no skill count for so little that one skilled clinic is about as strong as 14 such hospitals."""
_VOICES_FOR_A_VOTE = 3
_AGREEING = 0.5
"""A correlation between two sets of labels."""


@dataclass(frozen=True)
class Strength:
    """That of one class's labels. The counts are means over the shards that have labels."""

    shards: int
    voices: float
    hospitals: float
    clinics: float
    teachers: float
    """Hospitals and clinics together, in hospitals. Voices would mislead: ten regions are more than eight hospitals."""
    spread: float | None
    """The labels' variance, as a share of the most that it could be. It is None unless they are calibrated.

    Calibration flattens a poor model, so this shows poor teachers who have taken the place of as many good ones.
    Their quality weights cannot, because those are relative to the best models that are still there.
    """
    muted: int = 0
    """How many sites the audit had muted in the class."""

    def has_shed_a_liar(self, before: Strength) -> bool:
        """With no vote to stop it, such a site may have ruined the earlier labels. Fewer teachers are then better."""
        return self.muted > before.muted and before.voices < _VOICES_FOR_A_VOTE and self.voices > 0

    def has_far_more_teachers(self, other: Strength) -> bool:
        return _ABOUT_AS_MANY * self.teachers > other.teachers

    def shortfall(self, before: Strength, shards_held: int) -> str:
        """Says how it falls short of the earlier labels, and is empty if it is about as strong."""
        if self.has_shed_a_liar(before):
            return ""
        if self.teachers < _ABOUT_AS_MANY * before.teachers - 1e-9:
            return f"{self._sites()} now, and {before._sites()} before"
        if self.shards < _LEAST_SHARE_OF_SHARDS * min(before.shards, shards_held):
            return f"labels on {count(self.shards, 'shard')} now, and on {before.shards} before"
        # The mean of many models is flatter than one of them, and yet better.
        if self.spread is None or before.spread is None or self.has_far_more_teachers(before):
            return ""
        if self.spread < _ABOUT_AS_TELLING * before.spread:
            return f"the labels tell the items apart {self.spread / before.spread:.0%} as well as before"
        return ""

    def or_stronger(self, before: Strength, shards_held: int) -> Strength:
        """What the next labels are held against, once these have renewed a class that had the earlier ones."""
        if self.has_far_more_teachers(before) or self.has_shed_a_liar(before):
            return self
        most = max(self, before, key=lambda strength: strength.teachers)
        spread = max((s for s in (self.spread, before.spread) if s is not None), default=None)
        shards = max(self.shards, min(before.shards, shards_held))
        return Strength(shards, most.voices, most.hospitals, most.clinics, most.teachers, spread, self.muted)

    def _sites(self) -> str:
        sites = f"{count(round(self.hospitals), 'hospital')} and {count(round(self.clinics), 'clinic')}"
        return sites if self.voices else f"{sites} with no proven skill"


def measure(labels: Floats, support: Counts, muted: int, *, is_calibrated: bool) -> Strength:
    """`labels` is shards x items, and `support` is shards x voices, hospitals and clinics. Some shard has labels."""
    has_labels = ~np.isnan(labels[:, 0])
    voices, hospitals, clinics = support[has_labels].T
    teachers = hospitals + _ALL_CLINICS * clinics / (clinics + _CLINICS_FOR_HALF_OF_THAT)
    teachers = np.where(voices > 0, teachers, _UNSKILLED * teachers)
    spread = None
    if is_calibrated and voices.any():  # only a model that has been scored is calibrated
        p = labels[has_labels][voices > 0].astype(np.float64)
        spread = float(p.var() / max(p.mean() * (1 - p.mean()), 1e-12))
    return Strength(len(voices), voices.mean(), hospitals.mean(), clinics.mean(), teachers.mean(), spread, muted)


class Teaching:
    """The labels of one round."""

    def __init__(
        self,
        dataset: Dataset,
        labels: Floats,
        support: Counts | None,
        earlier_labels: Callable[[str], Dataset | None],
        *,
        is_calibrated: bool,
        muted: Sequence[int] = (),
    ) -> None:
        """`labels` is shards x items x classes. `support` is None if the cluster has not given it."""
        self.dataset = dataset
        self._earlier_labels = earlier_labels
        self._shards_held = len(labels)
        self._is_measured = support is not None
        self._strengths = {
            name: measure(labels[:, :, c], support[:, c], muted[c] if muted else 0, is_calibrated=is_calibrated)
            for c, name in enumerate(dataset.classes)
            if support is not None and not np.isnan(labels[:, 0, c]).all()
        }

    def shortfall(self, taught: Taught, name: str) -> str:
        """Says how a class's labels fall short of those that taught it, and is empty if they do not."""
        before = _strength_of(taught, name)
        if before is None:
            return ""
        if not self._is_measured:
            return "the coordinator has not said who stands behind the labels"
        if name not in self._strengths:
            return "it has no labels now"
        return self._strengths[name].shortfall(before, self._shards_held)

    def are_weaker(self, taught: Taught) -> NDArray[np.bool_]:
        return np.array([bool(self.shortfall(taught, name)) for name in self.dataset.classes])

    def shortfalls(self, taught: Taught, asked: NDArray[np.bool_]) -> dict[str, str]:
        """Those of the classes that have labels. One with none has nothing to hold back."""
        names = compress(self.dataset.classes, asked & ~np.isnan(self.dataset.labels).all(axis=0))
        return {name: self.shortfall(taught, name) for name in names}

    def outlasts_withdrawal(self, taught: Taught, asked: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Those of the classes whose earlier labels were a vote, and agree with the ones that lack the site.

        A vote outvotes one liar. Otherwise any of hundreds of clinics could take the hospitals' teaching with it.
        """
        return np.array([bool(is_asked) and self._is_borne_out(taught, c) for c, is_asked in enumerate(asked)])

    def _is_borne_out(self, taught: Taught, c: int) -> bool:
        name = self.dataset.classes[c]
        before = _strength_of(taught, name)
        if before is None or before.voices < _VOICES_FOR_A_VOTE:
            return False
        earlier = self._earlier_labels(taught[name]["labels"])
        if earlier is None or name not in earlier.classes:
            return False
        _, theirs, ours = np.intersect1d(earlier.rows, self.dataset.rows, return_indices=True)
        p = np.array([earlier.labels[theirs, earlier.classes.index(name)], self.dataset.labels[ours, c]], np.float64)
        p = p[:, ~np.isnan(p).any(axis=0)].clip(1e-4, 1 - 1e-4)
        logits = np.log(p / (1 - p))
        return bool(logits.size and np.ptp(logits, axis=1).all() and np.corrcoef(logits)[0, 1] >= _AGREEING)

    def notes(self, before: Mapping[str, Any], taken: NDArray[np.bool_], used: NDArray[np.bool_]) -> dict[str, Any]:
        """What a file notes of its labels once it has `taken` classes from this round, which `used` them or not."""
        taught, digest = dict(before.get("taught", {})), self.dataset.digest
        for name, is_taken, is_used in zip(self.dataset.classes, taken, used, strict=True):
            if is_taken and is_used:
                taught[name] = {"labels": digest, "strength": self._strength_after(taught, name)}
            elif is_taken:
                taught.pop(name, None)
        versions = {**before.get("versions", {}), digest: {str(s): n for s, n in self.dataset.versions.items()}}
        return {"taught": taught, "versions": {of["labels"]: versions.get(of["labels"]) for of in taught.values()}}

    def _strength_after(self, taught: Taught, name: str) -> dict[str, Any] | None:
        now, before = self._strengths.get(name), _strength_of(taught, name)
        # Weaker labels are taken only where the earlier ones have been found wanting, so those no longer set the mark.
        if now and before and not self.shortfall(taught, name):
            now = now.or_stronger(before, self._shards_held)
        strength = now or before
        return asdict(strength) if strength else None


def _strength_of(taught: Taught, name: str) -> Strength | None:
    noted = taught.get(name, {}).get("strength")
    return Strength(**noted) if noted else None
