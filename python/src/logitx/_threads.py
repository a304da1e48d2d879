"""The threads that make requests, and how a fork keeps clear of them.

A child has only the thread that forked. If another held one of OpenSSL's locks then, the child waits for it for ever.
OpenSSL takes those during a handshake, at a thread's first call, and as the thread ends, after Python has let it go.
"""

import encodings.idna  # noqa: F401 (the first connection would import it, and a child could inherit the import's lock)
import os
import queue
import selectors
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

_SIDE_BY_SIDE = 8
_ENDING_S = 1.0
"""How long a fork waits for threads to end. Another may have been given the number of one that has."""

_no_fork = threading.RLock()
_ending: deque[int] = deque(maxlen=64)
"""The threads that have last done their work."""


def _before_fork() -> None:
    _no_fork.acquire()
    deadline = time.monotonic() + _ENDING_S
    while any(Path(f"/proc/self/task/{thread}").exists() for thread in _ending) and time.monotonic() < deadline:
        time.sleep(0.0002)
    _ending.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_no_fork.release, after_in_child=_no_fork.release)


def in_background(work: Callable[..., object], *arguments: object, name: str = "logitx") -> None:
    """Raises `RuntimeError` if the system has no thread to spare."""

    def run() -> None:
        try:
            work(*arguments)
        finally:
            with _no_fork:
                _ending.append(threading.get_native_id())

    threading.Thread(target=run, name=name, daemon=True).start()


def between_forks(connection: ssl.SSLSocket, step: Callable[[], T]) -> T:
    """Makes a call of TLS that a fork cannot cut short. The fork does not have to wait for the network."""
    timeout_s = connection.gettimeout()
    connection.setblocking(False)
    try:
        while True:
            try:
                with _no_fork:
                    return step()
            except ssl.SSLWantReadError:
                event = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                event = selectors.EVENT_WRITE
            with selectors.DefaultSelector() as selector:
                selector.register(connection, event)
                if not selector.select(timeout_s):
                    raise TimeoutError("timed out")
    finally:
        connection.settimeout(timeout_s)


def side_by_side(request: Callable[[T], R], subjects: Iterable[T]) -> Iterator[R]:
    """Like `map`, with enough requests at once to fill a link that has a long round trip.

    A `ThreadPoolExecutor` would refuse all work once the main thread has ended.
    """
    jobs = queue.SimpleQueue[tuple[T, Future[R]]]()
    results = deque[Future[R]]()
    for subject in subjects:
        results.append(Future())
        jobs.put((subject, results[-1]))

    def work() -> None:
        with suppress(queue.Empty):
            while results:
                subject, result = jobs.get_nowait()
                try:
                    result.set_result(request(subject))
                except BaseException as error:
                    result.set_exception(error)

    try:
        for _ in range(min(_SIDE_BY_SIDE, len(results))):
            in_background(work)
        while results:
            yield results[0].result()
            results.popleft()
    finally:
        results.clear()
