"""How long to wait and how much to send, learnt from the link itself."""

import random
import threading
from collections import deque

SLACK_S = 1.0
"""A node that is silent for this much longer than the link explains is passed over."""
MAX_PATIENCE_S = 120.0
MAX_BATCH = 256
"""The most frames that a client which reads only after it has sent may put in a request."""
LANES = 3


class Pace:
    """Shared by every thread that uses one link."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._round_trips_s: deque[float] = deque(maxlen=8)
        self._silence_s = 0.0
        self._timeouts = 0
        self._batch = 1

    def patience_s(self) -> float:
        """It doubles with every time-out after the first, so no link is too slow to make progress on."""
        with self._lock:
            explained_s = 2 * (self._round_trip_s() + self._silence_s)
            return min((SLACK_S + explained_s) * (1 << min(max(self._timeouts - 1, 0), 8)), MAX_PATIENCE_S)

    def lanes(self) -> int:
        """How many requests of uploads to keep open. After trouble, one frame goes alone to test the way."""
        return 1 if self._batch == 1 else LANES

    def batch(self) -> int:
        """Uneven, so that lanes which share the link do not all end, and leave it idle, at the same moment."""
        size = self._batch
        return random.randint(size - size // 3, size)

    def answered(self, took_s: float) -> None:
        """Notes a small request."""
        with self._lock:
            self._round_trips_s.append(took_s)

    def heard(self, silence_s: float) -> None:
        """Notes the longest wait within a transfer that ended well."""
        with self._lock:
            self._silence_s = max(silence_s, 0.7 * self._silence_s)

    def delivered(self, frames: int, took_s: float) -> None:
        """Aims at requests of several round trips: their headers and turn-round are then a small share."""
        with self._lock:
            if frames > 1 or took_s < SLACK_S / 2:  # one frame alone says little about a slow link
                self._timeouts = 0
            aim_s = max(0.25, 6 * self._round_trip_s())
            if took_s < aim_s and 2 * frames > self._batch:
                self._batch = min(max(2 * self._batch, 4), MAX_BATCH)
            elif took_s > 2 * aim_s or self._batch == 1:
                self._batch = max(self._batch * 2 // 3, 2)

    def cut(self, *, timed_out: bool) -> None:
        with self._lock:
            self._timeouts += timed_out
            self._batch = 1

    def _round_trip_s(self) -> float:
        return min(self._round_trips_s, default=0.0)


def backoff_s(failures: int, cap_s: float, draw: float) -> float:
    """Full jitter: `draw` is uniform in 0..1."""
    return draw * min(cap_s, 0.05 * (1 << min(failures, 20)))
