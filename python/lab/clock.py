"""A clock for the client that moves only while all of its threads wait, so that a busy machine cannot move it."""

import inspect
import math
import queue
import threading
import time
from collections.abc import Callable, Collection
from concurrent.futures import Future
from typing import Any, TypeVar

import httpcore
import pytest

from logitx import _clock
from logitx._traffic import CountedStream

T = TypeVar("T")

_PATIENCE_S = 120.0
"""The real time after which a socket that holds the clock still is given up."""


class Clock:
    """It watches the thread that made it, and all threads that those it watches start.

    A thread that computes, or waits for a real node, holds the clock still: the disk and the network take no time.
    A `Proxy` that delays a request must do so with `sleep` or `wait`, and then stands for the thread that it delays.
    The clock never runs faster than a real one, since real nodes need their time to elect a leader.
    """

    def __init__(self, patch: pytest.MonkeyPatch) -> None:
        self.has_real_nodes = True
        """If this is false, the clock jumps."""
        self._now = self._began = 1_000_000.0
        self._changed = threading.Condition()
        self._threads = {threading.current_thread()}
        self._waits: dict[object, tuple[Callable[[], bool], float]] = {}
        self._is_closed = False
        self._patch = patch
        for name in ("now", "sleep", "wait", "take", "first_done"):
            patch.setattr(_clock, name, getattr(self, name))
        self._watch_threads()
        self._lift_socket_timeouts()

    def close(self) -> None:
        """Ends all waits, so that the threads that are left go on by the real clock."""
        self._is_closed = True

    def now(self) -> float:
        """No two readings are the same, since the client tells by them which of two things came first."""
        with self._changed:
            self._now = math.nextafter(self._now, math.inf)
            return self._now

    def elapsed_s(self) -> float:
        return self.now() - self._began

    def sleep(self, for_s: float) -> None:
        self._until(lambda: False, for_s)

    def wait(self, event: threading.Event, timeout_s: float | None = None) -> bool:
        return self._until(event.is_set, timeout_s)

    def take(self, items: queue.SimpleQueue[T], timeout_s: float | None) -> T:
        self._until(lambda: not items.empty(), timeout_s)
        return items.get_nowait()

    def first_done(self, futures: Collection[Future[T]], timeout_s: float | None) -> set[Future[T]]:
        self._until(lambda: any(future.done() for future in futures), timeout_s)
        return {future for future in futures if future.done()}

    def wait_for(self, what: str, condition: Callable[[], object], timeout_s: float = 120) -> None:
        deadline = self.now() + timeout_s
        while not condition():
            assert self.now() < deadline, f"gave up waiting for {what}"
            self.sleep(0.02)

    def silence(self, stream: Any) -> None:
        """Has one connection, or with `CountedStream` all of them, lose what is sent and time out by this clock."""

        def time_out(*arguments: Any, **options: Any) -> None:
            self.sleep(options["timeout"] if "timeout" in options else arguments[-1])
            raise httpcore.ReadTimeout("timed out")

        self._patch.setattr(stream, "write", lambda *_, **__: None)
        self._patch.setattr(stream, "read", time_out)
        self._patch.setattr(stream, "start_tls", time_out)

    def _until(self, is_ready: Callable[[], bool], timeout_s: float | None) -> bool:
        with self._changed:
            key, deadline = object(), self._now + (math.inf if timeout_s is None else timeout_s)
            self._waits[key] = is_ready, deadline
            try:
                while not is_ready() and self._now < deadline and not self._is_closed:
                    if not self._advance():
                        self._changed.wait(0.002)  # nothing tells of an event that is set, or a thread that ends
                return is_ready()
            finally:
                del self._waits[key]

    def _advance(self) -> bool:
        """Goes to the next deadline, if nothing can happen before it."""
        self._threads -= {thread for thread in self._threads if thread.ident and not thread.is_alive()}
        if len(self._waits) < len(self._threads) or any(is_ready() for is_ready, _ in self._waits.values()):
            return False
        soonest = min(deadline for _, deadline in self._waits.values())
        if not self._now < soonest < math.inf:
            return False
        if self.has_real_nodes:
            time.sleep(soonest - self._now)
        self._now = soonest
        self._changed.notify_all()
        return True

    def _watch_threads(self) -> None:
        start, result = threading.Thread.start, Future.result

        def start_watched(thread: threading.Thread) -> None:
            with self._changed:  # so nobody looks at a thread that is half started
                start(thread)
                if threading.current_thread() in self._threads:
                    self._threads.add(thread)

        def await_result(future: Future[T]) -> T:
            self.first_done([future], None)
            return result(future)

        self._patch.setattr(threading.Thread, "start", start_watched)
        self._patch.setattr(Future, "result", await_result)

    def _lift_socket_timeouts(self) -> None:
        def patient(call: Callable[..., T]) -> Callable[..., T]:
            signature = inspect.signature(call)
            return lambda *given, **named: call(**signature.bind(*given, **named).arguments | {"timeout": _PATIENCE_S})

        for name in ("read", "write", "start_tls"):
            self._patch.setattr(CountedStream, name, patient(getattr(CountedStream, name)))
