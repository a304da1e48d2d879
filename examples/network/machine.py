"""The lab's share of this machine."""

import multiprocessing
import os
import signal
import sys
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import contextmanager

CORES = min(len(os.sched_getaffinity(0)), 8)


@contextmanager
def pool() -> Iterator[Executor]:
    """Processes that give way to the network's. What is unfinished at the end is dropped."""
    executor = ProcessPoolExecutor(CORES, multiprocessing.get_context("spawn"), _give_way)
    try:
        yield executor
    finally:
        executor.shutdown(cancel_futures=True)


def _give_way() -> None:
    os.nice(5)
    signal.signal(signal.SIGINT, signal.SIG_IGN)


def exit_on_signal() -> None:
    """Unwinds without a traceback, so that nodes and workers are stopped and their files removed."""
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda caught, _: sys.exit(128 + caught))
