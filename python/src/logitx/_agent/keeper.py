"""Whether a round of learning replaces the exported triage model.

The guard chooses first, by who stands behind the labels and by the held-out cases. Then a contest on the validation set
may overrule it: see `contest`.

The exported head, `triage`, was fitted to all the cases, so no case can test it fairly. It is judged by its twin,
`kept`, which was fitted in the same way without the cases that were held out then. The twin speaks for the file only
while the file gives what `triage` gives.

Cases may since have been renamed or divided afresh, so the twin may have seen those that are held out now. That can
only flatter it. So the file notes the twin's loss in its own round. If the present cases give another, the new head is
turned down only if it is clearly worse than both.

The file carries both heads and what is known of them, so that neither a crash nor a lost record can part them.

A file that cannot be loaded or run may be damaged, or memory may be short for a moment. Neither is a reason to take a
worse model or to lose a class. Its heads are then judged in its place, and it is written again. If it has none, the
round fails, unless the file's content shows that it is damaged.
"""

from __future__ import annotations

import base64
import io
import logging
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._release import __version__
from .._values import Doubles, Floats
from . import export, gate
from .contest import CASES, EXPORTED, LEARNER, Classes, Contest, Terms
from .context import Context
from .depth import SliverError
from .earlier import EarlierModels
from .head import Head
from .history import MADE
from .holds import Holds, lost_teachers
from .labels import RoundLabels
from .learner import HeldOut, Lesson, load_heads, pack_heads
from .models import Network, fingerprint
from .problems import ProblemError
from .settings import LearnerSettings
from .strength import Teaching, suspect_classes

log = logging.getLogger("logitx")

UNDONE = "undone_classes"
"""A fact of a round that left the file alone for that reason, with its sentence."""
_ABOUT_AS_MANY = 2 / 3
_ROUNDING = 1e-6
_NOTED = "kept", "losses", "most_cases", "taught_items", "withdrawals", "taught", "versions", "origins"
"""The facts of a lesson that stand in for the notes of a damaged file."""


class Exported(NamedTuple):
    heads: Mapping[str, Head]
    notes: dict[str, Any]
    logits: Doubles | None
    """It is None if there is no model to keep."""
    has_failed: bool


class Choice(NamedTuple):
    heads: dict[str, Head]
    """Those that the exported file is to have."""
    notes: dict[str, Any] | None
    """It is None if the file stays as it is."""
    facts: dict[str, Any]
    """What to record of it."""


def replace_export(
    context: Context,
    settings: LearnerSettings,
    backbone: Network,
    labels: RoundLabels,
    paths: Sequence[Path],
    features: Floats,
    choose: Callable[[Exported, Contest], Choice],
    cases_digest: str | None = None,
    typical: Floats | None = None,
) -> tuple[dict[str, Head], dict[str, Any]]:
    """Installs what `choose` makes of the triage model, unless that is to be left alone. Both are tried on `paths`.

    If those are only stand-ins, `typical` has the features of real items.
    """
    record, x, models = context.record, context.exchange, EarlierModels(context.settings, settings)
    left_alone = {"is_rolled_back": True, "withdrawals": record.labels_withdrawals}
    saved = saved_heads(context, backbone)
    contest = Contest(context.referee(), saved, features if typical is None else typical, single_label=x.single_label)
    with models.locked():
        try:
            old = examine(context, settings, backbone, saved, paths, features)
            if old.logits is not None and not old.has_failed:
                models.keep_present(is_tried=True)
            if models.is_held():
                if (held := models.history()[:1]) and models.present() is None:
                    models.go_back_to(held[0], x)  # the disk has damaged it
                return {}, left_alone
            digest = export.digest_of(settings.export) if old.notes else None
            if record.lesson.get("is_rolled_back") or (digest and digest != record.lesson.get("export_digest", digest)):
                for fact in _NOTED:  # the file's own notes are to be believed
                    record.lesson.pop(fact, None)
            heads, notes, facts = choose(old, contest)
            if notes is not None:
                head, threads = heads["triage"], context.top.threads
                made = _made(x.classes, backbone, old, head, cases_digest)
                notes = notes | {"heads": packed(heads, heads_key(context, backbone)), MADE: made}

                def trial(new: Path) -> None:
                    export.try_new(new, settings.export, backbone, head, x, threads, paths, features)
                    gate.admit(context, models, new)

                models.install(export.joined(backbone, head, x, notes, paths), trial, labels)
        except gate.NoFlagsError:
            return {}, left_alone | {
                "awaits_flags": record.why_unscored or "it was not scored",
                "taught": old.notes.get("taught", {}),
            }
        except export.UndoneClassesError as error:
            context.complain(str(error))
            return {}, left_alone | {UNDONE: str(error)}
        finally:
            models.tidy()
            if models.lacked_room:
                context.warn(f"The disk is nearly full, so earlier triage models have gone from {models.folder}.")
        facts["export_content"] = export.content_of(settings.export, x)
        if present := models.present():
            facts |= {"weights": present.weights, "export_digest": present.digest}
    if facts.get("is_forced"):
        context.warn(f"A worse model replaces {settings.export}, since that may have learnt from a withdrawn site.")
    warn_of_withdrawal(context, settings.export, facts)
    for name, why in facts["held_back"].items():
        log.info("%s: the triage model keeps what stronger labels taught of %s: %s", x.name, name, why)
    return heads | contest.to_save, facts | {"why_no_contest": contest.why_unanswered, "counts": record.labels_counts}


def _made(
    classes: Sequence[str], backbone: Network, old: Exported, head: Head, cases_digest: str | None
) -> dict[str, Any]:
    """A class that stays as it was is still from the table that taught it then."""
    before, tables = old.heads.get("triage"), old.notes.get(MADE, {}).get("cases", {})
    cases = {
        name: tables.get(name) if before and np.array_equal(before.weights[:, c], head.weights[:, c]) else cases_digest
        for c, name in enumerate(classes)
        if np.isfinite(head.weights[-1, c])
    }
    return {"release": __version__, "backbone": backbone.files_digest, "cases": {k: v for k, v in cases.items() if v}}


def examine(
    context: Context,
    settings: LearnerSettings,
    backbone: Network,
    heads: Mapping[str, Head],
    paths: Sequence[Path],
    features: Floats,
) -> Exported:
    """Tries the exported file on items that have these features. The last round's `heads` stand in if it is damaged."""
    x, threads = context.exchange, context.top.threads
    heads = {name: heads[name] for name in ("kept", "triage") if name in heads}
    old_logits: Doubles | None = None
    notes = {}
    has_failed = False
    old = None
    try:
        old = export.present(settings.export, backbone, x, threads)
        notes = old.notes if old else {}
        own_heads = noted_heads(context, backbone, old) if old else {}
        heads = own_heads or heads
        if not old or (heads and not old.gives(heads["triage"], paths, features)):
            heads, has_failed = own_heads, bool(own_heads)  # one that does not give its own heads is damaged
        if old and not heads:
            old_logits = old.logits(paths, context.on_progress)
    except export.ForeignFileError:
        raise
    except ProblemError as error:
        has_failed = True
        # It may be from before `bits` or `leads` was set, and is then of no use.
        misreads = isinstance(error.__cause__, SliverError) or bool(old and old.is_outdated_for(paths, backbone))
        if not heads and not misreads and _is_as_it_was_left(context, settings.export):
            raise export.TrialError(
                f"The triage model {settings.export} cannot be compared with the new one just now, so it is left as "
                f"it was. If this goes on, free some memory, or delete that file to take the new one unjudged: {error}"
            ) from error
        if heads and not notes:  # it may be too damaged to run, and still say who taught it
            notes = export.notes_of(settings.export) or {}
    if heads:
        old_logits = heads["triage"].logits(features)
    return Exported(heads, notes, old_logits, has_failed)


def choose(
    context: Context, lesson: Lesson, judge: HeldOut, teaching: Teaching, old: Exported, contest: Contest
) -> Choice:
    """The guard takes the lesson if it is no worse than the old model. The contest then has the last word.

    What the consensus taught the file of a class goes once its teachers are discredited, even if the whole file must go
    with it. Nothing else would drive a lie out of it. Otherwise weaker labels do not replace what stronger ones taught.
    """
    record, x = context.record, context.exchange
    heads, notes, old_logits, has_failed = old

    stated = {**record.lesson, **notes}  # a damaged file may give no notes
    old_known: NDArray[np.bool_] = np.zeros(len(x.classes), bool)
    if old_logits is not None:
        # A softmax gives a number for every class, also for those that it does not know.
        recorded = np.isin(x.classes, stated.get("known_classes", []))
        old_known = recorded if x.single_label else np.isfinite(old_logits[0])
    old_borrowed = old_known & are_borrowed(stated, x.classes)
    labels_before = stated if old_logits is not None else {}
    noted_marks = record.lesson.get("withdrawals", notes.get("withdrawals", {}))
    unjudged = old_borrowed | old_known & ~lesson.has_cases
    before = {**labels_before, "withdrawals": noted_marks}
    holds = Holds(context, teaching, before, unjudged, heads.get("triage"), lesson.triage)
    weaker = old_known & holds.held
    # Even a minority's withdrawal renews a class that no case can test, if the new labels are about as strong.
    discredited = holds.discredited | holds.orphaned & unjudged & ~weaker
    # A few cases would now and then prefer the weaker head by luck, so they must show a clear gain.
    proven = weaker & lesson.judged
    if heads:
        proven = judge.surely_better_classes(lesson.twin, heads["kept"], proven)

    # The only sites that know a class may be away, and their uploads expired. The model must not forget it meanwhile,
    # nor exchange it for what the site's first few cases teach, unless that is better.
    unrenewed = old_borrowed & ~lesson.borrowed & ~lesson.judged
    dropped = discredited | unrenewed & ~lesson.trial.passed_by(heads["kept"]) if heads else discredited
    forgotten = (old_known & ~lesson.known | unrenewed) & ~dropped
    lacking = forgotten | weaker & ~proven & ~dropped
    can_carry_over = bool(heads) and not x.single_label
    learnt = {"kept": lesson.twin, "triage": lesson.triage}
    twin = with_classes(learnt, heads, lacking)["kept"] if can_carry_over else lesson.twin
    earlier = _Earlier(old, labels_before, judge, x.classes)
    is_no_worse = earlier.gives_way_to(twin, lesson, len(teaching.labels))
    is_kept = is_no_worse and (can_carry_over or not lacking.any())
    # The held-out cases say nothing of a class that they lack, so they must not keep the model from learning it.
    if x.single_label and heads and (lesson.borrowed & ~old_borrowed).any() and not lacking.any():
        is_kept = is_kept or judge.is_about_as_right(*(h.logits(judge.features) for h in (lesson.twin, heads["kept"])))
    is_forced = not is_kept and not can_carry_over and bool(discredited.any())
    if is_forced:
        is_kept, lacking = True, np.zeros_like(lacking)

    outdone = earlier.outdone_by_fewer_cases(lesson) & ~lacking & (can_carry_over and not is_kept)
    taken = ~lacking if is_kept else (lesson.borrowed & ~lacking | dropped | outdone) & can_carry_over
    # What many of the site's cases taught is not given up for the validation set, whose patients may be unlike them.
    has_lost_rows = can_carry_over and not is_kept and earlier.has_had_more_cases(lesson)
    spared = from_cases(stated, x.classes) & ~outdone & ~dropped & has_lost_rows
    taken &= ~spared
    may_stay = ~taken | ~dropped & ~holds.tainted & (old_known | ~lesson.known)
    may_come = taken | bool(heads) & ~(forgotten & x.single_label)  # a model with an earlier backbone cannot compete
    may_come &= ~spared
    rivals = {LEARNER: learnt, CASES: lesson.from_cases, EXPORTED: heads}
    rivals = {k: of for k, of in rivals.items() if of and not (k == CASES and x.single_label)}
    allowed = _not_struck_out(rivals, {LEARNER: may_come, CASES: may_come, EXPORTED: may_stay}, lesson, judge)
    entered = {k: of["triage"] for k, of in rivals.items()}
    winners, is_named = contest.decide(entered, allowed, taken, Terms(lesson.has_cases, weaker & ~taken))
    is_overruled = bool((taken != (winners != EXPORTED)).any())
    taken, learners = winners != EXPORTED, winners == LEARNER
    won = is_named & ~taken & old_known
    lacking &= ~taken
    if is_overruled:
        is_kept = bool(taken.any() and (is_kept or (taken | lacking | won | ~lesson.known).all()))

    learnt = with_classes(learnt, lesson.from_cases, winners == CASES)
    heads = learnt if taken.all() else with_classes(heads, learnt, taken)
    known = np.where(taken, lesson.known, old_known)
    is_retested = earlier.is_retested(~taken)
    notes = {
        "kept": judge.marks(heads["kept"]) if is_retested else labels_before.get("kept"),
        "worth": lesson.worth if is_kept else notes.get("worth", 0),
        "known_classes": _names(x.classes, known),
        "borrowed_classes": _names(x.classes, np.where(taken, learners & lesson.borrowed, old_borrowed)),
        "case_classes": _names(x.classes, known & np.where(taken, lesson.has_cases, from_cases(stated, x.classes))),
        "withdrawals": holds.marks,
        **earlier.notes(heads.get("kept"), taken, lesson, len(teaching.labels)),
        **teaching.notes(labels_before, taken, learners & lesson.from_consensus, is_named & allowed[EXPORTED]),
    }
    renewed = learners & lesson.borrowed
    labelled = teaching.labels.labelled.any(axis=0)  # a class with no labels has nothing to hold back
    facts = {
        **notes,
        **holds.facts(taken, renewed),
        "is_kept": is_kept,
        "is_retested": is_retested,
        "is_no_worse": is_no_worse,
        "has_fewer_cases": earlier.has_had_more_cases(lesson),
        "is_forced": is_forced,
        "is_softmax": x.single_label,
        "lacking_classes": _names(x.classes, lacking),
        "held_back": {name: holds.reasons[name] for name in _names(x.classes, weaker & lacking & labelled)},
        "renewed_classes": _names(x.classes, renewed & ~is_named & (can_carry_over and not is_kept)),
        "frozen_classes": _names(x.classes, lesson.borrowed & old_known & ~won & (not can_carry_over and not is_kept)),
        "new_winners": _names(x.classes, (is_named | outdone) & taken),
        "old_winners": _names(x.classes, won),
        "unknown_classes": _names(x.classes, ~known),
        "untested_classes": _names(x.classes, known & ~lesson.judged),
        "dropped_classes": _names(x.classes, taken & holds.discredited),
    }
    return Choice(heads, notes if is_kept or taken.any() or has_failed else None, facts)


def _not_struck_out(
    rivals: Mapping[int, Mapping[str, Head]], allowed: Mapping[int, Classes], lesson: Lesson, judge: HeldOut
) -> dict[int, Classes]:
    """Takes each head out of the classes in which a new one is surely better on the held-out cases.

    The site's patients may be unlike the validation set's. The exported head strikes out none, since it may have seen
    those cases.
    """
    asked = np.full(len(lesson.judged), lesson.judged.any()) if judge.single_label else lesson.judged
    left = dict(allowed)
    for k, heads in rivals.items():
        for new in rivals.keys() - {k, EXPORTED}:
            left[k] = left[k] & ~judge.surely_better_classes(rivals[new]["kept"], heads["kept"], asked)
    return left


class _Earlier:
    """What the held-out cases show of the exported model."""

    def __init__(self, old: Exported, notes: Mapping[str, Any], judge: HeldOut, classes: Sequence[str]) -> None:
        self._notes, self._judge, self._classes, self._twin = notes, judge, classes, old.heads.get("kept")
        self._exists = old.logits is not None
        logits = self._twin.logits(judge.features) if self._twin else old.logits
        self._present = np.zeros(len(classes)) if logits is None else judge.class_losses(logits)
        self._losses: dict[str, float] = dict(notes.get("losses", {}))
        """For each class, the twin's loss in its own round."""
        if "losses" not in notes and notes.get("kept") and self._present.any():  # releases up to 0.3 noted only the sum
            self._note(self._present * notes["kept"]["loss"] / self._present.sum(), judge.tested)
        recorded = [self._losses.get(name, loss) for name, loss in zip(classes, self._present, strict=True)]
        self._recorded = np.where(judge.tested, recorded, 0)

    def _note(self, losses: Doubles, classes: NDArray[np.bool_]) -> None:
        self._losses |= dict(compress(zip(self._classes, losses.tolist(), strict=True), classes))

    def is_retested(self, classes: NDArray[np.bool_]) -> bool:
        """Whether the twin has the losses of its own round in these classes. Only the same cases would give those."""
        is_same = np.abs(self._present - self._recorded) <= _ROUNDING
        return not classes.any() or bool(self._twin and is_same[classes].all())

    def has_had_more_cases(self, lesson: Lesson) -> bool:
        return bool(self._twin and lesson.cases < _ABOUT_AS_MANY * self._notes.get("most_cases", 0))

    def outdone_by_fewer_cases(self, lesson: Lesson) -> NDArray[np.bool_]:
        """If the table has lost many of its rows, the few that are left would often prefer the new head by luck."""
        if self._twin and self.has_had_more_cases(lesson):
            return self._judge.surely_better_classes(lesson.twin, self._twin, lesson.judged)
        return np.zeros_like(lesson.judged)

    def gives_way_to(self, twin: Head, lesson: Lesson, items: int) -> bool:
        """`items` is how many labelled ones the lesson has had."""
        judge = self._judge
        if not self._exists:
            return True
        is_no_worse = bool(judge.loss(twin) <= max(self._recorded.sum(), self._present.sum()) + _ROUNDING)
        if self._twin is None:
            return is_no_worse
        if self.has_had_more_cases(lesson):
            return bool(self.outdone_by_fewer_cases(lesson)[lesson.judged | ~lesson.judged.any()].all())
        if not self.is_retested(judge.tested):  # either loss may be low by luck, so the new head must be clearly worse
            is_no_worse = judge.loss(twin) <= float(self._recorded.sum()) + judge.error_of_loss(twin)
            is_no_worse = is_no_worse or not judge.is_surely_better(self._twin, twin)
        # A head that had little of the consensus may have been lucky with so few cases.
        if 0 < 2 * self._notes.get("taught_items", 0) <= items:
            is_no_worse = is_no_worse or not judge.is_surely_better(self._twin, twin)
        if lesson.is_trusted and self._notes.get("worth", 0) < lesson.worth:
            is_no_worse = is_no_worse or judge.marks(lesson.twin)["auroc"] >= judge.marks(self._twin)["auroc"]
        return is_no_worse

    def notes(self, twin: Head | None, taken: NDArray[np.bool_], lesson: Lesson, items: int) -> dict[str, Any]:
        """What the file notes once it has `taken` classes from the lesson, and so has this twin."""
        judge = self._judge
        for name in _names(self._classes, taken):
            self._losses.pop(name, None)
        if twin:
            self._note(judge.class_losses(twin.logits(judge.features)), taken & judge.tested)
        most_cases, taught_items = (self._notes.get(name, 0) for name in ("most_cases", "taught_items"))
        if (taken | ~lesson.judged).all() and (taken & lesson.has_cases).any():
            most_cases = lesson.cases if self.has_had_more_cases(lesson) else most_cases
            taught_items = items
        return {"losses": self._losses, "most_cases": max(most_cases, lesson.cases), "taught_items": taught_items}


def warn_of_withdrawal(context: Context, file: Path, facts: Mapping[str, Any]) -> None:
    """Is called once the model has been renewed."""
    relearnt = [name for name in facts["dropped_classes"] if name in facts["taught"]]
    untaught = [name for name in facts["dropped_classes"] if name not in facts["known_classes"]]
    if relearnt:
        context.warn(
            f"A site that taught {', '.join(relearnt)} was withdrawn or muted, so {file} has that from the others now."
        )
    if untaught:
        context.warn(f"A site that taught {', '.join(untaught)} was withdrawn or muted, and no other teaches that now.")


def from_cases(facts: Mapping[str, Any], classes: Sequence[str]) -> NDArray[np.bool_]:
    """The classes that the site's own cases helped to teach. Files of 14aac4f5 do not list them."""
    if "case_classes" in facts:
        return np.isin(classes, facts["case_classes"])
    has_cases = np.isin(classes, list(compress(classes, facts.get("positives", ()))))
    return np.isin(classes, facts.get("known_classes", [])) & (has_cases | ~are_borrowed(facts, classes))


def are_borrowed(facts: Mapping[str, Any], classes: Sequence[str]) -> NDArray[np.bool_]:
    return np.isin(classes, facts.get("borrowed_classes", []))


def has_orphaned_class(context: Context) -> bool:
    """Whether a site has been withdrawn or muted, since the last round, that may have taught the model a class."""
    record, classes = context.record, context.exchange.classes
    facts = record.lesson
    if context.settings.learner and record.has_news_of_teachers() and suspect_classes(facts, record.struck_out):
        return True
    taught = are_borrowed(facts, classes) | np.isin(classes, [*without_cases(facts, classes), *facts.get("taught", ())])
    return bool((taught & lost_teachers(classes, facts.get("withdrawals", {}), context.withdrawals)).any())


def without_cases(facts: Mapping[str, Any], classes: Sequence[str]) -> list[str]:
    return [name for name, positives in zip(classes, facts.get("positives", ()), strict=False) if not positives]


def packed(heads: Mapping[str, Head], key: str) -> str:
    return base64.b64encode(pack_heads(key, heads)).decode()


def unpacked(text: str, key: str) -> dict[str, Head]:
    try:
        return load_heads(io.BytesIO(base64.b64decode(text)), key)
    except ValueError:
        return {}


def heads_key(context: Context, backbone: Network) -> str:
    return fingerprint(backbone.identity, context.exchange.classes)


def saved_heads(context: Context, backbone: Network) -> dict[str, Head]:
    """Those of the last round."""
    return _heads_of_any_time(context, backbone, partial(load_heads, context.settings.state / "heads.npz"))


def heads_in(context: Context, backbone: Network, notes: Mapping[str, Any] | None) -> dict[str, Head]:
    """Those of an exported file that has these notes, if it is for this backbone."""
    return _heads_of_any_time(context, backbone, partial(unpacked, (notes or {}).get("heads", "")))


def _heads_of_any_time(context: Context, backbone: Network, load: Callable[[str], dict[str, Head]]) -> dict[str, Head]:
    """They may be from before classes were appended. `load` takes a key."""
    x = context.exchange
    for own in (x.classes[:count] for count in (len(x.classes), *x.earlier_class_counts)):
        if heads := load(fingerprint(backbone.identity, own)):
            return _for_exchange(context, heads, own)
    return {}


def noted_heads(context: Context, backbone: Network, triage: export.Triage) -> dict[str, Head]:
    heads = unpacked(triage.notes.get("heads", ""), fingerprint(backbone.identity, triage.classes))
    return _for_exchange(context, heads, triage.classes)


def _for_exchange(context: Context, heads: Mapping[str, Head], own: Sequence[str]) -> dict[str, Head]:
    x = context.exchange
    return {name: head.for_classes(own, x.classes, single_label=x.single_label) for name, head in heads.items()}


def export_stamp(file: Path) -> list[int]:
    """If something else writes the exported file, a round of learning tries it at once."""
    status = file.stat()
    return [status.st_size, status.st_mtime_ns, status.st_ino, status.st_ctime_ns]


def _is_as_it_was_left(context: Context, file: Path) -> bool:
    try:
        return bool(context.record.lesson.get("export_content") == export.content_of(file, context.exchange))
    except OSError:
        return "export_content" in context.record.lesson  # that may pass, too


def with_classes(heads: Mapping[str, Head], others: Mapping[str, Head], taken: NDArray[np.bool_]) -> dict[str, Head]:
    """The twin changes with the exported head, since the site may yet get cases by which to judge these classes."""
    return {name: Head(np.where(taken, others[name].weights, head.weights)) for name, head in heads.items()}


def _names(classes: Sequence[str], chosen: NDArray[np.bool_]) -> list[str]:
    return list(compress(classes, chosen))
