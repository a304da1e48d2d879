"""The permanent record of the models that a site has put in use. Nothing here is ever deleted.

Use number 17 is `000017.json`. It is written as `coming.json` before the model's file is replaced, and renamed after.
So a crash leaves no model in use without a record, and no record of one that never came into use.
Whoever writes must hold the lock of the kept models.
"""

from __future__ import annotations

import getpass
import json
import os
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from .. import _disk as disk
from .._made_for import UNKNOWN
from .._release import __version__
from . import thresholds
from .labels import file_of_labels, saved_origin
from .models import fingerprint
from .receipts import Receipts, Source, write
from .settings import ExchangeSettings

MADE = "made"
"""The note in which an exported file says what it was made from."""


class Occasion(NamedTuple):
    """Why a model comes into use."""

    how: str
    by: str = "the agent"


LEARNT, MENDED, FOUND = Occasion("learnt"), Occasion("put back after damage"), Occasion("found in use", "unknown")


def by_user(how: str, name: str | None = None) -> Occasion:
    """A name that is typed stands beside the account's, since nothing checks it."""
    account = "unknown"
    with suppress(OSError, KeyError):
        account = os.environ.get("SUDO_USER") or getpass.getuser()
    return Occasion(how, f"{name} ({account})" if name else account)


def now() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def facts_of(digest: str, notes: Mapping[str, Any], sources: Mapping[str, Source]) -> dict[str, Any]:
    """What the record says of a model that has these notes. Those of earlier releases say less."""
    made = notes.get(MADE, {})
    return {
        "digest": digest,
        "weights": notes.get("weights", digest),
        "classes": notes.get("known_classes"),
        "backbone": made.get("backbone"),
        "cases": made.get("cases", {}),
        "learnt_by_release": made.get("release"),
        "scores": {"held_out": notes.get("kept"), "held_out_losses": notes.get("losses", {})},
        "labels": {name: of["labels"] for name, of in notes.get("taught", {}).items()},
        "sources": {labels: source.key for labels, source in sources.items()},
        "withdrawal_marks": notes.get("withdrawals", {}),
    }


class History:
    def __init__(self, settings: ExchangeSettings) -> None:
        self._settings = settings
        self.folder = settings.history_folder
        self.receipts = Receipts(self.folder)
        self.candidates_receipts = Receipts(self.folder / "candidate")
        self._coming = self.folder / "coming.json"

    def sources(self, notes: Mapping[str, Any]) -> dict[str, Source]:
        """By the digest of a model's labels. Release 0.3 named their exchange only in their own file."""
        settings, found = self._settings, {}
        folders = [settings.labels_folder, *([settings.learner.in_use.models_folder] if settings.learner else [])]
        for digest, versions in notes.get("versions", {}).items():
            if versions:
                saved = (saved_origin(file_of_labels(folder, digest), versions) for folder in folders)
                origin, name = notes.get("origins", {}).get(digest) or next(filter(None, saved), (UNKNOWN, ""))
                found[digest] = Source(origin, name, versions)
        return found

    def _files(self) -> Sequence[Path]:
        return sorted((file for file in self.folder.glob("*.json") if file.stem.isdecimal()), key=lambda f: int(f.stem))

    def entries(self, present: str | None) -> list[dict[str, Any]]:
        """Oldest first. It changes nothing. `present` is the digest of the model in use."""
        entries = [_read(file) or {"number": int(file.stem), "is_damaged": True} for file in self._files()]
        return [*entries, *filter(None, [self._come_about(present)])]

    def last(self) -> dict[str, Any]:
        files = self._files()
        return (_read(files[-1]) if files else None) or {}

    def latest(self, present: str | None) -> dict[str, Any]:
        """Unlike `last`, it needs no lock. `present` is the digest of the model in use."""
        return self._come_about(present) or self.last()

    def _come_about(self, present: str | None) -> dict[str, Any] | None:
        coming = _read(self._coming)
        return coming if coming and coming["replaces"] != present else None

    def begin(self, digest: str, notes: Mapping[str, Any], occasion: Occasion, replaces: str | None) -> None:
        """Is followed by the replacement of the model whose digest is `replaces`, and then by `settle`."""
        self.settle(replaces)
        if digest == replaces:
            return
        self.add_thresholds()  # patients may have met them since the last turn ended
        sources = self.sources(notes)
        self.receipts.want(sources.values(), self.candidates_receipts)
        number = 1 + max((int(file.stem) for file in self._files()[-1:]), default=0)
        entry = {"number": number, "time": now(), **occasion._asdict(), "release": __version__, "replaces": replaces}
        _write(self._coming, self._with_thresholds({**entry, **facts_of(digest, notes, sources), "thresholds": []}))

    def settle(self, present: str | None) -> None:
        if entry := self._come_about(present):
            self._coming.rename(self._file_of(entry))
            disk.sync_names(self._file_of(entry))
        self._coming.unlink(missing_ok=True)
        disk.delete_unfinished(self._coming)

    def add(self, digest: str, notes: Mapping[str, Any], occasion: Occasion) -> None:
        """Is for a model that is in use already. It does nothing if that is the last in the record."""
        self.settle(digest)
        if (last := self.last().get("digest")) != digest:
            self.begin(digest, notes, occasion, last)
            self.settle(digest)

    def add_thresholds(self) -> None:
        """Those of the model in use may come, or change, after it."""
        if (last := self.last()) and (entry := self._with_thresholds(last)) != last:
            _write(self._file_of(entry), entry)

    def _with_thresholds(self, entry: dict[str, Any]) -> dict[str, Any]:
        learner, noted = self._settings.learner, entry["thresholds"]
        given = learner and thresholds.in_force(self._settings, entry["weights"])
        if not given or not (given.sensitivity_percent or noted):
            return entry
        described = given.described()
        if noted and noted[-1] == {**described, "time": noted[-1]["time"]}:
            return entry
        return {**entry, "thresholds": [*noted, {"time": now(), **described}]}

    def _file_of(self, entry: Mapping[str, Any]) -> Path:
        return self.folder / f"{entry['number']:06}.json"


def _write(file: Path, entry: Mapping[str, Any]) -> None:
    write(file, json.dumps({**entry, "checksum": fingerprint(json.dumps(entry))}, indent=1).encode())


def _read(file: Path) -> dict[str, Any] | None:
    try:
        entry = dict(json.loads(file.read_bytes()))
    except (FileNotFoundError, ValueError, TypeError):
        return None
    return entry if entry.pop("checksum", None) == fingerprint(json.dumps(entry)) else None
