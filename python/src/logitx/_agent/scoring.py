"""Has the triage model or the student scored on the validation set, for the operator. That gives it no voice."""

from __future__ import annotations

import logging

import numpy as np

from .. import _frames as frames
from .._errors import RefusedError, UnreachableError
from .._values import Doubles, Layout, positives_codes
from . import export, keeper
from .context import Context
from .models import fingerprint
from .outputs import Outputs, Table
from .settings import LearnerSettings
from .supply import Validation

log = logging.getLogger("logitx")

_OFFERED = "offered_for"
"""A fact of the lesson, so a model that is turned down is offered again after the next round, and not at every turn."""


def is_due(context: Context, validation: Validation) -> bool:
    record = context.record
    return record.lesson.get(_OFFERED) != validation.name and record.scored != _key(context, validation)


def score(context: Context, outputs: Outputs, validation: Validation, table: Table) -> None:
    """`table` has the outputs for the validation items: the backbone's, or those of a command's model."""
    x, model = context.exchange, context.settings.model
    if learner := context.settings.learner:
        given = _triage_logits(context, learner, outputs, validation, table)
        if given is None:
            return
    else:
        given = np.full((len(table.rows), len(x.classes)), np.nan)
        given[:, [x.classes.index(name) for name in model.classes]] = table.rows
    # A softmax has a number for every class, and patients meet those too.
    codes = positives_codes(~np.isnan(given[table.readable[0]]), x.classes)
    if model.gives_probabilities:
        probabilities = given
    elif x.single_label:
        odds = np.exp(given - np.nanmax(given, axis=1, keepdims=True))
        probabilities = odds / np.nansum(odds, axis=1, keepdims=True)
    else:
        probabilities = (1 + np.tanh(given / 2)) / 2
    values = Layout(x, None, codes).values("", None, probabilities, items=None, stride=1, unreadable=table.unreadable)
    frame = frames.frame(len(x.classes), 0, 1, context.generation, frames.with_checksum(codes, frames.pack(values, 1)))
    present = context.top.present(context.settings)
    if present is None or not present.is_scored:
        return
    try:
        if context.client._link.put("/triage", frame, {"set": validation.name}, made_for={}).json()["scored"]:
            context.record.scored = _key(context, validation)
    except RefusedError as error:
        log.info("%s: the triage model was not scored: %s", x.name, error)
    except UnreachableError as error:
        log.info("%s: the triage model is still to be scored: %s", x.name, error)
        return
    context.record.lesson[_OFFERED] = validation.name


def _triage_logits(
    context: Context, settings: LearnerSettings, outputs: Outputs, validation: Validation, table: Table
) -> Doubles | None:
    triage = export.present(settings.export, outputs.network, context.exchange, context.top.threads)
    if triage is None:
        return None
    if heads := keeper.noted_heads(context, outputs.network, triage):
        return heads["triage"].logits(table.rows)
    logits = np.zeros((len(table.rows), len(context.exchange.classes)))  # it has an earlier backbone
    logits[table.readable] = triage.logits([validation.items[row].path for row in table.readable], context.on_progress)
    return logits


def _key(context: Context, validation: Validation) -> str:
    lesson = context.record.lesson
    model = lesson.get("weights") or lesson["export"] if context.settings.learner else context.outputs().key
    return fingerprint(model, validation.part, context.described.get("history"), context.described.get("identity"))
