"""Where the nodes are: the credentials file says at first, and from then on the cluster does too."""

from __future__ import annotations

import json
import logging
import threading
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import httpx

from ._disk import replace
from ._exchange import Credentials

log = logging.getLogger("logitx")


class Addresses:
    """Any thread may use it. What was learnt is only a way to a node, which must still show a trusted certificate."""

    def __init__(self, credentials: Credentials, directory: Path) -> None:
        self._enrolled = [a.rstrip("/") for a in credentials.addresses]
        self._owner = [credentials.cluster, self._enrolled]  # an operator's new file is the later word
        self._path = directory / "addresses.json"
        self._lock = threading.RLock()
        self._enrolled_in = credentials.clock.get("history")
        self._cluster: str | None = None
        """The one that last said where its nodes are."""
        self._loaded = b""
        self.current = self._enrolled
        """The nodes, as last heard of."""
        self.reload()

    def reload(self) -> None:
        """Takes in what any process has learnt."""
        with self._lock, suppress(OSError, ValueError, KeyError, TypeError):
            content = self._path.read_bytes()
            if content == self._loaded:
                return
            self._loaded = content
            file = json.loads(content)
            if file["owner"] == self._owner and file["addresses"] and _are_https(file["addresses"]):
                self.current = list(file["addresses"])
                self._cluster = file.get("cluster") if file.get("enrolled_in") == self._enrolled_in else None

    def check(self, url: httpx.URL, cluster: str | None) -> None:
        """Rejects another cluster's answer from a host that this one has left, where a restore may be rehearsed."""
        if self._cluster not in (None, cluster) and all(httpx.URL(a).netloc != url.netloc for a in self.current):
            raise ConnectionRefusedError(
                "the cluster has left this address, and another answers there. "
                f"If the operator says that it has been restored there, delete {self._path} and start again"
            )

    def beginning_with(self, first: str) -> list[str]:
        """Each once. Those of the credentials are never given up: a node may come back there."""
        current = self.current
        at = current.index(first) if first in current else 0
        return list(dict.fromkeys([first, *current[at:], *current[:at], *self._enrolled]))

    def learn(self, told: Sequence[str], asked: str, cluster: str | None) -> None:
        """A site that was given a tunnel or a gateway, and not a node's own address, keeps to it."""
        with self._lock:
            has_moved = set(told) != set(self._enrolled)
            is_news = list(told) != self.current or (has_moved and cluster != self._cluster)
            if asked not in told or not is_news or not _are_https(told):
                return
            self.current = list(told)
            self._cluster = cluster
            file = {
                "owner": self._owner,
                "addresses": self.current,
                "cluster": cluster,
                "enrolled_in": self._enrolled_in,
            }
            try:
                replace(self._path, json.dumps(file).encode())
            except OSError as error:
                log.warning("cannot keep the nodes' new addresses for the next start: %s", error)


def _are_https(addresses: Sequence[object]) -> bool:
    return all(isinstance(a, str) and a.startswith("https://") for a in addresses)
