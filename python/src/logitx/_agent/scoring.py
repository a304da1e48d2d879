"""Has the exported triage model scored on the validation set, for the operator. That gives the site no voice."""

from __future__ import annotations

import logging

import numpy as np

from .. import _frames as frames
from .._errors import RefusedError, UnreachableError
from .._site import Site
from .._values import Layout, positives_codes
from . import export, keeper
from .context import Context
from .models import fingerprint
from .outputs import Outputs, Table
from .settings import LearnerSettings
from .supply import Validation

log = logging.getLogger("logitx")

_SCORED = "triage_scored"
"""A note in the spool: which model was last scored, and on which items."""
_OFFERED = "offered_for"
"""A fact of the lesson, so a model that is turned down is offered again after the next round, and not at every turn."""


def is_due(context: Context, site: Site, validation: Validation) -> bool:
    lesson = context.record.lesson
    return lesson.get(_OFFERED) != validation.name and site._spool.note(_SCORED) != _key(context, validation)


def score(
    context: Context, site: Site, settings: LearnerSettings, outputs: Outputs, validation: Validation, table: Table
) -> None:
    """`table` has the backbone's outputs for the validation items."""
    x = context.exchange
    triage = export.present(settings.export, outputs.network, x, context.top.threads)
    if triage is None:
        return
    logits = np.zeros((len(table.rows), len(x.classes)))
    if heads := keeper.unpacked(triage.notes.get("heads", ""), keeper.heads_key(context, outputs.network)):
        logits = heads["triage"].logits(table.rows)
    else:  # it has an earlier backbone
        paths = [validation.items[row].path for row in table.readable]
        logits[table.readable] = triage.logits(paths, context.on_progress)
    # A softmax has a number for every class, and patients meet those too.
    codes = positives_codes(np.isfinite(logits[table.readable[0]]), x.classes)
    if x.single_label:
        odds = np.exp(logits - logits.max(axis=1, keepdims=True))
        probabilities = odds / odds.sum(axis=1, keepdims=True)
    else:
        probabilities = (1 + np.tanh(logits / 2)) / 2
    values = Layout(x, None, codes).values("", None, probabilities, items=None, stride=1, unreadable=table.unreadable)
    frame = frames.frame(len(x.classes), 0, 1, context.generation, frames.seal(codes, frames.pack(values, 1)))
    if not site._may_send():
        return
    try:
        if site._link.put("/triage", frame, {"set": validation.name}, made_for={}).json()["scored"]:
            site._spool.remember(_SCORED, _key(context, validation))
    except RefusedError as error:
        log.info("%s: the triage model was not scored: %s", x.name, error)
    except UnreachableError as error:
        log.info("%s: the triage model is still to be scored: %s", x.name, error)
        return
    context.record.lesson[_OFFERED] = validation.name


def _key(context: Context, validation: Validation) -> str:
    lesson = context.record.lesson
    return fingerprint(lesson.get("weights") or lesson["export"], validation.part, context.described.get("history"))
