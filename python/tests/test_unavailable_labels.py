"""A shard whose labels the cluster cannot give holds back no other."""

from contextlib import closing
from pathlib import Path
from typing import Any

import httpx
import numpy as np
import pytest
from steps import drain, submit
from test_agent import SHARDS, make_clinic

import logitx
from lab.cluster import Cluster
from lab.proxy import Forward, Proxy
from logitx import _reader
from logitx._agent import context, settings
from logitx._pace import Pace


@pytest.fixture(autouse=True)
def _no_hurry(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Pace, "timeout_s", lambda _: 60.0)
    monkeypatch.setattr(_reader, "_SINGLY_S", 600.0)


def withhold(proxy: Proxy, shard: int) -> None:
    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        if str(shard) not in request.url.params.get("shards", "").split(","):
            return forward()
        problem = {"reason": "unavailable", "detail": "its owners are away", "final": False, "retry_after_ms": 10**6}
        return httpx.Response(503, json=problem, headers={"content-type": "application/problem+json"})

    proxy.meddle = meddle


def test_the_other_shards_are_fetched(file: Path, proxy: Proxy) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, range(8))
        drain(site)
        withhold(proxy, 1)
        assert np.isnan(site.labels().reshape(8, -1)).any(axis=1).tolist() == [shard == 1 for shard in range(8)]
        with pytest.raises(logitx.UnreachableError, match="such as shard 1,"):
            site.refresh()


@pytest.mark.parametrize("why_dropped", ["age", "withdrawal"])
def test_the_agent_keeps_an_unavailable_shards_labels_and_is_dated_by_them_until_they_must_go(
    cluster: Cluster, tmp_path: Path, proxy: Proxy, why_dropped: str
) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms")
    top = settings.load(clinic.folder / "site.toml")
    room: Any = None
    with logitx.Site(clinic.credentials) as site:
        top.exchanges[0].state.mkdir(exist_ok=True)
        with closing(context.Context(top, top.exchanges[0], site, room, lambda: None)) as agent:

            def refresh(seed: int) -> tuple[int, Any]:
                submit(site, seed, range(SHARDS), site.new_model(site.generation()))
                drain(site)
                clinic.pass_generations(1)
                agent.contact()
                return agent.refresh_labels(range(SHARDS)), site.labels(refresh=False).reshape(SHARDS, -1)

            first_generation, first = refresh(1)
            assert first_generation == agent.generation
            withhold(proxy, 1)
            generation, labels = refresh(2)
            assert generation == first_generation < agent.generation
            assert (labels == first).all(axis=1).tolist() == [False, True, False]
            assert not np.isnan(labels).any()

            if why_dropped == "age":
                clinic.pass_generations(agent.bound // 2)
            else:
                with logitx.Site(cluster.enrol(clinic.exchange, tmp_path / "liar.json")) as liar:
                    submit(liar, 9, [1], liar.new_model(liar.generation()))
                    drain(liar)
                cluster.run("site", "withdraw", "liar", "--exchange", clinic.exchange)
            generation, labels = refresh(3)
            assert generation == agent.generation
            assert np.isnan(labels).any(axis=1).tolist() == [False, True, False]
        assert agent.online


def test_shards_are_asked_for_singly_only_for_a_limited_time(
    file: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_reader, "_SINGLY_S", 0.0)
    monkeypatch.setattr(logitx.Reader, "_try_labels", lambda *_: pytest.fail("the time was up"))
    with logitx.Site(file) as site:
        submit(site, 1, range(8))
        drain(site)
        withhold(proxy, 1)
        site.labels()


def test_the_agent_keeps_its_labels_if_it_would_be_left_with_none(
    cluster: Cluster, tmp_path: Path, proxy: Proxy
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    top = settings.load(clinic.folder / "site.toml")
    room: Any = None
    with logitx.Site(clinic.credentials) as site:
        with closing(context.Context(top, top.exchanges[0], site, room, lambda: None)) as agent:
            for seed in (1, 2):
                submit(site, seed, [1])
                drain(site)
                agent.refresh_labels(range(SHARDS))
                withhold(proxy, 1)
        assert not agent.online
        assert not np.isnan(site.labels([1], refresh=False)).any()
