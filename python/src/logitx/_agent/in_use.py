"""What is wrong with the triage model that patients meet now. It goes by that file, and not by the last turn."""

from __future__ import annotations

from contextlib import suppress
from typing import NamedTuple

from . import approval, export, thresholds
from .earlier import EarlierModels
from .problems import ProblemError
from .record import Record
from .response import response_of
from .settings import ExchangeSettings, LearnerSettings


class Finding(NamedTuple):
    sentence: str
    code: str = ""
    """What the operator is told. With none, it is only worth knowing."""


def findings(settings: ExchangeSettings, record: Record) -> list[Finding]:
    """It needs no connection, and changes nothing."""
    if not (learner := settings.learner) or not learner.in_use.export.exists():
        return []
    found = _unapproved(settings, learner), _struck_out(settings, learner, record), _flags(settings, learner, record)
    return [finding for finding in found if finding]


def note(settings: ExchangeSettings, record: Record) -> None:
    found = findings(settings, record)
    record.model_problems = {sentence: code for sentence, code in found if code}
    record.model_warnings = [sentence for sentence, code in found if not code]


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


def _unapproved(settings: ExchangeSettings, learner: LearnerSettings) -> Finding | None:
    models = EarlierModels(settings, learner.in_use)
    if not learner.approved or not (approved := models.recorded()) or approved == models.present():
        return None
    return Finding(f"{models.file} is not the approved model, which the agent puts back in its next turn.", "approval")


def _struck_out(settings: ExchangeSettings, learner: LearnerSettings, record: Record) -> Finding | None:
    """A round that knew of the withdrawal may have kept a class on purpose. Whatever has prevented one is wrong."""
    if not (names := approval.suspects_in_use(learner, record)):
        return None
    suspicion = approval.suspicion(names, "the model in use")
    if not learner.approved and EarlierModels(settings, learner).is_held():
        return Finding(f"{suspicion} To replace it, run: logitx-site rollback --resume")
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
