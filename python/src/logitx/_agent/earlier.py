"""Earlier models and the labels that taught them, in a folder of their own.

Model 17 is `17.onnx`, and counts only once `17.json` describes it. A copy of the present model is among them.
Labels are in `labels-DIGEST.npz`, for as long as a model names them.

`in-use.json` lists the models that have come into use, by digest and in order, and says whether each was held there by
a rollback. It is written just before the exported file is replaced, so its last line may not have come about.
"""

from __future__ import annotations

import errno
import json
import shutil
import time
import zipfile
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import asdict, dataclass, replace
from functools import partial
from pathlib import Path

from .. import _disk as disk
from .._database import Turn
from .._exchange import Exchange
from . import export
from .history import LEARNT, MENDED, History, Occasion
from .labels import RoundLabels, file_of_labels
from .problems import ProblemError
from .room import reserve_bytes
from .settings import ExchangeSettings, LearnerSettings

_NEWEST_KEPT = 3
_SPANS_S = (86400, 7 * 86400)
_KEPT_FOR_EACH_SPAN = 3
"""The last model of each of so many days and weeks stays, since a fault may be noticed only after dozens of rounds."""
_SPARE_BYTES = 100_000_000
_SPARE_MODELS = 3
"""Earlier models go while less is free than this many more, and those bytes. The last gives way only to the spool."""
_LOCK_S = 600.0


@dataclass(frozen=True)
class Entry:
    number: int
    written_at: float
    digest: str
    """That of the file."""
    weights: str
    """Files with the same weights are one model, whatever their notes say."""
    labels: list[str]
    is_tried: bool = True
    """It is False for a file that a rollback found in use, and that may be damaged. It is kept, but not put back."""


@dataclass(frozen=True)
class _Use:
    digest: str
    is_held: bool = False


class KeptModels(ABC):
    _KIND: str
    """The ending of a kept model's name."""

    def __init__(self, settings: ExchangeSettings, file: Path, folder: Path) -> None:
        self._settings = settings
        self.file = file
        """That of the model in use."""
        self.folder = folder
        self._list = self.folder / "in-use.json"
        self._marker = self.folder / "rolled-back"
        """Release 0.2 had this, and no list."""
        self.lacked_room = False
        """Whether models have had to go for that reason."""
        self.set_aside: list[Path] = []
        """Where a rollback has left the replaced files that may be a person's work."""

    @contextmanager
    def locked(self) -> Iterator[None]:
        """Whoever may replace the exported file holds this, so that a round cannot undo a rollback."""
        self._settings.make_state()
        with closing(Turn(self._settings.state / "export.lock")) as turn:
            deadline = time.monotonic() + _LOCK_S
            while not turn.take():
                if time.monotonic() > deadline:
                    raise ProblemError(f"Another program is still replacing {self.file}. Try again later.")
                time.sleep(0.1)
            yield

    def entries(self) -> list[Entry]:
        """Newest first."""
        found = []
        for file in self.folder.glob("[0-9]*.json"):
            with suppress(OSError, ValueError, TypeError):  # a damaged one must not stop the site
                found.append(Entry(**json.loads(file.read_bytes())))
        return sorted((entry for entry in found if self.file_of(entry).exists()), key=lambda entry: -entry.number)

    def file_of(self, entry: Entry) -> Path:
        return self.folder / f"{entry.number}.{self._KIND}"

    def present(self) -> Entry | None:
        """The entry that is the exported file, byte for byte."""
        return self.entry_of(self._digest())

    @abstractmethod
    def _exists(self) -> bool: ...

    @abstractmethod
    def _digest(self) -> str | None:
        """That of the model in use, if there is one."""

    @abstractmethod
    def keep_present(self, *, is_tried: bool) -> Entry | None: ...

    def entry_of(self, digest: str | None) -> Entry | None:
        return next((entry for entry in self.entries() if entry.digest == digest), None)

    def _uses(self) -> list[_Use]:
        """Oldest first, and without the models that a rollback has gone back from."""
        digest = self._digest()
        try:
            listed = [_Use(**use) for use in json.loads(self._list.read_bytes())]
        except (FileNotFoundError, ValueError, TypeError):
            listed = [_Use(entry.digest) for entry in reversed(self.entries()) if entry.is_tried]
            was_rolled_back = self._list.exists() and _Use(digest or "") in listed[:-1]
            if digest and (self._marker.exists() or was_rolled_back):
                listed.append(_Use(digest, is_held=True))
        if len(listed) > 1 and listed[-1].digest != digest == listed[-2].digest:
            listed.pop()
        uses: list[_Use] = []
        for use in listed:
            if use.digest in (digests := [earlier.digest for earlier in uses]):
                place = digests.index(use.digest)
                del uses[place : None if use.is_held else place + 1]
            uses.append(use)
        return uses

    def _note(self, use: _Use, before: Sequence[_Use]) -> None:
        kept = {entry.digest for entry in self.entries()}
        uses = [earlier for earlier in before if earlier.digest in kept]
        self._save(uses if uses[-1:] == [use] else [*uses, use])

    def _save(self, uses: Sequence[_Use]) -> None:
        content = json.dumps(list(map(asdict, uses))).encode()
        if not self._list.exists() or self._list.read_bytes() != content:
            disk.delete_unfinished(self._list)
            disk.replace(self._list, content)
        self._marker.unlink(missing_ok=True)

    def history(self) -> list[Entry]:
        """The models that have been in use and were not gone back from, the latest first."""
        by_digest = {entry.digest: entry for entry in self.entries()}
        return [by_digest[use.digest] for use in reversed(self._uses()) if use.digest in by_digest]

    def is_held(self) -> bool:
        """Whether somebody has gone back to a model. To delete the exported file is to ask for a new one."""
        return self._exists() and any(use.is_held for use in self._uses()[-1:])

    def _may_be_held(self) -> bool:
        """Does not read the model, which may be large."""
        try:
            return any(use["is_held"] for use in json.loads(self._list.read_bytes())[-2:])
        except FileNotFoundError:
            return False
        except (ValueError, TypeError, KeyError):
            return True

    def release(self) -> None:
        for use in self._uses()[-1:]:
            self._note_use(use.digest, is_held=False)

    def _note_use(self, digest: str, *, is_held: bool) -> None:
        self._note(_Use(digest, is_held), self._uses())

    def _install(self, replace_files: Callable[[Callable[[str], None]], None], *, hold: bool) -> None:
        """Is the only way in which the agent brings a model into use.

        `replace_files` tries the model, and then passes its digest to the function that it is given. If anything
        fails, it leaves the files as they were.
        """
        digest, uses = self._digest(), self._uses()
        try:
            replace_files(lambda new: self._note(_Use(new, hold), uses))
        except OSError:
            with suppress(OSError):  # or later damage to the file would hide that the last line is void
                if self._digest() == digest:
                    self._save(uses)
            raise

    def _next_number(self) -> int:
        return max((entry.number for entry in self.entries()), default=0) + 1

    def _describe(self, entry: Entry) -> None:
        disk.replace(self.file_of(entry).with_suffix(".json"), json.dumps(asdict(entry)).encode())

    def _refusal(self, entry: Entry, fault: str) -> ProblemError:
        return ProblemError(
            f"{self.file_of(entry)} {fault}. Choose another model: `logitx-site rollback --list` has them."
        )

    def tidy(self, *, has_failed: bool = False) -> None:
        """Deletes the models that are not worth keeping, and others too if the disk is nearly full.

        The last earlier one stays longer, unless the writing of a new one `has_failed`.
        """
        if not self.folder.exists():
            return
        history = self.history()
        needed = [*history[:1], *filter(None, [self.present()])]
        others = [entry for entry in worth_keeping(history) if entry not in needed]
        others += [entry for entry in self.entries()[:_NEWEST_KEPT] if entry not in history + needed]
        self._delete_all_but(needed + others)
        model_bytes = max(map(self._size_of, needed), default=0)
        for_many = _SPARE_BYTES + _SPARE_MODELS * model_bytes
        for_the_last = max(reserve_bytes(self.folder), self._working_bytes(model_bytes))
        while others and self._free_bytes() < (for_many if others[1:] or has_failed else for_the_last):
            others.pop()
            self._delete_all_but(needed + others)
            self.lacked_room = True

    def _free_bytes(self) -> int:
        return shutil.disk_usage(self.folder).free

    def _size_of(self, entry: Entry) -> int:
        return self.file_of(entry).stat().st_size

    def _working_bytes(self, model_bytes: int) -> int:
        """What must be free for the next model to be made."""
        return 0  # `install` makes room if it finds none

    def _delete_all_but(self, entries: Sequence[Entry]) -> None:
        wanted = {self.folder / f"{entry.number}.{kind}" for entry in entries for kind in ("json", self._KIND)}
        wanted.update(file_of_labels(self.folder, digest) for entry in entries for digest in entry.labels)
        for file in self.folder.iterdir():
            stem, _, kind = file.name.partition(".")
            is_ours = stem.isdecimal() or (stem.startswith("labels-") and len(stem) == len("labels-") + 64)
            if is_ours and kind.startswith(("json", self._KIND, "npz")) and file not in wanted:
                file.unlink()


class EarlierModels(KeptModels):
    """Those of the built-in learner, in a folder beside the exported file."""

    _KIND = "onnx"

    def __init__(self, settings: ExchangeSettings, learner: LearnerSettings) -> None:
        super().__init__(settings, learner.export, learner.models_folder)
        self._is_candidate = learner.approved is not None

    def tidy(self, *, has_failed: bool = False) -> None:
        if self._is_candidate and self.folder.exists():  # nobody goes back to an earlier one
            self._delete_all_but([*self.history()[:1], *filter(None, [self.present()])])
        super().tidy(has_failed=has_failed)

    def _exists(self) -> bool:
        return self.file.exists()

    def _digest(self) -> str | None:
        return export.digest_of(self.file) if self._exists() else None

    def is_sound(self) -> bool:
        """Whether the exported file is one that the agent has tried."""
        return (present := self.present()) is not None and present.is_tried

    def recorded(self) -> Entry | None:
        """The model that last came into use by the permanent record, whatever the file has now."""
        return self.entry_of(History(self._settings).latest(self._digest()).get("digest"))

    def install(
        self,
        content: bytes,
        trial: Callable[[Path], None],
        labels: RoundLabels | None = None,
        *,
        hold: bool = False,
        occasion: Occasion = LEARNT,
    ) -> None:
        """`trial` is shown the model as a file, and raises to refuse it."""
        record = None if self._is_candidate else History(self._settings)

        def prepare(note: Callable[[str], None], unfinished: Path) -> None:
            trial(unfinished)
            unfinished.chmod(export.MODE)
            if labels is not None:
                self._keep_labels(labels)  # first, so that no crash leaves a model without them
            self._keep(unfinished, is_tried=True)
            digest = export.digest_of(unfinished)
            if record:
                record.begin(digest, export.notes_of(unfinished) or {}, occasion, self._digest())
            note(digest)

        file = self.file.resolve()  # it may be a link into the triage software's folder
        disk.delete_unfinished(file)
        if not hold:  # a rollback must not lose the model that it is after
            self.tidy()
        write = partial(self._install, lambda note: disk.replace(file, content, partial(prepare, note)), hold=hold)
        try:
            write()
        except OSError as error:
            if hold or error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self.history()[1:]:
                raise
            self.tidy(has_failed=True)  # the present model is about to become the earlier one
            write()
        finally:
            if record:
                with suppress(OSError):  # the next turn does it
                    record.settle(self._digest())

    def keep_present(self, *, is_tried: bool) -> Entry | None:
        """For a file that may not have come by `install`. Gives None if there is none that reads as the agent's."""
        entry = self._keep(self.file, is_tried=is_tried) if self.file.exists() else None
        if entry and entry.is_tried:
            self._note_use(entry.digest, is_held=self.is_held())
        return entry

    def _keep(self, file: Path, *, is_tried: bool) -> Entry | None:
        digest = export.digest_of(file)
        if known := self.entry_of(digest):
            entry = replace(known, is_tried=is_tried or known.is_tried)
        elif (notes := export.notes_of(file)) is not None:
            number = self._next_number()
            labels = list(notes.get("versions", {}))
            entry = Entry(number, file.stat().st_mtime, digest, notes.get("weights", digest), labels, is_tried)
        else:
            return None
        copy = self.file_of(entry)
        if not copy.exists() or copy.samefile(file) or export.digest_of(copy) != digest:  # release 0.2 made links
            disk.replace(copy, file.read_bytes(), lambda unfinished: unfinished.chmod(export.MODE))
        if entry != known:
            self._describe(entry)
        return entry

    def _keep_labels(self, labels: RoundLabels) -> None:
        file = file_of_labels(self.folder, labels.digest)
        with suppress(OSError, EOFError, zipfile.BadZipFile, zlib.error), zipfile.ZipFile(file) as kept:
            if kept.testzip() is None:
                return
        if len(labels):
            labels.save(file)

    def go_back_to(self, entry: Entry, exchange: Exchange, occasion: Occasion = MENDED, *, hold: bool = True) -> None:
        file = self.file_of(entry)

        def trial(copy: Path) -> None:
            if export.digest_of(copy) != entry.digest:
                fault = "is damaged"
            elif not entry.is_tried:
                fault = "is not as the agent wrote it, and may be damaged"
            else:
                fault = export.fault_of(copy, exchange)
            if fault:
                raise self._refusal(entry, fault)

        self.install(file.read_bytes(), trial, hold=hold, occasion=occasion)


def worth_keeping(entries: Sequence[Entry]) -> list[Entry]:
    """Takes and gives them with the one that was last in use first."""
    latest = {entry.weights: entry for entry in reversed(entries)}
    distinct = [entry for entry in entries if latest[entry.weights] is entry]
    numbers = {entry.number for entry in distinct[:_NEWEST_KEPT]}
    for span_s in _SPANS_S:
        last_of_each = {entry.written_at // span_s: entry.number for entry in reversed(distinct)}
        numbers.update(sorted(last_of_each.values())[-_KEPT_FOR_EACH_SPAN:])
    return [entry for entry in distinct if entry.number in numbers]
