"""Plays one scenario on a cluster: enrols its sites, starts them, works their links and gathers their reports."""

from __future__ import annotations

import math
import multiprocessing
import queue
import time
from collections import Counter, defaultdict

import logitx
import numpy as np

from . import student
from .cluster import SATELLITE, TERRESTRIAL, Cluster
from .learners import STUDENT, Lab, Report, work
from .scenario import ITEMS_PER_SHARD, Scenario
from .task import Task
from .watch import Watch

Curve = list[tuple[float, list[float]]]
"""Ticks, each with the AUROC of every class."""


def auroc_at(curve: Curve, tick: float) -> float:
    """The macro AUROC that a learner last reported by then; chance if it had reported none."""
    return next((float(np.mean(score)) for at, score in reversed(curve) if at <= tick), 0.5)


class Run:
    """Enter it to start the workers, call `start`, then `poll` until `finished`."""

    def __init__(self, cluster: Cluster, scenario: Scenario, workers: int) -> None:
        self.scenario, self._cluster = scenario, cluster
        self.curves: dict[str, Curve] = defaultdict(list)
        self.receipts: dict[str, list[logitx.Receipt]] = defaultdict(list)
        self.refusals: Counter[str] = Counter()
        self.pending: dict[str, int] = {}
        self.offline: set[str] = set()
        self._finished_round: Counter[str] = Counter()
        self._round_began = 0.0
        self._validation_set = scenario.validation_set(0)
        self._running = len(scenario.members) + 1

        self._enrol()
        spawn = multiprocessing.get_context("spawn")
        self.lab = Lab(
            scenario, self.folder, cluster.admin_file, spawn.Queue(), spawn.Value("d", math.inf), spawn.Value("i", 1)
        )
        self.watch = Watch(cluster, self.lab)
        self._workers = [
            spawn.Process(target=work, args=(self.lab, scenario.members[i::workers], i == workers - 1), daemon=True)
            for i in range(workers)
        ]

    def __enter__(self) -> Run:
        self._agent = student.start(self.folder) if self.scenario.student_is_the_agent else None
        for worker in self._workers:
            worker.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._agent:
            self._agent.kill()
            self._agent.wait()
        self.watch.stop()
        for worker in self._workers:
            worker.kill()
            worker.join()

    def wait_until_ready(self) -> None:
        while len(self.pending) < self._running:
            self._gather()
            time.sleep(0.05)

    def start(self) -> None:
        self.wait_until_ready()
        self.lab.started_at.value = time.monotonic()
        self.watch.start()

    @property
    def finished(self) -> bool:
        return self._running == 0

    def poll(self) -> None:
        self._gather()
        scenario, tick = self.scenario, self.lab.tick
        for member in scenario.members:
            online = member.online(tick) or tick >= scenario.ticks
            if online == (member.name in self.offline):
                self._cluster.link("up" if online else "down", f"{scenario.name}/{member.name}")
                self.offline ^= {member.name}
        if scenario.validation_set(tick) != self._validation_set:
            self._validation_set = scenario.validation_set(tick)
            self._cluster.replace_validation_set(scenario.name, self._validation_set, self._validation_labels[1])
        if scenario.round_deadline is not None:
            everyone = all(self._finished_round[m.name] >= self.lab.open_round.value for m in scenario.members)
            if tick < scenario.ticks and (everyone or tick >= self._round_began + scenario.round_deadline):
                self.lab.open_round.value += 1
                self._round_began = tick

    def auroc(self, name: str, tick: float = math.inf) -> float:
        return auroc_at(self.curves[name], tick)

    def _gather(self) -> None:
        crashed = [worker.exitcode for worker in self._workers if worker.exitcode]
        try:
            while True:
                self._note(self.lab.reports.get_nowait())
        except queue.Empty:
            if crashed:
                raise RuntimeError(f"a worker of {self.scenario.name} ended with status {crashed[0]}") from None

    def _note(self, report: Report) -> None:
        if report.failure:
            raise RuntimeError(f"{report.name} of {self.scenario.name} failed:\n{report.failure}")
        if report.done:
            self._running -= 1
            return
        if report.pending is not None:
            self.pending[report.name] = report.pending
        self._finished_round[report.name] = max(self._finished_round[report.name], report.finished_round)
        if report.auroc:
            self.curves[report.name].append((report.tick, report.auroc))
        for answer in report.answers:
            if isinstance(answer, logitx.Receipt):
                self.receipts[report.name].append(answer)
            else:
                self.refusals[answer.reason] += 1

    def _enrol(self) -> None:
        s, cluster = self.scenario, self._cluster
        task = Task(s.task, s.seed)
        self._validation_labels = task.validation.labels
        self.folder = cluster.create_exchange(
            s.name, task.classes, task.validation.labels[0] if s.validation else None,
            shards=s.shards, items_per_shard=ITEMS_PER_SHARD, generation=f"{s.tick_s}s",
            staleness_bound=s.staleness_bound, half_life=s.half_life, window="30m",
            site_quota="100GB",  # generations last seconds here, so a whole run's uploads are within one window
        )  # fmt: skip
        if s.student_is_the_agent:
            student.prepare(cluster, s, task, self.folder)
        cluster.enrol(s.name, "reader", STUDENT)
        for m in s.members:
            direct = cluster.enrol(s.name, "site", m.name, "--kind", m.kind, "--region", m.region)
            link, out = SATELLITE if m.satellite else TERRESTRIAL, self.folder / f"{m.name}-link.json"
            cluster.link("add", f"{s.name}/{m.name}", credentials=direct, out=out, **link)
