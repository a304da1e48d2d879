"""Waits of a site on a slow link that are longer than promised. Each test shows the cause, and needs no stopwatch."""

from pathlib import Path

import pytest
from steps import drain, submit
from test_slow_links import throttle

import logitx
from lab.clock import Clock
from lab.cluster import Cluster
from lab.known_bug import known_bug
from lab.proxy import Proxy
from logitx._pace import Pace


@known_bug("LIB-205: only the run that made an upload knows that it was never sent", symptom="were looked up")
def test_uploads_that_were_replaced_offline_are_not_looked_up(file: Path, proxy: Proxy) -> None:
    proxy.meddle = lambda *_: None
    for seed in range(3):
        with logitx.Site(file) as site:
            submit(site, seed, range(8), site.new_model(generation=1))
    proxy.meddle = lambda _, forward: forward()
    with logitx.Site(file) as site:
        drain(site)
    assert not proxy.bodies("/lookups"), "uploads that never left were looked up"


@known_bug("LIB-207: a request's wait behind the other lanes is taken for the node's silence", symptom="stays silent")
def test_a_satellite_site_with_a_backlog_leaves_a_silent_node_in_time(clock: Clock) -> None:
    pace = Pace()
    pace.answered(0.6)
    pace.replied(3.3)  # three lanes of 16 kB share 256 kbit/s
    assert pace.overdue_s(connected=True) < 3, "a node stays silent for over 3 s before another is asked"


@known_bug("LIB-211: the whole time of an answer is taken for a silence", symptom="would be waited for")
def test_a_long_answer_does_not_lengthen_the_wait_for_a_silent_link(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, clock: Clock
) -> None:
    file = cluster.enrol(cluster.exchange(shards=1, items=10_000, classes=30), tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    with logitx.Reader(file) as reader:
        with monkeypatch.context() as patch:
            throttle(patch, clock, 0)
            reader.dataset()
        assert reader._link._limit_s() < 20, "a link that fell silent now would be waited for over 20 s"
