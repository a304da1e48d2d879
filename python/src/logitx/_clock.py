"""How the client measures time and waits for it. Tests put a clock of their own here: see `lab/clock.py`.

Call these through the module, as `_clock.now()`. Dates, and the time-outs of sockets and SQLite, are the system's.
"""

import concurrent.futures
import queue
import threading
import time
from collections.abc import Collection
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")

now = time.monotonic
sleep = time.sleep


def wait(event: threading.Event, timeout_s: float) -> bool:
    """Whether the event was set in time."""
    return event.wait(timeout_s)


def take(items: queue.SimpleQueue[T], timeout_s: float | None) -> T:
    """Raises `queue.Empty` if nothing comes in time."""
    return items.get(timeout=timeout_s)


def first_done(futures: Collection[Future[T]], timeout_s: float) -> set[Future[T]]:
    """Those that are done, as soon as one is or the time is up."""
    return concurrent.futures.wait(futures, timeout_s, concurrent.futures.FIRST_COMPLETED).done
