"""A proxy that refuses some nodes, as it does after one has been replaced."""

from pathlib import Path

import httpx
import pytest
from steps import outcomes, submit

import logitx
from lab.proxy import Forward, Proxy


def bar_uploads(proxy: Proxy, nodes: int) -> None:
    """To the first so many nodes that are sent any."""
    barred: set[int | None] = set()

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        if not request.url.path.endswith("/uploads"):
            return forward()
        if len(barred) < nodes:
            barred.add(request.url.port)
        return httpx.Response(403) if request.url.port in barred else forward()

    proxy.meddle = meddle


def test_uploads_go_to_a_node_that_the_proxy_allows(file: Path, proxy: Proxy, caplog: pytest.LogCaptureFixture) -> None:
    bar_uploads(proxy, 2)
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        assert outcomes(site.flush(timeout_s=120)) == [(0, 1)]
    assert "cannot send" not in caplog.text


def test_a_proxy_that_refuses_uploads_to_every_node_is_named(file: Path, proxy: Proxy) -> None:
    bar_uploads(proxy, 3)
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        with pytest.raises(logitx.ProxyError, match="403"):
            site.flush(timeout_s=120)
