"""The certificates of removed or replaced machines, which a client refuses once it has been told of them."""

from __future__ import annotations

import json
import logging
import ssl
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from ._disk import replace
from ._exchange import Credentials

log = logging.getLogger("logitx")


class Ended:
    """Any thread may use it."""

    def __init__(self, credentials: Credentials, directory: Path) -> None:
        self._owner = credentials.cluster
        self._path = directory / "ended.json"
        self._lock = threading.Lock()
        self._by_cluster = self._load()
        """A restored cluster has the same authority and names, and counts its machines afresh."""

    def learn(self, told: Mapping[str, Any] | None) -> None:
        """Takes the `ended` of an answer. It never forgets a machine, since an old disk may not know of its end."""
        if not told:
            return
        with self._lock:
            retired = dict(self._by_cluster.get(told["cluster"], {}))
            for name, number in told["retired"].items():
                retired[name] = max(int(number), retired.get(name, 0))
            if retired == self._by_cluster.get(told["cluster"]):
                return
            self._by_cluster = self._by_cluster | {told["cluster"]: retired}
            try:
                replace(self._path, json.dumps({"owner": self._owner, "clusters": self._by_cluster}).encode())
            except OSError as error:
                log.warning("cannot keep the list of removed nodes for the next start: %s", error)

    def enforce(self, context: ssl.SSLContext) -> ssl.SSLContext:
        """Makes a handshake with such a machine fail, which is before the token is sent."""
        check = self._check

        class Socket(ssl.SSLSocket):
            def do_handshake(self, block: bool = False) -> None:
                super().do_handshake(block)
                check(self.getpeercert())

        class Tunnelled(ssl.SSLObject):
            def do_handshake(self) -> None:
                super().do_handshake()
                check(self.getpeercert())

        context.sslsocket_class, context.sslobject_class = Socket, Tunnelled
        return context

    def _check(self, certificate: Any) -> None:
        subject = dict(part for parts in certificate["subject"] for part in parts)
        name, number = subject.get("commonName", "").removeprefix("logitx "), subject.get("serialNumber", "")
        below = self._by_cluster.get(subject.get("organizationName", ""), {}).get(name, 0)
        if number.isdecimal() and int(number) < below:
            raise ConnectionRefusedError(
                f"it has the certificate of a {name} that the cluster has removed or replaced. "
                f"If the operator says that this machine is in use again, delete {self._path} and start again"
            )

    def _load(self) -> dict[str, dict[str, int]]:
        try:
            file = json.loads(self._path.read_bytes())
            clusters = file["clusters"] if file["owner"] == self._owner else {}
            return {cluster: {n: int(below) for n, below in retired.items()} for cluster, retired in clusters.items()}
        except (OSError, ValueError, KeyError, TypeError, AttributeError):
            return {}
