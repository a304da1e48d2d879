"""The receipts behind the labels that taught a model. The site keeps them, since the cluster forgets them.

There is a file for each `Source`, by its key. It is `awaited-` while some lists are still to be fetched, and then
`receipts-`. Its first line of JSON sums it up, and the second has the lists.
"""

from __future__ import annotations

import gzip
import json
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any, NamedTuple

from .. import _disk as disk
from .._reader import Reader
from .models import fingerprint

_AWAITED, _WHOLE = "awaited", "receipts"
_DAMAGE = (EOFError, ValueError, zlib.error, gzip.BadGzipFile)
_AT_ONCE = 32
_TIMEOUT_S = 30.0


def write(file: Path, content: bytes) -> None:
    """The agent and a person's commands may run as different users."""
    disk.replace(file, content, lambda unfinished: unfinished.chmod(0o644))


class Source(NamedTuple):
    """The versions that a round's labels were. Other versions, with other teachers, can have the very same labels."""

    origin: str
    """As in `Credentials`, since another cluster has the same numbers. A restore uses none of them again."""
    exchange: str
    versions: Mapping[str, int]

    @property
    def key(self) -> str:
        return fingerprint(self.origin, self.exchange, sorted(self.versions.items()))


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

    def _file(self, kind: str, key: str) -> Path:
        return self._folder / f"{kind}-{key}.json.gz"

    def _found(self, key: str) -> Path | None:
        return next((file for kind in (_WHOLE, _AWAITED) if (file := self._file(kind, key)).exists()), None)

    def want(self, sources: Iterable[Source], other: Receipts | None = None) -> None:
        """Notes which lists are to be fetched, unless they are here or in the `other` folder."""
        for source in sources:
            if self._found(source.key):
                continue
            if found := other and other._found(source.key):
                write(self._folder / found.name, found.read_bytes())
            else:
                self._save(source, {shard: _List(number) for shard, number in source.versions.items()})

    def fetch(self, client: Reader, on_progress: Callable[[], None]) -> None:
        """What has come before an error is kept. Another exchange's lists stay awaited, in case the site returns."""
        for file in sorted(self._folder.glob(f"{_AWAITED}-*.json.gz")):
            read = self._read(_key_of(file))
            if read is None or read[0].origin != client._credentials.origin:
                continue
            source, shards = read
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
                    self._save(source, shards)

    def _save(self, source: Source, shards: Mapping[str, _List]) -> None:
        sites = Counter(site for own in shards.values() for site, _ in own.receipts or ())
        summary = {
            "origin": source.origin,
            "exchange": source.exchange,
            "sites": sites,
            "awaited_shards": sum(own.is_awaited for own in shards.values()),
            "lost_shards": sum(own.is_lost for own in shards.values()),
        }
        places = {site: place for place, site in enumerate(sites)}
        lines = (summary, {shard: own.packed(places) for shard, own in shards.items()})
        content = "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
        kind = _AWAITED if summary["awaited_shards"] else _WHOLE
        write(self._file(kind, source.key), gzip.compress(content.encode()))
        if kind == _WHOLE:
            self._file(_AWAITED, source.key).unlink(missing_ok=True)

    def _lines(self, key: str, *, both: bool) -> list[Any] | None:
        try:
            with gzip.open(self._found(key) or self._file(_WHOLE, key)) as file:
                return [json.loads(file.readline()), *([json.loads(file.read())] if both else [])]
        except (FileNotFoundError, *_DAMAGE):
            return None

    def _read(self, key: str) -> tuple[Source, dict[str, _List]] | None:
        if (lines := self._lines(key, both=True)) is None:
            return None
        summary, packed = lines
        sites = list(summary["sites"])
        shards = {shard: _List.unpacked(own, sites) for shard, own in packed.items()}
        versions = {shard: own.version for shard, own in shards.items()}
        return Source(summary["origin"], summary["exchange"], versions), shards

    def summary(self, key: str, origin: str) -> dict[str, Any] | None:
        """It is None if the file is missing or damaged. Lists count as awaited only from the exchange of `origin`."""
        if (lines := self._lines(key, both=False)) is None:
            return None
        [summary] = lines
        awaited = summary["awaited_shards"] if summary["origin"] == origin else 0
        lost = summary["lost_shards"] + summary["awaited_shards"] - awaited
        return {"sites": summary["sites"], "awaited_shards": awaited, "lost_shards": lost}

    def lists(self, key: str) -> dict[str, tuple[int, list[str]]] | None:
        """For each shard: its version, and the ids of the receipts as far as they are here."""
        if (read := self._read(key)) is None:
            return None
        source, shards = read
        return {
            shard: (own.version, [f"{source.exchange}:{shard}:{n}:{site}" for site, n in own.receipts or ()])
            for shard, own in shards.items()
        }

    def delete_all_but(self, keys: Collection[str]) -> None:
        for file in self._folder.glob("*.json.gz*"):
            if _key_of(file) not in keys:
                file.unlink()


def _key_of(file: Path) -> str:
    return file.name.partition("-")[2].removesuffix(".json.gz")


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
