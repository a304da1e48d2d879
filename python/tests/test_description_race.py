"""The sender runs while the program has a new description, and has yet to give it to the spool."""

import threading
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from test_made_for import Scene

import logitx
from lab.cluster import Cluster, wait_for
from logitx._spool import Spool


def test_the_sender_names_no_pin_that_the_spool_is_about_to_change(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    follow, is_described = Spool.follow, threading.Event()

    def follow_late(spool: Spool, known: Any) -> None:
        if not is_described.is_set():
            is_described.set()
            wait_for("the answers", lambda: not spool.pending())
        follow(spool, known)

    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        scene = Scene(cluster, tmp_path)
        scene.back_up()
        scene.pin("ab")
        scene.pin("abc")
        scene.upload([0], "abc")
        scene.restore()
        scene.set("--shards", 3)
        scene.pin("abc")
        monkeypatch.setattr(Spool, "follow", follow_late)
        monkeypatch.setattr(logitx.Site, "_may_send", lambda _: is_described.is_set())
        assert scene.connect() == {0: "receipt"}
