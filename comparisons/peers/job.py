"""The job that each peer is given: sites send batches of shards, and the server adds each to its shard's sum."""

import os
import threading
import time
from pathlib import Path

import numpy as np

SHARDS, VALUES = 4000, 7000


def note(name: str, *fields: object) -> None:
    """Tells run.py what happened."""
    with Path(os.environ["JOB_DIR"], name).open("a") as file:
        print(time.time(), *fields, file=file)


def predictions() -> np.ndarray:
    """One byte a value, as logitx sends them. run.py has made them beforehand."""
    return np.load(Path(os.environ["JOB_DIR"], "batch.npy"))


def work(site: str) -> None:
    """Stands in for running a model, so that a fault can begin while a site holds a task."""
    note("started", site)
    time.sleep(float(os.environ["JOB_WORK_S"]))


class Sums:
    def __init__(self) -> None:
        self.sums = np.zeros((SHARDS, VALUES), np.uint32)
        self.counts = np.zeros(SHARDS, np.uint32)
        self.expected = predictions()
        self.first = 0
        self.lock = threading.Lock()
        journal = Path(os.environ["JOB_DIR"], "journal")
        self.journal = journal.open("ab") if os.environ["JOB_SYNC"] else None

    def add(self, site: str, batch: np.ndarray) -> None:
        assert batch.shape == self.expected.shape
        assert np.array_equal(batch[-1], self.expected[-1])
        if self.journal:
            self.journal.write(batch.data)
            self.journal.flush()
            os.fdatasync(self.journal.fileno())
        with self.lock:
            if self.first + len(batch) > SHARDS:
                self.first = 0
            rows = slice(self.first, self.first + len(batch))
            self.sums[rows] += batch
            self.counts[rows] += 1
            self.first = rows.stop
        note("added", site)
