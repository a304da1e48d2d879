"""A spool whose sender is not that of the `Site` which waits."""

from pathlib import Path

import pytest
from steps import outcomes, submit

import logitx
from lab.cluster import Link, wait_for
from logitx import _sender


def test_flush_shortens_the_pauses_of_another_sites_sender(
    file: Path, link: Link, monkeypatch: pytest.MonkeyPatch
) -> None:
    """After a long outage, every pause is as long as it may be."""
    monkeypatch.setattr(_sender, "backoff_s", lambda _failures, cap_s, _draw: cap_s)
    monkeypatch.setattr(_sender, "_UNATTENDED_BACKOFF_S", 3600.0)
    link.do("down")
    with logitx.Site(file) as idle:
        submit(idle, 1, [0])
        wait_for("the sender to fail", lambda: idle._sender._failures > 0)
        wait_for("the lock's own date to pass", lambda: not idle._sender._turn.was_knocked())
        link.do("up")
        with logitx.Site(file) as waiting:
            assert outcomes(waiting.flush(timeout_s=30)) == [(0, 1)]
