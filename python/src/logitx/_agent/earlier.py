"""Earlier triage models and the labels that taught them, in a folder beside the exported file.

Model 17 is `17.onnx`, and counts only once `17.json` describes it. The present model is among them, as a second name
of the exported file where the disk allows that. Labels are in `labels-DIGEST.npz`, for as long as a model names them.
"""

from __future__ import annotations

import json
import os
import shutil
import time
import zipfile
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from .. import _disk as disk
from .._database import Turn
from . import export
from .labels import RoundLabels
from .problems import ProblemError
from .settings import ExchangeSettings, LearnerSettings

_NEWEST_KEPT = 3
_SPANS_S = (86400, 7 * 86400)
_KEPT_FOR_EACH_SPAN = 3
"""The last model of each of so many days and weeks stays, since a fault may be noticed only after dozens of rounds."""
_SPARE_BYTES = 100_000_000
_SPARE_MODELS = 3
"""Earlier models give way while less is free than this many more, and those bytes."""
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


class EarlierModels:
    def __init__(self, settings: ExchangeSettings, learner: LearnerSettings) -> None:
        self._settings = settings
        self._export = learner.export
        self.folder = learner.export.with_name(f"{learner.export.stem}-models")
        self._held = self.folder / "rolled-back"

    @contextmanager
    def locked(self) -> Iterator[None]:
        """Whoever may replace the exported file holds this, so that a round cannot undo a rollback."""
        self._settings.make_state()
        with closing(Turn(self._settings.state / "export.lock")) as turn:
            deadline = time.monotonic() + _LOCK_S
            while not turn.take():
                if time.monotonic() > deadline:
                    raise ProblemError(f"Another program is still replacing {self._export}. Try again later.")
                time.sleep(0.1)
            yield

    def entries(self) -> list[Entry]:
        """Newest first."""
        found = []
        for file in self.folder.glob("*.json"):
            with suppress(OSError, ValueError, TypeError):  # a damaged one must not stop the site
                found.append(Entry(**json.loads(file.read_bytes())))
        return sorted((entry for entry in found if self.file_of(entry).exists()), key=lambda entry: -entry.number)

    def file_of(self, entry: Entry) -> Path:
        return self.folder / f"{entry.number}.onnx"

    def present(self) -> Entry | None:
        """The entry that is the exported file, byte for byte."""
        if not self._export.exists():
            return None
        digest = export.digest_of(self._export)
        return next((entry for entry in self.entries() if entry.digest == digest), None)

    def is_held(self) -> bool:
        """Whether the exported file is one that somebody has gone back to. To delete it is to ask for a new one."""
        return self._held.exists() and self._export.exists()

    def keep_present(self) -> Entry | None:
        """Gives None if there is no file, or none that can be read as the agent's."""
        if known := self.present():
            return known
        notes = export.notes_of(self._export)
        if notes is None:
            return None
        entries, digest = self.entries(), export.digest_of(self._export)
        entry = Entry(
            number=entries[0].number + 1 if entries else 1,
            written_at=self._export.stat().st_mtime,
            digest=digest,
            weights=notes.get("weights", digest),
            labels=list(notes.get("versions", {})),
        )
        disk.make_folder(self.folder)
        self.file_of(entry).unlink(missing_ok=True)
        try:
            os.link(self._export, self.file_of(entry))
        except OSError:  # some file systems have no second names
            disk.replace(self.file_of(entry), self._export.read_bytes())
        disk.replace(self.file_of(entry).with_suffix(".json"), json.dumps(asdict(entry)).encode())
        return entry

    def keep_labels(self, labels: RoundLabels) -> None:
        file = self._file_of_labels(labels.digest)
        with suppress(OSError, EOFError, zipfile.BadZipFile, zlib.error), zipfile.ZipFile(file) as kept:
            if kept.testzip() is None:
                return
        if len(labels):
            labels.save(file)

    def _file_of_labels(self, digest: str) -> Path:
        return self.folder / f"labels-{digest}.npz"

    def tidy(self, present: Entry) -> bool:
        """Deletes the models that are not worth keeping. Returns False if others had to go for lack of room."""
        others = [entry for entry in worth_keeping(self.entries()) if entry != present]
        self._delete_all_but([present, *others])
        wanted_bytes = _SPARE_BYTES + _SPARE_MODELS * self._export.stat().st_size
        has_room = True
        while others and shutil.disk_usage(self.folder).free < wanted_bytes:
            others.pop()
            self._delete_all_but([present, *others])
            has_room = False
        return has_room

    def _delete_all_but(self, entries: Sequence[Entry]) -> None:
        wanted = {self.folder / f"{entry.number}.{kind}" for entry in entries for kind in ("json", "onnx")}
        wanted.update(self._file_of_labels(digest) for entry in entries for digest in entry.labels)
        for file in self.folder.iterdir():
            stem, _, kind = file.name.partition(".")
            is_ours = stem.isdecimal() or (stem.startswith("labels-") and len(stem) == len("labels-") + 64)
            if is_ours and kind.startswith(("json", "onnx", "npz")) and file not in wanted:
                file.unlink()

    def go_back_to(self, entry: Entry) -> None:
        """The hold comes first, so that no crash leaves the earlier model open to the next round."""
        file = self.file_of(entry)
        if export.digest_of(file) != entry.digest:
            raise ProblemError(f"{file} is damaged. Choose another model: `logitx-site rollback --list` has them.")
        disk.replace(self._held, b"")
        disk.replace(self._export, file.read_bytes(), lambda copy: copy.chmod(export.MODE))

    def release(self) -> None:
        self._held.unlink(missing_ok=True)


def worth_keeping(entries: Sequence[Entry]) -> list[Entry]:
    """Takes and gives them newest first."""
    distinct = [*{entry.weights: entry for entry in reversed(entries)}.values()]
    distinct.sort(key=lambda entry: -entry.number)
    numbers = {entry.number for entry in distinct[:_NEWEST_KEPT]}
    for span_s in _SPANS_S:
        last_of_each = {entry.written_at // span_s: entry.number for entry in reversed(distinct)}
        numbers.update(sorted(last_of_each.values())[-_KEPT_FOR_EACH_SPAN:])
    return [entry for entry in distinct if entry.number in numbers]
