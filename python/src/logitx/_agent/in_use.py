"""What is wrong with the model that patients meet now. It goes by that file, and not by the last turn."""

from __future__ import annotations

from contextlib import suppress
from typing import NamedTuple

from . import approval, export, thresholds
from .earlier import EarlierModels
from .history import History
from .keeper import UNDONE
from .models import digest_files
from .problems import ProblemError
from .record import Record
from .response import response_of
from .settings import ExchangeSettings, LearnerSettings
from .strength import suspect_classes
from .trained import TRAINED, TrainedModels, read_notes


class Finding(NamedTuple):
    sentence: str
    code: str = ""
    """What the operator is told. With none, it is only worth knowing."""


def findings(settings: ExchangeSettings, record: Record) -> list[Finding]:
    """It needs no connection, and changes nothing."""
    if not (learner := settings.learner):
        return _of_command(settings, record)
    if not (file := learner.in_use.export).exists():
        gone = Finding(f"{file} has been deleted, so nobody is scored. Run: logitx-site approve", "approval")
        return [gone] if learner.approved and History(settings).last() else []
    found = _refused(settings, learner), _struck_out(settings, learner, record), _flags(settings, learner, record)
    if (sentence := record.lesson.get(UNDONE)) and sentence not in record.problems:  # only a round finds it
        return [Finding(sentence, "model"), *filter(None, found)]
    return [finding for finding in found if finding]


def suspects(settings: ExchangeSettings, record: Record) -> list[str]:
    """The classes that it may have from a site that is struck out, as of the last contact."""
    if settings.learner:
        return approval.suspects_in_use(settings.learner, record)
    notes = (read_notes(settings.notes_file) or {}) if settings.command and settings.model.exists() else {}
    names = list(dict.fromkeys([*suspect_classes(notes, record.struck_out), *notes.get("discredited_classes", ())]))
    if names and TRAINED in notes and record.training_from is None and notes[TRAINED] != digest_files(settings.model):
        return []  # somebody has put another model there
    return names


def _of_command(settings: ExchangeSettings, record: Record) -> list[Finding]:
    """A training that has run knew of the withdrawal, and says itself what has become of those classes."""
    if not (names := suspects(settings, record)):
        return []
    if TrainedModels(settings).is_held():
        return [_held(names)]
    remedy = "That lasts until the training has succeeded again."
    return [Finding(f"{approval.suspicion(names, 'the model in use')} {remedy}", "training")] * bool(record.problems)


def _held(names: list[str]) -> Finding:
    return Finding(f"{approval.suspicion(names, 'the model in use')} To replace it, run: logitx-site rollback --resume")


def note(settings: ExchangeSettings, record: Record) -> None:
    found = findings(settings, record)
    record.model_problems = {sentence: code for sentence, code in found if code}
    record.model_warnings = [sentence for sentence, code in found if not code]


def mend(settings: ExchangeSettings, learner: LearnerSettings) -> None:
    """Makes up for a kill, and for lost or damaged notes on a sound model. It needs no round, and so no table."""
    models, history = EarlierModels(settings, learner.in_use), History(settings)
    with models.locked():
        digest = export.digest_of(models.file) if models.file.exists() else None
        history.settle(digest)
        history.add_thresholds()
        if digest and digest == history.last().get("digest") and not models.is_sound():
            models.keep_present(is_tried=True)


def void_foreign_thresholds(settings: ExchangeSettings, threads: int | None) -> None:
    """Deletes those of the model in use if they were taken on a computer that gives other numbers."""
    assert settings.learner
    models = EarlierModels(settings, settings.learner.in_use)
    if (present := models.present()) and thresholds.has_flags(settings, present.weights):
        given = thresholds.in_force(settings, present.weights)
        with suppress(ProblemError):  # a round mends a file that cannot be loaded
            network, _ = export.opened(models.file, threads, is_known=True)
            if given and not given.hold_for(response_of(network)):
                thresholds.delete(models.folder, present.weights)


def _refused(settings: ExchangeSettings, learner: LearnerSettings) -> Finding | None:
    """Why `predict` does not take the file."""
    models = EarlierModels(settings, learner.in_use)
    present = models.present()
    if learner.approved and (approved := models.recorded()) and approved != present:
        return Finding(
            f"{models.file} is not the approved model, so it scores nobody until a turn mends it.", "approval"
        )
    if not present or not present.is_tried:
        return Finding(
            f"{models.file} is not as the agent wrote it, so it scores nobody until a turn mends it.", "model"
        )
    return None


def _struck_out(settings: ExchangeSettings, learner: LearnerSettings, record: Record) -> Finding | None:
    """A round that knew of the withdrawal may have kept a class on purpose. Whatever has prevented one is wrong."""
    if not (names := approval.suspects_in_use(learner, record)):
        return None
    suspicion = approval.suspicion(names, "the model in use")
    if not learner.approved and EarlierModels(settings, learner).is_held():
        return _held(names)
    if not learner.approved and not record.has_news_of_teachers():
        return None
    if approval.waiting(settings) and not approval.suspects(learner, record):
        remedy = (
            "That model stays until somebody approves the new one. See `logitx-site card`, and run: logitx-site approve"
        )
    elif learner.cases and record.refused_cases:
        remedy = f"The agent cannot learn a model without that until it takes {learner.cases} again."
    else:
        remedy = (
            f"The agent has no model without that yet, and {'offers' if learner.approved else 'takes'} one as soon as "
            f"it has. If this goes on and nothing else is wrong, delete {learner.export} to have one learnt afresh."
        )
    return Finding(f"{suspicion} {remedy}", "approval")


def _flags(settings: ExchangeSettings, learner: LearnerSettings, record: Record) -> Finding | None:
    wanted = record.sensitivity_percent
    present = EarlierModels(settings, learner.in_use).present() if wanted and settings.is_scored else None
    if not present:
        return None
    given = thresholds.in_force(settings, present.weights)
    why = record.why_unscored or "it has not been scored on the validation set yet"
    code = "" if record.offline else "model"
    if not given or not given.sensitivity_percent:
        return Finding(f"The model in use flags no patient, because {why}.", code)
    if given.sensitivity_percent != wanted:
        return Finding(
            f"The flags are for a sensitivity of {given.sensitivity_percent}%, and not yet for the operator's "
            f"{wanted}%, because {why}.",
            code * (given.sensitivity_percent < wanted),
        )
    lacking = {name: given.why_none(name) for name in record.struck_out.get("classes", ())}
    sentences = [f"There is no flag for {name}: {reason}." for name, reason in lacking.items() if reason]
    return Finding(" ".join(sentences)) if sentences else None
