"""How long to wait and how much a request may hold, learnt from the link itself."""

import random
import threading
from collections import deque

from . import _clock

SLACK_S = 1.0
"""A node that is silent for this much longer than the link explains is passed over."""
LATE_S = 0.25
"""A node that keeps up answers within this much more than the link explains."""
LONG_PATH_S = 0.1
"""From this round trip on, connecting to another node takes a large part of the 3 s that a failover has."""
MAX_TIMEOUT_S = 120.0
MAX_BATCH = 256
"""The most frames that a client which reads only after it has sent may put in a request."""
LANES = 3
_BATCH_AFTER_SCORE = 6
_REPLY_LASTS_S = 10.0
"""How long a slow reply counts. The link may only have stalled, and a site that sends little gets no later one soon."""
_READS_PER_HEDGE = 10
# This covers the reads that are at a node when it turns slow. Later ones avoid it.
_BURST_OF_HEDGES = 32

chance = random.SystemRandom()
"""The global generator is the program's, which may have seeded it. Forked children must not draw alike either."""


class Pace:
    """Shared by every thread that uses one link."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._round_trips_s: deque[float] = deque(maxlen=8)
        self._silence_s = 0.0
        self._reply_s = 0.0
        self._replied_at = 0.0
        self._read_s = 0.0
        self._owed_reads = 0
        self._timeouts = 0
        self._batch = 1
        self._was_cut = False
        """True from a failure until a request of uploads is answered."""
        self._bytes_per_s = 0.0
        """The most that the link has been seen to carry."""

    def timeout_s(self) -> float:
        """It doubles with every time-out after the first, so no link is too slow to make progress on."""
        with self._lock:
            explained_s = 2 * (self._round_trip_s() + self._silence_s)
            return min((SLACK_S + explained_s) * (1 << min(max(self._timeouts - 1, 0), 8)), MAX_TIMEOUT_S)

    def overdue_s(self, *, connected: bool, slow: bool = False) -> float:
        """How long a node may be quiet before another is asked too. Unlike a time-out, that gives nothing up."""
        with self._lock:
            explained_s = max(self._round_trip_s(), self._recent_reply_s()) if connected else 2 * self._round_trip_s()
            # Where connecting to another node takes seconds, it has to begin sooner.
            slack_s = SLACK_S / 2 if self._round_trip_s() >= LONG_PATH_S else SLACK_S
            return (LATE_S if slow else slack_s) + explained_s

    def read_overdue_s(self) -> float:
        """A node takes a moment to find that it is slow, and the reads that it has by then would wait for seconds."""
        with self._lock:
            soon_s = max(LATE_S, 4 * self._read_s)
            affordable = self._owed_reads < _BURST_OF_HEDGES * _READS_PER_HEDGE
        # On a slow link a second answer would only hold up the first.
        return soon_s if affordable and self._read_s and soon_s < SLACK_S else self.timeout_s()

    def count_read(self, *, hedge: bool) -> None:
        """Reads pay for the hedges. When all nodes are busy, asking a second one only doubles their work."""
        with self._lock:
            owed = self._owed_reads + (_READS_PER_HEDGE if hedge else -1)
            self._owed_reads = min(max(owed, 0), (_BURST_OF_HEDGES + 1) * _READS_PER_HEDGE)

    def round_trip_s(self) -> float:
        with self._lock:
            return self._round_trip_s()

    def lanes(self) -> int:
        """How many requests of uploads to keep open. After trouble, one frame goes alone to test the way."""
        return 1 if self._batch == 1 else LANES

    def batch(self) -> int:
        """Uneven, so that lanes which share the link do not all end, and leave it idle, at the same moment."""
        size = self._batch
        return chance.randint(size - size // 3, size)

    def takes_long_over(self, size_bytes: int) -> bool:
        """Whether the link may take longer to send so much again than a failover takes to answer a question."""
        with self._lock:
            return size_bytes > self._bytes_per_s * max(SLACK_S / 2, self._round_trip_s())

    def answered(self, took_s: float) -> None:
        """Notes a small request."""
        with self._lock:
            self._round_trips_s.append(took_s)

    def heard(self, silence_s: float) -> None:
        """Notes the longest wait within a transfer that ended well."""
        with self._lock:
            self._silence_s = max(silence_s, 0.7 * self._silence_s)

    def waited(self, silence_s: float) -> None:
        """Notes a wait within a transfer that has gone on since."""
        with self._lock:
            self._silence_s = max(silence_s, self._silence_s)

    def replied(self, wait_s: float) -> None:
        """Notes the longest wait for an answer to a request of uploads, not counting the time to connect."""
        with self._lock:
            self._reply_s = max(wait_s, 0.5 * self._recent_reply_s())
            self._replied_at = _clock.now()

    def read(self, took_s: float) -> None:
        """Notes the read of one version."""
        with self._lock:
            self._read_s += (took_s - self._read_s) / 16 if self._read_s else took_s

    def delivered(self, frames: int, took_s: float, carried_bytes: int) -> None:
        """Notes a request of uploads, during which those of all requests that were answered had `carried_bytes`.

        It aims at requests of several round trips: their headers and turn-round are then a small share.
        That holds back only a slow link. A node's own window keeps its answers well within twice the aim.
        """
        with self._lock:
            if frames > 1 or took_s < SLACK_S / 2:  # one frame alone says little about a slow link
                self._timeouts = 0
            self._was_cut = False
            self._bytes_per_s = max(self._bytes_per_s, carried_bytes / max(took_s, 0.001))
            aim_s = max(SLACK_S / 2, 6 * self._round_trip_s())
            if took_s < aim_s and 2 * frames > self._batch:
                self._batch = min(max(2 * self._batch, 4), MAX_BATCH)
            elif took_s > 2 * aim_s or self._batch == 1:
                self._batch = max(self._batch * 2 // 3, 2)

    def scored(self, took_s: float) -> None:
        """A score that was answered in time has tested the way for the uploads that have waited for it."""
        with self._lock:
            if took_s < SLACK_S:
                self._batch = max(self._batch, _BATCH_AFTER_SCORE)

    def cut(self, *, timed_out: bool, was_refused: bool = False) -> None:
        """One node's failure says nothing of the link, so the site goes on at its pace."""
        with self._lock:
            self._timeouts += timed_out
            if timed_out or self._was_cut:
                self._bytes_per_s = 0.0
            if timed_out or self._was_cut or was_refused:
                self._batch = 1
            self._was_cut = True

    def _round_trip_s(self) -> float:
        return min(self._round_trips_s, default=0.0)

    def _recent_reply_s(self) -> float:
        return self._reply_s if _clock.now() - self._replied_at < _REPLY_LASTS_S else 0.0


def backoff_s(failures: int, cap_s: float, draw: float) -> float:
    """Full jitter: `draw` is uniform in 0..1."""
    return draw * min(cap_s, 0.05 * (1 << min(failures, 20)))
