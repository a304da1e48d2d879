"""Whether a round of learning replaces the exported triage model.

The exported head, `triage`, was fitted to all the cases, so no case can test it fairly. It is judged by its twin,
`kept`, which was fitted in the same way without the held-out cases. The twin speaks for the file only while the file
gives what `triage` gives, and only if it never saw a case that is held out now.

Otherwise the twin's last recorded loss stands, unless the file itself does worse than that on the held-out cases. The
file may have seen those cases, but that can only flatter it.

The file carries both heads and what is known of them, so that neither a crash nor a lost record can part them.

A file that cannot be loaded or run may be damaged, or memory may be short for a moment. Neither is a reason to take a
worse model or to lose a class. Its heads are then judged in its place, and it is written again. If it has none, the
round fails, unless the file's content shows that it is damaged.
"""

from __future__ import annotations

import base64
import io
import logging
import os
from collections.abc import Callable, Mapping, Sequence
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._values import Doubles, Floats
from . import export
from .cases import Case
from .context import Context
from .depth import SliverError
from .earlier import EarlierModels
from .head import Head, mean_loss
from .holds import Holds, lost_teachers
from .labels import RoundLabels
from .learner import HeldOut, Lesson, load_heads, pack_heads
from .models import Network, fingerprint
from .problems import ProblemError
from .settings import LearnerSettings
from .strength import Teaching

log = logging.getLogger("logitx")

NAME_DIGITS = 12
_NEARLY_NONE = 0.1
_ABOUT_AS_MANY = 0.75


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
    choose: Callable[[Exported], Choice],
) -> tuple[dict[str, Head], dict[str, Any]]:
    """Installs what `choose` makes of the triage model, unless that is to be left alone. Both are tried on `paths`."""
    record, x, models = context.record, context.exchange, EarlierModels(context.settings, settings)
    left_alone = {"is_rolled_back": True, "withdrawals": record.labels_withdrawals}
    with models.locked():
        try:
            old = examine(context, settings, backbone, saved_heads(context, backbone), paths, features)
            if old.logits is not None and not old.has_failed:
                models.keep_present(is_tried=True)
            if models.is_held():
                if (held := models.history()[:1]) and models.present() is None:
                    models.go_back_to(held[0], x)  # the disk has damaged it
                return {}, left_alone
            digest = export.digest_of(settings.export) if old.notes else None
            if record.lesson.get("is_rolled_back") or (digest and digest != record.lesson.get("export_digest", digest)):
                for fact in ("kept", "withdrawals", "taught", "versions"):  # the file's own notes are to be believed
                    record.lesson.pop(fact, None)
            heads, notes, facts = choose(old)
            if notes is not None:
                head, threads = heads["triage"], context.top.threads
                models.install(
                    export.joined(backbone, head, x, notes | {"heads": packed(heads, heads_key(context, backbone))}),
                    lambda new: export.try_new(new, settings.export, backbone, head, x, threads, paths, features),
                    labels,
                )
        except export.UndoneClassesError as error:
            context.complain(str(error))
            return {}, left_alone
        finally:
            models.tidy()
            if models.lacked_room:
                context.warn(f"The disk is nearly full, so earlier triage models have gone from {models.folder}.")
        facts["export_content"] = export.content_of(settings.export, x)
        if present := models.present():
            facts |= {"weights": present.weights, "export_digest": present.digest}
    warn_of_withdrawal(context, settings.export, facts)
    for name, why in facts["held_back"].items():
        log.info("%s: the triage model keeps what stronger labels taught of %s: %s", x.name, name, why)
    return heads, facts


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
    context: Context,
    settings: LearnerSettings,
    cases: Sequence[Case],
    lesson: Lesson,
    judge: HeldOut,
    teaching: Teaching,
    old: Exported,
) -> Choice:
    """Takes the lesson if it is no worse than the old model.

    What the consensus taught the file of a class goes once its teachers are discredited, even if the whole file must go
    with it. Nothing else would drive a lie out of it. Otherwise weaker labels do not replace what stronger ones taught.
    """
    record, x = context.record, context.exchange
    assert settings.cases
    heads, notes, old_logits, has_failed = old
    is_retested = bool(heads) and not _may_have_seen_held_out(set(record.kept_saw), cases, settings.cases.parent)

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
    lacking = (old_known & ~lesson.known | unrenewed | weaker & ~proven) & ~dropped
    can_carry_over = bool(heads) and not x.single_label
    learnt = {"kept": lesson.twin, "triage": lesson.triage}
    new_loss = judge.loss(with_classes(learnt, heads, lacking)["kept"] if can_carry_over else lesson.twin)
    marks = record.lesson.get("kept") or notes.get("kept")
    is_no_worse = True
    if is_retested:
        marks = judge.marks(heads["kept"])
        is_no_worse = new_loss <= marks["loss"]
        # A head that had little of the consensus may have been lucky with so few cases.
        if lesson.is_trusted and notes.get("worth", 0) < lesson.worth:
            is_no_worse = is_no_worse or judge.marks(lesson.twin)["auroc"] >= marks["auroc"]
    elif old_logits is not None:
        file_loss = mean_loss(old_logits, judge.labels, single_label=x.single_label)
        is_no_worse = new_loss <= max(marks["loss"] if marks else 0, file_loss)
    is_kept = is_no_worse and (can_carry_over or not lacking.any())
    # The held-out cases say nothing of a class that they lack, so they must not keep the model from learning it.
    if x.single_label and heads and (lesson.borrowed & ~old_borrowed).any() and not lacking.any():
        is_kept = is_kept or judge.is_about_as_right(*(h.logits(judge.features) for h in (lesson.twin, heads["kept"])))
    is_forced = not is_kept and not can_carry_over and bool(discredited.any())
    if is_forced:
        is_kept, lacking = True, np.zeros_like(lacking)
        context.warn(f"A worse model replaces {settings.export}, since that may have learnt from a withdrawn site.")

    taken = ~lacking if is_kept else (lesson.borrowed & ~lacking | dropped) & can_carry_over
    heads = learnt if taken.all() else with_classes(heads, learnt, taken)
    known = np.where(taken, lesson.known, old_known)
    notes = {
        "kept": judge.marks(heads["kept"]) if is_kept else marks,
        "worth": lesson.worth if is_kept else notes.get("worth", 0),
        "known_classes": _names(x.classes, known),
        "borrowed_classes": _names(x.classes, np.where(taken, lesson.borrowed, old_borrowed)),
        "case_classes": _names(x.classes, known & np.where(taken, lesson.has_cases, from_cases(stated, x.classes))),
        "withdrawals": holds.marks,
        **teaching.notes(labels_before, taken, lesson.from_consensus),
    }
    renewed = taken & lesson.borrowed
    labelled = teaching.labels.labelled.any(axis=0)  # a class with no labels has nothing to hold back
    facts = {
        **notes,
        **holds.facts(taken, renewed),
        "is_kept": is_kept,
        "is_retested": is_kept or is_retested,
        "is_no_worse": is_no_worse,
        "is_forced": is_forced,
        "is_softmax": x.single_label,
        "lacking_classes": _names(x.classes, lacking),
        "held_back": {name: holds.reasons[name] for name in _names(x.classes, weaker & lacking & labelled)},
        "renewed_classes": _names(x.classes, lesson.borrowed & taken & (can_carry_over and not is_kept)),
        "frozen_classes": _names(x.classes, lesson.borrowed & old_known & (not can_carry_over and not is_kept)),
        "unknown_classes": _names(x.classes, ~known),
        "untested_classes": _names(x.classes, known & ~lesson.judged),
        "dropped_classes": _names(x.classes, taken & holds.discredited),
    }
    return Choice(heads, notes if is_kept or taken.any() or has_failed else None, facts)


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
    """Whether a site has been withdrawn, since the last round, that may have taught the model a class."""
    facts, classes = context.record.lesson, context.exchange.classes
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
    """Those of the last round, which may have been before classes were appended."""
    x = context.exchange
    for own in (x.classes[:count] for count in (len(x.classes), *x.earlier_class_counts)):
        if heads := load_heads(context.settings.state / "heads.npz", fingerprint(backbone.identity, own)):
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


def case_name(path: Path, folder: Path) -> str:
    """The whole path counts, since the files of different patients may have one name."""
    return fingerprint("path", os.path.relpath(path, folder))[:NAME_DIGITS]


def _may_have_seen_held_out(saw: set[str], cases: Sequence[Case], folder: Path) -> bool:
    """If about as many cases have nearly all other names, they may have been saved again, and so divided afresh."""
    held_out, others = ({case_name(c.path, folder) for c in cases if c.held_out == side} for side in (True, False))
    is_renamed = len(saw & others) < _NEARLY_NONE * len(saw) and len(others) >= _ABOUT_AS_MANY * len(saw)
    return is_renamed or not saw.isdisjoint(held_out)
