"""The certificates of removed or replaced machines, which a client refuses once it has been told of them."""

from __future__ import annotations

import json
import logging
import ssl
import threading
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

import httpx

from ._disk import replace
from ._exchange import Credentials
from ._threads import between_forks

log = logging.getLogger("logitx")


Claims = dict[str, dict[str, dict[str, int]]]
"""By cluster and by who said so: for each name, the number below which its certificates are revoked.

A node is given as "NAME SUCCESSION".
A restored cluster has the same authority and names, and counts its machines afresh.
"""

_AUTHORITY = "authority"  # no node may have this name
_REVOKED_URI = "urn:logitx:ended:"


class _ClosedByItsLastUser(ssl.SSLSocket):
    """TLS knows a socket only by its number, so that must not go to another file while a thread still uses it."""

    _users, _is_closing = 0, False

    @property
    def _lock(self) -> Any:
        return vars(self).setdefault("_users_lock", threading.RLock())  # such sockets are made without `__init__`

    def _use(self, call: Callable[..., Any], *args: Any) -> Any:
        with self._lock:
            if self._is_closing:
                raise ConnectionAbortedError("the connection has been closed")
            self._users += 1
        try:
            return call(*args)
        finally:
            with self._lock:
                self._users -= 1
                if self._is_closing:
                    self.close()

    def recv(self, *args: Any) -> Any:
        return self._use(super().recv, *args)

    def send(self, *args: Any) -> Any:
        return self._use(between_forks, self, partial(super().send, *args))

    def close(self) -> None:
        with self._lock:
            self._is_closing = True
            if not self._users:
                super().close()


class Revoked:
    """Any thread may use it.

    It takes the authority's word, which a node's certificate has once the operator has copied out its file. Until then
    it takes the word of two nodes. Otherwise a removed machine that is asked once could have all the members refused.
    Two such machines still can, but only until a member has shown a certificate that ends one of them.
    """

    def __init__(self, credentials: Credentials, directory: Path) -> None:
        self._owner = credentials.authority
        self._path = directory / "ended.json"
        self._lock = threading.Lock()
        self._claims = self._load()

    def learn(self, told: Mapping[str, int], response: httpx.Response) -> bool:
        """Notes the retirements that an answer names. Returns whether another node has yet to bear one of them out."""
        if not (machine := _machine(_certificate(response))):
            return False
        cluster, witness, number = machine
        self._note(cluster, f"{witness} {number}", told)
        return any(self._below(cluster, name) < below for name, below in told.items())

    def _note(self, cluster: str, witness: str, told: Mapping[str, int]) -> None:
        with self._lock:
            witnesses = self._claims.get(cluster, {})
            claimed = witnesses.get(witness, {})
            now = claimed | {name: max(int(below), claimed.get(name, 0)) for name, below in told.items()}
            if now != claimed:
                self._claims = self._claims | {cluster: witnesses | {witness: now}}
                try:
                    replace(self._path, json.dumps({"owner": self._owner, "claims": self._claims}).encode())
                except OSError as error:
                    log.warning("cannot keep the list of removed nodes for the next start: %s", error)

    def _below(self, cluster: str, name: str) -> int:
        witnesses = self._claims.get(cluster, {})
        signed, by_node = witnesses.get(_AUTHORITY, {}), dict[str, int]()
        for witness, claimed in witnesses.items():
            node, _, number = witness.partition(" ")
            if witness != _AUTHORITY and (int(number) if number.isdecimal() else 0) >= signed.get(node, 0):
                by_node[node] = max(by_node.get(node, 0), claimed.get(name, 0))
        return max(signed.get(name, 0), sorted([0, 0, *by_node.values()])[-2])

    def check_again(self, response: httpx.Response) -> None:
        """Rejects an answer on a connection that was opened before the word came, and so closes that."""
        self._check(_certificate(response))

    def enforce(self, context: ssl.SSLContext) -> ssl.SSLContext:
        """Makes a handshake with such a machine fail, which is before the token is sent."""
        check = self._check

        class Socket(_ClosedByItsLastUser):
            def do_handshake(self, block: bool = False) -> None:
                between_forks(self, super().do_handshake)
                check(self.getpeercert())

        class Tunnelled(ssl.SSLObject):
            def do_handshake(self) -> None:
                super().do_handshake()
                check(self.getpeercert())

        context.sslsocket_class, context.sslobject_class = Socket, Tunnelled
        return context

    def _check(self, certificate: Any) -> None:
        if not (machine := _machine(certificate)):
            return
        cluster, name, number = machine
        ended_by_authority = number < self._claims.get(cluster, {}).get(_AUTHORITY, {}).get(name, 0)
        if not ended_by_authority and (signed := _signed_retirements(certificate)):
            self._note(cluster, _AUTHORITY, signed)
        if number < self._below(cluster, name):
            raise ConnectionRefusedError(
                f"it has the certificate of a {name} that the cluster has removed or replaced. "
                f"If the operator says that this machine is in use again, delete {self._path} and start again"
            )

    def _load(self) -> Claims:
        try:
            file = json.loads(self._path.read_bytes())
            return {
                cluster: {by: {name: int(n) for name, n in claimed.items()} for by, claimed in witnesses.items()}
                for cluster, witnesses in (file["claims"] if file["owner"] == self._owner else {}).items()
            }
        except (OSError, ValueError, KeyError, TypeError, AttributeError):
            return {}


def cluster_of(response: httpx.Response) -> str | None:
    """The cluster that the node's certificate names. A restored one has another name."""
    machine = _machine(_certificate(response))
    return machine[0] if machine else None


def _certificate(response: httpx.Response) -> Any:
    stream = response.extensions.get("network_stream")
    session = stream and stream.get_extra_info("ssl_object")
    return session and session.getpeercert()


def _signed_retirements(certificate: Any) -> dict[str, int]:
    names = certificate.get("subjectAltName", ())
    entries = [
        v.removeprefix(_REVOKED_URI).partition(":") for k, v in names if k == "URI" and v.startswith(_REVOKED_URI)
    ]
    return {name: int(number) for name, _, number in entries if number.isdecimal()}


def _machine(certificate: Any) -> tuple[str, str, int] | None:
    """The cluster, name and succession in a node's certificate. It could show the one that is meant for its peers."""
    subject = dict(part for parts in (certificate["subject"] if certificate else ()) for part in parts)
    cluster = subject.get("organizationName") or subject.get("organizationalUnitName")
    if not cluster or not subject.get("serialNumber", "").isdecimal():
        return None
    return cluster, subject.get("commonName", "").removeprefix("logitx "), int(subject["serialNumber"])
