"""Proxies, credentials that do not work, overload, and nodes that do not answer."""

import itertools
import signal
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

import httpx
import numpy as np
import pytest
from steps import assert_holds, drain, outcomes, submit

import logitx
from lab.clock import Clock
from lab.cluster import Cluster, rewrite, wait_for
from lab.proxy import Forward, Proxy


def test_a_proxy_that_inspects_tls(file: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("LOGITX_CA_BUNDLE")
    with logitx.Site(file) as site:
        submit(site, 1, range(8))
        with pytest.raises(logitx.TrustError, match="ca_bundle"):
            site.flush(timeout_s=120)
    with logitx.Site(file, ca_bundle=proxy.bundle) as site:
        assert outcomes(drain(site)) == [(shard, 1) for shard in range(8)]
        assert_holds(site, 7, seed=1, number=1)
    assert proxy.bodies("/uploads")


def test_a_proxy_s_password(file: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("https_proxy")
    monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("secret", "guess"))
    with logitx.Site(file) as site, pytest.raises(logitx.ProxyError, match="407"):
        site.generation()
    monkeypatch.setenv("NO_PROXY", "127.0.0.1,localhost")
    with logitx.Site(file) as site:
        assert site.standing().name == "clinic"


def test_a_revoked_token_is_an_error_and_loses_nothing(cluster: Cluster, exchange: str, file: Path) -> None:
    cluster.run("site", "revoke", "clinic", "--exchange", exchange)
    with logitx.Site(file) as sending, logitx.Site(file) as waiting:
        submit(sending, 1, [0])
        for site in (sending, waiting):
            with pytest.raises(logitx.CredentialsError, match="bad_token"):
                site.flush(timeout_s=120)
    cluster.run("site", "rotate", "clinic", "--exchange", exchange, "--out", file)
    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(0, 1)]


def test_a_fault_that_ends_a_flush_is_raised_though_another_sender_takes_the_turn(
    cluster: Cluster, exchange: str, file: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.run("site", "revoke", "clinic", "--exchange", exchange)
    with logitx.Site(file) as site:
        take_answers = site._spool.take_answers

        def lose_the_turn_first() -> list[logitx.Answer]:
            monkeypatch.setattr(site._sender._turn, "take", lambda: False)
            wait_for("the sender to forget its fault", lambda: site._sender.fault is None)
            return take_answers()

        monkeypatch.setattr(site._spool, "take_answers", lose_the_turn_first)
        submit(site, 1, [0])
        with pytest.raises(logitx.CredentialsError, match="bad_token"):
            site.flush(timeout_s=120)


def test_a_token_revoked_during_a_request_is_no_verdict_on_its_uploads(file: Path, proxy: Proxy) -> None:
    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        response = forward()
        if request.url.path.endswith("/uploads"):
            refusal = {"reason": "bad_token", "final": True}
            return httpx.Response(200, json={**response.json(), "receipt": None, "refusal": refusal})
        return response

    proxy.meddle = meddle
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        while site.pending:
            try:
                assert outcomes(site.flush(timeout_s=120)) == [(0, 1)]
            except logitx.CredentialsError:
                continue


def test_a_withdrawn_site_is_told_and_can_try_again(cluster: Cluster, exchange: str, file: Path) -> None:
    cluster.run("site", "withdraw", "clinic", "--exchange", exchange)
    with logitx.Site(file) as site:
        model = submit(site, 1, [0])
        with pytest.raises(logitx.SetAsideError, match="withdrawn"):
            site.flush(timeout_s=120)
        assert site.pending == 1
        cluster.run("site", "withdraw", "clinic", "--exchange", exchange, "--undo")
        submit(site, 1, [0], model)
        assert outcomes(drain(site)) == [(0, 1)]


def test_the_cluster_s_wait_is_obeyed_and_a_proxy_s_page_is_not_an_answer(
    file: Path, proxy: Proxy, clock: Clock
) -> None:
    overloaded = {"reason": "overloaded", "final": False, "retry_after_ms": 700}
    canned = [
        httpx.Response(429, json=overloaded, headers={"Content-Type": "application/problem+json"}),
        httpx.Response(200, html="<p>Please log in"),
        httpx.Response(413, text="too large"),
        httpx.Response(200, json={"ok": True}),
    ]
    times: list[tuple[float, bool]] = []

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        times.append((clock.now(), request.url.path.endswith("/uploads")))
        return canned.pop(0) if canned and times[-1][1] else forward()

    proxy.meddle = meddle
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        assert outcomes(drain(site)) == [(0, 1)]
    assert 0.7 <= next(after - at for (at, uploads), (after, _) in itertools.pairwise(times) if uploads) < 1.2


def test_an_address_that_leads_nowhere(cluster: Cluster, file: Path) -> None:
    rewrite(file, addresses=["https://127.0.0.1:1", cluster.credentials["addresses"][0], "https://127.0.0.1:2"])
    with logitx.Site(file) as site:
        submit(site, 1, range(8))
        assert len(drain(site)) == 8


def test_each_node_is_paused_in_turn(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        file = cluster.enrol(cluster.exchange(), tmp_path / "clinic.json")
        with logitx.Site(file) as site:
            for round_, node in enumerate(["node1", "node2", "node3"], 1):
                cluster.healthy_leader()
                cluster.signal(node, signal.SIGSTOP)
                try:
                    submit(site, round_, range(8))
                    assert outcomes(drain(site)) == [(shard, round_) for shard in range(8)]
                    assert_holds(site, 0, seed=round_, number=round_)
                finally:
                    cluster.signal(node, signal.SIGCONT)


def test_the_sender_goes_on_after_one_thread_could_not_be_started(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """That is what a box does for a moment when it is short of memory, or at its limit of tasks."""
    start, failures = threading.Thread.start, [RuntimeError("can't start new thread")]

    def fail_once(thread: threading.Thread) -> None:
        if thread.name == "logitx-lane" and failures:
            raise failures.pop()
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", fail_once)
    with logitx.Site(file) as site:
        site.submit(site.new_model(1), 0, logits=np.zeros((20, 3)))
        deadline = time.monotonic() + 15
        while site.pending and time.monotonic() < deadline:
            with suppress(RuntimeError):
                site.flush(1)
        assert not site.pending


@pytest.mark.parametrize("variable", ["SSL_CERT_FILE", "REQUESTS_CA_BUNDLE"])
def test_authorities_that_are_named_for_other_programs_are_not_trusted(
    file: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch, variable: str
) -> None:
    monkeypatch.delenv("LOGITX_CA_BUNDLE")
    monkeypatch.setenv(variable, str(proxy.bundle))
    with logitx.Reader(file) as reader, pytest.raises(logitx.TrustError):
        reader.generation()


@pytest.mark.parametrize("body", [b'{"title": "Bad Gateway"}', b'{"reason": "forbidden"}', b"[]", b'"\xe9"'])
def test_a_gateways_own_problem_is_taken_for_being_offline(file: Path, proxy: Proxy, body: bytes) -> None:
    proxy.meddle = lambda *_: httpx.Response(502, content=body, headers={"Content-Type": "application/problem+json"})
    with logitx.Site(file) as site:
        assert site.generation() == 1
        assert np.isnan(site.labels()).all()
