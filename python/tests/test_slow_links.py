"""A transfer that is making progress is neither ended nor doubled."""

import threading
import time
from pathlib import Path
from typing import Any

import pytest
from steps import drain, submit

import logitx
from lab.cluster import Cluster
from logitx import _link, _pace, _reader
from logitx._traffic import CountedStream

BYTES_PER_S = 75_000


@pytest.mark.parametrize(("shards", "items", "burst_bytes"), [(1, 10_000, 0), (21, 650, 220_000)])
def test_labels_cross_a_slow_link_once(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shards: int, items: int, burst_bytes: int
) -> None:
    """The link lets its first bytes through at once, as a token bucket does. One request outlasts its limit."""
    file = cluster.enrol(cluster.exchange(shards=shards, items=items, classes=30), tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, range(shards))
        drain(site)
    read, link, received = CountedStream.read, threading.Lock(), list[int]()

    def throttled(*arguments: Any, **options: Any) -> bytes:
        data = read(*arguments, **options)
        with link:
            received.append(len(data))
            time.sleep(len(data) / BYTES_PER_S if sum(received) > burst_bytes else 0)
        return data

    monkeypatch.setattr(CountedStream, "read", throttled)
    monkeypatch.setattr(_link.Link, "_limit_s", lambda _: 7.0)
    monkeypatch.setattr(_reader, "QUICK_S", 1.0)
    for module in (_link, _pace):  # a busy machine must not pass for a silent node
        monkeypatch.setattr(module, "SLACK_S", 4.0)
    with logitx.Reader(file) as reader:
        assert len(reader.dataset().versions) == shards
    assert sum(received) < 1.2 * shards * items * 30 * 2
