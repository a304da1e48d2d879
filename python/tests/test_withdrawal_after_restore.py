"""A withdrawal that comes when the site has already looked up the uploads that a restore has undone."""

import threading
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from steps import drain, outcomes, submit

import logitx
from lab.cluster import Cluster, wait_for
from logitx import _sender
from logitx._pace import Pace

ENDED = [(0, "superseded"), (1, "superseded")]


class Restored:
    """A restore has undone two uploads. The site sends them singly, and only when it is allowed to."""

    def __init__(self, cluster: Cluster, folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self._cluster, self._exchange = cluster, cluster.exchange()
        self.file = cluster.enrol(self._exchange, folder / "clinic.json")
        cluster.run("backup", folder / "backup")
        with logitx.Site(self.file) as site:
            submit(site, 1, [0, 1])
            drain(site)
        cluster.restore(folder / "backup")
        self.allowed, self._is_ready = threading.Semaphore(0), threading.Event()
        send_next = _sender.Sender._send_next

        def send_if_allowed(sender: _sender.Sender, models: list[Any]) -> bool:
            if models:
                self._is_ready.set()
            return bool(models) and self.allowed.acquire(blocking=False) and send_next(sender, models)

        monkeypatch.setattr(_sender.Sender, "_send_next", send_if_allowed)
        monkeypatch.setattr(_sender, "_BUSY_STANDING_S", 1e6)
        monkeypatch.setattr(Pace, "batch", lambda _: 1)

    def look_up(self, site: logitx.Site) -> None:
        site.generation()
        wait_for("the lookups", self._is_ready.is_set)

    def withdraw(self, flag: str) -> None:
        self._cluster.run("site", "withdraw", "clinic", "--exchange", self._exchange, flag)

    def finish(self, site: logitx.Site) -> list[tuple[int, int | str]]:
        self.allowed.release(10_000)
        return sorted(outcomes(drain(site)))


@pytest.fixture
def restored(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Restored]:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        yield Restored(cluster, tmp_path, monkeypatch)


def test_a_site_that_was_away_meanwhile_drops_its_erased_uploads(restored: Restored) -> None:
    with logitx.Site(restored.file) as site:
        restored.look_up(site)
    restored.withdraw("--erase")
    restored.withdraw("--undo")
    with logitx.Site(restored.file) as site:
        submit(site, 1, [2], site.last_model())
        *undone, (_, version) = restored.finish(site)
        assert undone == ENDED
        assert isinstance(version, int)


def test_a_site_that_was_refused_one_erased_upload_drops_the_rest(
    restored: Restored, monkeypatch: pytest.MonkeyPatch
) -> None:
    save, is_admitted = _sender.Sender._save, threading.Event()

    def save_and_admit(sender: _sender.Sender, answers: list[Any], *others: Any) -> None:
        save(sender, answers, *others)
        if any("reason" in answer for _, answer in answers) and not is_admitted.is_set():
            restored.withdraw("--undo")
            is_admitted.set()

    monkeypatch.setattr(_sender.Sender, "_save", save_and_admit)
    with logitx.Site(restored.file) as site:
        restored.look_up(site)
        restored.withdraw("--erase")
        restored.allowed.release()
        wait_for("the refusal", is_admitted.is_set)
        site.standing()
        assert restored.finish(site) == ENDED


def test_a_site_that_asked_nothing_meanwhile_drops_its_erased_uploads(restored: Restored) -> None:
    with logitx.Site(restored.file) as site:
        restored.look_up(site)
        restored.withdraw("--erase")
        restored.withdraw("--undo")
        answers = restored.finish(site)
        assert not any(isinstance(outcome, int) for _, outcome in answers), "an erased upload has a receipt"
        assert answers == ENDED
