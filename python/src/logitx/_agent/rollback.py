"""`logitx-site rollback`: puts an earlier triage model back. It needs no connection, and the agent may be running."""

from __future__ import annotations

import argparse
import time
from collections.abc import Callable
from contextlib import ExitStack

from .._reader import Reader
from . import export, history, tracing
from .earlier import EarlierModels, Entry, KeptModels
from .problems import ProblemError
from .settings import ExchangeSettings, Settings, chosen
from .trained import TrainedModels


def obey(settings: Settings, arguments: argparse.Namespace, say: Callable[[str], None]) -> None:
    x = _chosen(settings, arguments.exchange)
    models = EarlierModels(x, x.learner.in_use) if x.learner else TrainedModels(x, settings)
    is_approved = bool(x.learner and x.learner.approved)
    if arguments.resume and is_approved:
        raise ProblemError(
            f"Only an approval replaces {models.file}. To take the newest model, run: logitx-site approve"
        )
    with models.locked(), ExitStack() as stack:
        if arguments.resume:
            if was_held := models.is_held():
                models.release()
            say(f"The agent {'again' if was_held else 'already'} replaces {models.file} when it learns a new model.")
            return
        if not isinstance(models, TrainedModels):
            export.refuse_foreign(models.file)
            present = models.keep_present(is_tried=False)
        elif arguments.list:  # the command may be writing the files
            present = models.present()
        else:
            stack.enter_context(models.only_training("the agent"))
            present = models.keep_present(is_tried=False)
        if arguments.list:
            lines = [_described(entry) + " (in use)" * (entry == present) for entry in models.entries()]
            say("\n".join(lines) or f"There is no model in {models.folder} yet.")
            return
        wanted = _wanted(models, present, arguments.to)
        with Reader(x.credentials) as reader:  # it knows of appended classes, also offline
            occasion = history.by_user("put back")
            if isinstance(models, TrainedModels):
                models.go_back_to(wanted, reader.exchange)
                tracing.note_own_model(x, occasion)
            else:
                models.go_back_to(wanted, reader.exchange, occasion)
    say(f"{models.file} is now {_described(wanted)}. Have your triage software load it again.")
    for file in models.set_aside:
        say(f"{file.with_suffix('')} was put back too. What it held is in {file}.")
    say(f"The agent leaves it as it is until you run: logitx-site {'approve' if is_approved else 'rollback --resume'}")


def _chosen(settings: Settings, name: str | None) -> ExchangeSettings:
    learning = [x for x in settings.exchanges if x.learner or x.command]
    if not learning:
        raise ProblemError(
            f"{settings.file} does not use the built-in learner or a training command, so no earlier model is kept."
        )
    return chosen(settings, name, learning)


def _wanted(models: KeptModels, present: Entry | None, number: int | None) -> Entry:
    for entry in models.history() if number is None else models.entries():
        is_another = not (present and present.is_tried and entry.weights == present.weights)
        if entry.number == number or (number is None and is_another):
            return entry
    which = "earlier model" if number is None else f"model {number}"
    raise ProblemError(f"There is no {which} in {models.folder}. `logitx-site rollback --list` says what there is.")


def _described(entry: Entry) -> str:
    return f"model {entry.number}, of {time.strftime('%Y-%m-%d %H:%M', time.localtime(entry.written_at))}"
