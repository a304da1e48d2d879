"""A consensus version of a shard, and its binary form."""

from __future__ import annotations

import hashlib
import struct
import zlib
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from ._errors import LogitxError
from ._exchange import FORMAT, Exchange
from ._frames import pack, unpack
from ._values import FINE, Floats, from_logits

MEDIA_VERSION = "application/vnd.logitx.version"

_NO_LABELS, _EXACT, COMPACT, SKETCHED = 0, 1, 2, 3
_NO_LIST, _LIST_FOLLOWS, _CHANGES_FOLLOW = 0, 2, 3
_WITHHELD_POOL = 255
_NUMBERS_PER_INCARNATION = 1 << 22
_HEADER = struct.Struct("<BBBBIQIIIII")
_LISTED = struct.Struct("<QQIQBBB")
_CHANGES = struct.Struct("<Q32sI")
_CHANGE = struct.Struct("<I?")
_SIGMOID = 1 / (1 + np.exp(np.arange(256, dtype=np.uint8).view(np.int8) * -FINE))


@dataclass(frozen=True)
class Listed:
    """One receipt of a version, with its weights for each class.

    Only the administrator and the receipt's own site are told its weights, pool and group. See `withheld`.
    """

    id: str
    site: str
    version: int
    revision: int
    generation: int
    positives: tuple[int, ...]
    quality_weight: tuple[int, ...]
    calibration: int
    """The id of the model's calibration, which `Reader.calibrations` fetches. It is 0 for the identity."""
    pool: int | None
    """0 for a hospital. The clinics that have the same number are one voice."""
    group: int | None
    """On a shard with more than 16 hospitals, those that have the same number are one voice."""

    @property
    def withheld(self) -> bool:
        """If so, `positives` and `quality_weight` are empty, and `pool` and `group` are None."""
        return self.pool is None


@dataclass(frozen=True)
class Calibration:
    """What the consensus does to one model's logits before the vote, with an element for each class."""

    id: int
    scale: tuple[int, ...]
    """In sixteenths."""
    offset: tuple[int, ...]
    """In eighths of a logit."""

    @classmethod
    def identity(cls, classes: int) -> Calibration:
        """The calibration of a model that has no score. The cluster never sends it."""
        return cls(0, (16,) * classes, (0,) * classes)


@dataclass(frozen=True, eq=False)
class Version:
    """A shard's consensus, and exactly the receipts that it was made from."""

    shard: int
    number: int
    generation: int
    probabilities: Floats = field(repr=False)
    """Items x classes; NaN for a class that no site has a voice in."""
    receipts: list[Listed] = field(repr=False)
    rule: int = 0
    """Which variant of the consensus rule made the labels: see docs/reference/consensus.md."""


@dataclass(frozen=True)
class HeldList:
    """A version's list, in the form to which the changes of a later version are applied. It is never changed."""

    number: int = 0
    receipts: dict[int, Listed] = field(default_factory=dict)
    """By place, which is a site's number in the order of enrolment, and in that order."""
    hashes: dict[int, int] = field(default_factory=dict)
    """The SHA-256 of each place with its receipt."""
    digest: int = 0
    """The exclusive or of the hashes."""


class Encoded(NamedTuple):
    """A version in its binary form."""

    data: bytes
    stride: int
    """The step of its labels, in eighths of a logit. It is 0 if they are exact."""


class WrongBaseError(LogitxError):
    """A version's changes do not lead from the list that is held to the list that the cluster has."""


def parse_version(data: bytes, exchange: Exchange) -> Version:
    return rebuild_version(data, exchange, HeldList())[0]


def rebuild_version(data: bytes, exchange: Exchange, held: HeldList) -> tuple[Version, HeldList | None]:
    """A version that was asked for since `held`, and the list to hold next, which is None if the list came whole."""
    try:
        return _parse(data, exchange, held)
    except (struct.error, zlib.error, ValueError, IndexError) as error:
        raise LogitxError(f"cannot read a version of {exchange.name}: {error}") from error


def number_of(data: bytes) -> int:
    """This is 0 if the version has no header."""
    return int(_HEADER.unpack_from(data)[5]) if len(data) >= _HEADER.size else 0


def incarnation_of(data: bytes) -> int:
    """That of the cluster which made a version. An override numbers its first few from just below the incarnation's."""
    return (number_of(data) + _NUMBERS_PER_INCARNATION // 2) // _NUMBERS_PER_INCARNATION


def classes_in(data: bytes) -> int:
    """A version has the classes that its exchange had at the shard's last upload. This is 0 if it has no header."""
    return int(_HEADER.unpack_from(data)[-3]) if len(data) >= _HEADER.size else 0


def labels_in(data: bytes) -> tuple[int, int, bytes]:
    """The shard of a version that has no list, the form of its labels, and their bytes."""
    _, form, _, _, shard, *_, size = _HEADER.unpack_from(data)
    return shard, form, data[len(data) - size :]


def with_compact_labels(data: bytes, packed: bytes) -> bytes:
    """A version that has no list, with these labels in place of its own."""
    format_, _, *rest, size = _HEADER.unpack_from(data)
    return _HEADER.pack(format_, COMPACT, *rest, len(packed)) + data[_HEADER.size : len(data) - size] + packed


def coarsened(data: bytes, items: int, stride: int) -> bytes:
    """A version with compact labels and no list, rounded as the cluster rounds the newest ones."""
    logits = unpack(labels_in(data)[2], classes_in(data), items).T.astype(np.float64) * FINE
    return with_compact_labels(data, pack(from_logits(logits, single_label=False, stride=stride), stride))


def split_versions(data: bytes) -> list[bytes]:
    """The versions in an answer that has many, each after its length."""
    versions, at = [], 0
    while at < len(data):
        start = at + 4
        at = start + int.from_bytes(data[at:start], "little")
        versions.append(data[start:at])
    return versions


def _parse(data: bytes, exchange: Exchange, held: HeldList) -> tuple[Version, HeldList | None]:
    format_, form, has_list, rule, shard, number, generation, items, classes, count, size = _HEADER.unpack_from(data)
    if format_ != FORMAT or form not in (_NO_LABELS, _EXACT, COMPACT):
        raise ValueError(f"format {format_} with labels {form} is unknown to this release")
    if has_list not in (_NO_LIST, _LIST_FOLLOWS, _CHANGES_FOLLOW):
        raise ValueError(f"a list of format {has_list} is unknown to this release")
    known = len(exchange.classes)
    if items != exchange.items_per_shard or not exchange.first_class_count <= classes <= known:
        raise ValueError(f"it has {items} items and {classes} classes, unlike the exchange as it is known here")
    at = _HEADER.size + classes
    present, labels = np.frombuffer(data[_HEADER.size : at], np.uint8), data[at : at + size]
    precision = np.float64 if exchange.single_label else np.float32  # labels that are normalised are rounded after that
    if form == _NO_LABELS:
        p = np.full((items, classes), np.nan)
    elif form == _EXACT:
        p = np.frombuffer(labels, "<u2").reshape(classes, items).T.astype(precision, order="C")
        p /= 65535
    else:
        p = _SIGMOID.astype(precision).take(unpack(labels, classes, items).T.view(np.uint8))
    p[:, present == 0] = np.nan
    if classes != known:
        p = np.pad(p, ((0, 0), (0, known - classes)), constant_values=np.nan)
    if exchange.single_label and np.count_nonzero(present) > 1:  # one class alone would always be certain
        p = np.maximum(p, 1e-12)  # all of an item's labels may have been rounded to 0
        p /= np.maximum(np.nansum(p, axis=1, keepdims=True), 1e-12)

    at += size
    receipts = []
    rebuilt = None
    if has_list == _CHANGES_FOLLOW:
        rebuilt, at = _apply_changes(data, at, exchange, classes, shard, number, held)
        receipts = list(rebuilt.receipts.values())
    elif has_list == _LIST_FOLLOWS:
        for _ in range(count):
            receipt, at = _parse_receipt(data, at, exchange, classes, shard)
            receipts.append(receipt)
    if at != len(data) or (has_list and len(receipts) != count):
        raise ValueError("its length does not match its header")
    return Version(shard, number, generation, np.ascontiguousarray(p, dtype=np.float32), receipts, rule), rebuilt


def _parse_receipt(data: bytes, at: int, exchange: Exchange, classes: int, shard: int) -> tuple[Listed, int]:
    """The receipt that begins at `at` in a version of so many classes, and where it ends."""
    version, revision, trained, calibration, pool, group, length = _LISTED.unpack_from(data, at)
    at += _LISTED.size + length
    site = data[at - length : at].decode()
    receipt_id = f"{exchange.name}:{shard}:{version}:{site}"
    if pool == _WITHHELD_POOL:
        return Listed(receipt_id, site, version, revision, trained, (), (), calibration, None, None), at + 2 * classes
    known = len(exchange.classes)
    positives = tuple(1 << code >> 1 for code in data[at : at + classes].ljust(known, b"\0"))
    quality_weight = tuple(data[at + classes : at + 2 * classes].ljust(known, b"\0"))
    receipt = Listed(receipt_id, site, version, revision, trained, positives, quality_weight, calibration, pool, group)
    return receipt, at + 2 * classes


def _apply_changes(
    data: bytes, at: int, exchange: Exchange, classes: int, shard: int, number: int, held: HeldList
) -> tuple[HeldList, int]:
    """The list that the changes which begin at `at` lead to, and where they end."""
    base, expected, count = _CHANGES.unpack_from(data, at)
    at += _CHANGES.size
    if base == 0:
        held = HeldList()
    receipts = held.receipts.copy()
    hashes = held.hashes.copy()
    digest = held.digest
    for _ in range(count):
        place, is_filled = _CHANGE.unpack_from(data, at)
        at += _CHANGE.size
        digest ^= hashes.pop(place, 0)
        if not is_filled:
            receipts.pop(place, None)
            continue
        receipts[place], end = _parse_receipt(data, at, exchange, classes, shard)
        hashes[place] = int.from_bytes(hashlib.sha256(place.to_bytes(4, "little") + data[at:end]).digest(), "big")
        digest ^= hashes[place]
        at = end
    if base != held.number or digest != int.from_bytes(expected, "big"):
        raise WrongBaseError(f"the list of version {number} of shard {shard} does not match its digest")
    return HeldList(number, {place: receipts[place] for place in sorted(receipts)}, hashes, digest), at
