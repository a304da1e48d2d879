"""An event that Ctrl-C cannot break."""

import queue
from contextlib import suppress

from . import _clock


class Signal:
    """Like `threading.Event`, for one thread that waits.

    Setting an Event takes a lock in Python code. If KeyboardInterrupt arrives just then, the lock is never released,
    and the next call hangs. Each step of a SimpleQueue is whole.
    """

    def __init__(self) -> None:
        self._marks: queue.SimpleQueue[None] = queue.SimpleQueue()

    def set(self) -> None:
        if self._marks.empty():
            self._marks.put(None)

    def clear(self) -> None:
        with suppress(queue.Empty):
            while True:
                self._marks.get_nowait()

    def wait(self, timeout_s: float) -> None:
        with suppress(queue.Empty):
            self._marks.put(_clock.take(self._marks, timeout_s))
