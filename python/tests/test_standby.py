"""A busy node's pulses, and the connection that a site at work keeps to a second node."""

from collections.abc import Iterator
from contextlib import closing
from itertools import pairwise
from pathlib import Path

import httpx
import pytest
from steps import drain, submit

import logitx
from lab.clock import Clock
from lab.cluster import wait_for
from lab.proxy import Proxy
from logitx import _clock
from logitx._exchange import Credentials
from logitx._link import Link, Quiet, SilenceError
from logitx._pace import LATE_S, Pace
from logitx._standby import KEEP_S, Standby

DAY_S = 86_400


def times_due(every_s: int, *, prompt: bool = True) -> list[int]:
    standby = Standby()
    return [now for now in range(0, DAY_S, every_s) if standby.is_due(now, 7000, prompt=prompt)]


@pytest.mark.parametrize("every_s", [1, 2, 10, 20, 30, 45])
def test_a_site_at_work_pays_for_one_standby(every_s: int) -> None:
    due = times_due(every_s)
    assert due[0] >= 18 * every_s
    assert len(due) > 1000
    assert all(KEEP_S / 4 <= later - earlier < KEEP_S for earlier, later in pairwise(due))


def test_a_site_that_rests_or_finds_the_cluster_late_opens_none() -> None:
    assert times_due(60) == []
    assert times_due(1, prompt=False) == []


def test_the_standby_is_at_the_node_that_would_take_over(
    file: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Standby, "is_due", lambda *_, **__: True)
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)

        def nodes(wanted: str) -> set[str]:
            return {f"https://{r.url.netloc.decode()}" for r in list(proxy.requests) if wanted in r.headers}

        wait_for("the standby", lambda: nodes("Logitx-Standby"))
        assert nodes("Logitx-Standby") <= {site._link.choice.in_order(node)[1] for node in nodes("Logitx-Pulse")}


@pytest.fixture
def pulsed(file: Path, proxy: Proxy, tmp_path: Path) -> Iterator[Link]:
    """A link whose uploads get two pulses, and then an answer."""
    proxy.meddle = lambda *_: httpx.Response(200, content=b'{}\n{"slow":true}\n{"index":0}\n')
    with closing(Link(Credentials.load(file), tmp_path, None)) as link:
        yield link


def test_a_pulse_is_no_answer_but_ends_a_silence_and_brings_advice(
    pulsed: Link, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Pace, "timeout_s", lambda _: 3600.0)
    advice, quiet = list[bool](), Quiet()
    monkeypatch.setattr(pulsed.choice, "hear", lambda _, slow: advice.append(slow))
    assert list(pulsed.upload(pulsed.choice.node, b"", {}, quiet)) == [{"index": 0}]
    assert quiet.pulsed_at > 0
    assert advice == [False, True]


def test_pulses_do_not_hold_a_site_beyond_its_time_out(
    pulsed: Link, monkeypatch: pytest.MonkeyPatch, clock: Clock
) -> None:
    def pulses(_: httpx.Response) -> Iterator[str]:
        for _second in range(60):
            clock.sleep(1)
            yield "{}"

    clock.has_real_nodes = False
    monkeypatch.setattr(Pace, "timeout_s", lambda _: 10.0)
    monkeypatch.setattr(httpx.Response, "iter_lines", pulses)
    with pytest.raises(SilenceError):
        list(pulsed.upload(pulsed.choice.node, b"", {}, Quiet()))
    assert 30 < clock.elapsed_s() < 32  # pulses add 20 s to the time-out


def test_a_silent_standby_does_not_put_off_the_next_node(
    file: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A router that has forgotten the uploads' connection has forgotten the standby too."""
    now, asked_at = 0.0, list[float]()

    def wanted() -> bool:
        nonlocal now
        now += LATE_S
        return len(asked_at) < 2

    with closing(Link(Credentials.load(file), tmp_path, None)) as link:
        monkeypatch.setattr(_clock, "now", lambda: now)
        monkeypatch.setattr(link, "_start", lambda *_, **__: asked_at.append(now))
        link._pulsing[link.choice.node] = True
        link.replace(link.choice.node, wanted, 0, "GET", "/generation", given_up=True)
    assert asked_at == [LATE_S, 2 * LATE_S]
