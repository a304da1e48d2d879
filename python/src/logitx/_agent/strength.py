"""How strong the labels of each class are, so that weaker ones do not replace what stronger ones taught.

The exported file notes, for each class that it has from the consensus, the strongest labels that have taught it. New
labels are held against those and not against the last ones, or the model could creep down a little in each round.
Teachers who have been withdrawn since are not waited for. journal/weaker-labels.md has the trials.
"""

from __future__ import annotations

import time
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._support import Counts
from .head import Head
from .labels import RoundLabels, file_of_labels
from .likeness import Likeness, Sample, compare, misfits
from .problems import count

Taught = Mapping[str, Mapping[str, Any]]
"""By class: the digest of the `labels` that it was learnt from and, if it is known, the `strength` to renew it by.

If those labels contradicted earlier ones that were about as strong, `disputed` has the digest of the earlier ones.
If earlier ones told the items apart better, `sharper` has their spread, and the time of the fall.
`changed_at` is the time of such a contradiction, or of a rise in the spread.
"""

COUNTS = ("withdrawal_marks", "withdrawn", "audit_mutes", "exclusions", "history")
"""The parts of an exchange's description that say who has been struck out of its labels."""

NO_LABELS = "it has no labels now"
_NO_HOSPITAL = "no skilled hospital teaches it now, and the file does not say who did, so this lasts up to a week"
_FLATTER = "the labels tell the items apart far less than before, as those of poorer models do"
_ABOUT_AS_MANY = 2 / 3
_ABOUT_AS_TELLING = 3 / 4
_FAR_LESS_TELLING = 2 / 3
_LEAST_SHARE_OF_SHARDS = 1 / 2
_ALL_CLINICS = 0.5
"""However many they are, clinics count as less than one hospital. The vote gives them no more say than one."""
_CLINICS_FOR_HALF_OF_THAT = 4
_OUTVOTING = 3
_UNSKILLED = 0.01
"""Sites with no skill count for so little that one skilled clinic is about as strong as 14 such hospitals."""
_PROBATION_S = 2 * 86400.0
"""For this long, labels that have become sharper or have contradicted the last ones may be a bad night's."""
_WARNED_S = 7 * 86400.0
"""How long flatter labels are reported. They stay flatter for good once a fault has been mended."""
_VOICES_FOR_A_VOTE = 3
_FEWEST_IF_SHARPER = 1 / 2
"""The share of the teachers that is enough, if their labels tell the items apart clearly better."""


class Withdrawn(NamedTuple):
    """What an exchange says of those who have been struck out of one class. A count that is not known is None."""

    mark: int = 0
    hospitals: int | None = 0
    """How many are withdrawn, or muted by an operator, at this moment."""
    withdrawals: int | None = None
    mutes: int | None = None
    hospital_mutes: int | None = None
    """From level 2: how often hospitals were withdrawn, and how often the audit muted any site or a hospital."""
    history: int | None = None
    """The incarnation. Within one, those three never fall."""


def withdrawn_from(described: Mapping[str, Any], marks: Mapping[str, int], classes: Sequence[str]) -> list[Withdrawn]:
    """`marks` are as old as the labels. Counts that are newer would hide a withdrawal that the labels lack."""
    counts, totals = described.get("withdrawn") or {}, described.get("exclusions")
    found = []
    for c, name in enumerate(classes):
        mark, hospitals = marks.get(name, 0), _at(counts.get("hospitals", ()), c)
        if mark != _at(described.get("withdrawal_marks", ()), c) or (mark and not counts):
            found.append(Withdrawn(mark, None))
        elif totals:
            withdrawals, mutes, hospital_mutes = (
                _at(totals[key], c) for key in ("hospital_withdrawals", "audit_mutes", "hospital_audit_mutes")
            )
            found.append(Withdrawn(mark, hospitals, withdrawals, mutes, hospital_mutes, described.get("history")))
        else:
            found.append(Withdrawn(mark, hospitals))
    return found


def suspect_classes(notes: Mapping[str, Any], described: Mapping[str, Any]) -> list[str]:
    """Those that a model with these notes may have from a withdrawn site, or from one that the audit has shown up.

    Each class goes by its own labels, since a file is written again while some of its classes are held back.
    """
    classes, taught = described.get("classes", ()), notes.get("taught", {})
    marks = dict(zip(classes, described.get("withdrawal_marks", ()), strict=False))
    suspects = []
    for c, (name, now) in enumerate(zip(classes, withdrawn_from(described, marks, classes), strict=True)):
        if before := _strength_of(taught, name):
            evidence = Evidence(None, withdrawn=now, muted=_at(described.get("audit_mutes", ()), c))
            is_suspect = before.has_lost_teachers(evidence) or before.may_be_a_liars(evidence)
        else:
            is_from_labels = name in taught or name in notes.get("borrowed_classes", ())
            is_suspect = is_from_labels and now.mark != notes.get("withdrawals", {}).get(name, 0)
        if is_suspect:
            suspects.append(name)
    return suspects


def _at(counts: Sequence[int], c: int) -> int:
    """The class may have been appended since."""
    return counts[c] if c < len(counts) else 0


def _rise(then: int | None, now: int | None) -> int:
    return 0 if then is None or now is None else max(0, now - then)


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
    """The labels' variance, as a share of the most that it could be. It is None unless they are calibrated.

    Calibration flattens a poor model, but overconfident nonsense has a high spread too. So a fall alone holds no labels
    back: it may be a fault that has been mended.
    """
    muted: int = 0
    """How many sites the audit had muted in the class."""
    voters: float = 0
    """The hospitals behind the last labels, and one for all the clinics."""
    withdrawn: Sequence[Any] = Withdrawn()

    def after_withdrawals(self, now: Withdrawn) -> Strength | None:
        """What is left of it. It is None unless the counts show that only a minority has been withdrawn since."""
        then = Withdrawn(*self.withdrawn)
        if now.mark == then.mark:
            return self
        if now.hospitals is None or then.hospitals is None:
            return None
        hospitals = _rise(then.withdrawals, now.withdrawals)
        if self.may_miss_withdrawals(now):
            if now.hospitals < then.hospitals:
                return None
            hospitals = max(hospitals, now.hospitals - then.hospitals)
        elif not hospitals and not self.clinics:
            return self  # only clinics have been withdrawn, and none taught it
        # Clinics are not counted, so the mark stands for one teacher.
        if 2 * max(1, hospitals + (self.clinics > 0)) >= self.voters:
            return None
        return replace(self, hospitals=self.hospitals - hospitals, teachers=self.teachers - hospitals)

    def may_miss_withdrawals(self, now: Withdrawn) -> bool:
        """Below level 2, and across a restore, the counts lack hospitals that have been admitted again."""
        then = Withdrawn(*self.withdrawn)
        return now.mark != then.mark and (None in (then.withdrawals, now.withdrawals) or now.history != then.history)

    def may_be_a_liars(self, now: Evidence) -> bool:
        """Whether sites that the audit has muted since can have ruined these labels, with no vote to stop them."""
        then, muted = Withdrawn(*self.withdrawn), _rise(self.muted, now.muted)
        hospitals = _rise(then.hospital_mutes, now.withdrawn.hospital_mutes)
        if None in (then.mutes, now.withdrawn.mutes):
            hospitals = min(muted, 1)  # many mutes are likelier to be of clinics
        if self.voices >= _VOICES_FOR_A_VOTE:
            return 2 * min(hospitals, now.muted) >= self.voters > 0  # one hospital may have failed several times
        # A clinic that fails on purpose must not leave everybody with nothing of what a hospital has taught.
        is_replaceable = not self.hospitals or bool(now.strength and now.strength.voices)
        return bool(muted or _rise(then.mutes, now.withdrawn.mutes)) and (hospitals > 0 or is_replaceable)

    def has_lost_teachers(self, now: Evidence) -> bool:
        """Whether any site that may have taught these labels has been withdrawn or muted since."""
        then = Withdrawn(*self.withdrawn)
        if None in (then.mutes, now.withdrawn.mutes):
            mutes = _rise(self.muted, now.muted)
        elif self.clinics:
            mutes = _rise(then.mutes, now.withdrawn.mutes)
        else:
            mutes = _rise(then.hospital_mutes, now.withdrawn.hospital_mutes)
        return mutes > 0 or self.after_withdrawals(now.withdrawn) is not self

    def is_sharper(self, other: Strength) -> bool:
        return self.spread is not None and other.spread is not None and _ABOUT_AS_TELLING * self.spread > other.spread

    def is_far_flatter(self, before: Strength) -> bool:
        """Whether it is, by more than a mean of more teachers would be, than labels that no one site has made."""
        if self.spread is None or before.spread is None:
            return False
        has_vote = (before.voters if before.hospitals else before.clinics) >= _VOICES_FOR_A_VOTE
        return has_vote and self.spread * self.growth(before) < _FAR_LESS_TELLING * before.spread

    def growth(self, before: Strength) -> float:
        """How many times as many teachers it has, and at least 1."""
        if before.hospitals:
            return max(1, self.voters / max(1, before.voters))
        return max(1, (self.clinics + self.hospitals) / max(1, before.clinics))

    def can_refute(self, before: Strength) -> bool:
        """One site must not be able to undo what a vote has taught."""
        return self.voices > 0 and (before.voices < _VOICES_FOR_A_VOTE or self.hospitals > 1)

    def could_replace(self, other: Strength) -> bool:
        has_no_vote = other.voices < _VOICES_FOR_A_VOTE
        return self.voices > 0 and self._has_share_of(other, _FEWEST_IF_SHARPER if has_no_vote else _ABOUT_AS_MANY)

    def shortfall(self, before: Strength, shards_wanted: int) -> str:
        """Says how it falls short of the earlier labels, and is empty if it is about as strong."""
        if not self._has_share_of(before, _FEWEST_IF_SHARPER if self.is_sharper(before) else _ABOUT_AS_MANY):
            return f"{self._sites()} now, and {before._sites()} before"
        if self.shards < _LEAST_SHARE_OF_SHARDS * min(before.shards, shards_wanted):
            return f"labels on {count(self.shards, 'shard')} now, and on {before.shards} before"
        return ""

    def or_stronger(self, before: Strength, shards_wanted: int) -> Strength:
        """What the next labels are held against, once these have renewed a class that had the earlier ones."""
        if not self._has_share_of(before, _ABOUT_AS_MANY):
            return self
        most = max(self, before, key=lambda strength: strength.teachers)
        clinics = most.clinics or self.clinics  # any that have taught it may be withdrawn
        shards = max(self.shards, min(before.shards, shards_wanted))
        return replace(self, shards=shards, hospitals=most.hospitals, clinics=clinics, teachers=most.teachers)

    def _has_share_of(self, other: Strength, share: float) -> bool:
        return self.teachers >= share * other.teachers - 1e-9

    def _sites(self) -> str:
        sites = f"{count(round(self.hospitals), 'hospital')} and {count(round(self.clinics), 'clinic')}"
        return sites if self.voices else f"{sites} with no proven skill"


@dataclass(frozen=True)
class Evidence:
    """What a round knows of one class."""

    strength: Strength | None
    """It is None if the class has no labels, or if they have not been measured."""
    is_measured: bool = True
    withdrawn: Withdrawn = Withdrawn()  # noqa: RUF009
    muted: int = 0
    is_orphaned: bool = False
    """Whether a site that has ever taught it was withdrawn since the last round."""
    awaits_hospitals: bool = False
    """Whether hospitals may have taught the model this class at a time when that could not be noted."""
    is_inherited: bool = False
    """Whether an earlier release has held the class through the latest withdrawal."""
    shards_wanted: int = 0
    may_be_mended: bool = False
    """Whether the labels fail to bear out those that taught the model, which may then have been sharper by a fault."""
    contradicts: bool = False
    """Whether they contradict those that taught the model."""
    is_seconded: bool = False
    """Whether they agree with the earlier labels that those had contradicted in their turn."""
    is_misfit: bool = False
    """Whether the model does not give what it was taught."""


class Verdict(NamedTuple):
    is_discredited: bool = False
    """What the model has of the class must go, even if nothing takes its place."""
    hold: str = ""
    """Why the class is held back. It is empty if the new labels are to be taken."""
    is_in_doubt: bool = False
    """It is held, though more of its teachers may have been withdrawn than the counts show."""
    is_contradicted: bool = False
    """It is held, though either the kept labels or the present ones must be wrong."""


def judge(before: Strength | None, now: Evidence) -> Verdict:
    """Decides on a class that labels of the strength `before` have taught, for clinics and the student alike."""
    has_hospital = bool(now.strength and now.strength.voices and now.strength.hospitals)
    standing = before and before.after_withdrawals(now.withdrawn)
    if standing is None and (now.is_orphaned or (before and now.strength)):
        return Verdict(is_discredited=True)
    if before and before.may_be_a_liars(now):
        return Verdict(is_discredited=True)
    if now.is_misfit or (before is None and not now.awaits_hospitals):
        return Verdict()

    if not now.is_measured:
        hold = "the coordinator has not said who stands behind the labels"
    elif now.strength is None:
        hold = NO_LABELS
    elif standing:
        hold = now.strength.shortfall(standing, now.shards_wanted)
        if not hold and not now.may_be_mended and now.strength.is_far_flatter(standing):
            hold = _FLATTER
    else:
        hold = "" if has_hospital else _NO_HOSPITAL
    is_contradicted = bool(hold and standing and now.contradicts and now.strength and now.strength.can_refute(standing))
    # The labels before and after the kept ones agree against them. Uncalibrated, so would a blind site's against an
    # expert's.
    if is_contradicted and now.is_seconded and now.strength and now.strength.spread:
        return Verdict()
    if hold and before and before.may_miss_withdrawals(now.withdrawn):
        # To take one hospital's labels costs little. To keep the model may be to keep a ruined one.
        is_ended = has_hospital and not now.is_inherited
        return Verdict(is_discredited=True) if is_ended else Verdict(hold=hold, is_in_doubt=True)
    return Verdict(hold=hold, is_contradicted=is_contradicted)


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
        kept: Path | None = None,
        borne_out: Mapping[str, str] | None = None,
    ) -> None:
        """`support` is None if the cluster has not given it. `shards_wanted` includes those whose items are missing.

        The labels of earlier rounds are in the folder `kept`. `borne_out` is what that method gave in the last round.
        """
        self._borne_out = borne_out or {}
        self._kept = kept
        self.sample: Sample | None = None
        self._compared: dict[str, dict[str, Likeness]] = {}
        self.labels = labels
        self._classes = classes = labels.exchange.classes
        self.is_measured = support is not None
        self._shards_wanted = max(shards_wanted, len(labels.shards))
        self._withdrawn = dict(zip(classes, withdrawn or [Withdrawn()] * len(classes), strict=True))
        self._muted = {name: _at(muted, c) for c, name in enumerate(classes)}
        self._strengths = {
            name: measure(
                labels,
                c,
                support[:, c],
                self._muted[name],
                self._withdrawn[name],
                is_calibrated=is_calibrated,
            )
            for c, name in enumerate(classes)
            if support is not None and labels.labelled[:, c].any()
        }

    def reliable_classes(self) -> NDArray[np.bool_]:
        """Those in which the validation set has found so many voices skilled that one faulty site is outvoted."""
        strengths = map(self._strengths.get, self._classes)
        return np.array([bool(of and of.spread is not None and of.voices >= _OUTVOTING) for of in strengths])

    def verdict(self, taught: Taught, name: str, **known: Any) -> Verdict:
        """`known` has the fields of `Evidence` that are about the model."""
        return judge(_strength_of(taught, name), replace(self._of(taught, name), **known))

    def has_lost_teachers(self, taught: Taught, name: str, *, is_orphaned: bool) -> bool:
        before = _strength_of(taught, name)
        return before.has_lost_teachers(self._of(taught, name)) if before else is_orphaned

    def _of(self, taught: Taught, name: str) -> Evidence:
        noted = taught.get(name, {})
        last = self._likeness(noted.get("labels"), name)
        disputed = self._likeness(noted.get("disputed"), name) if _is_on_probation(noted) else None
        return Evidence(
            self._strengths.get(name),
            self.is_measured,
            self._withdrawn[name],
            self._muted[name],
            shards_wanted=self._shards_wanted,
            may_be_mended=not self._bears_out(noted, name) or _is_on_probation(noted),
            contradicts=bool(last and last.contradicts),
            is_seconded=bool(disputed and disputed.agrees),
        )

    def borne_out(self, taught: Taught) -> dict[str, str]:
        """By class, the digest of the labels that taught it, if as many teachers' flatter ones have borne them out."""
        found = {}
        for name in taught.keys() & self._classes:
            noted, before, now = taught[name], self._standing(taught, name), self._strengths.get(name)
            is_flatter = (
                before and now and now.is_far_flatter(before) and not now.shortfall(before, self._shards_wanted)
            )
            if self._borne_out.get(name) == noted["labels"] or (is_flatter and self._bears_out(noted, name)):
                found[name] = noted["labels"]
        return found

    def _bears_out(self, noted: Mapping[str, Any], name: str) -> bool:
        """Once is enough, until a plain fault shows. Of many rounds of poor labels, one would fail by chance."""
        if not (last := self._likeness(noted.get("labels"), name)):
            return False
        shows_fault = last.contradicts or last.was_overconfident
        return last.bears_out or (self._borne_out.get(name) == noted["labels"] and not shows_fault)

    def _likeness(self, digest: str | None, name: str) -> Likeness | None:
        if not digest or not self._kept:
            return None
        if digest not in self._compared:
            self._compared[digest] = compare(self.labels, file_of_labels(self._kept, digest))
        return self._compared[digest].get(name)

    def misfits(self, taught: Taught, head: Head, learnt: Head) -> set[str]:
        """The classes in which the head does not give what it was taught."""
        found: set[str] = set()
        if self.sample and self._kept:
            for digest in {noted["labels"] for noted in taught.values()}:
                names = misfits(head, learnt, self.sample, file_of_labels(self._kept, digest), self.labels)
                found.update(name for name in names if taught.get(name, {}).get("labels") == digest)
        return found

    def unrepeatable(self, taught: Taught) -> list[str]:
        """The classes whose kept labels are damaged, or are mostly of other items than this round's."""
        digests = {noted["labels"] for noted in taught.values()}
        shards = {of: self.labels.shards_in(file_of_labels(self._kept, of)) for of in digests if self._kept}

        def wanted(name: str) -> float:
            before = _strength_of(taught, name)
            return _LEAST_SHARE_OF_SHARDS * min(before.shards if before else 1, len(self.labels.shards))

        places = ((c, name) for c, name in enumerate(self._classes) if name in taught)
        return [name for c, name in places if shards[taught[name]["labels"]][c] < wanted(name)]

    def _standing(self, taught: Taught, name: str) -> Strength | None:
        before = _strength_of(taught, name)
        return before.after_withdrawals(self._withdrawn[name]) if before else None

    def notes(
        self,
        before: Mapping[str, Any],
        taken: NDArray[np.bool_],
        used: NDArray[np.bool_],
        proven: NDArray[np.bool_] | None = None,
    ) -> dict[str, Any]:
        """What a file notes of its labels once it has `taken` classes from this round, which `used` them or not.

        Nothing speaks against labels that have been `proven` better than the last ones.
        """
        # A restore may have undone a class.
        taught = {name: noted for name, noted in before.get("taught", {}).items() if name in self._classes}
        digest = self.labels.digest
        proven = np.zeros_like(taken) if proven is None else proven
        for name, is_taken, is_used, is_proven in zip(self._classes, taken, used, proven, strict=True):
            if is_taken and is_used:
                doubts = {} if is_proven else self._doubts(taught, name)
                taught[name] = {"labels": digest, "strength": self._strength_after(taught, name), **doubts}
            elif is_taken:
                taught.pop(name, None)
        versions = {**before.get("versions", {}), digest: {str(s): n for s, n in self.labels.versions.items()}}
        origins = {**before.get("origins", {}), digest: self.labels.origin}
        named = [of[key] for of in taught.values() for key in ("labels", "disputed") if key in of]
        return {
            "taught": taught,
            "versions": {digest: versions.get(digest) for digest in named},
            "origins": {digest: origins.get(digest) for digest in named},
        }

    def _doubts(self, taught: Taught, name: str) -> dict[str, Any]:
        """What speaks against these labels, for a class that takes them. It lasts for as long as they stay alike."""
        noted, before, now = taught.get(name, {}), self._standing(taught, name), self._of(taught, name)
        if not before or not now.strength or before.may_be_a_liars(now):
            return {}
        changed_at = noted["changed_at"] if _is_on_probation(noted) else None
        disputed = changed_at and noted.get("disputed")
        if not disputed and now.contradicts and before.could_replace(now.strength):
            disputed, changed_at = noted["labels"], time.time()
        sharpest, since = noted.get("sharper", (before.spread, time.time()))
        if before.is_sharper(now.strength):
            sharpest, since = max(sharpest or 0, before.spread or 0), time.time()
        is_flatter = replace(before, spread=sharpest).is_sharper(now.strength) and abs(time.time() - since) < _WARNED_S
        doubts = {
            "disputed": not now.is_seconded and disputed,
            "sharper": is_flatter and [sharpest, since],
            "changed_at": time.time() if now.strength.is_sharper(before) else changed_at,
        }
        return {key: doubt for key, doubt in doubts.items() if doubt}

    def _strength_after(self, taught: Taught, name: str) -> dict[str, Any] | None:
        now, before = self._strengths.get(name), self._standing(taught, name)
        # Weaker labels are taken only where the earlier ones have been found wanting, so those no longer set the mark.
        if (
            now
            and before
            and not now.shortfall(before, self._shards_wanted)
            and not before.may_be_a_liars(self._of(taught, name))
        ):
            if now.spread and not self._of(taught, name).may_be_mended:
                now = replace(now, spread=max(now.spread, (before.spread or 0) / now.growth(before)))
            now = now.or_stronger(before, self._shards_wanted)
        if now and before and tuple(now.withdrawn[:2]) == (before.withdrawn[0], None):
            now = replace(now, withdrawn=before.withdrawn)  # an unknown never overwrites a measurement
        strength = now or (before and _strength_of(taught, name))
        return asdict(strength) if strength else None


def _is_on_probation(noted: Mapping[str, Any]) -> bool:
    return "changed_at" in noted and abs(time.time() - noted["changed_at"]) < _PROBATION_S


def _strength_of(taught: Taught, name: str) -> Strength | None:
    noted = taught.get(name, {}).get("strength")
    return Strength(**noted) if noted else None
