"""Every live upload of an exchange, from the administrator's export. No site has this view.

The lab uses it to make its attackers stronger than a real one could be, and to show what a plain mean would have given.
"""

from __future__ import annotations

import json
import ssl
import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import httpx
import logitx
import numpy as np
from logitx._version import parse_version

from .task import Array, sigmoid

_PART_HEADER = struct.Struct("<cI")
_CALIBRATIONS_HEADER_BYTES = 8
_UPLOAD_HEADER_BYTES = 8  # the shard and the model's generation


@dataclass(frozen=True)
class Upload:
    """One receipt with its content. `logits` is items x classes, and the calibration is in logits too."""

    receipt: logitx.Listed
    logits: Array
    scale: Array
    offset: Array

    @property
    def calibrated(self) -> Array:
        return self.logits * self.scale + self.offset

    @property
    def weights(self) -> Array:
        """For each class, without the decay by age."""
        return np.array(self.receipt.positives, np.float32) * np.maximum(self.receipt.quality_weight, 1)


def live_uploads(admin_file: Path, exchange: logitx.Exchange) -> dict[int, list[Upload]]:
    """For each shard that has a version. Raises `logitx.UnreachableError` if no node gives a whole export."""
    classes = len(exchange.classes)
    identity = logitx.Calibration.identity(classes)
    calibrations = {identity.id: (np.array(identity.scale), np.array(identity.offset))}
    layout = np.dtype([("id", "<u8"), ("scale", "u1", (classes,)), ("offset", "i1", (classes,))])
    shards: dict[int, list[Upload]] = {}
    for kind, data in _export(admin_file, exchange.name):
        if kind == b"c":
            for found in np.frombuffer(data, layout, offset=_CALIBRATIONS_HEADER_BYTES):
                calibrations[int(found["id"])] = (found["scale"], found["offset"])
        elif kind == b"v":
            version = parse_version(data, exchange)
            uploads = shards[version.shard] = []
        elif kind == b"u":  # they follow their version, in the order of its list
            receipt = version.receipts[len(uploads)]
            values = np.frombuffer(data, np.int8, offset=_UPLOAD_HEADER_BYTES + classes).reshape(classes, -1)
            scale, offset = calibrations[receipt.calibration]
            in_logits = (values.T / 8, scale / 16, offset / 8)
            uploads.append(Upload(receipt, *(array.astype(np.float32) for array in in_logits)))
    return shards


def weighted_mean(uploads: Sequence[Upload]) -> Array:
    """The probabilities that these uploads give with no vote: items x classes, and 0 where all abstain."""
    total = sum(upload.weights * sigmoid(upload.calibrated) for upload in uploads)
    return np.asarray(total / np.maximum(sum(upload.weights for upload in uploads), 1), np.float32)


def _export(admin_file: Path, exchange: str) -> list[tuple[bytes, bytes]]:
    admin = json.loads(admin_file.read_text())
    headers = {"Authorization": f"Bearer {admin['token']}"}
    with httpx.Client(verify=ssl.create_default_context(cadata=admin["ca"]), headers=headers, timeout=30) as http:
        for address in admin["addresses"]:
            try:
                answer = http.get(f"{address}/v1/exchanges/{exchange}/export", params={"uploads": "true"})
                parts = list(_parts(answer.raise_for_status().content))
            except httpx.HTTPError:
                continue
            if parts[-1][0] == b"e":
                return parts
    raise logitx.UnreachableError(f"no node exported {exchange}")


def _parts(stream: bytes) -> Iterator[tuple[bytes, bytes]]:
    at = stream.index(b"\n") + 2  # past the media type and the format
    while at < len(stream):
        kind, length = _PART_HEADER.unpack_from(stream, at)
        at += _PART_HEADER.size
        yield kind, stream[at : at + length]
        at += length
