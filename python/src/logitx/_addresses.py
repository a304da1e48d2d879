"""Where the nodes are: the credentials file says at first, and from then on the cluster does too."""

from __future__ import annotations

import json
import logging
import threading
from collections.abc import Sequence
from pathlib import Path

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
        self._loaded = self._load()
        self.current = self._loaded or self._enrolled
        """The nodes, as last heard of."""

    def reload(self) -> None:
        """Takes in what another process has learnt."""
        with self._lock:
            if (loaded := self._load()) and loaded != self._loaded:
                self.current = self._loaded = loaded

    def beginning_with(self, first: str) -> list[str]:
        """Each once. Those of the credentials are never given up: a cluster may be restored there."""
        current = self.current
        at = current.index(first) if first in current else 0
        return list(dict.fromkeys([first, *current[at:], *current[:at], *self._enrolled]))

    def learn(self, told: Sequence[str], asked: str) -> None:
        """A site that was given a tunnel or a gateway, and not a node's own address, keeps to it."""
        with self._lock:
            if asked not in told or set(told) == set(self.current) or not _are_https(told):
                return
            self.current = list(told)
            try:
                replace(self._path, json.dumps({"owner": self._owner, "addresses": self.current}).encode())
            except OSError as error:
                log.warning("cannot keep the nodes' new addresses for the next start: %s", error)

    def _load(self) -> list[str]:
        try:
            file = json.loads(self._path.read_bytes())
            return list(file["addresses"]) if file["owner"] == self._owner and _are_https(file["addresses"]) else []
        except (OSError, ValueError, KeyError, TypeError):
            return []


def _are_https(addresses: Sequence[object]) -> bool:
    return all(isinstance(a, str) and a.startswith("https://") for a in addresses)
