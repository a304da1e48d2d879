"""Counts what this process sends and receives, and stops it at a limit."""

from __future__ import annotations

import math
import ssl
import threading
from typing import Any

import httpcore

# Only the plain text can be seen from here, so what TCP and TLS add is estimated.
_PACKET_BYTES = 1400
_HEADER_BYTES = 52
_RECORD_BYTES = 22
_HANDSHAKE_SENT_BYTES = 1000
_HANDSHAKE_RECEIVED_BYTES = 1800


class Traffic:
    def __init__(self) -> None:
        self.sent_bytes = 0
        self.received_bytes = 0
        self.limit_bytes = math.inf
        self.why_limited = ""
        self._lock = threading.Lock()

    def add(self, sent_bytes: int, received_bytes: int) -> None:
        with self._lock:
            self.sent_bytes += sent_bytes
            self.received_bytes += received_bytes

    def check(self) -> None:
        if self.sent_bytes + self.received_bytes >= self.limit_bytes:
            raise httpcore.ConnectError(self.why_limited)


TRAFFIC = Traffic()


def _on_the_link(size_bytes: int) -> tuple[int, int]:
    """What so much text takes in its own direction, and what its acknowledgements take in the other."""
    packets = -(-size_bytes // _PACKET_BYTES)
    return size_bytes + _RECORD_BYTES + packets * _HEADER_BYTES, packets * _HEADER_BYTES // 2


class CountedStream(httpcore.NetworkStream):
    def __init__(self, stream: httpcore.NetworkStream) -> None:
        self._stream = stream

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        TRAFFIC.check()
        data = self._stream.read(max_bytes, timeout)
        TRAFFIC.add(*reversed(_on_the_link(len(data))))
        return data

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        if buffer:
            TRAFFIC.check()
            TRAFFIC.add(*_on_the_link(len(buffer)))
            self._stream.write(buffer, timeout)

    def close(self) -> None:
        self._stream.close()

    def start_tls(
        self, ssl_context: ssl.SSLContext, server_hostname: str | None = None, timeout: float | None = None
    ) -> httpcore.NetworkStream:
        TRAFFIC.check()
        TRAFFIC.add(_HANDSHAKE_SENT_BYTES, _HANDSHAKE_RECEIVED_BYTES)  # one that fails takes about as much
        name = server_hostname and server_hostname.removesuffix(".")  # TLS names a host without its final dot
        return CountedStream(self._stream.start_tls(ssl_context, name, timeout))

    def get_extra_info(self, info: str) -> Any:
        return self._stream.get_extra_info(info)
