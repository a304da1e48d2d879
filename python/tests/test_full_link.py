"""A large body fills the link, and the small questions beside it queue behind it."""

import threading
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import httpx
import pytest

from logitx import _link
from logitx._exchange import Credentials
from logitx._pace import Pace
from logitx._threads import in_background


@pytest.mark.parametrize(("question_s", "is_sent_again"), [(1.8, False), (0.6, True)], ids=["full", "idle"])
def test_a_body_is_sent_again_only_over_an_idle_link(
    file: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, question_s: float, is_sent_again: bool
) -> None:
    now, sendings, has_crossed = 0.0, 0, threading.Event()

    def start(*arguments: Any) -> None:
        nonlocal sendings
        sendings += 1
        in_background(*arguments)

    def put(*_: object, **__: object) -> httpx.Response:
        has_crossed.wait()
        return httpx.Response(200)

    def ask(*_: object) -> None:
        nonlocal now
        now += question_s
        link.pace.answered(question_s)
        if now > 20:
            has_crossed.set()

    with closing(_link.Link(Credentials.load(file), tmp_path / "spool", None)) as link:
        monkeypatch.setattr(_link, "time", SimpleNamespace(monotonic=lambda: now))
        monkeypatch.setattr(_link, "in_background", start)
        monkeypatch.setattr(Pace, "overdue_s", lambda *_, **__: -1.0)  # so one question follows another
        monkeypatch.setattr(link._http, "put", put)
        monkeypatch.setattr(link, "replace", ask)
        link.pace.answered(0.6)
        link.put("/validation", bytes(100_000), {}, {})
    assert (sendings > 1) == is_sent_again
