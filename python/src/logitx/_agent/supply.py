"""The step of a turn that finds out which shards are the site's, and gets their items."""

from __future__ import annotations

import math
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import httpx

from .._database import SMALL_LOG_BYTES
from .._errors import ManifestError, RefusedError, UnreachableError
from .._reference import File, Item, Reference, validation_part
from .._site import Site
from .archives import DamagedError
from .context import Context
from .downloads import Limits, TimeUpError
from .models import fingerprint
from .outputs import Outputs, Table, is_intact, saved_bytes
from .problems import ProblemError, TooManyUnreadableError, count
from .published import Offer
from .record import Record
from .room import NoRoomError, bytes_in
from .scales import without_odd_items
from .settings import SMALL_FOLDER, ExchangeSettings
from .stock import Stock

CLINIC_SHARDS = 100
_LOGS_BYTES = 2 * SMALL_LOG_BYTES
"""The write-ahead logs of the outputs and the spool."""
_FILES_AN_ITEM = 2
"""An ECG has a header and its samples."""
_INDEX_LINE_BYTES = 100
_MOST_FAILURES = 3
"""After so many errors in one turn, the fault is taken to be the whole web server's."""
_NO_ROOM_S = 86400.0
"""How long the site asks for no more shards after it has found no room for them, unless plenty is freed."""


@dataclass(frozen=True)
class Validation:
    name: str
    part: File
    items: list[Item]
    """It is empty if only their features are here."""
    supply: Supply
    """The one that has them."""
    features: str = ""
    """The digest of those features."""


class Supply:
    def __init__(
        self,
        context: Context,
        between_pieces: Callable[[], None],
        has_data: Callable[[], bool] = lambda: True,
        settings: ExchangeSettings | None = None,
    ) -> None:
        """`has_data` says whether this month's limit leaves room to download further shards."""
        self._has_data = has_data
        self._context = context
        self._settings = settings or context.settings
        self._originals: Supply | None = None
        """At a site that takes the small copy, that of the items at their full size."""
        self._between_pieces = between_pieces
        self._stocks: dict[bool, Stock] = {}
        """That of the items, and that of the features."""
        self.may_fetch = True
        self._url: str | None = None
        self._damaged: dict[File, tuple[float, DamagedError]] = {}
        """A damaged download is not repeated at every turn, since that could fill a slow link."""
        self._no_room: tuple[float, str] | None = None
        self._left_s = math.inf
        """How much more time may go into fetching."""
        self._usual_bytes: int | None = None
        """What the items of one shard take, once there is one here to go by."""
        self.reference: Reference
        self.offer: Offer
        self.held: list[int] = []
        """The assigned shards whose items or features are here, neediest first."""
        self.is_waiting = False
        """Whether some could not be fetched for now."""

    def close(self) -> None:
        if self._originals:
            self._originals.close()
        while self._stocks:
            self._stocks.popitem()[1].close()

    @property
    def stock(self) -> Stock:
        return self._stock(of_features=False)

    def _stock(self, *, of_features: bool) -> Stock:
        context = self._context
        if (url := context.described.get("archives")) != self._url:
            self.close()
            self._url = url
        if of_features not in self._stocks:
            hooks = self._between_pieces, context.note_speed
            stock = Stock(self._settings, url, context.room, *hooks, context.record.in_doubt, of_features=of_features)
            if not self.may_fetch:
                stock.stop_fetching()
            self._stocks[of_features] = stock
        return self._stocks[of_features]

    def allow(self, fetching_s: float) -> None:
        self._left_s = fetching_s

    def open(self) -> None:
        context = self._context
        pinned = context.described.get("extended_manifest") or context.described.get("manifest")
        if pinned is None and not context.online:
            raise UnreachableError(context.record.offline)
        if pinned is None:
            raise ProblemError(
                f"The exchange {context.exchange.name} has no reference items yet. Ask the operator to run "
                "`logitx manifest pin`."
            )
        if self._settings.is_small:
            pinned = context.described.get("small_copy", {}).get("manifest")
            if pinned is None and not context.online:
                raise UnreachableError(context.record.offline)
            if pinned is None:
                raise ProblemError(
                    f"{context.exchange.name} has no small copy of its items. Ask the operator to run `logitx manifest "
                    f"pack --small` and `logitx manifest pin`, or remove small from {context.top.file}."
                )
        limits = Limits(context.exchange.shards * _INDEX_LINE_BYTES, time.monotonic() + self._left_s)
        self.reference = self.stock.open(context.exchange, pinned, limits)
        self.offer = Offer(context, self._settings, partial(self._fetch_features, usual_bytes=limits.usual_bytes))

    def holds(self, shard: int) -> bool:
        return self.stock.holds(self.reference, shard) or self.offer.holds(self.reference.part(shard))

    def items(self, shard: int) -> list[Item]:
        """It is empty if only their features are here."""
        has_only_features = self.offer.holds(self.reference.part(shard)) and not self.stock.holds(self.reference, shard)
        return [] if has_only_features else self.reference.items(shard)

    def examples(self, shard: int) -> list[Path]:
        """The files of a shard's items, or of their stand-ins."""
        if (listed := self.items(shard)) or not self.offer.features:
            return [item.path for item in listed]
        return self.offer.features.stand_ins

    def in_folder(self, part: File) -> bool:
        """Whether it can be had without the link."""
        return self._features_in_folder(part) or self._items_in_folder(part)

    def _features_in_folder(self, part: File) -> bool:
        file = self.offer.file_for(part)
        return bool(file and self._stock(of_features=True).in_folder(file))

    def _items_in_folder(self, part: File) -> bool:
        return not self._context.settings.features and bool(self.stock.in_folder(part))

    def get(self, part: File, items: int) -> None:
        """Fetches the features of a part that is not here, or else its items."""
        file, features = self.offer.file_for(part), self.offer.features
        if file and features and (self._features_in_folder(part) or not self._items_in_folder(part)):
            return self._fetch_features(file, items * features.width)
        if not self._items_in_folder(part):
            self.offer.allow_items()
        return self._fetch_items(part, items)

    def validation(self) -> Validation | None:
        """Gets the validation items, unless there are none or they cannot be had."""
        described = self._context.described
        if not described["validation_items"]:
            return None
        unscored = "so the model is not scored" + ", and counts for little" * self._context.settings.upload
        if "validation_manifest" not in described:
            self._context.warn(f"The operator has not listed the validation items in the manifest, {unscored}.")
            return None
        name, digest = described["validation_set"], described["validation_manifest"]
        if self._settings.is_small:
            if described["small_copy"].get("of_validation_manifest") != digest:
                self._context.warn(f"The operator has not pinned a small copy of the validation items, {unscored}.")
                return None
            digest = described["small_copy"]["validation_manifest"]
        part = validation_part(name, digest)
        try:
            has_items = self.stock.has_some_items(part) if self.offer.file_for(part) else self.stock.has(part)
            if not has_items and not self.offer.holds(part):
                self._context.do("fetching the validation items")
                self.get(part, described["validation_items"])
            has_only_features = self.offer.holds(part) and not has_items
            if has_only_features and (file := self.offer.file_for(part)):
                return Validation(name, part, [], self, file.digest)
            return Validation(name, part, self.reference.validation_items(name, digest), self)
        except (ProblemError, UnreachableError) as error:
            self._context.warn(f"The validation items are not here, {unscored}: {error}")
            return None

    def as_patients_come(self, validation: Validation | None) -> Validation | None:
        """Patients are not shrunk, so thresholds from the small copy would not hold for them."""
        context, settings = self._context, self._settings
        if not (validation and settings.is_small and settings.learner and context.described.get("sensitivity_percent")):
            return validation
        if self._originals is None:
            full = replace(settings, is_small=False, reference=settings.reference.parents[SMALL_FOLDER.count("/")])
            self._originals = Supply(context, self._between_pieces, self._has_data, full)
        self._originals.allow(self._left_s)
        try:
            self._originals.open()
        except (ProblemError, UnreachableError) as error:
            context.warn(f"Flags need the validation items at their full size, which are not here: {error}")
            return None
        return self._originals.validation()

    def gather(self, kind: str, before_fetching: Callable[[], None] = lambda: None) -> bool:
        """Fetches the assigned shards that are not here. Returns True if it stopped only because the time was up."""
        context, reference = self._context, self.reference
        here = {shard for shard in range(context.exchange.shards) if self.holds(shard)}
        if self._no_room and (time.monotonic() - self._no_room[0] > _NO_ROOM_S or self._has_room_to_spare(here)):
            self._no_room = None
        self._assign(kind, here)
        lacking = [shard for shard in context.record.assigned if shard not in here]
        if lacking:
            before_fetching()
        failed = context.record.failed_shards = [shard for shard in context.record.failed_shards if shard in lacking]
        failures = 0
        is_time_up = self._left_s <= 0
        for shard in [*(shard for shard in lacking if shard not in failed), *failed]:
            if is_time_up or self._no_room:
                break
            if not self._has_data() and not self.in_folder(reference.part(shard)):
                context.warn("Further items wait for next month, so that labels and uploads have the rest of the data.")
                continue
            context.record.held = len(here.intersection(context.record.assigned))
            context.do(
                f"fetching the items of shard {shard}"
                + ", as features" * bool(self.offer.file_for(reference.part(shard)))
            )
            begun_bytes = self._begun_bytes()
            try:
                self._make_room(here)
                self.get(reference.part(shard), context.exchange.items_per_shard)
                here.add(shard)
            except TimeUpError:
                is_time_up = True
            except NoRoomError as error:
                if not here:
                    raise
                self._no_room = time.monotonic(), str(error)
                self._assign(kind, here)
            except UnreachableError as error:
                context.warn(f"The items of some shards are still to be fetched, and the agent will try again: {error}")
                self.is_waiting = True
                if self._begun_bytes() > begun_bytes:
                    break  # it has got somewhere, so it goes on first
                failed[:] = [*(other for other in failed if other != shard), shard]
                failures += 1
                if failures == _MOST_FAILURES or not isinstance(error.__cause__, httpx.HTTPStatusError):
                    break
            except ProblemError as error:
                context.complain(str(error))
        if self._no_room:
            context.warn(f"The site works on only {count(len(here), 'shard')}. {self._no_room[1]}")
        self.held = [shard for shard in context.record.assigned if shard in here]
        context.record.held = len(self.held)
        context.record.held_as_features = sum(
            self.offer.holds(reference.part(shard)) and not self.stock.holds(reference, shard) for shard in self.held
        )
        return is_time_up

    def table(self, outputs: Outputs, subject: str, part: File, items: list[Item]) -> Table:
        """Gives the outputs for the items of a part. Those that the disk has damaged or lost are fetched again."""
        if not items:
            self.offer.confirm(outputs.network)
            return self._context.accept(subject, self.published(subject, part))
        table = outputs.table(items, self._context.on_progress)
        if self.stock.can_fetch(part) and any(not is_intact(items[row]) for row in table.unreadable):
            self._mend(subject, part, len(items))
            table = outputs.table(items, self._context.on_progress)
        if self._context.settings.learner:
            table = without_odd_items(table, [item.path for item in items], outputs.network)
        return self._context.accept(subject, table)

    def published(self, subject: str, part: File) -> Table:
        """The operator's features for a part. If the disk has damaged them, they are fetched again."""
        features, file = self.offer.features, self.offer.file_for(part)
        assert features
        assert file
        with suppress(ManifestError):
            return features.table(part, subject)
        self._context.do(f"fetching the damaged features of {subject} again")
        try:
            self._fetch_features(file, self._context.exchange.items_per_shard * features.width)
            return features.table(part, subject)
        except (ProblemError, UnreachableError, ManifestError) as error:
            raise TooManyUnreadableError(
                f"The features of {subject} are damaged, and could not be fetched again: {error}"
            ) from error

    def intact_items(self, shard: int) -> dict[int, Item]:
        """By their rows, for a program that does not check them itself. Damaged ones are fetched again, or left out."""
        part, items = self.reference.part(shard), self.reference.items(shard)
        damaged = [row for row, item in enumerate(items) if not is_intact(item)]
        if damaged and self.stock.can_fetch(part):
            self._mend(f"shard {shard}", part, len(items))
            damaged = [row for row in damaged if not is_intact(items[row])]
        if damaged:
            self._context.warn(
                f"The training lacks {count(len(damaged), 'damaged item')} of shard {shard}, such as "
                f"{items[damaged[0]].path}. Copy them again."
            )
        return {row: item for row, item in enumerate(items) if row not in damaged}

    def _mend(self, subject: str, part: File, items: int) -> None:
        self._context.do(f"fetching damaged items of {subject} again")
        try:
            self._fetch_items(part, items)
        except (ProblemError, UnreachableError) as error:
            self._context.warn(f"Damaged items of {subject} could not be fetched again: {error}")

    def _assign(self, kind: str, here: set[int]) -> None:
        context, record = self._context, self._context.record
        everything = range(context.exchange.shards)
        can_download = self.stock.can_download and not self._no_room
        at_hand = set(here)
        if not self._no_room:
            at_hand.update(shard for shard in everything if self.in_folder(self.reference.part(shard)))
        if not at_hand and not can_download:
            self.offer.allow_items()
            raise ProblemError(
                f"{context.settings.reference} has the items of no shard, and there are no archives to get them from. "
                f'Ask the operator where they are, and add archives = "..." to {context.top.file}.'
            )
        takes_all = kind == "hospital" or context.settings.is_student
        capacity = context.settings.shards or (len(everything) if takes_all else CLINIC_SHARDS)
        if isinstance(context.client, Site):
            context.shards_wanted = capacity
        capacity = min(capacity, len(everything) if can_download else len(at_hand))
        if isinstance(context.client, Site) and context.online:
            # Saying something new makes the coordinator plan again, so shards that it assigned itself are no news.
            is_news = not can_download or not record.assigned or not at_hand <= set(record.assigned)
            # It remembers what it was told, unless it has been restored since, or is another exchange of that name.
            stated = fingerprint(sorted(at_hand), can_download, *map(context.described.get, ("history", "identity")))
            is_news = is_news and (
                stated != record.stated_shards or not (can_download or at_hand >= set(record.assigned))
            )
            try:
                record.assigned = list(context.client.assignments(capacity, sorted(at_hand) if is_news else None))
                if len(record.assigned) < capacity:
                    context.shards_wanted = len(record.assigned)
                if is_news:
                    record.stated_shards = stated
                return
            except (UnreachableError, RefusedError) as error:
                context.warn(f"The coordinator has not said which shards to work on: {error}")
        if not isinstance(context.client, Site) or not record.assigned:
            # Any shard counts. Each site prefers others, so that those which choose for themselves are spread out.
            order = sorted(
                everything, key=lambda s: (s not in here, s not in at_hand, fingerprint(context.client.name, s))
            )
            record.assigned = order[:capacity]

    def _has_room_to_spare(self, here: set[int]) -> bool:
        """Room for just one shard may be what the last try had too, and each try makes the coordinator plan again."""
        try:
            self._check_room(here, shards=2)
        except NoRoomError:
            return False
        return True

    def _make_room(self, here: set[int]) -> None:
        with suppress(NoRoomError):
            return self._check_room(here, shards=1)
        self._context.room.recount()  # the turn's sum still has the archives that it has deleted
        try:
            self._check_room(here, shards=1)
        except NoRoomError:
            if self._begun_bytes() <= self._items_bytes(self._new_items(1)):
                raise  # they have been allowed for, and may have taken a slow link many turns
            self.stock.discard_downloads()  # the web server chose how large they are
            self._check_room(here, shards=1)

    def _check_room(self, here: set[int], shards: int) -> None:
        """A shard must leave room for its outputs and uploads, and for the next validation set.

        Any but the first must leave room for earlier models too.
        """
        context, x = self._context, self._context.exchange
        width = len(context.settings.model.classes) or context.network().width
        new_items, begun = self._new_items(shards), self._begun_bytes()
        all_items = self._new_items(len(here)) + new_items + 2 * self._own_cases()
        saved = all_items * (saved_bytes(width) + 4 * len(x.classes)) + _LOGS_BYTES
        needed = max(0, saved + begun - bytes_in(context.settings.state) - bytes_in(context.settings.spool))
        unpacked = self._items_bytes(new_items)
        needed += unpacked + max(0, unpacked - begun)  # packed too
        if here and (top := context.top).disk_bytes:  # items are never deleted, so the others could never begin
            empty = sum(x != context.settings and not Record.load(x.state).held for x in top.exchanges)
            needed += empty * top.disk_bytes // len(top.exchanges)
        folders = context.settings.reference, context.settings.state
        context.room.take(0, "another shard", *folders, leaving_bytes=needed, for_rollback=bool(here))
        context.room.check_files(_FILES_AN_ITEM * new_items, "another shard", context.settings.reference)

    def _new_items(self, shards: int) -> int:
        """Those of so many shards and of one validation set."""
        context = self._context
        validation_items = int(context.described["validation_items"]) if context.settings.is_scored else 0
        return shards * context.exchange.items_per_shard + validation_items

    def _items_bytes(self, items: int) -> int:
        return items * (self._shard_bytes() or 0) // self._context.exchange.items_per_shard

    def _begun_bytes(self) -> int:
        return bytes_in(self._context.settings.state / "downloads")

    def _own_cases(self) -> int:
        """Room is left for as many again. A table that cannot be read is reported when it is needed."""
        learner = self._context.settings.learner
        try:
            return len(learner.cases.read_bytes().splitlines()) if learner and learner.cases else 0
        except OSError:
            return 0

    def _shard_bytes(self) -> int | None:
        shards = range(self._context.exchange.shards)
        if (
            self._usual_bytes is None
            and (shard := next((s for s in shards if self.stock.holds(self.reference, s)), None)) is not None
        ):
            files = (file.path(item.root) for item in self.reference.items(shard) for file in item.files)
            self._usual_bytes = sum(path.stat().st_size for path in files if path.exists())
        return self._usual_bytes

    def _fetch_items(self, part: File, items: int) -> None:
        shard_bytes = self._shard_bytes()
        self._fetch(self.stock, part, shard_bytes and shard_bytes * items // self._context.exchange.items_per_shard)

    def _fetch_features(self, file: File, usual_bytes: int | None) -> None:
        self._fetch(self._stock(of_features=True), file, usual_bytes)

    def _fetch(self, stock: Stock, part: File, usual_bytes: int | None) -> None:
        if part in self._damaged and time.monotonic() - self._damaged[part][0] < self._context.every_s:
            raise self._damaged[part][1].with_traceback(None)
        if self._left_s <= 0:
            raise TimeUpError("this turn's time for fetching is up")
        began = time.monotonic()
        try:
            stock.fetch(part, Limits(usual_bytes, began + self._left_s))
        except DamagedError as error:
            if not stock.in_folder(part):
                self._damaged[part] = time.monotonic(), error
            raise
        finally:
            self._left_s -= time.monotonic() - began
