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
from .learner import HeldOut, Lesson, load_heads, pack_heads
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
    key, notes = heads_key(context, backbone), {}
    has_failed = False
    try:
        old = export.present(settings.export, backbone, x, threads)
        notes = old.notes if old else {}
        heads = load_heads(io.BytesIO(base64.b64decode(notes.get("heads", ""))), key) or heads
        if not old or (heads and not old.gives(heads["triage"], paths, judge.features)):
            heads = {}
        if old and not heads:
            old_logits = old.logits(paths, context.on_progress)
    except export.ForeignFileError:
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

    new_loss, marks = judge.loss(lesson.twin), record.lesson.get("kept") or notes.get("kept")
    stated = {**record.lesson, **notes}  # the files of earlier releases have no notes
    old_known: NDArray[np.bool_] = np.zeros(len(x.classes), bool)
    is_no_worse = True
    if old_logits is not None:
        # A softmax gives a number for every class, also for those that it does not know.
        recorded = np.isin(x.classes, stated.get("known_classes", []))
        old_known = recorded if x.single_label else np.isfinite(old_logits[0])
        if is_retested:
            marks = judge.marks(heads["kept"])
            is_no_worse = new_loss <= marks["loss"]
        else:
            file_loss = mean_loss(old_logits, judge.labels, single_label=x.single_label)
            is_no_worse = new_loss <= max(marks["loss"] if marks else 0, file_loss)
    old_borrowed = old_known & np.isin(x.classes, stated.get("borrowed_classes", x.classes))
    discredited = old_known & discredited

    # The only sites that know a class may be away, and their uploads expired. The model must not forget it meanwhile,
    # nor exchange it for what the site's first few cases teach.
    lacking = (old_known & ~lesson.known | old_borrowed & ~lesson.borrowed & ~lesson.judged) & ~discredited
    can_carry_over = bool(heads) and not x.single_label
    is_kept = is_no_worse and (can_carry_over or not lacking.any())
    # The held-out cases say nothing of a class that they lack, so they must not keep the model from learning it.
    if x.single_label and heads and (lesson.borrowed & ~old_borrowed).any() and not lacking.any():
        is_kept = is_kept or judge.is_about_as_right(*(h.logits(judge.features) for h in (lesson.twin, heads["kept"])))
    is_forced = not is_kept and not can_carry_over and bool(discredited.any())
    if is_forced:
        is_kept, lacking = True, np.zeros_like(lacking)
        context.warn(f"A worse model replaces {settings.export}, since that may have learnt from a withdrawn site.")

    taken = ~lacking if is_kept else (lesson.borrowed | discredited) & can_carry_over
    learnt = {"kept": lesson.twin, "triage": lesson.triage}
    heads = learnt if taken.all() else _with_classes(heads, learnt, taken)
    known = np.where(taken, lesson.known, old_known)
    notes = {
        "kept": judge.marks(heads["kept"]) if is_kept else marks,
        "known_classes": _names(x.classes, known),
        "borrowed_classes": _names(x.classes, np.where(taken, lesson.borrowed, old_borrowed)),
    }
    if is_kept or taken.any() or has_failed:
        packed = {"heads": base64.b64encode(pack_heads(key, heads)).decode()}
        export.write(settings.export, backbone, heads["triage"], x, threads, paths, judge.features, notes | packed)
    if is_kept:
        record.kept_saw = [_name(case.path, settings.cases.parent) for case in cases if not case.held_out]
    return heads, {
        **notes,
        "is_kept": is_kept,
        "is_retested": is_kept or is_retested,
        "is_no_worse": is_no_worse,
        "is_forced": is_forced,
        "is_softmax": x.single_label,
        "lacking_classes": _names(x.classes, lacking),
        "renewed_classes": _names(x.classes, lesson.borrowed & (can_carry_over and not is_kept)),
        "frozen_classes": _names(x.classes, lesson.borrowed & old_known & (not can_carry_over and not is_kept)),
        "unknown_classes": _names(x.classes, ~known),
        "judged_classes": _names(x.classes, lesson.judged),
        "untested_classes": _names(x.classes, known & ~lesson.judged),
        "export_content": export.content_of(settings.export, x),
    }


def heads_key(context: Context, backbone: Network) -> str:
    return fingerprint(backbone.identity, context.exchange.classes)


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
