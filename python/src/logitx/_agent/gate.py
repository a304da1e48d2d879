"""The last questions before a model that the agent has learnt replaces the exported file. A round can take hours."""

from __future__ import annotations

from pathlib import Path

from . import export, thresholds
from .context import Context
from .earlier import EarlierModels
from .problems import ProblemError
from .strength import suspect_classes


class NoFlagsError(Exception):
    """The model in use has flags, and the new one has none yet."""


def admit(context: Context, models: EarlierModels, new: Path) -> None:
    """Raises to keep the exported file as it is. The caller holds the lock, and has tried the `new` one."""
    settings, record = context.settings, context.record
    _confirm_settings(context)
    if not record.sensitivity_percent or not settings.is_scored or (settings.learner and settings.learner.approved):
        return
    weights, present = (export.notes_of(new) or {}).get("weights", ""), models.present()
    if not thresholds.has_flags(settings, weights):
        context.fetch_thresholds(new)
        _confirm_settings(context)
    given = thresholds.in_force(settings, weights)
    if (given and given.sensitivity_percent) or not (present and thresholds.has_flags(settings, present.weights)):
        return
    # To have no flags is better than to have a withdrawn site's.
    if not suspect_classes(export.notes_of(models.file) or {}, record.struck_out):
        raise NoFlagsError


def _confirm_settings(context: Context) -> None:
    then, now = context.settings, context.top.present(context.settings)
    if not now or (now.learner, now.model, now.preprocess) != (then.learner, then.model, then.preprocess):
        raise ProblemError(
            f"{context.top.file} changed while the agent was learning, so that model is not used. The next turn "
            "learns with the new settings."
        )
