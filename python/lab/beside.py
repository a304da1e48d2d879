"""How long Python sites wait beside a node that is frozen or slow: `python -m lab.beside [--sites N] [--nodes N]`.

Each site submits a shard every second or so. The leader is frozen for a while, and later held to a sliver of a core.
With five nodes or more, the leader and another node then freeze one after the other.
A gap is the longest that a site went without a receipt while it was owed one, less what its link explains, as
docs/reference/workloads.md defines that.
"""

from __future__ import annotations

import argparse
import itertools
import random
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import logitx
from lab.clinic import predictions
from lab.cluster import Cluster, Link

SHARDS, ITEMS, CLASSES = 400, 500, 14
SATELLITE_KBIT, SATELLITE_RTT_S = 256, 0.65
FRAME_S = ITEMS * CLASSES * 8 / 1000 / SATELLITE_KBIT
FAULT_S = 10.0
TWO_MAY_FAIL = 5


@dataclass
class Waits:
    """One site's waits, which it notes from a thread of its own."""

    satellite: bool
    gaps: list[tuple[float, float]] = field(default_factory=list)
    """When each wait ended, and how much of it the link does not explain."""

    def note(self, waited_s: float) -> None:
        # This is the allowance for an upload that went only once, so it is the stricter of the two.
        explained_s = 3 * SATELLITE_RTT_S + FRAME_S if self.satellite else 0.0
        self.gaps.append((time.monotonic(), waited_s - explained_s))


def work(file: Path, waits: Waits, over: threading.Event) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(1)
        for shard in itertools.takewhile(lambda _: not over.wait(random.uniform(0.2, 1.5)), range(SHARDS)):
            began = time.monotonic()
            site.submit(model, shard, logits=predictions(site.exchange, 1, shard))
            (answer,) = site.flush(timeout_s=60)
            assert isinstance(answer, logitx.Receipt)
            waits.note(time.monotonic() - began)


@contextmanager
def frozen(cluster: Cluster, node: str) -> Iterator[None]:
    cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal(node, signal.SIGCONT)


@contextmanager
def starved(cluster: Cluster, node: str) -> Iterator[None]:
    """The node runs for 5 ms in every 500, which is too often for an election."""
    over = threading.Event()

    def stop_and_go() -> None:
        while not over.wait(0.005):
            with frozen(cluster, node):
                time.sleep(0.495)

    thread = threading.Thread(target=stop_and_go)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def twice_frozen(cluster: Cluster, node: str) -> Iterator[None]:
    """Another node freezes just when the first one's sites on satellite links have moved."""
    with frozen(cluster, node):
        time.sleep(3.0)
        with frozen(cluster, "node2" if node == "node1" else "node1"):
            yield


def measure(directory: Path, nodes: int, sites_on_each_link: int, report: Callable[[str], None]) -> None:
    with ExitStack() as stack:
        cluster = stack.enter_context(closing(Cluster(directory / "cluster", nodes)))
        exchange = cluster.exchange(shards=SHARDS, items=ITEMS, classes=CLASSES)
        over, sites = threading.Event(), list[Waits]()
        for number in range(2 * sites_on_each_link):
            file = cluster.enrol(exchange, directory / f"site{number}.json")
            sites.append(Waits(satellite=number >= sites_on_each_link))
            if sites[-1].satellite:
                stack.enter_context(closing(Link(file, kbit=SATELLITE_KBIT, rtt=f"{SATELLITE_RTT_S}s")))
            thread = threading.Thread(target=work, args=(file, sites[-1], over))
            thread.start()
            stack.callback(thread.join)
            stack.callback(over.set)

        faults = [frozen, starved, twice_frozen] if nodes >= TWO_MAY_FAIL else [frozen, starved]
        for fault in faults:
            time.sleep(2 * FAULT_S)
            leader, began = cluster.healthy_leader(), time.monotonic()
            with fault(cluster, leader):
                time.sleep(FAULT_S)
            time.sleep(FAULT_S / 2)
            for satellite in (False, True):
                gaps = [gap for s in sites if s.satellite == satellite for at, gap in s.gaps if at > began]
                link = "satellite" if satellite else "fast"
                report(f"{fault.__name__} leader, {link} links: {len(gaps)} receipts, longest gap {max(gaps):.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--sites", type=int, default=12, help="on each kind of link")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        measure(Path(temporary), arguments.nodes, arguments.sites, print)
