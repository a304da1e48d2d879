"""Has the triage model or the student scored on the validation set, and has its heads compared. That gives no voice."""

from __future__ import annotations

import logging
import random
import time
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from .. import _frames as frames
from .._errors import RefusedError, UnreachableError
from .._pace import backoff_s
from .._values import Doubles, Layout, Values, positives_codes
from . import approval, export, keeper, thresholds
from .contest import Terms, UnansweredError
from .context import Context
from .earlier import EarlierModels
from .head import Head
from .history import History
from .models import fingerprint
from .outputs import Outputs, Table
from .response import response_of
from .settings import LearnerSettings
from .supply import Validation
from .thresholds import Thresholds

log = logging.getLogger("logitx")

_OFFERED = "offered_for"
"""A fact of the lesson, so a model that is turned down is offered again after the next round, and not at every turn."""
_FORBIDDEN = "the settings no longer allow the site to send predictions"
_SPENT = "the site has had its three scores of this generation"
_MOST_ROUNDING = 0.25
"""In logits, the standard error that rounded features may give a head whose thresholds they are to set."""
_WITH_OFFSET, _WITH_LEAD = 1, 2
"""What a head's positives code in a contest may have on top of 1."""
_CONTEST_S = 20.0
"""How long a contest is offered again. That outlasts a failover."""
_LONGEST_BACKOFF_S = 2.0


def is_due(context: Context, validation: Validation) -> bool:
    record = context.record
    if record.lesson.get(_OFFERED) == _offer(context, validation):
        return False
    return record.scored != _key(context, validation) or _lacks_thresholds(context, validation)


def score(context: Context, outputs: Outputs, validation: Validation, table: Table) -> None:
    """`table` has the outputs for the validation items: the backbone's, or those of a command's model."""
    x, model, learner = context.exchange, context.settings.model, context.settings.learner
    try:
        if learner:
            is_scored = _score_triage(context, learner, outputs, validation, table)
        else:
            given = np.full((len(table.rows), len(x.classes)), np.nan)
            given[:, [x.classes.index(name) for name in model.classes]] = table.rows
            is_scored = _answer_to(context, validation, *encoded(context, given, table))["scored"]
    except RefusedError as error:
        _note_failure(context, error)
    except (UnreachableError, UnansweredError) as error:
        _note_failure(context, error)
        return
    else:
        if is_scored:
            context.record.scored = _key(context, validation)
    context.contested = ""
    context.record.lesson[_OFFERED] = _offer(context, validation)


def fetch_thresholds(context: Context, outputs: Outputs, validation: Validation, table: Table, file: Path) -> None:
    """Is for a model that is about to be exported. Whoever needs them looks whether they have come."""
    try:
        _score_file(context, file, outputs, validation, table)
    except (RefusedError, UnreachableError, UnansweredError) as error:
        _note_failure(context, error)


def _note_failure(context: Context, error: Exception) -> None:
    log.info("%s: the triage model is still to be scored: %s", context.exchange.name, error)
    why = str(error) if isinstance(error, UnansweredError) else "the coordinator could not be reached"
    context.record.why_unscored = (
        f"the coordinator refused it as {error.reason}" if isinstance(error, RefusedError) else why
    )


def _score_file(context: Context, file: Path, outputs: Outputs, validation: Validation, table: Table) -> bool:
    """Keeps the thresholds that come with the score."""
    x, learner = context.exchange, context.settings.learner
    assert learner
    triage = export.present(file, outputs.network, x, context.top.threads)
    if triage is None:
        raise UnansweredError(f"{file} has just been deleted")
    codes, values = encoded(context, _triage_logits(context, triage, outputs, validation, table), table)
    answer = _answer_to(context, validation, codes, values)
    if not answer["scored"]:
        context.record.why_unscored = f"{_SPENT}, which ends once enough other sites have uploaded"
        return False
    given = replace(Thresholds.of(answer, validation.name, x.classes, values), response=response_of(triage._network))
    thresholds.save(learner.in_use.models_folder, triage.notes.get("weights", triage.digest), given)
    context.record.why_unscored = ""
    return True


def _score_triage(
    context: Context, settings: LearnerSettings, outputs: Outputs, validation: Validation, table: Table
) -> bool:
    """The operator sees the last score, which is that of the model in use."""
    kept = [EarlierModels(context.settings, of) for of in dict.fromkeys([settings, settings.in_use])]
    scored = [models for models in kept if models.file.exists()]
    if not scored:
        raise UnansweredError(f"there is no {settings.export}")
    if len(scored) > 1 and not (_lacks_thresholds(context, validation) and approval.waiting(context.settings)):
        del scored[0]
    if not all(_score_file(context, models.file, outputs, validation, table) for models in scored):
        return False
    with kept[0].locked():
        History(context.settings).add_thresholds()
    weights = {entry.weights for models in kept for entry in models.entries()}
    thresholds.delete_all_but(settings.in_use.models_folder, weights)
    return True


def _answer_to(context: Context, validation: Validation, codes: bytes, values: Values) -> Any:
    if _key_of_values(context, validation, values) == context.contested:
        return context.contest_answer
    if not may_send(context):
        raise UnansweredError(_FORBIDDEN)
    # The operator may come to see a model that is not in use.
    context.contested = context.record.scored = ""
    answer = send(context, validation, codes, values)
    if answer["scored"]:
        context.contested, context.contest_answer = _key_of_values(context, validation, values), answer
    return answer


def _lacks_thresholds(context: Context, validation: Validation) -> bool:
    learner = context.settings.learner
    if not learner or not _sensitivity(context) or not (weights := _weights(context, learner)):
        return False
    given = thresholds.in_force(context.settings, weights)
    if not given or given.response is None:
        return True
    return (given.sensitivity_percent, given.validation_set) != (_sensitivity(context), validation.name)


def _weights(context: Context, learner: LearnerSettings) -> str | None:
    """Those of the exported file. A person may have put another back since the last round that succeeded."""
    lesson = context.record.lesson
    if learner.export.exists() and keeper.export_stamp(learner.export) != lesson.get("export"):
        present = EarlierModels(context.settings, learner).present()
        return present.weights if present else None
    return lesson.get("weights")


def _sensitivity(context: Context) -> int:
    return int(context.described.get("sensitivity_percent", 0))


def _offer(context: Context, validation: Validation) -> str:
    """Patients go without flags until the model is scored, so with a sensitivity it is offered in each generation."""
    sensitivity = _sensitivity(context)
    parts = [*[sensitivity, context.generation] * bool(sensitivity), *_in_use(context)]
    return " ".join(
        [validation.name, validation.part.digest, validation.features, context.outputs().key, *map(str, parts)]
    )


def _in_use(context: Context) -> list[int]:
    """It changes when a person puts another model in use, by an approval or a rollback."""
    learner = context.settings.learner
    stamp = keeper.export_stamp(learner.in_use.export) if learner and learner.in_use.export.exists() else []
    return [] if stamp == context.record.lesson.get("export") else stamp


def compare(
    context: Context, validation: Validation, table: Table, heads: Sequence[Head], terms: Terms
) -> Sequence[int]:
    """Is a `Referee`. The contest also counts as the score of the model that is made of the winners."""
    record, classes = context.record, len(context.exchange.classes)
    if not context.online:
        raise UnansweredError("the coordinator could not be reached")
    entered = [encoded(context, head.logits(table.rows), table) for head in heads]
    flags = np.tile(_WITH_OFFSET * terms.has_cases, (len(heads), 1))
    flags[0] += _WITH_LEAD * terms.is_held
    codes = ((1 + flags) * [list(known) for known, _ in entered]).astype(np.uint8).tobytes()
    values = np.stack([of for _, of in entered])
    # From here on the operator may see a model that never comes into use, and so must be shown the real one again.
    scored, record.scored, context.contested = record.scored, "", ""
    record.lesson.pop(_OFFERED, None)
    context.save()
    try:
        answer = _send_until_answered(context, validation, codes, np.concatenate(values))
    except UnreachableError as error:
        log.info("%s: there is no contest: %s", context.exchange.name, error)
        raise UnansweredError("the coordinator could not be reached") from error
    except RefusedError as error:
        log.info("%s: there is no contest: %s", context.exchange.name, error)
        record.scored = scored
        why = "is of release 0.3" if error.reason == "wrong_shape" else f"refused it as {error.reason}"
        raise UnansweredError(f"the coordinator {why}") from error
    if not answer["scored"]:
        record.scored = scored
        raise UnansweredError(_SPENT)
    winners: list[int] = answer["winners"]
    context.contest_answer = answer
    context.contested = _key_of_values(context, validation, values[np.maximum(winners, 0), np.arange(classes)])
    return winners


def encoded(context: Context, given: Doubles, table: Table) -> tuple[bytes, Values]:
    """Gives a code of 1 for each class that the model knows, and its values."""
    x = context.exchange
    # A softmax has a number for every class, and patients meet those too.
    known = ~np.isnan(given[table.readable[0]])
    if context.settings.model.gives_probabilities:
        probabilities = given
    elif x.single_label and known.any():
        odds = np.exp(given - np.nanmax(given, axis=1, keepdims=True))
        probabilities = odds / np.nansum(odds, axis=1, keepdims=True)
    else:
        probabilities = (1 + np.tanh(given / 2)) / 2
    codes = positives_codes(known, x.classes)
    layout = Layout(x, None, codes)
    return codes, layout.values("", None, probabilities, items=None, stride=1, unreadable=table.unreadable)


def may_send(context: Context) -> bool:
    present = context.top.present(context.settings)
    return present is not None and present.is_scored


def _send_until_answered(context: Context, validation: Validation, codes: bytes, values: Values) -> Any:
    """Every node gives the same request the same answer, and counts it once."""
    deadline, failures = time.monotonic() + _CONTEST_S, 0
    while may_send(context):
        try:
            return send(context, validation, codes, values)
        except UnreachableError as error:
            failures += 1
            wait_s = error.wait_s + backoff_s(failures, _LONGEST_BACKOFF_S, random.random())
            if time.monotonic() + wait_s > deadline:
                raise
            time.sleep(wait_s)
    raise UnansweredError(_FORBIDDEN)


def send(context: Context, validation: Validation, codes: bytes, values: Values, path: str = "/triage") -> Any:
    frame = frames.frame(len(codes), 0, 1, context.generation, frames.with_checksum(codes, frames.pack(values, 1)))
    heads = len(codes) // len(context.exchange.classes)
    params = {"set": validation.name, "mark": str(context.described.get("validation_mark", 0))}
    params |= {"heads": str(heads)} if heads > 1 else {}
    return context.client._link.put(path, frame, params, made_for={}).json()


def _triage_logits(
    context: Context, triage: export.Triage, outputs: Outputs, validation: Validation, table: Table
) -> Doubles:
    if heads := keeper.noted_heads(context, outputs.network, triage):
        if _sensitivity(context) and _is_too_coarse(table, heads["triage"]):
            raise UnansweredError(
                "the operator's features of the validation set are too coarse, and must be packed again"
            )
        return heads["triage"].logits(table.rows)
    if not validation.items:
        raise UnansweredError("it has an earlier backbone, and only the present one's features are here")
    logits = np.zeros((len(table.rows), len(context.exchange.classes)))  # it has an earlier backbone
    logits[table.readable] = triage.logits([validation.items[row].path for row in table.readable], context.on_progress)
    return logits


def _is_too_coarse(table: Table, head: Head) -> bool:
    if table.steps is None:
        return False
    variances = np.nansum((head.weights[:-1] * table.steps[:, None]) ** 2, axis=0) / 12
    return bool((variances > _MOST_ROUNDING**2).any())


def _key_of_values(context: Context, validation: Validation, values: Values) -> str:
    return fingerprint(values.tobytes(), validation.name, context.described.get("history"))


def _key(context: Context, validation: Validation) -> str:
    lesson = context.record.lesson
    model = lesson.get("weights") or lesson["export"] if context.settings.learner else None
    path = context.outputs().key, validation.part, validation.features
    origin = context.described.get("history"), context.described.get("identity")
    return fingerprint(model, *path, *origin, *filter(None, [_sensitivity(context)]), *_in_use(context))
