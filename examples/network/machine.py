"""The lab's share of this machine."""

import multiprocessing
import os
import signal
import sys
from concurrent.futures import ProcessPoolExecutor

CORES = min(len(os.sched_getaffinity(0)), 8)


def pool() -> ProcessPoolExecutor:
    return ProcessPoolExecutor(CORES, multiprocessing.get_context("spawn"))


def exit_on_sigterm() -> None:
    """Unwinds as on Ctrl-C, so that nodes and workers are stopped and their files removed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
