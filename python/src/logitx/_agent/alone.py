"""Has the head that a site learns from its own cases alone scored, so that the operator sees what the consensus adds.

The site is told nothing of the score. The head changes only with the cases, so it is seldom sent.
"""

from __future__ import annotations

import logging
from collections.abc import Callable

from .. import _disk as disk
from .._errors import RefusedError, UnreachableError
from . import keeper, scoring
from .context import Context
from .head import Head
from .learner import load_heads, pack_heads
from .models import fingerprint
from .outputs import Outputs, Table
from .supply import Validation

log = logging.getLogger("logitx")

FILE = "alone.npz"
_OFFERED = "alone_offered_for"
"""A fact of the lesson, so a head that is turned down is offered again after the next round, and not at every turn."""


def save(context: Context, outputs: Outputs, head: Head) -> None:
    disk.replace(context.settings.state / FILE, pack_heads(keeper.heads_key(context, outputs.network), {"alone": head}))


def score(context: Context, validation: Validation, table_of: Callable[[Outputs], Table | None]) -> None:
    """`table_of` gives the backbone's features of the validation items."""
    record, learner = context.record, context.settings.learner
    if not learner or not learner.cases or record.lesson.get(_OFFERED) == validation.name:
        return
    try:
        _offer(context, validation, table_of)
    except RefusedError as error:
        log.info("%s: what the cases alone teach was not scored: %s", context.exchange.name, error)
    except UnreachableError as error:
        log.info("%s: what the cases alone teach is still to be scored: %s", context.exchange.name, error)
        return
    record.lesson[_OFFERED] = validation.name


def _offer(context: Context, validation: Validation, table_of: Callable[[Outputs], Table | None]) -> None:
    outputs = context.outputs()
    head = load_heads(context.settings.state / FILE, keeper.heads_key(context, outputs.network)).get("alone")
    if head is None:
        return
    origin = context.described.get("history"), context.described.get("identity")
    key = fingerprint(head.weights.tobytes(), validation.name, validation.part, *origin)
    if key == context.record.alone_scored or not (table := table_of(outputs)) or not scoring.may_send(context):
        return
    predictions = scoring.encoded(context, head.logits(table.rows), table)
    if scoring.send(context, validation, *predictions, path="/triage/alone")["scored"]:
        context.record.alone_scored = key
