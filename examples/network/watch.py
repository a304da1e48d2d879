"""The operator's view of a run: whom `logitx exchange quality` names, and when."""

from __future__ import annotations

import threading
from contextlib import suppress
from dataclasses import dataclass

import logitx
import numpy as np

from .cluster import Cluster
from .learners import STUDENT, Lab
from .scenario import ITEMS_PER_SHARD
from .task import Task, macro_auroc
from .uploads import live_uploads, weighted_mean


@dataclass(frozen=True)
class Named:
    """A site's first warning of one kind."""

    tick: float
    site: str
    kind: str
    sentence: str


class Watch:
    """Looks once a tick, on a thread of its own, since an answer can take seconds while a node is down."""

    def __init__(self, cluster: Cluster, lab: Lab) -> None:
        self.named: list[Named] = []
        self.named_now: set[str] = set()
        self.without_vote: list[tuple[float, float]] = []
        """If the scenario asks for it: ticks, each with the AUROC of the weighted mean of the same uploads."""
        self._cluster, self._lab = cluster, lab
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        self._stopping.set()
        if self._thread.is_alive():
            self._thread.join()

    def _run(self) -> None:
        scenario = self._lab.scenario
        compares = scenario.compare_without_vote
        task = Task(scenario.task, scenario.seed) if compares else None
        with logitx.Reader(self._lab.folder / f"{STUDENT}.json") as reader:
            exchange = reader.exchange
        while not self._stopping.wait(scenario.tick_s):
            with suppress(RuntimeError, logitx.UnreachableError):  # no node can answer now
                self._note_warnings()
                if task:
                    self._note_mean(task, exchange)

    def _note_warnings(self) -> None:
        sites = [site for site in self._cluster.quality(self._lab.scenario.name)["sites"] if site["warnings"]]
        known = {(named.site, named.kind) for named in self.named}
        for site in sites:
            for kind, sentence in zip(site["warning_kinds"], site["warnings"], strict=True):
                if (site["name"], kind) not in known:
                    self.named.append(Named(self._lab.tick, site["name"], kind, sentence))
        self.named_now = {site["name"] for site in sites}

    def _note_mean(self, task: Task, exchange: logitx.Exchange) -> None:
        tick = self._lab.tick
        shards = {s: uploads for s, uploads in live_uploads(self._cluster.admin_file, exchange).items() if uploads}
        if shards:
            era = self._lab.scenario.era(tick)
            mean = np.concatenate([weighted_mean(uploads) for uploads in shards.values()])
            truth = np.concatenate([task.shard(shard, ITEMS_PER_SHARD).labels[era] for shard in shards])
            self.without_vote.append((tick, macro_auroc(mean, truth)))
