"""Shows how a long transfer is going."""

import logging
import sys

from . import _clock
from ._answers import Progress

log = logging.getLogger("logitx")


class Meter:
    """The default: nothing for a short transfer, then a line on a terminal, or else in the log."""

    def __init__(self) -> None:
        self._began = _clock.now()
        self._due = self._began + 2
        self._drawn = False

    def __call__(self, progress: Progress) -> None:
        now = _clock.now()
        if now < self._due and not (self._drawn and progress.done == progress.total):
            return
        line = f"{progress.what}: {progress.done} of {progress.total} shards"
        if progress.done:
            line += f", {(now - self._began) * (progress.total / progress.done - 1):.0f} s left"
        if sys.stderr is not None and sys.stderr.isatty():
            print(f"\rlogitx {line:<60}", end="", file=sys.stderr, flush=True)
            self._due, self._drawn = now + 0.5, True
        else:
            log.info("%s", line)
            self._due = now + 10

    def close(self) -> None:
        if self._drawn:
            print(file=sys.stderr)
