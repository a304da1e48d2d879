"""Scores one patient's file with the site's model, as the agent reads its own cases. It needs no connection."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from .._disk import path_in
from .._exchange import Credentials
from .._values import Doubles, Floats, from_logits
from . import export, items, models, normalising, records, thresholds
from .earlier import EarlierModels
from .models import ModelChangedError
from .problems import ProblemError, UnreadableError
from .record import Record
from .settings import ExchangeSettings, LearnerSettings, Preprocess, Settings


@dataclass(frozen=True)
class Score:
    """A class that the model does not know is in neither mapping."""

    probabilities: dict[str, float] = field(default_factory=dict)
    flags: dict[str, bool] = field(default_factory=dict)
    sensitivity_percent: int = 0
    """What the flags are to reach."""
    note: str = ""
    error: str = ""
    """If there is one, there is nothing else."""


class Scorer:
    """Has the model as it was when this was made. The caller must close it."""

    def __init__(self, top: Settings, settings: ExchangeSettings) -> None:
        self._settings, self._record = settings, Record.load(settings.state)
        self._is_softmax = Credentials.load(settings.credentials).exchange.single_label
        self._weights = ""
        self._takes_plain_images = False
        if settings.learner:
            self._network = self._triage_model(settings.learner.in_use, top.threads)
        else:
            self._network = self._own_model(top.threads)
        self.classes = self._network.settings.classes
        self.digest = self._network.files_digest

    def _triage_model(self, learner: LearnerSettings, threads: int | None) -> models.Network:
        if not learner.export.exists():
            raise ProblemError(f"There is no triage model {learner.export} yet. `logitx-site status` says why.")
        network, stated = export.opened(learner.export, threads, is_known=True)
        entry = EarlierModels(self._settings, learner).entry_of(network.files_digest)
        if entry is None or not entry.is_tried:
            raise ProblemError(
                f"{learner.export} is not as the agent wrote it, and may be damaged, so it scores nobody. Run "
                "`logitx-site run --once`, which tries it and mends it."
            )
        self._weights = entry.weights
        self._takes_plain_images = stated.get(normalising.STATED) == normalising.RANGE
        return network

    def _own_model(self, threads: int | None) -> models.Network:
        settings, record = self._settings, self._record
        if settings.command and record.training_from is not None:
            raise ProblemError(f"{settings.model.file} may be unfinished, since its training has not succeeded yet.")
        network = models.load(settings.model, settings.preprocess, threads)
        if network.reading not in record.accepted:
            network.close()
            raise ProblemError(
                f"The agent has not accepted {settings.model.file} as it is now, so it scores nobody. Run: "
                "logitx-site run --once"
            )
        return network

    def close(self) -> None:
        self._network.close()

    def is_current(self) -> bool:
        try:
            self._network.confirm()
        except ModelChangedError:
            return False
        return True

    def score(self, path: Path) -> Score:
        try:
            self._check(path)
            output = self._output(path).astype(np.float64)
        except ModelChangedError:
            raise
        except ProblemError as error:
            return Score(error=str(error))
        known = [name for name, value in zip(self.classes, output, strict=True) if not np.isnan(value)]
        output = output[~np.isnan(output)]
        if not known:
            return Score(error=f"{self._network.settings.file} gives values that are not numbers for {path}")
        probabilities = dict(zip(known, self._probabilities(output).tolist(), strict=True))
        given = self._thresholds()
        values = from_logits(output[None], single_label=self._is_softmax, stride=1)[:, 0]
        flags = {
            name: bool(value >= least)
            for name, value in zip(known, values.tolist(), strict=True)
            if given and name in given.classes and (least := given.classes[name].value) is not None
        }
        sensitivity = given.sensitivity_percent if given and flags else 0
        return Score(probabilities, flags, sensitivity, self._note(given, known, [*flags]))

    def _check(self, path: Path) -> None:
        """Raises if the model would take the file for something that it is not."""
        if not path.is_file():
            raise UnreadableError(f"{path} cannot be read: there is no such file")
        if self._network.settings.function:  # it reads files in its own way
            return
        steps, settings = self._network.preprocess_for, self._settings
        examples = [path_in(settings.reference, name) for name in self._record.examples]
        examples = [example for example in examples if example.exists()]
        if records.is_record(path) and not examples and not (steps(path).leads and steps(path).rate_hz):
            raise UnreadableError(
                f"no reference item is here to show which leads and rate {path} must have; run the agent first"
            )
        kinds = {_kind(example) for example in examples}
        if kinds and _kind(path) not in {*kinds, "an array"} and "an array" not in kinds:
            items.load(path, Preprocess())  # it may be none of the three
            raise UnreadableError(f"{path} is {_kind(path)}, and the model is for {kinds.pop()}")
        if items.spreads([path], steps).get(path) == 0:
            raise UnreadableError(f"{path} is read as blank")
        records.check_alike([path, *examples], steps(path))
        if not (items.is_image(path) and steps(path).size):
            items.check_one(examples, path, steps)

    def _output(self, path: Path) -> Floats:
        network = self._network
        if not self._settings.learner:
            [row] = network.run([path])
            if isinstance(row, UnreadableError):
                raise row
            abstains = [not (network.settings.positives or {}).get(name, 1) for name in self.classes]
            return np.where(abstains, np.float32("nan"), row)
        assert isinstance(network, models.Onnx)
        stated = network.preprocess
        try:
            if self._takes_plain_images and items.is_image(path):  # so that the model has nothing to guess
                network.preprocess = normalising.without(stated)
            return network.run_one(path)
        finally:
            network.preprocess = stated

    def _probabilities(self, output: Doubles) -> Doubles:
        if self._network.settings.gives_probabilities:
            return output
        is_softmax = self._is_softmax and len(output) > 1
        return np.asarray(np.exp(output - (np.logaddexp.reduce(output) if is_softmax else np.logaddexp(0, output))))

    def _thresholds(self) -> thresholds.Thresholds | None:
        """They may come, or change, while the model stays."""
        learner = self._settings.learner
        return thresholds.load(learner.in_use.models_folder, self._weights) if learner else None

    def _note(self, given: thresholds.Thresholds | None, known: Sequence[str], flagged: Sequence[str]) -> str:
        if not self._settings.learner:
            why = "only the built-in learner's models get thresholds"
        elif not self._settings.is_scored:
            why = "a site with upload = false is not scored on the validation set"
        elif self._record.lacks_validation_set:
            why = "the exchange has no validation set"
        else:
            why = "the model has not been scored on the validation set yet"
        by_reason: dict[str, list[str]] = {}
        for name in (name for name in self.classes if name not in flagged):
            reason = "the model does not know it" if name not in known else given.why_none(name) if given else why
            by_reason.setdefault(reason, []).append(name)
        return " ".join(f"No flag for {', '.join(names)}: {reason}." for reason, names in by_reason.items())


def _kind(path: Path) -> str:
    return "an image" if items.is_image(path) else "a WFDB record" if records.is_record(path) else "an array"
