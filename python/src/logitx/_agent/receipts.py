"""The receipts behind the labels that taught a model. The site keeps them, since the cluster forgets them.

There is a file for each set of labels, by their digest. It is `awaited-` while some lists are still to be fetched,
and then `receipts-`. Its first line of JSON sums it up, and the second has the lists.
"""

from __future__ import annotations

import gzip
import json
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any, NamedTuple

from .. import _disk as disk
from .._reader import Reader

Versions = Mapping[str, Mapping[str, int] | None]
"""For each digest of labels, the version of each shard. Early releases did not note those."""

_AWAITED, _WHOLE = "awaited", "receipts"
_DAMAGE = (EOFError, ValueError, zlib.error, gzip.BadGzipFile)
_AT_ONCE = 32
_TIMEOUT_S = 30.0


def write(file: Path, content: bytes) -> None:
    """The agent and a person's commands may run as different users."""
    disk.replace(file, content, lambda unfinished: unfinished.chmod(0o644))


class _List(NamedTuple):
    """That of one version. It is packed as the coordinator sends it."""

    version: int
    receipts: list[tuple[str, int]] | None = None
    """Each one's site and version."""
    is_lost: bool = False

    @property
    def is_awaited(self) -> bool:
        return self.receipts is None and not self.is_lost

    def packed(self, places: Mapping[str, int]) -> dict[str, Any]:
        if self.receipts is None:
            return {"version": self.version, "is_lost": self.is_lost}
        steps = [b - a for a, b in pairwise([0, *(places[site] for site, _ in self.receipts)])]
        return {"version": self.version, "steps": steps, "ages": [self.version - own for _, own in self.receipts]}

    @classmethod
    def unpacked(cls, packed: Mapping[str, Any], sites: Sequence[str]) -> _List:
        if "steps" not in packed:
            return cls(packed["version"], is_lost=packed["is_lost"])
        pairs = zip(accumulate(packed["steps"]), packed["ages"], strict=True)
        return cls(packed["version"], [(sites[place], packed["version"] - age) for place, age in pairs])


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
                self._save(digest, {shard: _List(number) for shard, number in numbers.items()})

    def fetch(self, client: Reader, on_progress: Callable[[], None]) -> None:
        """What has come before an error is kept."""
        for file in sorted(self._folder.glob(f"{_AWAITED}-*.json.gz")):
            digest = file.name.removeprefix(f"{_AWAITED}-").removesuffix(".json.gz")
            if (shards := self._lists(digest)) is None:
                continue
            lacking = [shard for shard, own in shards.items() if own.is_awaited]
            saved = dict(shards)
            try:
                for start in range(0, len(lacking), _AT_ONCE):
                    shards |= _ask(
                        client, {shard: shards[shard].version for shard in lacking[start : start + _AT_ONCE]}
                    )
                    on_progress()
            finally:
                if shards != saved or not lacking:
                    self._save(digest, shards)

    def _save(self, digest: str, shards: Mapping[str, _List]) -> None:
        sites = Counter(site for own in shards.values() for site, _ in own.receipts or ())
        summary = {
            "sites": sites,
            "awaited_shards": sum(own.is_awaited for own in shards.values()),
            "lost_shards": sum(own.is_lost for own in shards.values()),
        }
        places = {site: place for place, site in enumerate(sites)}
        lines = (summary, {shard: own.packed(places) for shard, own in shards.items()})
        content = "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
        kind = _AWAITED if summary["awaited_shards"] else _WHOLE
        write(self._file(kind, digest), gzip.compress(content.encode()))
        if kind == _WHOLE:
            self._file(_AWAITED, digest).unlink(missing_ok=True)

    def _lines(self, digest: str, *, both: bool) -> list[Any] | None:
        try:
            with gzip.open(self._found(digest) or self._file(_WHOLE, digest)) as file:
                return [json.loads(file.readline()), *([json.loads(file.read())] if both else [])]
        except (FileNotFoundError, *_DAMAGE):
            return None

    def _lists(self, digest: str) -> dict[str, _List] | None:
        if (lines := self._lines(digest, both=True)) is None:
            return None
        sites = list(lines[0]["sites"])
        return {shard: _List.unpacked(own, sites) for shard, own in lines[1].items()}

    def summary(self, digest: str) -> dict[str, Any] | None:
        """It is None if the file is missing or damaged."""
        lines = self._lines(digest, both=False)
        return dict(lines[0]) if lines else None

    def lists(self, digest: str, exchange: str) -> dict[str, tuple[int, list[str]]] | None:
        """For each shard: its version, and the ids of the receipts as far as they are here."""
        lists = self._lists(digest)
        if lists is None:
            return None
        return {
            shard: (own.version, [f"{exchange}:{shard}:{version}:{site}" for site, version in own.receipts or ()])
            for shard, own in lists.items()
        }

    def delete_all_but(self, digests: Collection[str]) -> None:
        for file in self._folder.glob("*.json.gz*"):
            if file.name.partition("-")[2].removesuffix(".json.gz") not in digests:
                file.unlink()


def _ask(client: Reader, versions: Mapping[str, int]) -> dict[str, _List]:
    found = {shard: _List(number, is_lost=True) for shard, number in versions.items()}
    # A restore may have undone some of the shards.
    if asked := {shard: str(n) for shard, n in versions.items() if int(shard) < client.exchange.shards}:
        path = f"/receipts?shards={','.join(asked)}&versions={','.join(asked.values())}"
        answer = json.loads(gzip.decompress(client._link.call("GET", path, timeout_s=_TIMEOUT_S).content))
        for shard, given in zip(asked, answer["lists"], strict=True):
            if given:
                found[shard] = _List.unpacked(given, answer.get("sites", ()))
    return found
