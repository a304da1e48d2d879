"""The binary form of an upload, as in docs/reference/api.md, and the checksums of what a site keeps."""

import hashlib
import json
import struct
import zlib
from collections.abc import Mapping
from typing import Any

import numpy as np

from ._exchange import FORMAT
from ._values import Values

MEDIA_UPLOADS = "application/vnd.logitx.uploads"

PACKED, ROWS = 1, 2
"""The encodings of a frame's values."""
_MARKS = 1 << 48
_HEADER = struct.Struct("<BBHIQII")
_U32 = struct.Struct("<I")


def digest(generation: int, positives: bytes, values: Values) -> bytes:
    return hashlib.sha256(_U32.pack(generation) + positives + values.tobytes()).digest()


def pack(values: Values, stride: int) -> bytes:
    """Centres are multiples of the stride, or the classes would not share one alphabet."""
    centres = (np.rint(values.mean(axis=1) / stride) * stride).astype(np.int8)
    deflater = zlib.compressobj(wbits=-15, memLevel=9, strategy=zlib.Z_HUFFMAN_ONLY)
    return deflater.compress(centres.tobytes() + (values - centres[:, None]).tobytes()) + deflater.flush()


def unpack(packed: bytes, classes: int, items: int) -> Values:
    raw = np.frombuffer(zlib.decompressobj(wbits=-15).decompress(packed, classes * (items + 1) + 1), np.int8)
    return np.asarray(raw[classes:].reshape(classes, items) + raw[:classes, None])


def with_checksum(positives: bytes, packed: bytes) -> bytes:
    """A frame's body and checksum. Made before spooling, so that the checksum covers the disk as well as the link."""
    return positives + packed + _U32.pack(zlib.crc32(positives + packed))


def is_intact(checksummed: bytes) -> bool:
    return checksummed[-4:] == _U32.pack(zlib.crc32(checksummed[:-4]))


def checksum(*fields: object) -> int:
    """For the fields of a spool's row that go into a frame's header, which has no checksum until it is sent."""
    return zlib.crc32(repr(fields).encode())


def write_answer(answer: Mapping[str, Any], shard: int = 0, revision: int = 0) -> str:
    """Only a receipt's checksum covers its shard and revision. A refusal may be about damage to those."""
    body = json.dumps(answer)
    covered = (body,) if "reason" in answer else (body, shard, revision)
    return json.dumps({**answer, "checksum": checksum(*covered)})


def labels_checksum(shard: int, number: int, data: bytes) -> int:
    return zlib.crc32(data or b"", zlib.crc32(f"{int(shard)} {number}".encode()))


def made_for(identity: int, reference: int, is_fixed: bool, checked_in: int | None) -> dict[str, str]:
    """The headers that say what the model behind a request's uploads, lookups or score was made for.

    `checked_in` is the incarnation whose appended classes and shards it was found to fit.
    """
    marks = [f"{name}={mark % _MARKS:012x}" for name, mark in (("id", identity), ("ref", reference)) if mark]
    parts = [*marks, "fixed"] if is_fixed else marks
    headers = {"Logitx-For": ",".join(parts)} if parts else {}
    return headers if checked_in is None else {**headers, "Logitx-History": str(checked_in)}


def frame(
    classes: int, shard: int, revision: int, generation: int, checksummed: bytes, encoding: int = PACKED
) -> bytes:
    header = _HEADER.pack(FORMAT, encoding, classes, shard, revision, generation, len(checksummed) - 4)
    return header + _U32.pack(zlib.crc32(header)) + checksummed
