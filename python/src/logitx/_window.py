"""How many uploads may be unanswered. The node says that, and the site adds only what its own path holds.

test/lab/uploader/window.go has the same rules, for the sites of benchmarks.
"""

from __future__ import annotations

import math
import threading
from collections.abc import Mapping
from typing import Any

from . import _clock
from ._pace import SLACK_S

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
        self._held_up = 0
        """It is added to what the node has told. Each answer takes one off."""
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
            self._held_up = min(max(self._held_up - 1, 0), self._told)
            self._frame_bytes = max(frame_bytes, 1)
            self._lately = 1 + self._recent_answers(round_trip_s)
            self._lately_at = _clock.now()

    def hold_up(self, made: int, score_frames: float, took_s: float) -> int:
        """Makes room for uploads that were made while a score of so many frames' bytes was awaited, and says how much.

        The node's word covers what a site makes during one receipt, so those of the pause would fill it, and the next
        would wait for a whole receipt more. The window at most doubles, since a crowded node has asked for a small one,
        and grows by no more than the score has shown the link to carry in a second. A late score may have met a fault.
        """
        carried = int(score_frames / max(took_s, 0.001)) if took_s < SLACK_S else 0
        with self._lock:
            self._held_up = max(min(self._held_up + min(made, carried), self._told, MOST_CARRIED - self._told), 0)
            return self._held_up

    def carry_over(self) -> None:
        with self._lock:
            self._told = min(self._told, MOST_CARRIED)
            self._held_up = 0

    def limit(self, round_trip_s: float) -> int:
        with self._lock:
            recent = self._recent_answers(round_trip_s)
            on_the_path = max(recent / _SLOW_LINK_ROUND_TRIPS, min(recent, _SLOW_LINK_BYTES / self._frame_bytes))
            return self._told + self._held_up + int(on_the_path)

    def _recent_answers(self, round_trip_s: float) -> float:
        span_s = _SLOW_LINK_ROUND_TRIPS * round_trip_s
        return self._lately * math.exp(min(self._lately_at - _clock.now(), 0) / span_s) if span_s else 0.0
