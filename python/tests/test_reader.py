"""Labels, their cache, and the reference set."""

import pickle
import shutil
import threading
from pathlib import Path

import httpx
import numpy as np
import pytest
from steps import drain, submit

import logitx
from lab.clock import Clock
from lab.cluster import Cluster, Link
from lab.proxy import Forward, Proxy
from logitx._traffic import CountedStream


def test_only_changed_shards_are_fetched_and_the_cache_works_offline(file: Path, link: Link) -> None:
    seen: list[logitx.Progress] = []
    with logitx.Site(file, progress=seen.append) as site:
        submit(site, 1, [1, 2, 5])
        drain(site)
        assert (site.refresh(), site.refresh()) == (3, 0)
        assert seen[-3:] == [logitx.Progress("labels", done, 3) for done in (1, 2, 3)]
        submit(site, 2, [2])
        drain(site)
        assert site.refresh() == 1
        exact = np.concatenate([site.version(shard).probabilities for shard in (1, 2, 5)])
        with pytest.raises(logitx.RefusedError, match="no_version"):
            site.version(0)

    link.do("down")
    with logitx.Reader(file) as reader:
        np.testing.assert_allclose(reader.labels([1, 2, 5]), exact, atol=1e-5)
        assert reader.labels().shape == (160, 3)
        assert np.isnan(reader.labels([0])).all()
        dataset = pickle.loads(pickle.dumps(reader.dataset(np.arange(160) * 10)))
        with pytest.raises(logitx.UnreachableError):
            reader.version(1, timeout_s=0.1)
    assert [item for item, _ in dataset] == [row * 10 for row in [*range(20, 60), *range(100, 120)]]
    np.testing.assert_allclose(dataset[59][1], exact[59], atol=1e-5)


@pytest.mark.parametrize(("fault", "limit_s"), [("down", 9), ("silent", 25)])
def test_labels_come_from_the_cache_if_the_link_drops_on_the_way(
    file: Path, link: Link, fault: str, limit_s: float, clock: Clock
) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, range(8))
        drain(site)

    def drop(_: logitx.Progress) -> None:
        link.do(fault)
        if fault == "silent":
            clock.silence(CountedStream)

    with logitx.Reader(file, progress=drop) as reader:
        began = clock.now()
        labels = reader.labels()
        assert clock.now() - began < limit_s
    assert not np.isnan(labels[:20]).any()
    assert np.isnan(labels[20:]).all()


def test_labels_wait_for_a_cluster_that_says_not_now(file: Path, proxy: Proxy) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    electing = {"reason": "no_quorum", "final": False, "retry_after_ms": 10}
    canned = [httpx.Response(503, json=electing, headers={"Content-Type": "application/problem+json"})] * 7
    proxy.meddle = lambda request, forward: canned.pop() if canned and "/labels" in request.url.path else forward()
    with logitx.Reader(file) as reader:
        assert not np.isnan(reader.labels([0])).any()


def test_a_clinic_s_part_of_the_reference_set(
    cluster: Cluster, exchange: str, file: Path, link: Link, tmp_path: Path
) -> None:
    whole, local = tmp_path / "whole", tmp_path / "local"
    names = [f"scan é {159 - row}.png" for row in range(160)]
    whole.mkdir()
    for name in names:
        (whole / name).write_bytes(name.encode())
    (tmp_path / "items.csv").write_text("\n".join(["path", *names]), encoding="utf-8")
    cluster.run("manifest", "build", whole, "--items-per-shard", 20, "--csv", tmp_path / "items.csv")
    (local / "logitx-manifest").mkdir(parents=True)
    for name in ["logitx-manifest/index.sha256", "logitx-manifest/0000002.sha256", *names[40:60]]:
        shutil.copy(whole / name, local / name)

    with logitx.Site(file) as site:
        with pytest.raises(logitx.RefusedError, match="not_found"):
            site.reference(local)
        with pytest.raises(RuntimeError, match="8 shards of 20"):
            cluster.run("manifest", "pin", whole, "--exchange", cluster.exchange(shards=9))
        cluster.run("manifest", "pin", whole, "--exchange", exchange)
        assert site.assignments(capacity=1, held=site.reference(local).held()) == [2]

        link.do("down")
        assert site.reference(local).paths(2) == [local / name for name in names[40:60]]
        with pytest.raises(logitx.ManifestError, match="cannot read"):
            site.reference(local).paths(3)
        (local / names[45]).write_bytes(b"another image")
        with pytest.raises(logitx.ManifestError, match=names[45]):
            site.reference(local).paths(2)

        # A copy that agrees with its own manifest is still not the pinned one.
        shutil.rmtree(whole / "logitx-manifest")
        cluster.run("manifest", "build", whole, "--items-per-shard", 20)
        with pytest.raises(logitx.ManifestError, match="index"):
            site.reference(whole)
        with pytest.raises(RuntimeError, match="is pinned"):
            cluster.run("manifest", "pin", whole, "--exchange", exchange)


def upload_logit(site: logitx.Site, logit: float) -> None:
    site.submit(site.new_model(1), 0, logits=np.full((20, 3), logit))
    [answer] = site.flush()
    assert isinstance(answer, logitx.Receipt)


def test_a_slow_refresh_does_not_put_the_cached_labels_back(file: Path, proxy: Proxy) -> None:
    """Two readers share a spool, as threads and processes may. The answer to the first one is held up on the way."""
    is_held, may_go = threading.Event(), threading.Event()

    def hold_the_first(request: httpx.Request, forward: Forward) -> httpx.Response:
        response = forward()
        if request.url.path.endswith("/labels") and not is_held.is_set():
            is_held.set()
            may_go.wait(30)
        return response

    with logitx.Site(file) as site, logitx.Reader(file) as slow:
        upload_logit(site, -3)
        proxy.meddle = hold_the_first
        refreshing = threading.Thread(target=slow.refresh, args=([0],))
        refreshing.start()
        assert is_held.wait(30)
        upload_logit(site, 3)
        before = site.labels([0])[0, 0]
        may_go.set()
        refreshing.join()
        after = site.labels([0], refresh=False)[0, 0]
    assert before == pytest.approx(0.953, abs=0.001)
    assert after == before


def test_a_late_answer_that_a_shard_has_no_version_does_not_drop_its_labels(file: Path, proxy: Proxy) -> None:
    is_held, may_go = threading.Event(), threading.Event()

    def hold(request: httpx.Request, forward: Forward) -> httpx.Response:
        response = forward()
        if request.url.path.endswith("/shards") and response.json()["versions"][0] == 0:
            is_held.set()
            may_go.wait(30)
        return response

    with logitx.Site(file) as site, logitx.Reader(file) as slow:
        proxy.meddle = hold
        refreshing = threading.Thread(target=slow.refresh, args=([0],))
        refreshing.start()
        assert is_held.wait(30)
        upload_logit(site, 3)
        site.refresh([0])
        may_go.set()
        refreshing.join()
        assert site.labels([0], refresh=False)[0, 0] == pytest.approx(0.953, abs=0.001)


def test_a_read_that_is_refused_as_overloaded_is_made_again(file: Path, proxy: Proxy) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    refused: list[str] = []

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        path = request.url.path
        if not path.endswith(("/shards/0", "/labels")) or refused.count(path) >= 2:
            return forward()
        refused.append(path)
        refusal = {"reason": "overloaded", "final": False, "retry_after_ms": 100}
        return httpx.Response(429, json=refusal, headers={"Content-Type": "application/problem+json"})

    proxy.meddle = meddle
    with logitx.Reader(file) as reader:
        assert reader.version(0).number == 1
        assert np.isfinite(reader.labels([0])).all()
    assert len(set(refused)) == 2
