"""How a request gets to its host: through the proxy that the environment names, or to whichever address answers."""

from __future__ import annotations

import ipaddress
import queue
import socket
import ssl
import threading
import urllib.request
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import httpcore
import httpx
from httpcore._backends.sync import SyncStream

from . import _clock
from ._errors import ProxyError
from ._traffic import TRAFFIC, CountedStream

_NEXT_ADDRESS_S = 0.25
"""How long one of a name's addresses has to itself, as in RFC 8305."""


class Routes(httpx.BaseTransport):
    """httpx can read the proxy variables, but it fails on ranges of addresses, and on proxies that it never uses."""

    def __init__(self, trust: ssl.SSLContext, limits: httpx.Limits) -> None:
        self._trust = trust
        self._limits = limits
        self._proxies = urllib.request.getproxies()
        self._transports: dict[str | None, httpx.HTTPTransport] = {}
        self._lock = threading.Lock()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        url = request.url
        proxy = self._proxies.get(url.scheme) or self._proxies.get("all")
        if proxy and is_exempt(url, self._proxies.get("no", "")):
            proxy = None
        with self._lock:
            if proxy not in self._transports:
                self._transports[proxy] = self._transport(proxy)
        return self._transports[proxy].handle_request(request)

    def _transport(self, proxy: str | None) -> httpx.HTTPTransport:
        try:
            named = proxy and httpx.Proxy(proxy if "://" in proxy else f"http://{proxy}")
            transport = httpx.HTTPTransport(verify=self._trust, limits=self._limits, proxy=named or None)
        except (ValueError, ImportError, httpx.InvalidURL):
            # Neither the variable's value nor the error is shown, since they may have a password.
            raise ProxyError(
                "the proxy that the environment names cannot be used; set HTTPS_PROXY to http://HOST:PORT"
            ) from None
        transport._pool._network_backend = _Racing()  # httpx has no argument for it
        return transport

    def close(self) -> None:
        with self._lock:
            for transport in self._transports.values():
                transport.close()


def is_exempt(url: httpx.URL, no_proxy: str) -> bool:
    """An entry is `*`, a name with all names under it, an address, or a range. It may have a scheme or a port."""
    port = url.port or (443 if url.scheme == "https" else 80)
    entries = [
        entry.removeprefix(f"{url.scheme}://").removeprefix("*.") for entry in no_proxy.replace(",", " ").split()
    ]
    for entry in entries:
        with suppress(ValueError):
            bare = entry.removesuffix(f"]:{port}").strip("[]")
            if ipaddress.ip_address(url.host) in ipaddress.ip_network(bare, strict=False):
                return True
    by_name = urllib.request.proxy_bypass_environment  # type: ignore[attr-defined]
    return "*" in entries or bool(by_name(f"{url.host}:{port}", {"no": ",".join(entries)}))


class _Racing(httpcore.SyncBackend):
    """Does not wait for a name's first address to time out, as it does on a network whose IPv6 is broken."""

    def connect_tcp(
        self,
        host: str,
        port: int,
        timeout: float | None = None,
        local_address: str | None = None,
        socket_options: Iterable[Any] | None = None,
    ) -> httpcore.NetworkStream:
        TRAFFIC.check()
        try:
            connected = _first_to_answer(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM), timeout)
        except TimeoutError as error:
            raise httpcore.ConnectTimeout(error) from error
        except OSError as error:
            raise httpcore.ConnectError(error) from error
        return CountedStream(SyncStream(connected))


def _connect(address: Any, timeout_s: float | None) -> socket.socket:
    family, kind, protocol, _, where = address
    connection = socket.socket(family, kind, protocol)
    try:
        connection.settimeout(timeout_s)
        connection.connect(where)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    except BaseException:
        connection.close()
        raise
    return connection


def _first_to_answer(addresses: list[Any], timeout_s: float | None) -> socket.socket:
    if len(addresses) == 1:
        return _connect(addresses[0], timeout_s)
    outcomes = queue.SimpleQueue[socket.socket | OSError]()
    winner = threading.Lock()

    def attempt(address: Any) -> None:
        try:
            connection = _connect(address, timeout_s)
        except OSError as error:
            return outcomes.put(error)
        return outcomes.put(connection) if winner.acquire(blocking=False) else connection.close()

    untried, failures = addresses[::-1], list[OSError]()
    while len(failures) < len(addresses):
        if untried:
            threading.Thread(target=attempt, args=(untried.pop(),), daemon=True).start()
        with suppress(queue.Empty):
            outcome = _clock.take(outcomes, _NEXT_ADDRESS_S if untried else None)
            if isinstance(outcome, socket.socket):
                return outcome
            failures.append(outcome)
    raise failures[-1]
