"""`logitx-site check`: tries the settings on a few items, and uploads nothing."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import numpy as np

from .._answers import parse_standing
from .._errors import LogitxError, ManifestError, UnreachableError
from .._reader import OFFLINE_S, Reader
from . import cases as case_table
from . import environment, export, items, models, records, status, trainers
from .context import Context
from .outputs import Table
from .probe import as_logits, refuse_shuffled
from .problems import CLOSED, WITHDRAWN, ProblemError, UnreadableError, count, duration, explain, is_closed
from .room import Room
from .scales import without_odd_cases
from .settings import ExchangeSettings, Settings
from .stock import too_many
from .supply import CLINIC_SHARDS, Supply

_SHARDS_COMPARED = 200


def check(top: Settings, settings: ExchangeSettings, say: Callable[[str], None]) -> bool:
    """Goes on after a problem, so that one run shows as many as possible. Returns whether there is none."""
    try:
        reader = Reader(settings.credentials)
    except (LogitxError, OSError) as error:
        say(f"PROBLEM  {explain(error, settings.credentials)}")
        return False
    is_well = True
    with reader, closing(Context(top, settings, reader, Room(top), lambda: None)) as context:
        say(f"{reader.name} in {reader.exchange.name}, whose classes are {', '.join(reader.exchange.classes)}")
        trial = _Trial(context)
        for step in (trial.credentials, trial.connection, trial.classes, trial.cases, trial.items, trial.model):
            try:
                sentence = step()
                if sentence:
                    say(f"ok       {sentence}")
            except (LogitxError, OSError) as error:
                say(f"PROBLEM  {explain(error, settings.credentials)}")
                is_well = False
        for warning in context.record.warnings:
            say(f"note     {warning}")
    return is_well


class _Trial:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._settings = context.settings
        self._groups: dict[str, list[Path]] = {}
        """The files of the cases and of one shard, by what they are called."""
        self._cases: list[case_table.Case] = []
        self._reference: list[Path] = []
        """Some items of each of many shards."""
        self._has_features = False
        context.record.warnings = []  # this copy of the record is never saved

    def credentials(self) -> None:
        if self._settings.upload and self._context.client._credentials.role != "site":
            raise ProblemError(
                f"{self._settings.credentials} allows receiving only. Add upload = false to {self._context.top.file}, "
                "or ask the operator for a site's credentials."
            )

    def connection(self) -> str | None:
        context = self._context
        folder = context.top.file.parent
        if (folder / environment.NAME).exists() and (lacking := environment.lacking(folder)):
            context.warn(
                f"This terminal has {', '.join(lacking)}, and the service does not. If the connection needs that, add "
                f'a line NAME="value" for each to {folder / environment.NAME}.'
            )
        context.contact()
        if context.barrier:
            raise context.barrier
        if is_closed(context.record.offline):
            context.warn(f"{CLOSED} The agent would wait.")
            return None
        if not context.online:
            context.warn(f"The coordinator cannot be reached now, and the agent would wait: {context.record.offline}")
            return None
        if self._settings.model.fixed and context.described.get("forbid_fixed_models"):
            raise ProblemError(f"The operator does not accept fixed models such as {self._settings.model.file}.")
        if self._settings.upload and context.client._credentials.role == "site":
            standing = parse_standing(context.client._link.call("GET", "/site", timeout_s=OFFLINE_S).json())
            if standing.withdrawn:
                raise ProblemError(WITHDRAWN)
        return "The coordinator answers, and accepts the credentials."

    def classes(self) -> str | None:
        context, model = self._context, self._settings.model
        trainers.check_classes(context.top, model, context.exchange)
        if not model.classes:
            return None
        answered = [name for name in model.classes if model.positives is None or model.positives[name] > 0]
        lacking = [name for name in context.exchange.classes if name not in answered]
        return f"The model answers for {', '.join(answered) or 'no class'}" + (
            f", and not for {', '.join(lacking)}." if lacking else "."
        )

    def cases(self) -> str | None:
        learner = self._settings.learner
        if learner is None:
            return None
        for file in {learner.export, learner.in_use.export}:
            export.refuse_foreign(file)
        if learner.cases is None:
            return "There are no cases, so the agent learns from the consensus alone, and uploads nothing into it."
        cases = case_table.read(learner.cases, self._context.exchange, self._context.warn)
        found = [case for case in cases if case.path.is_file()]
        if len(found) < len(cases):
            first = next(case.path for case in cases if not case.path.is_file())
            sentence = (
                f"{learner.cases} names {count(len(cases) - len(found), 'file')} that cannot be found, such as {first}."
            )
            if too_many(len(cases) - len(found), len(cases)):
                raise ProblemError(f"{sentence} Write each name as it is seen from the table's own folder.")
            self._context.warn(sentence)
        trainers.usable_cases(learner.cases, found, self._context.exchange)
        self._groups[f"cases of {learner.cases}"] = [case.path for case in cases]
        self._cases = found
        positives = np.nansum(case_table.labels_of(found), axis=0)
        counts = ", ".join(
            f"{n:.0f} of {name}" for name, n in zip(self._context.exchange.classes, positives, strict=True)
        )
        return f"{learner.cases} has {count(len(found), 'case')}: {counts}."

    def items(self) -> str | None:
        """If no shard is here yet, it fetches one."""
        context = self._context
        archives = self._settings.archives
        if isinstance(archives, Path) and not (archives / "index.zip").exists():
            sentence = (
                f"There is no index.zip in {archives}. Plug in the drive, or correct archives in {context.top.file}."
            )
            if not self._settings.reference.exists():
                raise ProblemError(sentence)
            context.warn(sentence)
        with closing(Supply(context, lambda: None)) as supply:
            is_running = any(map(status.has_agent, context.top.exchanges))
            supply.may_fetch = not is_running  # both would write the same files
            try:
                supply.open()
                shards = range(context.exchange.shards)
                shard = next((s for s in shards if supply.holds(s)), None)
                if shard is None:
                    shard = next((s for s in shards if supply.in_folder(supply.reference.part(s))), 0)
                    supply.get(supply.reference.part(shard), context.exchange.items_per_shard)
            except UnreachableError as error:
                context.warn(f"The reference items cannot be fetched now, and the agent would wait: {error}")
                return None
            except ProblemError:
                if not is_running:
                    raise
                context.warn(
                    "No reference items are here yet. The running agent fetches them: see `logitx-site status`."
                )
                return None
            if not (listed := supply.items(shard)):
                supply.published(f"shard {shard}", supply.reference.part(shard))
                self._reference = self._groups["stand-ins for the reference items"] = supply.examples(shard)
                self._has_features = True
                return f"The operator's features fit {self._settings.model.file}, so it needs no reference items."
            for item in items.sample(listed):
                try:
                    item.verify()
                except ManifestError as error:
                    raise ProblemError(f"A reference item is damaged: {error}.") from error
            self._groups[f"items of shard {shard}"] = [item.path for item in listed]
            self._reference = [item.path for item in items.sample(listed)]
            for other in shards[:: -(-len(shards) // _SHARDS_COMPARED)]:
                if supply.stock.has(supply.reference.part(other)):
                    first, *_, last = 2 * supply.reference.items(other)
                    self._reference += [first.path, last.path]
        return f"The reference items in {self._settings.reference} are the right ones, as far as they were tried."

    def model(self) -> str | None:
        context, settings = self._context, self._settings
        if settings.command and not settings.model.exists():
            context.warn("The files of the model are not all there yet, so the training command must write them.")
            return None
        network = context.network()
        if settings.upload:
            export.refuse_echo(network)
        return self._try_on_items(network)

    def _try_on_items(self, network: models.Network) -> str:
        context, settings = self._context, self._settings
        paths = [path for group in self._groups.values() for path in items.sample([*filter(Path.is_file, group)])]
        if not paths:
            return f"{settings.model.file} can be loaded. There is no item to try it on yet."
        own = [case.path for case in self._cases]
        for group in self._groups.values():
            items.note_group(group)
        if not settings.model.function:
            records.check_alike([*self._reference, *own], settings.preprocess)
        network.run(paths[:1])  # the first item is always slow
        began = time.monotonic()
        rows = network.run(paths)
        each_s = (time.monotonic() - began) / len(rows)
        unreadable = [row for row in rows if isinstance(row, UnreadableError)]
        if 2 * len(unreadable) >= len(rows):
            raise ProblemError(f"{unreadable[0]}. Check that the model is meant for such files.")
        failed = {path for path, row in zip(paths, rows, strict=True) if isinstance(row, UnreadableError)}
        for name, group in self._groups.items():
            if not failed.isdisjoint(group) or not all(map(Path.is_file, group)):
                _refuse_too_many(network, name, group)
        if own:
            items.check_scale(self._reference, own, network.preprocess_for)
            unreadable += _odd_cases(network, self._cases)
        for error in unreadable:
            context.warn(f"{error}. It will be left out, unless you replace it with a good copy.")
        rows = [row for row in rows if not isinstance(row, UnreadableError)]
        trainers.check_outputs(context, np.array(rows))
        if settings.model.function:
            again = [row for row in network.run(paths) if not isinstance(row, UnreadableError)]
            refuse_shuffled(network, as_logits(np.array(rows), network), as_logits(again, network))
        everything = context.exchange.shards
        shards = min(settings.shards or (everything if settings.is_student else CLINIC_SHARDS), everything)
        pass_s = each_s * shards * context.exchange.items_per_shard
        if not settings.learner:
            context.warn_if_too_slow(context.generation, pass_s, shards)
        estimate = f"{count(shards, 'shard')} will take about {duration(max(pass_s, 1))}"
        if self._has_features:
            estimate = f"The {count(len(own), 'case')} will take about {duration(max(each_s * len(own), 1))}"
        where = ""
        if isinstance(network, models.Onnx):
            where = f", on a GPU ({network.gpu})" if network.gpu else ""
            self._note_doubts(network, paths)
        return f"{settings.model.file} works on {count(len(rows), 'item')}{where}. {estimate}."

    def _note_doubts(self, network: models.Onnx, paths: list[Path]) -> None:
        context, file, steps = self._context, self._settings.model.file, self._settings.preprocess
        is_plain = (steps.scale, steps.mean, steps.std, steps.standardise) == (1, (0,), (1,), False)
        has_images = any(map(items.is_image, paths))
        if is_plain and has_images and "preprocess" not in network.metadata:
            context.warn(
                f"Neither {file} nor [preprocess] states a normalisation, so the model is given images from 0 to 1. "
                "Most pretrained networks need a mean and a std, and do worse without. Ask its author."
            )


def _odd_cases(backbone: models.Network, cases: list[case_table.Case]) -> list[UnreadableError]:
    no_features = Table(np.zeros((len(cases), 0), np.float32), {})
    odd = list(without_odd_cases(no_features, cases, backbone).unreadable.values())
    if too_many(len(odd), len(cases)):
        raise ProblemError(f"{len(odd)} of the {len(cases)} cases cannot be used, which is too many: {odd[0]}.")
    return [UnreadableError(reason) for reason in odd]


def _refuse_too_many(network: models.Network, name: str, paths: list[Path]) -> None:
    """A turn's own limit. A sample cannot tell whether it is passed, so the files are tried until that is known."""
    unreadable = 0
    for path in paths:
        (row,) = network.run([path])
        unreadable += isinstance(row, UnreadableError)
        if too_many(unreadable, len(paths)):
            raise ProblemError(
                f"At least {unreadable} of the {len(paths)} {name} cannot be read, which is too many: {row}. "
                "Replace them with good copies, or check that the model is meant for such files."
            )
