"""A local copy of the reference set, checked against the manifest that the exchange is pinned to."""

from __future__ import annotations

import hashlib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import SupportsIndex

from ._disk import path_in
from ._errors import ManifestError
from ._exchange import Exchange, Shard

FOLDER = "logitx-manifest"
INDEX = f"{FOLDER}/index.sha256"
NAME_AT = 66
"""Where a line of the manifest has its path."""


@dataclass(frozen=True)
class File:
    """A line of the manifest."""

    name: str
    """Its path from the root of the reference set, with forward slashes."""
    digest: str

    def path(self, root: Path) -> Path:
        return path_in(root, self.name)

    def read(self, root: Path) -> bytes:
        path = self.path(root)
        try:
            content = path.read_bytes()
        except OSError as error:
            raise ManifestError(f"cannot read {path}: {error.strerror}; copy it from the reference set") from error
        if hashlib.sha256(content).hexdigest() != self.digest:
            raise ManifestError(f"{path} is not the file that the exchange is pinned to; copy it again")
        return content


@dataclass(frozen=True)
class Item:
    """One row of a shard or of a validation set. It is one file, or several, as a WFDB record is."""

    root: Path
    files: tuple[File, ...]

    @cached_property
    def path(self) -> Path:
        """Its first file, which is the one to open."""
        return self.files[0].path(self.root)

    def verify(self) -> None:
        """Reads all its files, and raises `ManifestError` if one is missing or differs."""
        for file in self.files:
            file.read(self.root)

    def is_present(self) -> bool:
        return all(file.path(self.root).exists() for file in self.files)


def validation_part(name: str, digest: str) -> File:
    return File(f"{FOLDER}/validation-{name}.sha256", digest)


def parse_part(root: Path, name: str, content: bytes) -> list[Item]:
    """A line with an asterisk before its path is a further file of the item above."""
    items: list[Item] = []
    for line in content.decode().split("\n")[:-1]:
        file = File(line[NAME_AT:], line[:64])
        # Even the operator's own manifest may not make a site read or write files outside the folder.
        if "\\" in file.name or ":" in file.name or not {"", ".."}.isdisjoint(file.name.split("/")):
            raise ManifestError(f"{root / name} lists {file.name!r}, which is not inside the folder")
        earlier = items.pop().files if line[65] == "*" and items else ()
        items.append(Item(root, (*earlier, file)))
    return items


class Reference:
    """From `Reader.reference`. The folder needs the manifest's index, and the parts and items of some shards."""

    def __init__(self, folder: Path, exchange: Exchange, pinned: str) -> None:
        self._folder, self._exchange = folder, exchange
        self._parts = [line.files[0] for line in self._listing(File(INDEX, pinned), exchange.shards)]
        self._names: dict[int, list[str]] = {}

    def __len__(self) -> int:
        return self._exchange.shards * self._exchange.items_per_shard

    def __getitem__(self, row: SupportsIndex) -> Path:
        """The file of a row of the whole set, as `Reader.dataset` needs it. Its content is not checked."""
        shard, place = divmod(range(len(self))[row], self._exchange.items_per_shard)
        if shard not in self._names:  # training takes the rows in random order
            self._names[shard] = [item.files[0].name for item in self.items(shard)]
        return path_in(self._folder, self._names[shard][place])

    def paths(self, shard: SupportsIndex) -> list[Path]:
        """A shard's files, in the order of its rows. It reads them all, and raises `ManifestError` if any differs."""
        items = self.items(shard)
        for item in items:
            item.verify()
        return [item.path for item in items]

    def items(self, shard: SupportsIndex) -> list[Item]:
        """A shard's rows, not yet checked. Verify each, and one damaged file need not hold up the others."""
        return self._listing(self.part(shard), self._exchange.items_per_shard)

    def validation_items(self, name: str, digest: str) -> list[Item]:
        """`Reader.validation_items` knows the name and the digest."""
        return self._listing(validation_part(name, digest), None)

    def part(self, shard: SupportsIndex) -> File:
        """The file that lists a shard's items."""
        return self._parts[self._exchange.shard(shard)]

    def held(self) -> list[Shard]:
        """The shards whose files are all here, for `Site.assignments`. Their contents are not checked."""
        return [
            self._exchange.shard(shard)
            for shard, part in enumerate(self._parts)
            if (self._folder / part.name).exists() and all(item.is_present() for item in self.items(shard))
        ]

    def _listing(self, part: File, count: int | None) -> list[Item]:
        items = parse_part(self._folder, part.name, part.read(self._folder))
        if count is not None and len(items) != count:
            path = self._folder / part.name
            raise ManifestError(f"{path} has {len(items)} lines; {self._exchange.name} needs {count}")
        return items
