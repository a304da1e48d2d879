"""The labels of one round. They lie in a scratch file, so that memory does not grow with the reference set."""

from __future__ import annotations

import hashlib
import os
import tempfile
import zipfile
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .. import _disk as disk
from .._dataset import canonical_bytes
from .._exchange import Exchange
from .._made_for import UNKNOWN, Fit, MadeFor, decode
from .._values import Floats

DAMAGE = (FileNotFoundError, EOFError, KeyError, ValueError, zipfile.BadZipFile, zlib.error)
"""What reading a file of labels raises if that is missing or damaged."""


class RoundLabels:
    """Is filled by `add`, perhaps narrowed by `keep_only`, and then read. It is saved as a `Dataset` is."""

    def __init__(
        self, exchange: Exchange, shards: Sequence[int], folder: Path, made_for: MadeFor | None = None
    ) -> None:
        self.exchange = exchange
        self._made_for = made_for
        self.shards = shards
        self._folder = folder
        self.versions: dict[int, int] = {}
        self.labelled = np.zeros((len(shards), len(exchange.classes)), bool)
        self.means = np.zeros(self.labelled.shape)
        self.mean_squares = np.zeros(self.labelled.shape)
        """These three are shards x classes."""
        self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        self._shard_bytes = 4 * exchange.items_per_shard * len(exchange.classes)

    @property
    def origin(self) -> list[str]:
        """That of the exchange whose versions these are, and its name."""
        return [self._made_for.origin, self._made_for.name] if self._made_for else [UNKNOWN, ""]

    def close(self) -> None:
        self._file.close()

    def add(self, index: int, number: int, labels: Floats) -> None:
        """Takes a version of `shards[index]`."""
        self.versions[int(self.shards[index])] = number
        self.labelled[index] = ~np.isnan(labels[0])
        self.means[index] = labels.mean(axis=0, dtype=np.float64)
        self.mean_squares[index] = np.square(labels, dtype=np.float64).mean(axis=0)
        self._file.seek(index * self._shard_bytes)
        self._file.write(labels.astype("<f4").tobytes())

    def keep_only(self, wanted: NDArray[np.bool_]) -> None:
        self.labelled &= wanted

    def __len__(self) -> int:
        """How many items have labels."""
        return int(self.labelled.any(axis=1).sum()) * self.exchange.items_per_shard

    def __iter__(self) -> Iterator[tuple[int, Floats]]:
        """The index and the labels of each shard that has any."""
        for index in np.flatnonzero(self.labelled.any(axis=1)).tolist():
            yield index, self.of(index)

    def of(self, index: int) -> Floats:
        """Those of `shards[index]`, with NaN where there are none."""
        labels = np.full((self.exchange.items_per_shard, len(self.exchange.classes)), np.nan, np.float32)
        if (labelled := self.labelled[index]).any():
            self._file.seek(index * self._shard_bytes)
            saved = np.frombuffer(self._file.read(self._shard_bytes), "<f4").reshape(labels.shape)
            labels[:, labelled] = saved[:, labelled]
        return labels

    def with_saved(self, files: Mapping[str, Path]) -> RoundLabels:
        """A copy, in which each of these classes has the labels in its file, or none if that is damaged."""
        x, places = self.exchange, {int(shard): index for index, shard in enumerate(self.shards)}
        mixed = RoundLabels(x, self.shards, self._folder, self._made_for)
        for index, labels in self:
            mixed.add(index, 0, np.where(np.isin(x.classes, list(files)), np.float32("nan"), labels))
        for file in set(files.values()):
            wanted = np.array([files.get(name) == file for name in x.classes])
            try:
                for shard, labels in self.read_saved(file):
                    if shard in places:
                        mixed.add(places[shard], 0, np.where(wanted, labels, mixed.of(places[shard])))
            except DAMAGE:
                mixed.keep_only(~wanted)
        return mixed

    def read_saved(self, file: Path) -> Iterator[tuple[int, Floats]]:
        """Each shard of a file that `save` wrote, with its labels for the exchange's classes. It raises `DAMAGE` last.

        A shard that has other items now is left out.
        """
        x, size = self.exchange, self.exchange.items_per_shard
        with np.load(file) as saved, saved.zip.open("labels.npy") as member:
            own = saved["classes"].tolist()
            made_for = decode(saved["made_for"].item()) if "made_for" in saved else None
            columns = [own.index(name) if name in own else -1 for name in x.classes]
            np.lib.format.read_magic(member)
            np.lib.format.read_array_header_1_0(member)
            for shard in (saved["rows"][::size] // size).tolist() if saved["exchange"] == x.name else ():
                labels = np.frombuffer(member.read(4 * size * len(own)), "<f4").reshape(size, len(own))
                if self._has_items_of(made_for, shard):
                    yield shard, np.pad(labels, ((0, 0), (0, 1)), constant_values=np.nan)[:, columns]

    def _has_items_of(self, saved: MadeFor | None, shard: int) -> bool:
        if saved is None or self._made_for is None:
            return True  # release 0.2 did not say
        if saved.origin != self._made_for.origin:  # in a new exchange only the same manifest shows the same items
            saved = replace(saved, origin=UNKNOWN, incarnation=-1)
        return saved.part(classes=0, shard=shard).compare(self._made_for).fit is Fit.FITS

    def shards_in(self, file: Path) -> NDArray[np.int64]:
        """For each class, on how many of this round's shards that file has labels."""
        counts, wanted = np.zeros(len(self.exchange.classes), np.int64), set(self.shards)
        try:
            return sum((~np.isnan(labels[0]) for shard, labels in self.read_saved(file) if shard in wanted), counts)
        except DAMAGE:
            return counts

    def _rows(self) -> Iterator[NDArray[np.int64]]:
        size = self.exchange.items_per_shard
        for index in np.flatnonzero(self.labelled.any(axis=1)).tolist():
            yield self.shards[index] * size + np.arange(size, dtype="<i8")

    @cached_property
    def digest(self) -> str:
        digest = hashlib.sha256()
        for rows in self._rows():
            digest.update(rows.tobytes())
        for _, labels in self:
            digest.update(canonical_bytes(labels))
        return digest.hexdigest()

    def save(self, file: Path) -> None:
        x = self.exchange

        def fill(unfinished: Path) -> None:
            with unfinished.open("r+b") as opened:
                versions = np.array(list(self.versions.items()), np.uint64).reshape(-1, 2)
                made_for = self._made_for.encode() if self._made_for else b""
                np.savez_compressed(opened, exchange=x.name, classes=x.classes, versions=versions, made_for=made_for)
                with zipfile.ZipFile(opened, "a", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
                    _write_array(archive, "rows", "<i8", (len(self),), self._rows())
                    _write_array(archive, "labels", "<f4", (len(self), len(x.classes)), (part for _, part in self))
                opened.flush()
                os.fsync(opened.fileno())

        disk.replace(file, b"", fill)


def file_of_labels(folder: Path, digest: str) -> Path:
    return folder / f"labels-{digest}.npz"


def saved_origin(file: Path, versions: Mapping[str, int]) -> list[str] | None:
    """The `origin` of the labels in a file, if it says so and they are these versions."""
    try:
        with np.load(file) as saved:
            made_for = decode(saved["made_for"].item())
            is_same = {str(shard): number for shard, number in saved["versions"].tolist()} == versions
    except DAMAGE:
        return None
    return [made_for.origin, made_for.name] if made_for and is_same else None


def _write_array(
    archive: zipfile.ZipFile, name: str, dtype: str, shape: tuple[int, ...], parts: Iterable[NDArray[Any]]
) -> None:
    with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
        np.lib.format.write_array_header_1_0(member, {"descr": dtype, "fortran_order": False, "shape": shape})
        for part in parts:
            member.write(part.astype(dtype).tobytes())
