"""The receipts behind the labels that taught a model. The site keeps them, since the cluster forgets them.

There is a file for each set of labels, by their digest. It is `awaited-` while some lists are still to be fetched,
and then `receipts-`. Its first line of JSON sums it up, and the second has the lists.
"""

from __future__ import annotations

import gzip
import json
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Any

from .. import _disk as disk
from .._errors import RefusedError
from .._reader import Reader
from .._threads import side_by_side
from .._version import parse_version

Versions = Mapping[str, Mapping[str, int] | None]
"""For each digest of labels, the version of each shard. Early releases did not note those."""

_AWAITED, _WHOLE = "awaited", "receipts"
_DAMAGE = (EOFError, ValueError, zlib.error, gzip.BadGzipFile)
_GONE = ("too_old", "no_version")
_SAVED_EVERY = 256
_TIMEOUT_S = 30.0


def write(file: Path, content: bytes) -> None:
    """The agent and a person's commands may run as different users."""
    disk.replace(file, content, lambda unfinished: unfinished.chmod(0o644))


class Receipts:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def _file(self, kind: str, digest: str) -> Path:
        return self._folder / f"{kind}-{digest}.json.gz"

    def _found(self, digest: str) -> Path | None:
        return next((file for kind in (_WHOLE, _AWAITED) if (file := self._file(kind, digest)).exists()), None)

    def want(self, versions: Versions, source: Receipts | None = None) -> None:
        """Notes which lists are to be fetched, unless they are here or at the `source`."""
        for digest, numbers in versions.items():
            if self._found(digest) or not numbers:
                continue
            if found := source and source._found(digest):
                write(self._folder / found.name, found.read_bytes())
            else:
                self._save(digest, {shard: {"version": number} for shard, number in numbers.items()})

    def fetch(self, client: Reader, on_progress: Callable[[], None]) -> None:
        """What has come before an error is kept."""
        for file in sorted(self._folder.glob(f"{_AWAITED}-*.json.gz")):
            digest = file.name.removeprefix(f"{_AWAITED}-").removesuffix(".json.gz")
            if (shards := self._line(digest, 1)) is None:
                continue
            lacking = [(shard, own["version"]) for shard, own in shards.items() if len(own) == 1]
            try:
                for count, (shard, found) in enumerate(side_by_side(lambda of: _list(client, *of), lacking), 1):
                    shards[shard] |= found
                    if count % _SAVED_EVERY == 0:
                        self._save(digest, shards)
                    on_progress()
            finally:
                self._save(digest, shards)

    def _save(self, digest: str, shards: Mapping[str, Mapping[str, Any]]) -> None:
        sites = Counter(id_.split(":", 3)[3] for own in shards.values() for id_ in own.get("receipts", ()))
        summary = {
            "sites": dict(sorted(sites.items())),
            "shards": len(shards),
            "awaited_shards": sum(len(own) == 1 for own in shards.values()),
            "lost_shards": sum("lost" in own for own in shards.values()),
        }
        kind = _AWAITED if summary["awaited_shards"] else _WHOLE
        write(self._file(kind, digest), gzip.compress(f"{json.dumps(summary)}\n{json.dumps(shards)}\n".encode()))
        if kind == _WHOLE:
            self._file(_AWAITED, digest).unlink(missing_ok=True)

    def _line(self, digest: str, number: int) -> Any:
        try:
            with gzip.open(self._found(digest) or self._file(_WHOLE, digest)) as file:
                return json.loads(file.read().splitlines()[1] if number else file.readline())
        except (FileNotFoundError, IndexError, *_DAMAGE):
            return None

    def summary(self, digest: str) -> dict[str, Any] | None:
        """It is None if the file is missing or damaged."""
        summary: dict[str, Any] | None = self._line(digest, 0)
        return summary

    def lists(self, digest: str) -> dict[str, dict[str, Any]] | None:
        """For each shard: its `version`, and its `receipts` or why they are `lost`, unless they are still awaited."""
        lists: dict[str, dict[str, Any]] | None = self._line(digest, 1)
        return lists

    def delete_all_but(self, digests: Collection[str]) -> None:
        for file in self._folder.glob("*.json.gz*"):
            if file.name.partition("-")[2].removesuffix(".json.gz") not in digests:
                file.unlink()


def _list(client: Reader, shard: str, number: int) -> tuple[str, dict[str, Any]]:
    if int(shard) >= client.exchange.shards:
        return shard, {"lost": "no_version"}  # a restore has undone the shard
    try:
        path = f"/shards/{shard}/versions/{number}?labels=none&list=true"
        data = client._fetch_one(path, client.exchange.shard(int(shard)), _TIMEOUT_S)
    except RefusedError as error:
        if error.reason not in _GONE:
            raise
        return shard, {"lost": error.reason}
    return shard, {"receipts": [receipt.id for receipt in parse_version(data, client.exchange).receipts]}
