from itertools import pairwise
from pathlib import Path

import pytest
from steps import submit

import logitx
from lab.clock import Clock
from logitx._backlog import Upload
from logitx._lanes import Lanes
from logitx._pace import MAX_BATCH, Pace
from logitx._sender import _LINGER_S


def test_a_program_that_keeps_submitting_does_not_cause_a_request_for_each_upload(
    file: Path, monkeypatch: pytest.MonkeyPatch, clock: Clock
) -> None:
    sent_at: list[float] = []
    send = Lanes.send

    def send_and_submit(lanes: Lanes, uploads: list[Upload]) -> None:
        sent_at.append(clock.now())
        send(lanes, uploads)
        submit(site, 1, range(uploads[-1].shard + 1, 8)[:1], model)

    monkeypatch.setattr(Lanes, "send", send_and_submit)
    monkeypatch.setattr(Pace, "batch", lambda *_: MAX_BATCH)
    monkeypatch.setattr(Pace, "lanes", lambda _: 8)
    with logitx.Site(file) as site:
        model = site.new_model(1)
        submit(site, 1, [0], model)
        clock.wait_for("the receipts, with nobody in flush", lambda: len(site.receipts()) == 8)
    assert min(later - earlier for earlier, later in pairwise(sent_at)) >= _LINGER_S
