"""Whether a round of learning replaces the exported triage model.

The exported head, `triage`, was fitted to all the cases, so no case can test it fairly. It is judged by its twin,
`kept`, which was fitted in the same way without the held-out cases. The twin speaks for the file only while the file
gives what `triage` gives, and only if it never saw a case that is held out now.

Otherwise the twin's last recorded loss stands, unless the file itself does worse than that on the held-out cases. The
file may have seen those cases, but that can only flatter it.

A file that cannot be loaded or run may be damaged, or memory may be short for a moment. Neither is a reason to take a
worse model or to lose a class. Its heads are then judged in its place, and it is written again. If it has none, the
round fails, unless the file's content shows that it is damaged.
"""

from __future__ import annotations

import os
from collections.abc import Mapping, Sequence
from itertools import compress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .._values import Doubles
from . import export
from .cases import Case
from .context import Context
from .head import Head, mean_loss
from .learner import HeldOut, Lesson
from .models import Network, fingerprint
from .problems import ProblemError
from .settings import LearnerSettings

_NAME_DIGITS = 12


def choose(
    context: Context,
    settings: LearnerSettings,
    backbone: Network,
    cases: Sequence[Case],
    lesson: Lesson,
    judge: HeldOut,
    heads: Mapping[str, Head],
    discredited: NDArray[np.bool_],
) -> tuple[dict[str, Head], dict[str, Any]]:
    """Exports the lesson if it is no worse. Returns the heads of the exported file, and what to record of it.

    What the file has learnt of a `discredited` class goes in any case, even if the whole file must go with it.
    """
    record, x, threads = context.record, context.exchange, context.top.threads
    paths = [case.path for case in cases if case.held_out]
    heads = {name: heads[name] for name in ("kept", "triage") if name in heads}
    old_logits: Doubles | None = None
    has_failed = False
    try:
        old = export.present(settings.export, backbone, x, threads)
        if not old or (heads and not old.gives(heads["triage"], paths, judge.features)):
            heads = {}
        if old and not heads:
            old_logits = old.logits(paths, context.on_progress)
    except export.OtherExchangeError:
        raise
    except ProblemError as error:
        has_failed = True
        if not heads and _is_as_it_was_left(context, settings.export):
            raise export.TrialError(
                f"The triage model {settings.export} cannot be compared with the new one just now, so it is left as "
                f"it was. If this goes on, free some memory, or delete that file to take the new one unjudged: {error}"
            ) from error
    old = None  # it is as large in memory as the backbone, and so is the trial of a new one
    if heads:
        old_logits = heads["triage"].logits(judge.features)
    is_retested = bool(heads) and not _has_seen_any(record.kept_saw, paths, settings.cases.parent)

    new_loss, marks = judge.loss(lesson.shared), record.lesson.get("kept")
    known = lesson.known
    old_known: NDArray[np.bool_] = np.zeros(len(known), bool)
    is_no_worse = True
    if old_logits is not None:
        # A softmax gives a number for every class, so only the record tells which ones such a model knows.
        recorded = np.isin(x.classes, record.lesson.get("known_classes", []))
        old_known = recorded if x.single_label else np.isfinite(old_logits[0])
        if is_retested:
            marks = judge.marks(heads["kept"])
            is_no_worse = new_loss <= marks["loss"]
        elif marks:
            is_no_worse = new_loss <= max(
                marks["loss"], mean_loss(old_logits, judge.labels, single_label=x.single_label)
            )

    # The only sites that know a class may be away, and their uploads expired. The model must not forget it meanwhile.
    lacking = old_known & ~known & ~discredited
    can_carry_over = bool(heads) and not x.single_label
    is_kept = is_no_worse and (can_carry_over or not lacking.any())
    # The held-out cases say nothing of a class that the site lacks, so they must not keep the model from learning it.
    unjudged = known & ~lesson.has_cases
    if x.single_label and heads and (unjudged & ~old_known).any() and not lacking.any():
        is_kept = is_kept or judge.is_about_as_right(
            *(h.logits(judge.features) for h in (lesson.shared, heads["kept"]))
        )
    renewed = unjudged | (old_known & discredited)
    is_forced = not is_kept and not can_carry_over and bool((old_known & discredited).any())
    if is_forced:
        is_kept, lacking = True, np.zeros_like(lacking)
    facts: dict[str, Any] = {
        "is_kept": is_kept,
        "is_retested": is_kept or is_retested,
        "is_no_worse": is_no_worse,
        "is_forced": is_forced,
        "lacking_classes": _names(x.classes, lacking),
        "renewed_classes": _names(x.classes, unjudged & (can_carry_over and not is_kept)),
        "frozen_classes": _names(x.classes, unjudged & old_known & (not can_carry_over and not is_kept)),
        "is_softmax": x.single_label,
    }
    learnt = {"kept": lesson.shared, "triage": lesson.triage}
    if is_kept:
        heads = _with_classes(learnt, heads, lacking) if lacking.any() else learnt
        export.write(settings.export, backbone, heads["triage"], x, threads, paths, judge.features)
        marks = judge.marks(heads["kept"])
        record.kept_saw = [_name(case.path, settings.cases.parent) for case in cases if not case.held_out]
        known = known | lacking
    elif can_carry_over and renewed.any():
        heads = _with_classes(heads, learnt, renewed)
        export.write(settings.export, backbone, heads["triage"], x, threads, paths, judge.features)
        known = np.where(renewed, known, old_known)
    else:
        if has_failed:
            export.write(settings.export, backbone, heads["triage"], x, threads, paths, judge.features)
        known = old_known
    facts["export_content"] = export.content_of(settings.export, x)
    unknown = _names(x.classes, ~known)
    return heads, {**facts, "kept": marks, "known_classes": _names(x.classes, known), "unknown_classes": unknown}


def export_stamp(file: Path) -> list[int]:
    """If something else writes the exported file, a round of learning tries it at once."""
    status = file.stat()
    return [status.st_size, status.st_mtime_ns]


def _is_as_it_was_left(context: Context, file: Path) -> bool:
    """Earlier releases noted only the stamp."""
    lesson = context.record.lesson
    if "export_content" not in lesson:
        return lesson.get("export") == export_stamp(file)
    try:
        return bool(lesson["export_content"] == export.content_of(file, context.exchange))
    except OSError:
        return True  # that may pass, too


def _with_classes(heads: Mapping[str, Head], others: Mapping[str, Head], taken: NDArray[np.bool_]) -> dict[str, Head]:
    """The twin changes with the exported head, since the site may yet get cases by which to judge these classes."""
    return {name: Head(np.where(taken, others[name].weights, head.weights)) for name, head in heads.items()}


def _names(classes: Sequence[str], chosen: NDArray[np.bool_]) -> list[str]:
    return list(compress(classes, chosen))


def _name(path: Path, folder: Path) -> str:
    """The whole path counts, since the files of different patients may have one name."""
    return fingerprint("path", os.path.relpath(path, folder))[:_NAME_DIGITS]


def _has_seen_any(saw: list[str], paths: Sequence[Path], folder: Path) -> bool:
    """Earlier releases noted only the last part of each path."""
    names = (name for path in paths for name in (_name(path, folder), fingerprint(path.name)[:_NAME_DIGITS]))
    return not set(saw).isdisjoint(names)
