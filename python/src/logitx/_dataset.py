"""Labels for training, which say which versions they are and can be kept beside a model."""

from __future__ import annotations

import hashlib
import io
import os
import zlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any
from zipfile import ZIP_DEFLATED, BadZipFile, ZipFile

import numpy as np
from numpy.typing import NDArray

from . import _disk as disk
from ._errors import BadInputError
from ._exchange import Exchange
from ._values import Floats
from ._version import parse_version

_VALUES_IN_CACHE = 1 << 16
"""A block of labels that stays in a processor's cache while it is copied and hashed."""


def labels_of(exchange: Exchange, shards: Sequence[int], encoded: Mapping[int, bytes]) -> tuple[Floats, dict[int, int]]:
    """Shards x items x classes, with NaN for a shard that has no version, and the number of each one that has."""
    labels = np.empty((len(shards), exchange.items_per_shard, len(exchange.classes)), np.float32)
    numbers = {}
    for i, shard in enumerate(shards):
        if shard in encoded:
            version = parse_version(encoded[shard], exchange)
            labels[i] = version.probabilities
            numbers[int(shard)] = version.number
        else:
            labels[i] = np.nan
    return labels, numbers


def canonical_bytes(labels: Floats) -> bytes:
    """For a digest. NaN has many bit patterns."""
    return np.nan_to_num(labels, nan=-1).astype("<f4").tobytes()


class Dataset:
    """Pairs of an item and its soft labels, for `torch.utils.data.DataLoader` or any other loop.

    It holds no connection and no file, so worker processes can share it.
    """

    def __init__(
        self,
        rows: NDArray[np.int64],
        labels: Floats,
        items: Any = None,
        *,
        exchange: str = "",
        classes: Sequence[str] = (),
        versions: Mapping[int, int] | None = None,
    ) -> None:
        self.rows = rows
        """The row of the reference set behind each pair."""
        self.labels = labels
        self.exchange = exchange
        self.classes = tuple(classes)
        self.versions = dict(versions or {})
        """The number of the version that each shard's labels are from."""
        self._items = items
        self._first_class_count: int | None = None

    @classmethod
    def _of(
        cls, exchange: Exchange, shards: Sequence[int], labels: Floats, versions: Mapping[int, int], items: Any = None
    ) -> Dataset:
        """Takes what `labels_of` gives."""
        known = ~np.isnan(labels[:, 0]).all(axis=1)  # a class has labels for all of a shard's items, or for none
        size = exchange.items_per_shard
        rows = (np.array(shards, np.int64)[known, None] * size + np.arange(size)).ravel()
        flat = (labels if known.all() else labels[known]).reshape(-1, len(exchange.classes))
        dataset = cls(rows, flat, items, exchange=exchange.name, classes=exchange.classes, versions=versions)
        dataset._first_class_count = exchange.first_class_count
        return dataset

    def __len__(self) -> int:
        return len(self.rows)

    def __iter__(self) -> Iterator[tuple[Any, Floats]]:
        """Without this, a loop would take the `IndexError` of too few items for its end."""
        return (self[index] for index in range(len(self)))

    def __getitem__(self, index: int) -> tuple[Any, Floats]:
        row = int(self.rows[index])
        return row if self._items is None else self._items[row], self.labels[index]

    @property
    def digest(self) -> str:
        """The SHA-256 of the rows and their labels, to be put into a model that was trained on them.

        It leaves out the last classes if they were appended and have no label, so appending one does not change it.
        """
        width = self.labels.shape[1]
        while width > (self._first_class_count or width) and np.isnan(self.labels[:, width - 1]).all():
            width -= 1
        digest = hashlib.sha256(self.rows.astype("<i8").tobytes())
        for block in np.array_split(self.labels, 1 + np.size(self.labels) // _VALUES_IN_CACHE):
            digest.update(canonical_bytes(block[:, :width]))
        return digest.hexdigest()

    def save(self, file: str | os.PathLike[str]) -> None:
        """Writes all but the items to one file, which `Dataset.load` and `numpy.load` read with no cluster."""
        arrays: dict[str, Any] = {
            "exchange": self.exchange,
            "classes": self.classes,
            "versions": np.array(list(self.versions.items()), np.uint64).reshape(-1, 2),
            "first_class_count": self._first_class_count or 0,
            "rows": self.rows,
            "labels": self.labels,
        }
        content = io.BytesIO()
        # The level that savez_compressed uses takes seven times as long, for a file that is a seventh smaller.
        with ZipFile(content, "w", ZIP_DEFLATED, compresslevel=1) as archive:
            for name, array in arrays.items():
                with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
                    np.save(member, array)
        disk.replace(Path(file), content.getvalue())

    @classmethod
    def load(cls, file: str | os.PathLike[str], items: Any = None) -> Dataset:
        """The dataset that `save` wrote, bit for bit."""
        try:
            with np.load(file) as saved:
                dataset = cls(
                    saved["rows"],
                    saved["labels"],
                    items,
                    exchange=str(saved["exchange"]),
                    classes=saved["classes"].tolist(),
                    versions=dict(saved["versions"].tolist()),
                )
                dataset._first_class_count = int(saved.get("first_class_count", 0))
                return dataset
        except (ValueError, TypeError, KeyError, EOFError, BadZipFile, zlib.error) as error:
            raise BadInputError(f"{os.fspath(file)} is damaged, or was not written by Dataset.save: {error}") from error


def possible_orders(keys: list[int], made: list[list[int]]) -> list[list[int]]:
    """The orders that a dataset's shards may have had, if its `versions` now has these keys.

    Whatever saved them may have sorted them, as numbers or as text. `made` has the orders in which this reader has made
    datasets of the same versions. Keys in the order of their numbers are taken for the default, unless it knows better.
    """
    by_number, by_text = sorted(keys), sorted(keys, key=str)
    if keys == by_number:
        return [keys] if keys in made else [keys, *made]
    return (made or [keys, by_number]) if keys == by_text else [keys]
