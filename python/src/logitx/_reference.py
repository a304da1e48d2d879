"""A local copy of the reference set, checked against the manifest that the exchange is pinned to."""

import hashlib
from pathlib import Path
from typing import SupportsIndex

from ._errors import ManifestError
from ._exchange import Exchange, Shard

_INDEX = "logitx-manifest/index.sha256"


class Reference:
    """From `Reader.reference`. The folder needs the manifest's index, and the parts and items of some shards."""

    def __init__(self, folder: Path, exchange: Exchange, pinned: str) -> None:
        self._folder, self._exchange = folder, exchange
        self._parts = self._listing(pinned, _INDEX, exchange.shards)

    def paths(self, shard: SupportsIndex) -> list[Path]:
        """A shard's files, in the order of its rows. It reads them all, and raises `ManifestError` if any differs."""
        items = self._items(shard)
        for digest, name in items:
            self._read(digest, name)
        return [self._folder / name for _, name in items]

    def held(self) -> list[Shard]:
        """The shards whose files are all here, for `Site.assignments`. Their contents are not checked."""
        return [
            self._exchange.shard(shard)
            for shard, (_, part) in enumerate(self._parts)
            if (self._folder / part).exists() and all((self._folder / name).exists() for _, name in self._items(shard))
        ]

    def _items(self, shard: SupportsIndex) -> list[tuple[str, str]]:
        return self._listing(*self._parts[self._exchange.shard(shard)], self._exchange.items_per_shard)

    def _listing(self, digest: str, name: str, count: int) -> list[tuple[str, str]]:
        lines = [(line[:64], line[66:]) for line in self._read(digest, name).decode().split("\n")[:-1]]
        if len(lines) != count:
            raise ManifestError(f"{self._folder / name} has {len(lines)} lines; {self._exchange.name} needs {count}")
        # Even the operator's own manifest may not make a site read files outside the folder.
        for _, path in lines:
            if "\\" in path or ":" in path or not {"", ".."}.isdisjoint(path.split("/")):
                raise ManifestError(f"{self._folder / name} lists {path!r}, which is not inside the folder")
        return lines

    def _read(self, digest: str, name: str) -> bytes:
        path = self._folder / name
        try:
            content = path.read_bytes()
        except OSError as error:
            raise ManifestError(f"cannot read {path}: {error.strerror}; copy it from the reference set") from error
        if hashlib.sha256(content).hexdigest() != digest:
            raise ManifestError(f"{path} is not the file that {self._exchange.name} is pinned to; copy it again")
        return content
