"""A transfer that is making progress is neither ended nor doubled."""

import threading
from pathlib import Path
from typing import Any

import pytest
from steps import drain, submit

import logitx
from lab.clock import Clock
from lab.cluster import Cluster
from logitx import _link, _reader
from logitx._traffic import CountedStream

BYTES_PER_S = 75_000


def throttle(monkeypatch: pytest.MonkeyPatch, clock: Clock, burst_bytes: int) -> list[int]:
    """Returns the sizes of what is received from now on."""
    read, link, received = CountedStream.read, threading.Lock(), list[int]()
    free_at = 0.0

    def throttled(*arguments: Any, **options: Any) -> bytes:
        nonlocal free_at
        data = read(*arguments, **options)
        with link:
            received.append(len(data))
            takes_s = len(data) / BYTES_PER_S if sum(received) > burst_bytes else 0
            free_at = arrives_at = max(free_at, clock.now()) + takes_s
        clock.sleep(arrives_at - clock.now())
        return data

    monkeypatch.setattr(CountedStream, "read", throttled)
    monkeypatch.setattr(_link.Link, "_limit_s", lambda _: 7.0)
    return received


@pytest.mark.parametrize(("shards", "items", "burst_bytes"), [(1, 10_000, 0), (21, 650, 220_000)])
def test_labels_cross_a_slow_link_once(
    cluster: Cluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    shards: int,
    items: int,
    burst_bytes: int,
    clock: Clock,
) -> None:
    """The link lets its first bytes through at once, as a token bucket does. One request outlasts its limit."""
    file = cluster.enrol(cluster.exchange(shards=shards, items=items, classes=30), tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, range(shards))
        drain(site)
    received = throttle(monkeypatch, clock, burst_bytes)
    monkeypatch.setattr(_reader, "QUICK_S", 1.0)
    with logitx.Reader(file) as reader:
        assert len(reader.dataset().versions) == shards
    assert sum(received) < 1.2 * shards * items * 30 * 2


def test_any_long_answer_crosses_a_slow_link_once(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, clock: Clock
) -> None:
    """Its route is not one of labels, and it outlasts the limit of a request."""
    shards = 100_000
    file = cluster.enrol(
        cluster.exchange(shards=shards, items=1), tmp_path / "clinic.json", "site", "--kind", "hospital"
    )
    with logitx.Site(file) as site:
        received = throttle(monkeypatch, clock, 0)
        answer = site._link.call("POST", "/assignments", json={"shards": shards, "held": None}, timeout_s=None)
    assert len(answer.content) > 7 * BYTES_PER_S
    assert sum(received) < 1.2 * len(answer.content)
