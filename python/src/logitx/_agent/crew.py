"""How many threads prepare items."""

_FEWEST_ITEMS = 64
"""The time of fewer says too little."""
_QUICK_S = 0.005
"""An item that takes more processor time than this spends most of it outside the interpreter."""
_RETRY_AFTER = 20
"""How many runs go the quicker way before the other is timed again. The disk or the load may have changed."""


class Crew:
    """Quick items are mostly the interpreter's work, and threads that compete for it can be slower than one alone.

    Where that begins depends on the machine, its disk and the files, so both ways are timed.
    """

    def __init__(self, most: int) -> None:
        self.size = most
        """How many threads the next run is to have."""
        self._most = most
        self._seconds_per_item: dict[int, float] = {}
        self._runs = 0

    def note(self, items: int, took_s: float, processor_s: float) -> None:
        """Takes in a run that had `size` threads."""
        if items < _FEWEST_ITEMS:
            return
        times = self._seconds_per_item
        times[self.size] = took_s / items
        other = 1 if self.size == self._most else self._most
        self._runs += 1
        if processor_s / items > _QUICK_S:
            self.size = self._most
        elif other not in times or times[other] < times[self.size] or self._runs % _RETRY_AFTER == 0:
            self.size = other
