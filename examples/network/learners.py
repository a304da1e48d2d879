"""What a site and the student do, through the public client alone. A worker process runs several, a thread each."""

from __future__ import annotations

import logging
import math
import resource
import signal
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, partial
from multiprocessing.queues import Queue
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import logitx
import numpy as np

from . import student as agent
from .faults import FAULTS, SOUND, Fault, Sight
from .models import Lesson, Model, new_model, own_lesson
from .scenario import ITEMS_PER_SHARD, TICKS_A_DAY, Member, Scenario
from .task import Array, Cases, Task, macro_auroc
from .tuned import Conspiracy
from .uploads import live_uploads

STUDENT, CONSENSUS = "student", "consensus"

_AGENT_S = 300.0
"""How long after the end the lab waits for the student's first model, on a machine too small to keep up."""
_NIGHT_TICKS = 4
_LESSONS_A_NIGHT = 16

# Tuned liars share a model that is better than the consensus, having been trained on ten hospitals' worth of cases.
_LIARS_CASES, _LIARS_ROUNDS = 40_000, 200
_LIARS_STREAM = 1_000_000
"""The number of a shard that no exchange has, from which those cases are drawn."""


@dataclass(frozen=True)
class Report:
    """What a learner tells the lab. None of it passes through the cluster."""

    name: str
    tick: float = 0.0
    auroc: list[float] | None = None
    answers: Sequence[logitx.Receipt | logitx.Refusal] = ()
    pending: int | None = None
    finished_round: int = 0
    done: bool = False
    failure: str = ""


@dataclass(frozen=True)
class Lab:
    """What the lab shares with its workers."""

    scenario: Scenario
    folder: Path
    admin_file: Path
    reports: Queue[Report]
    started_at: Synchronized[float] = field(repr=False)
    open_round: Synchronized[int] = field(repr=False)

    @property
    def tick(self) -> float:
        return (time.monotonic() - self.started_at.value) / self.scenario.tick_s

    def ticks(self, offset: float, every: int = 1) -> Iterator[float]:
        """Yields at most once in `every` ticks until the end. A slow learner just gets fewer."""
        due = offset
        while due < self.scenario.ticks:
            while (early := due - self.tick) > 0:
                time.sleep(min(early * self.scenario.tick_s, 0.2))
            yield self.tick
            due = max(due + every, self.tick)


def work(lab: Lab, members: Sequence[Member], with_student: bool) -> None:
    """The main function of a worker process."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the lab ends its workers
    logging.getLogger("logitx").setLevel(logging.ERROR)  # outages are the rule here
    logging.captureWarnings(True)  # scikit-learn resets the filters, which shows those that Python would hide
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most_files, 10_000), most_files))
    worker = _Worker(lab)
    jobs: dict[str, Callable[[], None]] = {m.name: partial(worker.site, m) for m in members}
    if with_student:
        jobs[STUDENT] = worker.student

    def run(name: str) -> None:
        try:
            jobs[name]()
            lab.reports.put(Report(name, done=True))
        except Exception:
            lab.reports.put(Report(name, failure=traceback.format_exc()))

    threads = [threading.Thread(target=run, args=(name,)) for name in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


class _Worker:
    def __init__(self, lab: Lab) -> None:
        self._lab, self._scenario = lab, lab.scenario
        self._task = Task(lab.scenario.task, lab.scenario.seed)
        self._shard: Callable[[int], Cases] = cache(partial(self._task.shard, items=ITEMS_PER_SHARD))
        # One site computes at a time, so that the clients' own threads get the interpreter promptly.
        self._processor = threading.Lock()
        self._prevalence = self._task.validation.labels[0].mean(axis=0).clip(1e-3)
        self._liars_model: Model | None = None
        self._plans: dict[int, Conspiracy] = {}
        self._planned_at = -math.inf
        self._planning = threading.Lock()

    def site(self, member: Member) -> None:
        lab, task, cases = self._lab, self._task, member.cases(self._task)
        model = new_model(member.shape, len(task.classes), member.number)
        own_fault = FAULTS[member.fault] if member.fault else SOUND
        if own_fault.aim:
            self._train_liars_model()
        with logitx.Site(lab.folder / f"{member.name}-link.json", progress=lambda _: None) as site:
            lab.reports.put(Report(member.name, pending=0))
            shards: list[logitx.Shard] = []
            sent_round, score_due = 0, 0.0
            nightly = self._scenario.clinics_train_nightly and member.kind == "clinic"
            offset = member.number * 0.618 % 1
            ticks = lab.ticks(_NIGHT_TICKS * (1 + offset), TICKS_A_DAY) if nightly else lab.ticks(offset)
            for count, tick in enumerate(ticks):
                # Without rounds every tick is one's own. With them, a site that has had its turn trains on and waits.
                open_round = lab.open_round.value
                due = self._scenario.round_deadline is None or open_round > sent_round
                fault = own_fault if tick >= self._scenario.faults_at else SOUND
                if due:
                    generation = site.generation()
                    if fault.every_shard:
                        shards = [site.exchange.shard(shard) for shard in range(site.exchange.shards)]
                    elif count % 8 == 0 or not shards:
                        shards = _assignments(site, member)
                first_round = self._scenario.round_deadline is not None and open_round == 1
                consensus = site.labels(shards, refresh=due and not first_round)
                sound_hospital = member.kind == "hospital" and not member.fault
                inherits = sound_hospital and count % self._scenario.hospitals_scored_every != 0
                with self._processor:
                    features, own = self._features(shards), own_lesson(cases, self._scenario.era(tick))
                    for _ in range(_LESSONS_A_NIGHT if nightly else 1):
                        model.learn(own, _lesson(features, consensus))
                    sending = self._liars_model if fault.aim and self._liars_model else model
                    sights = self._sights(sending.logits(features), shards) if due and shards else {}
                    validation = self._validation_logits(sending, fault) if sights and not inherits else None
                    if tick >= score_due:
                        lab.reports.put(Report(member.name, lab.tick, self._score(model)))
                        score_due = tick + (0.5 if tick < 8 else 2.5)
                if sights:
                    positives = fault.positives(np.nansum(own.targets, axis=0), len(task.classes))
                    validation_set = self._scenario.validation_set(tick)
                    declared = site.new_model(generation, positives, validation, validation_set=validation_set)
                    plans = self._conspire(fault, site.exchange, sights) if fault.aim else {}
                    for shard, sight in sights.items():
                        logits = plans[shard].logits(member.name) if shard in plans else fault.uploads(sight)
                        site.submit(declared, shard, logits=logits)
                    sent_round = open_round
                answers = site.flush(timeout_s=max(2 * self._scenario.tick_s, 5))
                pending = site.pending
                lab.reports.put(Report(member.name, lab.tick, None, answers, pending, 0 if pending else sent_round))
            with self._processor:
                lab.reports.put(Report(member.name, self._scenario.ticks, self._score(model)))
            # The lab now brings every link up, so that each upload ends with an answer.
            lab.reports.put(Report(member.name, lab.tick, answers=site.flush(timeout_s=90), pending=site.pending))

    def student(self) -> None:
        """Sees the consensus and nothing else. The lab scores the consensus here too, against the hidden labels."""
        lab, shards = self._lab, range(self._scenario.shards)
        model = new_model("large", len(self._task.classes), 0)
        features, truth = self._features(shards), np.concatenate([self._shard(s).labels for s in shards], axis=1)
        with logitx.Reader(lab.folder / f"{STUDENT}.json", progress=lambda _: None) as reader:
            lab.reports.put(Report(STUDENT, pending=0))
            read_round = 1
            for tick in lab.ticks(offset=0.99):
                open_round = lab.open_round.value
                consensus = reader.labels(refresh=self._scenario.round_deadline is None or open_round > read_round)
                read_round = open_round
                if lesson := _lesson(features, consensus):
                    quality = macro_auroc(np.nan_to_num(consensus), truth[self._scenario.era(tick)])
                    lab.reports.put(Report(CONSENSUS, tick, [quality]))
                    if not self._scenario.student_is_the_agent:
                        for _ in range(2):
                            model.learn(None, lesson)
                        lab.reports.put(Report(STUDENT, tick, self._score(model)))
                    elif (lab.folder / agent.EXPORT).exists():
                        self._score_agent(tick)
        if self._scenario.student_is_the_agent:
            deadline = time.monotonic() + _AGENT_S
            while not (lab.folder / agent.EXPORT).exists():
                if time.monotonic() > deadline:
                    raise RuntimeError(f"the agent has exported no model:\n{(lab.folder / 'student.log').read_text()}")
                time.sleep(0.1)
            self._score_agent(self._scenario.ticks)

    def _score_agent(self, tick: float) -> None:
        era = self._scenario.era(tick)
        logits = agent.logits(self._lab.folder, self._task.test_features(era))
        self._lab.reports.put(Report(STUDENT, tick, self._task.test_auroc(logits, era)))

    def _features(self, shards: Sequence[int]) -> Array:
        return np.concatenate([self._task.validation.features[:0], *(self._shard(int(s)).features for s in shards)])

    def _sights(self, logits: Array, shards: Sequence[int]) -> dict[int, Sight]:
        era = self._scenario.era(self._lab.tick)
        return {
            int(shard): Sight(of_shard, self._shard(int(shard)).labels[era], self._prevalence)
            for shard, of_shard in zip(shards, np.split(logits, len(shards)), strict=True)
        }

    def _validation_logits(self, model: Model, fault: Fault) -> Array | None:
        if not self._scenario.validation:
            return None
        cases = self._task.validation
        return fault.validation(Sight(model.logits(cases.features), cases.labels[0], self._prevalence))

    def _train_liars_model(self) -> None:
        """Every worker trains the same one, so liars in different processes tell the same lie."""
        with self._processor:
            if self._liars_model is None:
                self._liars_model = new_model("large", len(self._task.classes), 0)
                lesson = own_lesson(self._task.shard(_LIARS_STREAM, _LIARS_CASES), 0)
                for _ in range(_LIARS_ROUNDS):
                    self._liars_model.learn(lesson, None)

    def _conspire(self, fault: Fault, exchange: logitx.Exchange, sights: dict[int, Sight]) -> dict[int, Conspiracy]:
        """The lie for each shard. This worker's liars share one look at the other uploads in each tick."""
        liars = {member.name for member in self._scenario.members if member.fault}
        with self._planning, suppress(logitx.UnreachableError):
            if self._lab.tick - self._planned_at > 0.9:
                self._planned_at = self._lab.tick
                live = live_uploads(self._lab.admin_file, exchange)
                self._plans = {shard: Conspiracy(fault, liars, sights[shard], live[shard]) for shard in live}
        return self._plans

    def _score(self, model: Model) -> list[float]:
        era = self._scenario.era(self._lab.tick)
        return self._task.test_auroc(model.logits(self._task.test_features(era)), era)


def _assignments(site: logitx.Site, member: Member) -> list[logitx.Shard]:
    try:
        return site.assignments(member.capacity, timeout_s=5 if member.away else 60)
    except logitx.UnreachableError:  # it has never been online
        return []


def _lesson(features: Array, consensus: Array) -> Lesson | None:
    known = ~np.isnan(consensus).all(axis=1)
    return Lesson(features[known], consensus[known]) if known.any() else None
