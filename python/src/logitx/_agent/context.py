"""What the steps of a turn share: the connection, the exchange's clock, the record and the model's outputs."""

from __future__ import annotations

import logging
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any

from .._errors import ProxyError, RefusedError, SetupError, TrustError, UnavailableShardsError, UnreachableError
from .._exchange import Exchange
from .._growth import grown
from .._reader import OFFLINE_S, Reader
from .._reference import Item
from .._support import Counts
from .._values import COARSE, FINE
from . import devices, models, stated
from .contest import Referee
from .outputs import Outputs, Table
from .probe import Probe
from .problems import TooManyUnreadableError, count, duration
from .record import Record
from .room import Room
from .settings import ExchangeSettings, Settings, seconds
from .stock import too_many
from .strength import COUNTS

log = logging.getLogger("logitx")

_SLOW_BYTES_PER_S = 125_000
"""Below 1 Mbit/s the coarse step is worth its small cost."""
_ENOUGH_TO_TIME_BYTES = 32_000
_ENOUGH_TO_TIME_S = 0.5
_SLOW_ROUND_TRIP_S = 0.4
"""That of a satellite."""
_CLINIC_BYTES_PER_S = 32_000
_BITS_A_VALUE = {FINE: 5.4, COARSE: 3.4}
_RECENT_S = 5.0
_SUPPORT_S = 30.0
_MOVED_S = 600.0
"""How closely the record follows progress. Each change is a write to a small box's flash."""
_ROUNDS_WITHIN_BOUND = 4
"""How often a model is renewed within the staleness bound by default, so that it can miss three rounds."""


class Context:
    def __init__(
        self, top: Settings, settings: ExchangeSettings, client: Reader, room: Room, on_wait: Callable[[], None]
    ) -> None:
        self.top = top
        self.settings = settings
        self.client = client
        self.room = room
        self.on_wait = on_wait
        """Long work calls it often. It takes in the answers to uploads, and saves the record now and then."""
        self.record = Record.load(settings.state)
        self.described: dict[str, Any] = client._credentials.description
        """The exchange, as the coordinator last described it."""
        self.shards_wanted = settings.shards or self.exchange.shards
        """How many the settings and the coordinator allow. Items that have gone missing do not lower it."""
        self.stage = "other"
        """The part of a turn that is under way, by the code that the operator is told if it has a problem."""
        self.unfetched: set[int] = set()
        """The shards whose labels, or the counts of whose teachers, could not be had when they were last wanted."""
        self.referee: Callable[[], Referee | None] = lambda: None
        """Prepares a contest of heads, if this turn can have one. That may take long."""
        self.fetch_thresholds: Callable[[Path], None] = lambda _: None
        """Gets those of a triage model that is about to be exported, if this turn can."""
        self.contested = ""
        """A digest of the validation predictions that the last contest has left the operator to see."""
        self.contest_answer: Mapping[str, Any] = {}
        self.some_items: Sequence[Item] = ()
        """Reference items to try a function on, once there are any."""
        self.barrier: SetupError | None = None
        """Why the site is offline, if a person has to mend that."""
        self._network: models.Network | None = None
        self._probe: Probe | None = None
        """It is None unless the network is a function that has been tried since it was loaded."""
        self._outputs: Outputs | None = None
        self._asked_at = time.monotonic()

    @property
    def exchange(self) -> Exchange:
        return self.client.exchange

    @property
    def is_outgrown(self) -> bool:
        """Whether classes or shards have been appended since the client was opened."""
        return grown(self.client._credentials, self.described) is not self.client._credentials

    def close(self) -> None:
        """Unloads the model. It is loaded again when it is next needed."""
        if self._network:
            self._network.close()
        if self._outputs:
            self._outputs.close()
        self._network = self._probe = self._outputs = None

    def save(self) -> None:
        self.record.save(self.settings.state)

    def on_progress(self) -> None:
        """Is called in place of `on_wait` by work that has got somewhere."""
        if abs(time.time() - self.record.moved_at) > _MOVED_S:
            self.record.moved_at = time.time()
        self.on_wait()

    def do(self, what: str) -> None:
        """Says what the agent is at, for the log and for `status`."""
        log.info("%s: %s", self.exchange.name, what)
        self.record.doing = what
        self.on_progress()

    def warn(self, sentence: str) -> None:
        if sentence not in self.record.warnings:
            self.record.warnings.append(sentence)
            self.on_progress()

    def complain(self, sentence: str, code: str = "") -> None:
        if self.note_problem(sentence, code):
            self.on_progress()

    def note_problem(self, sentence: str, code: str = "") -> bool:
        """Returns whether it is new. Its code is by default the `stage` in which it arose."""
        if is_new := sentence not in self.record.problems:
            self.record.problems.append(sentence)
            self.record.problem_code = self.record.problem_code or code or self.stage
        return is_new

    def contact(self) -> None:
        """Learns the exchange's generation and settings. Offline, the last ones known stand."""
        error: Exception | None
        try:
            self.described, error = self.client._describe(OFFLINE_S)
            self.barrier = None
        except (TrustError, ProxyError) as barrier:  # as from a captive portal, or a clock that says 1970
            error = self.barrier = barrier
            self.complain(str(barrier))
        finally:
            self._asked_at = time.monotonic()
        self.record.offline = str(error or "")
        if error is None:
            self.record.contact_at = time.time()
            is_restored = bool(self.described["history"])
            self.record.follow(self.generation, may_return=is_restored and "generation_proof" in self.described)
        if error is None or not self.record.struck_out:
            self.record.struck_out = {key: self.described[key] for key in ("classes", *COUNTS) if key in self.described}
        self.record.lacks_validation_set = self.described.get("validation_items") == 0
        self.record.sensitivity_percent = int(self.described.get("sensitivity_percent", 0))
        self._choose_step()

    def contact_again(self, after_s: float = _RECENT_S) -> bool:
        """Work can take hours, and the generation moves on meanwhile. Returns whether it was time to ask."""
        is_time = time.monotonic() - self._asked_at > after_s
        if is_time:
            self.contact()
        return is_time

    @property
    def online(self) -> bool:
        return not self.record.offline

    @property
    def generation(self) -> int:
        return int(self.described["generation"])

    @property
    def withdrawals(self) -> dict[str, int]:
        """A mark for each class, which changes whenever a site that has ever taught the class is withdrawn."""
        return dict(zip(self.exchange.classes, self.described.get("withdrawal_marks", ()), strict=False))

    @property
    def bound(self) -> int:
        """A bound that has just been raised leaves stale what was stale."""
        bound, oldest = int(self.described["staleness_bound"]), int(self.described.get("oldest_accepted", 1))
        return bound if oldest <= 1 else min(bound, self.generation - oldest)

    @property
    def period_s(self) -> float:
        """A generation lasts at least this long."""
        return seconds(self.described["generation_period"])

    @property
    def every_s(self) -> float:
        """It is a time and not a number of generations, because a generation ends only once sites have uploaded."""
        return self.settings.every_s or self.period_s * max(1, self.bound // _ROUNDS_WITHIN_BOUND)

    def is_due(self) -> bool:
        return abs(time.time() - self.record.trained_at) >= self.every_s  # the box's clock may have been put back

    def note_speed(self, size_bytes: float, took_s: float) -> None:
        """A short transfer shows only the round trip."""
        if size_bytes >= _ENOUGH_TO_TIME_BYTES:
            self.record.slow_link = took_s > _ENOUGH_TO_TIME_S and size_bytes / took_s < _SLOW_BYTES_PER_S
            self._choose_step()

    def _choose_step(self) -> None:
        seems_slow = self.record.slow_link or self.client._link.pace.round_trip_s() > _SLOW_ROUND_TRIP_S
        is_slow = seems_slow if self.top.link == "auto" else self.top.link == "slow"
        self.client.step = COARSE if is_slow else FINE
        self.record.coarse = is_slow

    def shard_bytes(self) -> float:
        """About what one shard's predictions or labels take on the link."""
        return self.exchange.items_per_shard * len(self.exchange.classes) * _BITS_A_VALUE[self.client.step] / 8

    def refresh_labels(self, shards: Sequence[int]) -> int:
        """Returns the generation that a model has if it learns from the cached labels."""
        self.unfetched = set(shards)
        if self.online:
            self.do("fetching the consensus")
        # The generation is asked before the labels, so that they are no older. One from a moment ago will do.
        if self.online and time.time() - self.record.contact_at > _RECENT_S:
            self.contact()
        if self.online:
            try:
                self._refresh(shards)
            except UnreachableError as error:
                self.record.offline = str(error)
        # A model must not be dated later than any labels that it learns from.
        behind = max((self.record.labels_behind.get(str(shard), 0) for shard in shards), default=0)
        return max(1, min(self.record.labels_generation or self.generation, self.generation) - behind)

    def _refresh(self, shards: Sequence[int]) -> None:
        record, began = self.record, time.monotonic()
        # These must be no newer than the labels, and a warning can lead to a new contact.
        generation, marks = self.generation, self.withdrawals
        counts = {key: self.described[key] for key in COUNTS if key in self.described}
        behind = dict.fromkeys(shards, 0)
        try:
            self.note_speed(self.client.refresh(shards) * self.shard_bytes(), time.monotonic() - began)
            self.unfetched = set()
        except UnavailableShardsError as error:
            if not self.client._cached([shard for shard in shards if shard not in error.shards]):
                raise
            self.unfetched = set(error.shards)
            # Their last labels serve on, unless they would age the model too far or may have a withdrawn site in them.
            passed = max(0, self.generation - (record.labels_generation or 0))
            ages = {s: record.labels_behind[str(s)] + passed for s in error.shards if str(s) in record.labels_behind}
            may_serve = record.labels_withdrawals == marks
            kept = {shard: age for shard, age in ages.items() if may_serve and 2 * age <= self.bound}
            dropped = error.shards - kept.keys()
            self.client._forget_labels(dropped)
            behind = {shard: kept.get(shard, 0) for shard in shards if shard not in dropped}
            what = f"learns without {count(len(dropped), 'shard')}" if dropped else "uses some earlier labels"
            self.warn(f"The agent {what} for now, since {error}")
        record.labels_behind = {str(shard): age for shard, age in behind.items()}
        record.labels_generation = generation
        record.labels_withdrawals = marks
        record.labels_counts = counts

    def support(self, shards: Sequence[int], versions: Mapping[int, int]) -> Counts | None:
        """Who stands behind these versions, or None if that cannot be had."""
        try:
            return self.client._support_of(shards, versions, _SUPPORT_S if self.online else None)
        except (UnreachableError, RefusedError) as error:
            if isinstance(error, UnreachableError):
                self.unfetched.update(shards)
            log.info("%s: it is not known who stands behind the labels: %s", self.exchange.name, error)
            return None

    def warn_if_too_slow(self, generation: int, work_s: float, shards: int) -> None:
        """Is called before work that is to end in the uploads of a model of this generation."""
        if self.client.step == COARSE:
            work_s += shards * self.shard_bytes() / _CLINIC_BYTES_PER_S
        left_s = (generation + self.bound - self.generation) * self.period_s
        if work_s > max(left_s, 1.0):
            self.warn(
                f"The work on {count(shards, 'shard')} will take about {duration(work_s)}, but the model may be "
                f"too old to be accepted after {duration(left_s)}. What is not sent by then will be refused. "
                f"Lower shards in {self.top.file}, use a faster model, or ask the operator for a longer bound."
            )

    def network(self) -> models.Network:
        """The model as its files are now."""
        settings = self.settings
        if self._network is None or not self._network.is_current():
            self.close()
            self._network = models.load(settings.model, settings.preprocess, self.top.threads, self.on_wait)
        if isinstance(network := self._network, models.Onnx):
            stated.check_names(network.metadata, settings.model, self.exchange.classes, self.record.stated_classes)
            stated.check_dropped_steps(network.metadata, settings.model, settings.preprocess, self.record.stated_steps)
            if network.lost_gpu:
                self.warn(f"No GPU could be started, so {settings.model.file} runs on the processor. {devices.ADVICE}")
        return network

    def _probed(self) -> models.Network:
        network = self.network()
        if self.settings.model.function and self._probe is None:
            probe = Probe(**self.record.probe)
            weights = partial(models.digest_files, self.settings.model, with_sources=False)
            root, is_training = self.settings.reference, self.record.training_from is not None
            if probe.renew(network, root, self.some_items, self.record.dates, weights, is_training=is_training):
                self._probe, self.record.probe = probe, asdict(probe)
        return network

    def edition(self) -> str:
        """The name under which the present model is dated."""
        digest = self._probed().files_digest
        return Probe(**self.record.probe).edition_of(digest)

    def outputs(self) -> Outputs:
        """Those of the present model. Any that another gave are discarded."""
        network = self._probed()
        key = network.key
        if self.settings.model.function:
            key = models.fingerprint(key, self._probe and self._probe.logits)
        if self._outputs and not self._outputs.are_of(key):
            self._outputs.close()
            self._outputs = None
        self._outputs = self._outputs or Outputs(
            self.settings.state, network, self.room, key, partial(self.confirm, is_quick=True)
        )
        return self._outputs

    def confirm(self, *, is_quick: bool = False) -> None:
        """Raises if a function no longer gives what it did when it was loaded."""
        holds = Probe.still_seems_to_hold if is_quick else Probe.still_holds
        if self._network and self._probe and not holds(self._probe, self._network, self.settings.reference):
            raise models.ModelChangedError(
                f"{self.settings.model.file} no longer gives what it gave for the same items a moment ago, so the "
                "agent starts again. If this goes on, show it to the model's author."
            )
        if self._probe:
            self.record.probe["noise"] = self._probe.noise

    def accept(self, subject: str, table: Table) -> Table:
        """Notes the items that could not be read, and raises if they are too many for the rest to be of use."""
        if not table.is_saved:
            self.warn(
                "There is no room to save all of the model's outputs, so some are computed again each time that they "
                f"are needed. Free some space, or raise disk in {self.top.file}."
            )
        reasons = list(table.unreadable.values())
        self.record.unreadable.pop(subject, None)
        if too_many(len(reasons), len(table.rows)):
            raise TooManyUnreadableError(
                f"{len(reasons)} of the {count(len(table.rows), 'item')} of {subject} cannot be used: {reasons[0]}."
            )
        if reasons:
            self.record.unreadable[subject] = reasons
        return table
