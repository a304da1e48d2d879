"""A large body fills the link, and the small questions beside it queue behind it."""

import threading
from contextlib import closing
from pathlib import Path
from typing import Any

import httpx
import pytest

from lab.known_bug import known_bug
from logitx import _clock, _link
from logitx._exchange import Credentials
from logitx._pace import Pace
from logitx._threads import in_background


def sendings_of_a_body(file: Path, monkeypatch: pytest.MonkeyPatch, question_s: float, silent_s: float = 20) -> int:
    """The round trip was 0.6 s before it left. It gets no answer for `silent_s`, while each question gets one."""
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
        if now > silent_s:
            has_crossed.set()

    with closing(_link.Link(Credentials.load(file), file.parent / "spool", None)) as link:
        monkeypatch.setattr(_clock, "now", lambda: now)
        monkeypatch.setattr(_link, "in_background", start)
        monkeypatch.setattr(Pace, "overdue_s", lambda *_, **__: -1.0)  # so one question follows another
        monkeypatch.setattr(link._http, "put", put)
        monkeypatch.setattr(link, "replace", ask)
        link.pace.answered(0.6)
        link.put("/validation", bytes(100_000), {}, {})
    return sendings


@pytest.mark.parametrize(("question_s", "is_sent_again"), [(1.8, False), (0.6, True)], ids=["full", "idle"])
def test_a_body_is_sent_again_only_over_an_idle_link(
    file: Path, monkeypatch: pytest.MonkeyPatch, question_s: float, is_sent_again: bool
) -> None:
    assert (sendings_of_a_body(file, monkeypatch, question_s) > 1) == is_sent_again


@known_bug("LIB-60: a longer path looks like a full link", symptom="^it is not sent again")
def test_a_body_is_sent_again_over_a_path_that_has_become_longer(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert sendings_of_a_body(file, monkeypatch, question_s=1.2, silent_s=50) > 1, "it is not sent again within 50 s"
