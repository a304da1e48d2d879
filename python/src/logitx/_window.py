"""How many uploads may be unanswered. The node says that, and the site adds only what its own path holds.

test/lab/uploader/window.go has the same rules, for the sites of benchmarks.
"""

from __future__ import annotations

import math
import threading
from collections.abc import Mapping
from typing import Any

from . import _clock

DEFAULT = 16
"""It holds until a node has answered, and at a node that says no window."""
MOST_CARRIED = 64
"""The most that a site takes to another node, where it holds until the first answer."""
_MOST, _MOST_GATHER_MS = 512, 200
_SLOW_LINK_ROUND_TRIPS, _SLOW_LINK_BYTES = 8, 128 << 10
"""A slow link needs more in flight than one round trip holds, or it would be idle after each lost packet."""


class Window:
    """Any thread may use it."""

    def __init__(self) -> None:
        self.gather_s = 0.0
        """How far apart to send requests that are not full. Each costs a busy node more than the frames in it."""
        self._lock = threading.Lock()
        self._told = DEFAULT
        self._frame_bytes = 1
        self._lately = 0.0
        """The answers up to `_lately_at`, each of which counts for less the more round trips ago it came."""
        self._lately_at = 0.0

    def hear(self, line: Mapping[str, Any], frame_bytes: int, round_trip_s: float) -> None:
        """Takes in an answer. A node gives its word on the first of a request, and then whenever that changes."""
        told, gather_ms = line.get("window"), line.get("gather_ms")
        with self._lock:
            if isinstance(told, int) and told > 0:
                self._told = min(told, _MOST)
                self.gather_s = min(max(gather_ms, 0), _MOST_GATHER_MS) / 1000 if isinstance(gather_ms, int) else 0.0
            elif line.get("index") == 0:
                self._told, self.gather_s = DEFAULT, 0.0
            self._frame_bytes = max(frame_bytes, 1)
            self._lately = 1 + self._recent_answers(round_trip_s)
            self._lately_at = _clock.now()

    def carry_over(self) -> None:
        with self._lock:
            self._told = min(self._told, MOST_CARRIED)

    def limit(self, round_trip_s: float) -> int:
        with self._lock:
            recent = self._recent_answers(round_trip_s)
            on_the_path = max(recent / _SLOW_LINK_ROUND_TRIPS, min(recent, _SLOW_LINK_BYTES / self._frame_bytes))
            return self._told + int(on_the_path)

    def _recent_answers(self, round_trip_s: float) -> float:
        span_s = _SLOW_LINK_ROUND_TRIPS * round_trip_s
        return self._lately * math.exp(min(self._lately_at - _clock.now(), 0) / span_s) if span_s else 0.0
