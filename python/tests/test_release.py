from importlib import metadata
from pathlib import Path

import httpx
import pytest

import logitx


def test_the_package_and_its_requests_name_the_release(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    agents = set()
    send = httpx.HTTPTransport.handle_request

    def note_agent(transport: httpx.HTTPTransport, request: httpx.Request) -> httpx.Response:
        agents.add(request.headers["User-Agent"])
        return send(transport, request)

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", note_agent)
    with logitx.Site(file) as site:
        site.standing()
    assert logitx.__version__ == metadata.version("logitx")
    assert agents == {f"logitx-python/{logitx.__version__}"}
