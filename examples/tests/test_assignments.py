"""Assignments on a running cluster. The rules themselves are tested in internal/consensus/schedule."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import logitx
import numpy as np

from network.cluster import Cluster


def ask_every_node(credentials: Path, capacity: int | None = None, held: list[int] | None = None) -> set[int]:
    """Asks all three at once, and requires the same shards of each."""
    file = json.loads(credentials.read_text())

    def ask(node: int) -> frozenset[int]:
        pinned = credentials.with_suffix(f".{node}.json")
        pinned.write_text(json.dumps({**file, "addresses": [file["addresses"][node]]}))
        with logitx.Site(pinned) as site:
            return frozenset(site.assignments(capacity, held, timeout_s=60))

    with ThreadPoolExecutor(3) as threads:
        (shards,) = set(threads.map(ask, range(3)))
    return set(shards)


def test_sized_to_the_site_and_the_same_at_every_node(cluster: Cluster) -> None:
    cluster.create_exchange("sizes", "a", shards=300, items_per_shard=1)
    hospital, clinic = cluster.enrol("sizes", "site", "h", "--kind", "hospital"), cluster.enrol("sizes", "site", "c")
    assert len(ask_every_node(hospital)) == 300
    first = ask_every_node(clinic)
    assert len(first) == 100
    fewer = ask_every_node(clinic, capacity=20)
    assert len(fewer) == 20
    assert fewer < first
    assert ask_every_node(clinic) == fewer
    assert ask_every_node(clinic, capacity=2, held=[7, 299]) == {7, 299}


def test_a_vanished_hospital_s_shard_goes_to_another(cluster: Cluster) -> None:
    cluster.create_exchange("vanish", "a", shards=2, items_per_shard=1, generation="200ms", staleness_bound=4)
    gone, fixed, free = (cluster.enrol("vanish", "site", name, "--kind", "hospital") for name in ("a", "b", "c"))
    with logitx.Site(gone) as a, logitx.Site(fixed) as b, logitx.Site(free) as c:
        assert a.assignments(1, held=[0], timeout_s=60) == [0]
        assert b.assignments(1, held=[1], timeout_s=60) == [1]
        assert c.assignments(1, held=[1], timeout_s=60) == [1]
        assert c.assignments(1, held=[0, 1], timeout_s=60) == [1]  # no generation ends before somebody uploads
        deadline = time.monotonic() + 120
        while c.assignments() != [0]:
            assert time.monotonic() < deadline
            for site in (b, c):
                site.submit(site.new_model(site.generation()), 1, logits=np.zeros((1, 1)))
                site.flush()
        assert c.generation() > 5
