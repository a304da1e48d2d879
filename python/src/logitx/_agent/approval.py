"""With `approve = true`, the learner keeps its best model as a candidate, and only a person puts one in use.

The candidate is the learner's exported file, with all the guards and contests that such a file has.
"""

from __future__ import annotations

import argparse
import shutil
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from .. import _disk as disk
from .._reader import Reader
from . import export, history, thresholds
from .context import Context
from .earlier import EarlierModels, Entry
from .head import Head, mean_auroc
from .history import History
from .labels import file_of_labels
from .learner import HeldOut
from .problems import ProblemError
from .record import Record
from .settings import ExchangeSettings, LearnerSettings, Settings, chosen
from .strength import suspect_classes

SHORT_DIGEST = 12


def waiting(settings: ExchangeSettings) -> Entry | None:
    """The candidate, unless it is damaged or has the weights of the model in use."""
    if not settings.learner or not settings.learner.approved:
        return None
    candidate, in_use = (EarlierModels(settings, of).present() for of in (settings.learner, settings.learner.in_use))
    return (
        candidate if candidate and candidate.is_tried and not (in_use and in_use.weights == candidate.weights) else None
    )


def obey(top: Settings, arguments: argparse.Namespace, say: Callable[[str], None]) -> None:
    """It needs no connection, and the agent may be running."""
    approving = [x for x in top.exchanges if x.learner and x.learner.approved]
    if not approving:
        raise ProblemError(f"{top.file} does not have approve = true under [learn], so no model waits for approval.")
    x = chosen(top, arguments.exchange, approving)
    assert x.learner
    candidates, models = EarlierModels(x, x.learner), EarlierModels(x, x.learner.in_use)
    with models.locked(), Reader(x.credentials) as reader:
        candidate = waiting(x)
        if candidate is None and candidates.file.exists() and not candidates.present():
            raise ProblemError(f"{candidates.file} is damaged. Run `logitx-site run --once`, which mends it.")
        if candidate is None:
            raise ProblemError("No new model waits for approval.")
        if not candidate.digest.startswith(arguments.model or ""):
            raise ProblemError(
                f"The candidate is now {candidate.digest[:SHORT_DIGEST]}, so nothing was approved. `logitx-site card` "
                "describes it."
            )

        if (names := suspects(x.learner, Record.load(x.state))) and not arguments.model:
            raise ProblemError(
                f"{suspicion(names, 'the candidate')} So nothing was approved. To put it in use all the same, run: "
                f"logitx-site approve --model {candidate.digest[:SHORT_DIGEST]}"
            )

        def trial(copy: Path) -> None:
            is_whole = export.digest_of(copy) == candidate.digest
            if fault := export.fault_of(copy, reader.exchange) if is_whole else "is damaged":
                raise ProblemError(f"{candidates.file} {fault}, so nothing was approved.")
            _copy_labels(candidates.folder, models.folder, copy)

        export.refuse_foreign(models.file)
        models.keep_present(is_tried=False)
        models.install(candidates.file.read_bytes(), trial, occasion=history.by_user("approved", arguments.by))
        models.tidy()
    say(f"{models.file} is now the model {candidate.digest[:SHORT_DIGEST]}. Have your triage software load it again.")
    if names:
        say(suspicion(names, "that model"))
    if Record.load(x.state).sensitivity_percent and not thresholds.has_flags(x, candidate.weights):
        say("That model flags no patient until the agent has had it scored on the validation set.")


def _copy_labels(source: Path, folder: Path, model: Path) -> None:
    for digest in (export.notes_of(model) or {}).get("versions", {}):
        if (file := file_of_labels(source, digest)).exists():
            disk.replace(file_of_labels(folder, digest), file.read_bytes())


def prepare(context: Context, learner: LearnerSettings) -> None:
    """Puts back the approved model if its file has been changed. The first candidate starts from that model."""
    settings = context.settings
    candidates, models = EarlierModels(settings, learner), EarlierModels(settings, learner.in_use)
    with models.locked():
        export.refuse_foreign(models.file)
        if not models.file.exists():
            return
        digest, approved = export.digest_of(models.file), models.recorded()
        # Any other that is kept may be from before approval was turned on, or have been rolled back.
        is_another = approved is not None and approved.digest != digest
        present = models.keep_present(is_tried=History(settings).last().get("digest") == digest)
        if is_another or not (present and present.is_tried):
            if not (kept := [approved] if approved else models.history()[:1]):
                context.complain(
                    f"{models.file} is not a model that has been approved. Run: logitx-site approve", "approval"
                )
                return
            models.go_back_to(kept[0], context.exchange, history.MENDED, hold=False)
            context.warn(f"{models.file} had been damaged or replaced, so the approved model was put back.")
        if not candidates.file.exists() and not candidates.history():
            candidates.install(models.file.read_bytes(), partial(_copy_labels, models.folder, candidates.folder))


def discard_candidate(context: Context, learner: LearnerSettings) -> None:
    """Is for a site that has turned approval off. Should that come on again, the model in use has moved on."""
    candidates = EarlierModels(context.settings, learner.approving)
    exports = [x.learner.in_use.export.resolve() for x in context.top.exchanges if x.learner]
    if not candidates.folder.exists() or candidates.file.resolve() in exports:
        return
    with candidates.locked():
        if candidates.present():
            candidates.file.unlink()
        History(context.settings).candidates_receipts.delete_all_but(())
        shutil.rmtree(candidates.folder)


def suspects(learner: LearnerSettings, record: Record) -> list[str]:
    """The classes that its exported file may have from a site that is struck out, as of the last contact."""
    return suspect_classes(export.notes_of(learner.export) or {}, record.struck_out)


def suspects_in_use(learner: LearnerSettings, record: Record) -> list[str]:
    """If the candidate has since learnt the very same weights from the others, that clears them."""
    notes = export.notes_of(learner.in_use.export) or {}
    names = suspect_classes(notes, record.struck_out)
    if names and "weights" in notes and (latest := export.notes_of(learner.export) or {}):
        is_same = latest.get("weights") == notes["weights"]
        return [name for name in names if not is_same or name in suspect_classes(latest, record.struck_out)]
    return names


def suspicion(names: Sequence[str], model: str) -> str:
    return (
        f"A site that may have taught {', '.join(names)} to {model} has been withdrawn or muted, or the cluster has "
        "been restored."
    )


def comparison(judge: HeldOut, classes: tuple[str, ...], **twins: Head | None) -> Mapping[str, Any]:
    """How each model's twin does on the cases that are held out now, class by class."""
    found: dict[str, Any] = {"held_out": len(judge.labels), "classes": {name: {} for name in classes}}
    for which, twin in twins.items():
        if twin is None:
            continue
        logits = twin.logits(judge.features)
        for c, name in enumerate(classes):
            labels = judge.labels.copy()
            labels[:, [other for other in range(len(classes)) if other != c]] = float("nan")
            auroc = mean_auroc(logits, labels, single_label=judge.single_label)
            found["classes"][name] |= {which: auroc, "cases": int((labels == 1).sum())}
    return found
