"""When a site keeps a connection to a second node, so that a failover needs no handshake."""

from __future__ import annotations

import math
import threading

from ._pace import chance

KEEP_S = 50.0
"""How long an idle connection is kept."""
_AFTER_BYTES = 128 << 10
"""A site has sent so much without a rest before it gets a standby, whose handshake then adds 3%."""


class Standby:
    """Only uploads make it due, so an idle site sends nothing for it. Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sent_bytes = 0
        self._sent_at = -math.inf
        self._due_at = math.inf
        self._open_until = -math.inf

    def is_due(self, now: float, sent_bytes: int, *, prompt: bool) -> bool:
        """Notes a request of uploads that was answered, and says whether to open or refresh the standby now.

        It adds no handshake to a cluster whose answers are not `prompt`.
        """
        with self._lock:
            rest_s = now - self._sent_at
            if rest_s > KEEP_S:
                self._sent_bytes = 0
                self._put_off(now)
            self._sent_at = now
            self._sent_bytes += sent_bytes
            may_lapse_first = now < self._open_until <= now + 1.5 * rest_s  # the next upload may come too late for it
            if now < self._due_at and not may_lapse_first:
                return False
            self._put_off(now)
            if now >= self._open_until and not (prompt and self._sent_bytes >= _AFTER_BYTES):
                return False
            self._open_until = now + KEEP_S
            return True

    def _put_off(self, now: float) -> None:
        """The time is random, so that sites which began together do not connect together."""
        self._due_at = now + KEEP_S * chance.uniform(0.5, 0.9)
