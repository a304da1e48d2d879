"""Hundreds of sites with made-up models, for looking at the dashboard and for testing it.

They speak the API directly, because a `logitx.Site` for each would need a spool and threads of its own.
"""

from __future__ import annotations

import contextlib
import csv
import json
import secrets
import ssl
import struct
import time
import zlib
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import httpx
import numpy as np
from numpy.typing import NDArray

from lab.cluster import Cluster

VALIDATION_ITEMS = 1000
NOTHING_DECLARED = 11
SENDERS = 8
NOT_NOW = (httpx.codes.TOO_MANY_REQUESTS, httpx.codes.SERVICE_UNAVAILABLE)

Floats = NDArray[np.float64]


@dataclass
class Member:
    name: str
    kind: str
    region: str
    shards: Sequence[int] = ()
    # Its logits are the true ones plus noise of this size, so less is better.
    noise: float = 1.5
    # A liar predicts the validation set honestly, and turns its uploads upside down.
    lies: bool = False
    # It makes confident guesses at the first class, the same as those of all others that are blind.
    blind: bool = False
    # It misreads every shard, in the same way as all others that do.
    misreads: bool = False
    token: str = ""
    revision: int = 0


class Network:
    """An exchange with a validation set, and its sites."""

    def __init__(
        self,
        cluster: Cluster,
        directory: Path,
        members: Sequence[Member],
        classes: Sequence[str],
        *flags: object,
        shards: int,
        items: int = 100,
        name: str = "",
        timeout_s: float = 120,
    ) -> None:
        self._timeout_s = timeout_s
        self.members = members
        self.addresses = list(cluster.credentials["addresses"])
        random = np.random.default_rng(1)
        spread = np.linspace(1.1, 2.0, len(classes))[random.permutation(len(classes)), None]
        self._validation = spread * random.normal(size=(len(classes), VALIDATION_ITEMS)) - 2
        self._reference = spread * random.normal(size=(shards, len(classes), items)) - 2
        labels = random.random(self._validation.shape) < 1 / (1 + np.exp(-self._validation))
        np.save(directory / "labels.npy", labels.T.astype(np.uint8, order="C"))
        described = "--classes", ",".join(classes), "--validation-labels", directory / "labels.npy"
        self.name = name or "x" + secrets.token_hex(3)
        cluster.run("exchange", "create", self.name, "--shards", shards, "--items-per-shard", items, *described, *flags)

        with (directory / "sites.csv").open("w", newline="") as out:
            csv.writer(out).writerows([("name", "kind", "region"), *((m.name, m.kind, m.region) for m in members)])
        files = directory / "sites"
        cluster.run("site", "import", directory / "sites.csv", "--exchange", self.name, "--out-dir", files)
        for member in members:
            member.token = json.loads((files / f"{member.name}.json").read_text())["token"]
        trust = ssl.create_default_context(cadata=cluster.credentials["ca"])
        self._http = httpx.Client(verify=trust, timeout=120, trust_env=False)

    def close(self) -> None:
        self._http.close()

    def train(self, members: Iterable[Member]) -> None:
        """Each site makes a new model, has it scored, and uploads its shards."""
        with ThreadPoolExecutor(SENDERS) as senders:
            list(senders.map(self._train, members))

    def call(self, members: Iterable[Member]) -> None:
        """Each site is heard from, and no more."""
        with ThreadPoolExecutor(SENDERS) as senders:
            list(senders.map(self.generation, members))

    def generation(self, member: Member) -> int:
        return int(self._request(member, "GET", "generation").json()["generation"])

    def report(self, member: Member, noise: float) -> None:
        """A site has its triage model scored, or a reader its student."""
        errors = np.random.default_rng(zlib.crc32(member.name.encode())).normal(size=self._validation.shape)
        self._request(member, "PUT", "triage", _frame(0, 1, 1, self._validation + noise * errors))

    def _train(self, member: Member) -> None:
        generation = self.generation(member)
        member.revision += 1

        def frame(shard: int, truth: Floats, lies: bool) -> bytes:
            # A site makes the same errors on an item each time, as a real model would.
            errors = np.random.default_rng([zlib.crc32(member.name.encode()), shard, truth.size])
            logits = truth + member.noise * errors.normal(size=truth.shape)
            if member.blind:
                logits[0] = np.random.default_rng(shard).choice([-16, 16], logits.shape[1])
            return _frame(shard, member.revision, generation, -logits if lies else logits)

        self._request(member, "PUT", f"revisions/{member.revision}/validation", frame(0, self._validation, False))
        # A shard that the exchange does not have is sent all the same, for a site that is to be refused.
        truths = self._reference.take(member.shards, axis=0, mode="wrap")
        if member.misreads:
            truths = truths[:, :, ::-1]
        waiting = {s: frame(s, truth, member.lies) for s, truth in zip(member.shards, truths, strict=True)}
        began = time.monotonic()
        while True:
            for line in self._request(member, "POST", "uploads", b"".join(waiting.values())).iter_lines():
                answer = json.loads(line)
                if "receipt" in answer or answer["refusal"]["status"] not in NOT_NOW:
                    del waiting[answer["shard"]]
            if not waiting:
                return
            self._back_off(member, began)

    def _request(self, member: Member, method: str, path: str, body: bytes = b"") -> httpx.Response:
        """Each site prefers a node of its own, and goes on to the others if that fails."""
        headers = {"Authorization": f"Bearer {member.token}", "Content-Type": "application/vnd.logitx.uploads"}
        first = zlib.crc32(member.name.encode()) % len(self.addresses)
        began = time.monotonic()
        while True:
            for address in self.addresses[first:] + self.addresses[:first]:
                url = f"{address}/v1/exchanges/{self.name}/{path}"
                with contextlib.suppress(httpx.TransportError):
                    response = self._http.request(method, url, headers=headers, content=body)
                    if response.status_code not in NOT_NOW:
                        return response.raise_for_status()
            self._back_off(member, began)

    def _back_off(self, member: Member, began: float) -> None:
        if time.monotonic() - began >= self._timeout_s:
            raise ConnectionError(f"no node served {member.name}")
        time.sleep(0.2)


def _frame(shard: int, revision: int, generation: int, logits: Floats) -> bytes:
    values = np.clip(np.rint(8 * logits), -128, 127).astype(np.int8)
    body = bytes([NOTHING_DECLARED] * len(values)) + values.tobytes()
    header = struct.pack("<BBHIQII", 1, 0, len(values), shard, revision, generation, len(body))
    return b"".join(part + struct.pack("<I", zlib.crc32(part)) for part in (header, body))
