"""Scores one patient's file with the site's model, as the agent reads its own cases. It needs no connection."""

from __future__ import annotations

import os
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from itertools import compress
from pathlib import Path

import numpy as np

from .._disk import path_in
from .._exchange import Credentials
from .._values import Doubles, Floats, from_logits
from . import depth, export, items, leads, models, normalising, records, thresholds
from .earlier import EarlierModels
from .function import EndedError
from .models import ModelChangedError
from .problems import ProblemError, UnreadableError, duration
from .record import FORM_STEPS, Record
from .response import response_of
from .settings import ExchangeSettings, LearnerSettings, Preprocess, Settings

_LONGEST_S = 300.0
"""For a function's work on one file, while the later patients wait."""
_BESIDE_ARRAYS = "is an image, and the model has learnt only arrays, whose range may be another. Save it as those are"


class NoExamplesError(ProblemError):
    """The reference items against which a patient's file is held are not at hand. That is no fault of the file."""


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
        self._edition = self._record.probe.get("edition")
        self._is_softmax = Credentials.load(settings.credentials).exchange.single_label
        self._weights = ""
        self._response: list[float] = []
        self._takes_plain_images = False
        self._form: records.Form | None = None
        """That of the records which taught the model."""
        self._usual: items.Usual | None = None
        self._stated: Preprocess | None = None
        """A triage model's own steps."""
        self._unknown: set[str] = set()
        self._asked_at: float | None = None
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
        kept = EarlierModels(self._settings, learner)
        entry = kept.entry_of(network.files_digest)
        if entry is None or not entry.is_tried:
            raise ProblemError(
                f"{learner.export} is not as the agent wrote it, and may be damaged, so it scores nobody. Run "
                "`logitx-site run --once`, which tries it and mends it."
            )
        needs_approval = self._settings.learner and self._settings.learner.approved
        if needs_approval and (approved := kept.recorded()) and approved.digest != network.files_digest:
            network.confirm()  # an approval may just have happened
            raise ProblemError(
                f"{learner.export} is not the approved model, so it scores nobody. Run `logitx-site run --once`, "
                "which puts that back."
            )
        self._weights, self._response = entry.weights, response_of(network)
        self._takes_plain_images = stated.get(normalising.STATED) == normalising.RANGE
        if self._is_softmax:  # it gives a number for every class
            classes = network.settings.classes
            self._unknown = {*classes} - {*stated.get(export.NOTES, {}).get("known_classes", classes)}
        cases = stated.get(export.CASES, {})
        items.note_cases(cases.get("depths", {}))
        if form := cases.get("form"):
            self._form = tuple(form[0]), form[1]
        self._usual = items.Usual(**cases["usual"]) if cases.get("usual") else None
        self._stated, form = network.preprocess, self._learnt_form(network)
        usual = self._reference_form(network)
        network.preprocess = _for_the_sites_files(network.preprocess, self._settings.preprocess, form, usual)
        return network

    def _own_model(self, threads: int | None) -> models.Network:
        settings, record = self._settings, self._record
        # A function may read weights that its digest lacks, however many files that has.
        if settings.command and record.training_from is not None and settings.model.function:
            raise ProblemError(f"{settings.model.file} may be unfinished, since its training has not succeeded yet.")
        network = models.load(settings.model, settings.preprocess, threads, self._on_wait)
        if network.reading not in record.accepted:
            network.close()
            raise ProblemError(
                f"The agent has not accepted {settings.model.file} as it is now, so it scores nobody. Run: "
                "logitx-site run --once"
            )
        self._unknown = {name for name, cases in (settings.model.positives or {}).items() if not cases}
        return network

    def _on_wait(self) -> None:
        if self._asked_at is not None and time.monotonic() - self._asked_at > _LONGEST_S:
            raise ProblemError(f"{self._settings.model.file} has given no answer in {duration(_LONGEST_S)}")

    def close(self) -> None:
        self._network.close()

    def is_current(self) -> bool:
        """Also takes in the agent's record. Only that shows when a function has new weights that no setting lists."""
        self._record = Record.load(self._settings.state)
        return self._network.seems_current() and self._record.probe.get("edition") == self._edition

    def score(self, path: Path) -> Score:
        """Raises if the fault may be the model's or the site's, so that the file can be tried again."""
        try:
            with depth.doubts() as told:
                doubts = self._check(path)
                whole = self._output(path).astype(np.float64)
        except (ModelChangedError, EndedError, NoExamplesError):
            raise
        except ProblemError as error:
            return Score(error=str(error))
        except Exception as error:  # no file may keep the later patients waiting
            return Score(error=f"{path} cannot be read ({error})")
        own_files = {path, *records.further_files(path)} if told else set()
        doubts = [*dict.fromkeys([*doubts, *(doubt for file, doubt in told if file in own_files)])]
        is_number = ~np.isnan(whole)
        names = [*compress(self._network.settings.outputs, is_number)]
        known = [name for name in names if name and name not in self._unknown]
        if not known:
            return Score(error=f"{self._network.settings.file} gives values that are not numbers for {path}")
        shares = dict(zip(names, self._probabilities(whole[is_number]).tolist(), strict=True))
        probabilities = {name: shares[name] for name in known}
        if doubts:
            return Score(probabilities, note=" ".join(f"In doubt, so no flag: the file {doubt}." for doubt in doubts))
        given = self._thresholds()
        values = from_logits(whole[is_number][None], single_label=self._is_softmax, stride=1)[:, 0]
        flags = {
            name: bool(value >= least)
            for name, value in zip(names, values.tolist(), strict=True)
            if name in known and given and name in given.classes and (least := given.classes[name].value) is not None
        }
        sensitivity = given.sensitivity_percent if given and flags else 0
        return Score(probabilities, flags, sensitivity, self._note(given, known, [*flags]))

    def _examples(self) -> list[Path]:
        return [path_in(self._settings.reference, name) for name in self._record.examples]

    def _check(self, path: Path) -> list[str]:
        """Raises if the model would take the file for something that it is not. Gives what remains in doubt."""
        if path.is_dir():
            os.scandir(path).close()  # it raises with the reason why the folder has no rows
        if not path.is_file():
            raise UnreadableError(f"{path} cannot be read: {'it is no' if path.exists() else 'there is no such'} file")
        if odd := [file for file in records.further_files(path) if file.exists() and not file.is_file()]:
            raise UnreadableError(f"{path} cannot be read: {odd[0]} is no file")
        if self._network.settings.function:  # it reads files in its own way
            return []
        steps, examples, kind = self._network.preprocess_for, self._examples(), items.kind_of(path)
        kinds = {*(self._usual.kinds if self._usual else ()), *map(items.kind_of, examples)}
        if kinds and kind != items.ARRAY and not kinds & {kind, items.ARRAY}:
            items.load(path, Preprocess())  # it may be none of the three
            raise UnreadableError(f"{path} is {kind}, and the model is for {kinds.pop()}")
        if (spread := items.spreads([path], steps).get(path)) == 0:
            raise UnreadableError(f"{path} is read as blank")
        size = steps(path).size or ()
        if kind == items.IMAGE and ((kinds == {kind} and size) or (not kinds and len(size) == 2)):
            return []  # it is read as 0..1 and resized, like the others
        if spread is None:
            items.load(path, steps(path))  # it is unreadable, unless it is too small to measure
        if not (usual := self._usual or items.usual_of(examples, steps)) and spread:
            raise NoExamplesError(
                f"No reference item can be read in {self._settings.reference}, to show which form and units a file "
                "must have. Mount the reference folder if it is away, or run: logitx-site run --once"
            )
        doubts = [_BESIDE_ARRAYS] if kind == items.IMAGE and kinds == {items.ARRAY} else []
        if kind == items.RECORD:
            doubts = records.check_patient(path, examples, self._learnt_form(self._network), steps(path))
        if usual:
            items.check_one(usual, path, steps)
        return doubts

    def _learnt_form(self, network: models.Network) -> records.Form | None:
        return self._form or self._reference_form(network)

    def _reference_form(self, network: models.Network) -> records.Form | None:
        """Stand-ins do not show it if they were made with a step that the model lacks."""
        own, present = self._stated or network.preprocess, self._settings.preprocess
        added = {step for step in FORM_STEPS if getattr(present, step) and not getattr(own, step)}
        if self._record.held_as_features and added:
            noted = self._record.examples_form
            return (tuple(noted[0]), noted[1]) if noted and added <= {*self._record.examples_lack} else None
        return records.first_form(self._examples(), network.preprocess.leads)

    def _output(self, path: Path) -> Floats:
        """It has all of the model's outputs, also those that are no class."""
        network = self._network
        if not self._settings.learner:
            try:
                self._asked_at = time.monotonic()
                return network.run_whole(path)
            finally:
                self._asked_at = None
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
        given = thresholds.in_force(self._settings, self._weights)
        return given if given and given.hold_for(self._response) else None

    def _note(self, given: thresholds.Thresholds | None, known: Sequence[str], flagged: Sequence[str]) -> str:
        if not self._settings.learner:
            why = "only the built-in learner's models get thresholds"
        elif not self._settings.is_scored:
            why = "a site with upload = false is not scored on the validation set"
        elif self._record.lacks_validation_set:
            why = "the exchange has no validation set"
        else:
            why = "the model has not been scored on the validation set yet"
            why += f", because {self._record.why_unscored}" if self._record.why_unscored else ""
        by_reason: dict[str, list[str]] = {}
        for name in (name for name in self.classes if name not in flagged):
            reason = "the model does not know it" if name not in known else given.why_none(name) if given else why
            by_reason.setdefault(reason, []).append(name)
        return " ".join(f"No flag for {', '.join(names)}: {reason}." for reason, names in by_reason.items())


def _for_the_sites_files(
    learnt: Preprocess, present: Preprocess, form: records.Form | None, reference: records.Form | None
) -> Preprocess:
    """A model's steps, with what the settings now say of the site's own machines. Its input stays what it was.

    `form` is that of the records which it has learnt from, if it is for records. Where those had the leads' other
    names, the form of the `reference` items must bear out the order.
    """
    steps = replace(learnt, bits=present.bits)
    names, rate_hz = form or ((), None)
    wanted, stated = learnt.leads or names, present.leads or ()
    are_same = leads.plain(stated) == leads.plain(wanted) and not leads.differ(stated, wanted)
    are_aliases = reference and all(leads.are_in_place(stated, of) for of in (wanted, reference[0]))
    if stated and (are_same or are_aliases):
        steps = replace(steps, leads=stated)
    if not learnt.rate_hz and present.rate_hz == rate_hz:
        steps = replace(steps, rate_hz=rate_hz)
    return replace(steps, fit=present.fit) if form else steps
