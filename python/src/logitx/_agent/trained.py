"""The earlier models of a site's own training command.

Model 17 is `17.zip`, which lists its files and its notes. Each of those is kept once, as `file-DIGEST`, however many
models have it. An archive of release 0.3 or earlier holds the files itself.

Several files cannot be replaced in one step. So a rollback first notes what it is about to do, and if it is killed,
the next turn finishes it.
"""

from __future__ import annotations

import json
import os
import shutil
import sys
import time
import zipfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path
from typing import IO, Any

from .. import _disk as disk
from .._exchange import Exchange
from . import export, models
from .earlier import Entry, KeptModels
from .probe import Probe
from .problems import ProblemError
from .room import TRAININGS_COPIES, NoRoomError
from .settings import ExchangeSettings, Settings

TRAINED = "trained"
"""The note that has the digest of the model which the training left."""
_CONTENTS = "contents.json"
_COMING, _GOING = ".rollback-new", ".rollback-old"
_ORPHAN_S = 5.0
_WRITTEN = "written.json"
_COPY = "file-"


@dataclass(frozen=True)
class Contents:
    files: dict[str, str]
    """The digest of each, by its path from the settings' folder. An archive that holds them numbers them so."""
    generation: int
    probe: dict[str, Any]
    """What a function gave with these files. It may also read others, of which the agent does not know."""
    modes: dict[str, int] = field(default_factory=dict)
    """The permissions of each file. It is empty if the archive holds the files."""


class TrainedModels(KeptModels):
    _KIND = "zip"

    def __init__(self, settings: ExchangeSettings, top: Settings | None = None) -> None:
        super().__init__(settings, settings.model.file, settings.trained_folder)
        self._others = [x.model for x in top.exchanges if x != settings] if top else []
        self._journal, self._last = self.folder / "putting-back", self.folder / "put-back"
        """The first has the model's number and the time while a rollback is under way. It then becomes the second."""

    @contextmanager
    def only_training(self, starter: str = "an earlier agent") -> Iterator[list[int]]:
        """Gives what the command is to inherit, so that it holds the lock for as long as it outlives a killed agent.

        A second training beside it could succeed, and the first one's checkpoints would then pass for new models.
        """
        if sys.platform == "win32":
            yield []
            return
        import fcntl

        file = self._settings.state / "training.lock"
        with file.open("ab") as lock:
            deadline = time.monotonic() + _ORPHAN_S
            while True:
                with suppress(BlockingIOError):
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                if time.monotonic() > deadline:
                    raise ProblemError(
                        f"A training that {starter} started is still running, and no other training or rollback begins "
                        f"until it has ended. If it hangs, end it: it is the program that has {file} open."
                    )
                time.sleep(0.05)
            yield [lock.fileno()]
            fcntl.flock(lock, fcntl.LOCK_UN)  # it has ended by itself, so what it leaves running does not count

    def _exists(self) -> bool:
        return self._settings.model.exists() or self._journal.exists()

    def is_held(self) -> bool:
        with suppress(FileNotFoundError):  # the command is replacing a file, so it is not held
            return self._journal.exists() or (self._may_be_held() and super().is_held())
        return False

    def release(self) -> None:
        super().release()
        self._journal.unlink(missing_ok=True)

    def _files(self) -> dict[str, str]:
        paths = filter(Path.exists, [*models.files_of(self._settings.model), self._settings.notes_file])
        return {os.path.relpath(path, self._settings.model.folder): export.digest_of(path) for path in paths}

    def _digest(self) -> str | None:
        return models.fingerprint(self._files()) if self._settings.model.exists() else None

    def _path(self, name: str) -> Path:
        return Path(os.path.normpath(self._settings.model.folder / name))

    def _contents(self, entry: Entry) -> Contents | None:
        try:
            with zipfile.ZipFile(self.file_of(entry)) as archive:
                return Contents(**json.loads(archive.read(_CONTENTS)))
        except (zipfile.BadZipFile, KeyError, ValueError, TypeError):
            return None

    def last_rollback(self) -> str:
        """A name for it, which is empty if there has been none."""
        return self._last.read_text() if self._last.exists() else ""

    def generation(self) -> int | None:
        """That of the present files, if they are the model that last came into use."""
        present, notes = self._files(), self._settings.notes_file
        for contents in filter(None, map(self._contents, self.history()[:1])):
            names = (name for name in self._own(contents.files) if self._path(name) != notes)
            if all(present.get(name) == contents.files[name] or name.endswith(".py") for name in names):
                return contents.generation
        return None

    def present(self) -> Entry | None:
        own = self._own(self._files())
        alike = (e for e in self.history()[:1] if (kept := self._contents(e)) and self._own(kept.files) == own)
        return next(alike, None) or super().present()

    def written(self) -> set[Path]:
        """The files that any training has written, also one that was killed."""
        try:
            noted = json.loads((self.folder / _WRITTEN).read_bytes())
            names, before = noted["names"], noted["before"]
        except (FileNotFoundError, ValueError, TypeError, KeyError):
            return set()
        changed = [name for name, stamp in self._stamps().items() if before and stamp != before.get(name)]
        return set(map(self._path, [*names, *changed]))

    def _stamps(self) -> dict[str, str]:
        model = self._settings.model
        return {
            os.path.relpath(path, model.folder): str(of) for path, of in models.stamps(models.files_of(model)).items()
        }

    @contextmanager
    def noting_what_is_written(self) -> Iterator[None]:
        def note(before: dict[str, str]) -> None:
            names = sorted(os.path.relpath(path, self._settings.model.folder) for path in self.written())
            with suppress(OSError):  # a full disk must not hide how the training ended
                disk.replace(self.folder / _WRITTEN, json.dumps({"names": names, "before": before}).encode())

        note(self._stamps())
        try:
            yield
        finally:
            note({})

    def _listed(self) -> set[Path]:
        return {
            self._path(str(path))
            for path in (self.file, *self._settings.model.further_files, self._settings.notes_file)
        }

    def _own(self, files: Mapping[str, str]) -> dict[str, str]:
        """Leaves out those that a function only names, and no training has written. They may be the site's data."""
        known, is_onnx = self._listed() | self.written(), not self._settings.model.function
        return {name: of for name, of in files.items() if is_onnx or name.endswith(".py") or self._path(name) in known}

    def keep_present(
        self, *, is_tried: bool, generation: int = 1, probe: Mapping[str, Any] | None = None
    ) -> Entry | None:
        """Files are tried once they have a date. Others may be a checkpoint of a training that has not succeeded."""
        if not self._settings.model.exists():
            return None
        if not is_tried and (present := self.present()):
            return present
        stamps = models.stamps(models.files_of(self._settings.model))
        files = self._files()
        digest = models.fingerprint(files)
        entry = self.entry_of(digest)
        if entry is None or (is_tried and not (entry.is_tried and self._contents(entry))):
            modes = {name: self._path(name).stat().st_mode & 0o777 for name in files}
            given = {key: probe[key] for key in ("items", "logits")} if probe else {}
            contents = Contents(files, generation, given, modes)
            self._keep_files(files)
            number = entry.number if entry else self._next_number()
            labels = list((read_notes(self._settings.notes_file) or {}).get("versions", {}))
            own = {name: of for name, of in self._own(files).items() if self._path(name) != self._settings.notes_file}
            # Where the agent knows of no weights, only the notes show that there has been a training.
            weights = digest if all(name.endswith(".py") for name in own) else models.fingerprint(own)
            written_at = max(self._path(name).stat().st_mtime for name in files)
            entry = Entry(number, written_at, digest, weights, labels, is_tried)

            def fill(unfinished: Path) -> None:
                with _writing(unfinished) as out, zipfile.ZipFile(out, "w") as archive:
                    # With only a name it would get the time, and a ZIP file has none before 1980.
                    archive.writestr(zipfile.ZipInfo(_CONTENTS), json.dumps(asdict(contents)))
                if stamps != models.stamps(list(stamps)):
                    raise models.ModelChangedError(f"{self.file} changed while the agent was copying it.")

            disk.replace(self.file_of(entry), b"", fill)
            self._describe(entry)
        if entry.is_tried:
            self._note_use(digest, is_held=self.is_held())
        return entry

    def tidy(self, *, has_failed: bool = False) -> None:
        """The training needs the room more than the copy of the present model does."""
        super().tidy(has_failed=has_failed)
        if (entries := self.entries()) and self._free_bytes() < self._working_bytes(self._size_of(entries[0])):
            self._delete_all_but([])
            self.lacked_room = True

    def _working_bytes(self, model_bytes: int) -> int:
        return TRAININGS_COPIES * model_bytes

    def _copy_of(self, digest: str) -> Path:
        return self.folder / f"{_COPY}{digest}"

    def _copies_of(self, entry: Entry) -> set[Path]:
        contents = self._contents(entry)
        return set(map(self._copy_of, contents.files.values())) if contents and contents.modes else set()

    def _size_of(self, entry: Entry) -> int:
        return super()._size_of(entry) + sum(copy.stat().st_size for copy in self._copies_of(entry) if copy.exists())

    def _delete_all_but(self, entries: Sequence[Entry]) -> None:
        super()._delete_all_but(entries)
        for copy in set(self.folder.glob(f"{_COPY}*")).difference(*map(self._copies_of, entries)):
            copy.unlink()

    def _keep_files(self, files: Mapping[str, str]) -> None:
        """A copy that is there is read again, so that damage to it does not pass on to one more model."""
        disk.make_folder(self.folder)
        lacking = {
            digest: self._path(name)
            for name, digest in files.items()
            if not self._copy_of(digest).exists() or export.digest_of(self._copy_of(digest)) != digest
        }
        working_bytes = self._working_bytes(sum(self._path(name).stat().st_size for name in files))
        if self._free_bytes() < working_bytes + sum(path.stat().st_size for path in lacking.values()):
            raise NoRoomError(f"The disk of {self.folder} has no room for a copy of {self.file}. Free some space.")

        def fill(path: Path, digest: str, unfinished: Path) -> None:
            with path.open("rb") as source, _writing(unfinished) as out:
                shutil.copyfileobj(source, out)
            if export.digest_of(unfinished) != digest:
                raise models.ModelChangedError(f"{path} changed while the agent was copying it.")

        for digest, path in lacking.items():
            disk.replace(self._copy_of(digest), b"", partial(fill, path, digest))

    def finish_rollback(self, exchange: Exchange) -> None:
        """A rollback that was killed may have left the files of two models."""
        if self._journal.exists():
            for entry in self.entries():
                if str(entry.number) == self._journal.read_text().partition(" ")[0]:
                    self.go_back_to(entry, exchange)
            self._journal.unlink(missing_ok=True)

    def go_back_to(self, entry: Entry, exchange: Exchange) -> None:
        contents = self._contents(entry)
        if contents is None:
            raise self._refusal(entry, "is damaged")
        if not entry.is_tried:
            raise self._refusal(entry, "may be unfinished, since the agent had not accepted it yet")
        wanted = {self._path(name).resolve(): digest for name, digest in self._own(contents.files).items()}
        paths = [path for path, digest in wanted.items() if not path.exists() or export.digest_of(path) != digest]
        for shared in {file.resolve() for other in self._others for file in models.files_of(other)}.intersection(paths):
            raise self._refusal(entry, f"would replace {shared}, which the model of another exchange uses too")

        def replace(note: Callable[[str], None]) -> None:
            try:
                self._unpack(entry, contents, paths)
                with self._swapped(entry, paths):
                    self._try(entry, contents)
                    note(entry.digest)
                if self._settings.notes_file.resolve() not in wanted:
                    self._settings.notes_file.unlink(missing_ok=True)
            finally:
                for path in wanted:
                    _beside(path, _COMING).unlink(missing_ok=True)
            for path in wanted:
                self._discard(path)

        self._install(replace, hold=True)

    def _discard(self, path: Path) -> None:
        """Deletes what a rollback has replaced there, if the settings name it as the model's. Any other stays."""
        replaced, listed = _beside(path, _GOING), self._listed()  # none of them is a path that a link has led to
        if replaced.exists() and (path.suffix == ".py" or path not in listed):
            self.set_aside.append(replaced.replace(_beside(path, f".before-rollback-{export.digest_of(replaced)[:8]}")))
        replaced.unlink(missing_ok=True)

    def _unpack(self, entry: Entry, contents: Contents, paths: Sequence[Path]) -> None:
        try:
            with zipfile.ZipFile(self.file_of(entry)) as archive:
                for n, (name, digest) in enumerate(contents.files.items()):
                    if (path := self._path(name).resolve()) in paths:
                        path.parent.mkdir(parents=True, exist_ok=True)
                        source: IO[bytes]
                        if contents.modes:
                            mode, source = contents.modes[name], self._copy_of(digest).open("rb")
                        else:
                            member = archive.getinfo(f"{n}/{Path(name).name}")
                            mode, source = member.external_attr >> 16 & 0o777, archive.open(member)
                        with source, _writing(_beside(path, _COMING)) as out:
                            shutil.copyfileobj(source, out)
                        if export.digest_of(_beside(path, _COMING)) != digest:
                            raise self._refusal(entry, "is damaged")
                        _beside(path, _COMING).chmod(mode)
        except (zipfile.BadZipFile, KeyError, EOFError, FileNotFoundError) as error:
            raise self._refusal(entry, "is damaged") from error

    @contextmanager
    def _swapped(self, entry: Entry, paths: Sequence[Path]) -> Iterator[None]:
        """A function finds its files by itself, so it can be tried only in its place. A failure undoes the swap."""
        was_half_done, swapped = self._journal.exists(), []
        disk.replace(self._journal, f"{entry.number} {time.time()}".encode())
        try:
            for path in paths:
                self._discard(path)
                if path.exists():
                    with path.open("rb") as source, _writing(_beside(path, _GOING)) as out:
                        shutil.copymode(path, _beside(path, _GOING))
                        shutil.copyfileobj(source, out)
                _beside(path, _COMING).replace(path)
                swapped.append(path)
                disk.sync_names(path)
            yield
        except Exception:
            for path in swapped:
                if _beside(path, _GOING).exists():
                    _beside(path, _GOING).replace(path)
                else:
                    path.unlink(missing_ok=True)
                disk.sync_names(path)
            for path in paths:
                _beside(path, _GOING).unlink(missing_ok=True)
            if not was_half_done:
                self._journal.unlink()
            raise
        self._journal.replace(self._last)
        disk.sync_names(self._last)

    def _try(self, entry: Entry, contents: Contents) -> None:
        x, probe = self._settings, Probe(**contents.probe)
        try:
            with closing(models.load(x.model, x.preprocess, 1)) as network:
                differs = probe.has_items(x.reference) and not probe.still_holds(network, x.reference)
        except ProblemError as error:
            raise self._refusal(entry, f"cannot be used ({error})") from error
        if differs:
            raise ProblemError(
                f"With the files of model {entry.number}, {x.model.file} does not give what it gave then, so nothing "
                "was put back. Its weights are in a file of which the agent does not know. Add that to files under "
                "[model], so that later models are kept whole."
            )


def read_notes(file: Path) -> dict[str, Any] | None:
    """Gives None if they are damaged."""
    try:
        return dict(json.loads(file.read_bytes()))
    except FileNotFoundError:
        return {}
    except (ValueError, TypeError):
        return None


def _beside(path: Path, ending: str) -> Path:
    return path.with_name(path.name + ending)


@contextmanager
def _writing(path: Path) -> Iterator[IO[bytes]]:
    with path.open("wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())
