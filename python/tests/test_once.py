"""Each upload counts once, and gets one true answer, whatever happens to the box or the cluster."""

import json
import shutil
import sqlite3
import subprocess
import sys
import threading
from contextlib import closing
from pathlib import Path

import httpx
import pytest
from steps import assert_holds, drain, outcomes, submit

import logitx
from lab.cluster import Cluster, Link, wait_for
from lab.proxy import Forward, Proxy
from logitx import _backlog


class Box:
    """A site's machine, whose disk can be imaged."""

    def __init__(self, file: Path, link: Link) -> None:
        self._file, self._link, self._spool, self._image = file, link, Path(f"{file}.spool"), file.parent / "image"

    def offline(self, seed: int, shards: list[int]) -> None:
        self._link.do("down")
        with logitx.Site(self._file) as site:
            submit(site, seed, shards)
        self._link.do("up")

    def online(self, seed: int = 0, shards: list[int] | None = None) -> list[tuple[int, int | str]]:
        with logitx.Site(self._file) as site:
            if shards:
                submit(site, seed, shards)
            return outcomes(drain(site))

    def wipe(self) -> None:
        shutil.rmtree(self._spool)

    def take_image(self) -> None:
        shutil.copytree(self._spool, self._image)

    def restore(self) -> None:
        self.wipe()
        shutil.copytree(self._image, self._spool)

    def assert_holds(self, shard: int, seed: int, number: int) -> None:
        with logitx.Reader(self._file) as reader:
            assert_holds(reader, shard, seed, number)


@pytest.fixture
def box(file: Path, link: Link) -> Box:
    return Box(file, link)


def test_a_wiped_box_keeps_what_it_made_offline(box: Box) -> None:
    for seed in (1, 2, 3):
        box.online(seed, [0])
    box.wipe()
    box.offline(1, [0])  # the very values of its first model, but new work
    assert box.online() == [(0, 4)]
    box.assert_holds(0, seed=1, number=4)


def test_a_restored_box_does_not_send_its_backlog_as_new(box: Box) -> None:
    box.offline(1, [0, 1])
    box.take_image()
    box.online()
    box.online(2, [0])
    box.restore()
    box.offline(3, [2])
    assert box.online() == [(0, 1), (1, 1), (2, 1)]
    box.assert_holds(0, seed=2, number=2)
    box.assert_holds(1, seed=1, number=1)
    assert box.online(4, [0]) == [(0, 3)]


def test_a_restored_box_finds_the_revision_that_it_had_moved_a_model_to(box: Box) -> None:
    box.online(1, [0])
    box.online(2, [0])
    box.wipe()
    box.offline(3, [0, 1])
    box.take_image()
    assert box.online() == [(0, 3), (1, 1)]
    box.online(4, [0])
    box.restore()
    assert box.online() == [(0, 3), (1, 1)]
    box.assert_holds(0, seed=4, number=4)


def test_a_restored_box_does_not_call_a_counted_upload_superseded(box: Box) -> None:
    box.offline(1, [0])
    box.take_image()
    box.online()
    box.restore()
    box.offline(2, [0])
    assert box.online() == [(0, 1), (0, 2)]


def test_a_model_made_while_earlier_ones_are_renumbered_stays_the_newest(file: Path, proxy: Proxy) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
        submit(site, 2, [0])
        drain(site)
    shutil.rmtree(f"{file}.spool")
    proxy.meddle = lambda *_: None
    with logitx.Site(file) as site:
        submit(site, 3, [1])
        submit(site, 4, [2])
    searching, made = threading.Event(), threading.Event()

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        if request.url.path.endswith("/receipts"):
            searching.set()
            made.wait(120)
        return forward()

    proxy.meddle = meddle
    with logitx.Site(file) as site:
        assert searching.wait(120)
        submit(site, 5, [3])
        made.set()
        revisions = [answer.revision for answer in drain(site)]
    assert [revision // 1_000_000 for revision in revisions] == [3, 4, 5]


def test_a_queued_upload_that_is_replaced_is_reported_and_not_sent(file: Path, link: Link) -> None:
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1])
        submit(site, 2, [0])
        assert outcomes(site.flush(timeout_s=0)) == [(0, "superseded")]
        link.do("up")
        assert outcomes(drain(site)) == [(1, 1), (0, 1)]
        assert_holds(site, 0, seed=2, number=1)


def lose_answers(proxy: Proxy, site: logitx.Site) -> None:
    """The first upload counts, and from then on the site hears nothing."""
    counted: list[httpx.Response] = []

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response | None:
        if request.url.path.endswith("/uploads") and not counted:
            counted.append(forward())
        return None if counted else forward()

    proxy.meddle = meddle
    submit(site, 1, range(site.exchange.shards))
    wait_for("an upload to count", lambda: counted)


def test_an_upload_whose_answer_was_lost_is_looked_up_even_once_replaced(file: Path, proxy: Proxy) -> None:
    with logitx.Site(file) as site:
        lose_answers(proxy, site)
        submit(site, 2, [0])
        assert (0, "superseded") not in outcomes(site.flush(timeout_s=0))
        proxy.meddle = lambda _, forward: forward()
        assert outcomes(drain(site)) == [*((shard, 1) for shard in range(8)), (0, 2)]


def test_a_stale_backlog_is_not_sent_and_what_had_counted_gets_its_receipt(
    cluster: Cluster, proxy: Proxy, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    exchange = cluster.exchange("--generation", "100ms", "--staleness-bound", 1, "--participation", 100)
    file, other = (cluster.enrol(exchange, tmp_path / name) for name in ("clinic.json", "other.json"))
    with logitx.Site(file) as site:
        lose_answers(proxy, site)
    cluster.run("site", "revoke", "clinic", "--exchange", exchange)  # so that generations go on without it
    with monkeypatch.context() as direct:
        direct.delenv("https_proxy")
        with logitx.Site(other) as site:

            def aged() -> bool:
                model = submit(site, 1, [7], site.new_model(site.generation()))
                return bool(drain(site)) and model.generation > 2

            wait_for("two generations to pass", aged)
    cluster.run("site", "rotate", "clinic", "--exchange", exchange, "--out", file)

    proxy.meddle, sent = lambda _, forward: forward(), proxy.bodies("/uploads")
    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(0, 1), *((shard, "stale") for shard in range(1, 8))]
    assert proxy.bodies("/uploads") == sent


def test_a_kill_between_the_answer_and_saving_it(file: Path) -> None:
    die = "import os, sys, lab.clinic, logitx\nlogitx._backlog._save = lambda *_: os._exit(9)\n"
    die += "lab.clinic.main(sys.argv[1], 1)"
    assert subprocess.run([sys.executable, "-c", die, file], cwd=Path(__file__).parents[1]).returncode == 9
    with logitx.Site(file) as site:
        model = site.last_model()
        assert model
        assert_holds(site, 0, seed=1, number=1)
        assert outcomes(drain(site)) == [(shard, 1) for shard in sorted(site.submitted(model))]


def test_processes_share_a_spool(cluster: Cluster, tmp_path: Path) -> None:
    file = cluster.enrol(cluster.exchange(shards=200), tmp_path / "hospital.json")
    with logitx.Site(file) as site:
        site.new_model(1)
    command = [sys.executable, "-m", "lab.clinic", str(file), "1"]
    workers = [subprocess.Popen(command, cwd=Path(__file__).parents[1], stdout=subprocess.PIPE) for _ in range(3)]
    lines = [json.loads(line) for worker in workers for line in worker.communicate()[0].splitlines()]
    assert [worker.returncode for worker in workers] == [0] * 3
    with logitx.Site(file) as site:
        answered = {(line["shard"], line["version"]) for line in lines if "answered" in line}
        assert answered | set(outcomes(drain(site))) == {(shard, 1) for shard in range(200)}
        assert site.standing().receipts == len(site.receipts()) == 200


def test_the_next_to_open_a_spool_takes_over_the_sending(file: Path, link: Link) -> None:
    link.do("down")
    with logitx.Site(file) as first, logitx.Site(file) as second:
        submit(first, 1, [0])
        submit(second, 2, [1])
        first.close()
        link.do("up")
        assert outcomes(drain(second)) == [(0, 1), (1, 1)]


def test_receipts_that_a_cluster_has_lost_are_reported_and_earned_again(cluster: Cluster, tmp_path: Path) -> None:
    exchange = cluster.exchange()
    file = cluster.enrol(exchange, tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1])
        drain(site)
        submit(site, 2, [0])
        drain(site)
        lost = site.receipts()
    with closing(Cluster(tmp_path / "another", 1)) as another:
        file.unlink()
        with logitx.Site(another.enrol(another.exchange(name=exchange), file)) as site:
            answers = drain(site)
            assert_holds(site, 0, seed=2, number=1)
            assert_holds(site, 1, seed=1, number=1)
    # Shard 1 got the very same receipt again, which is not news.
    assert outcomes(answers) == [(0, "superseded"), (0, 1)]
    assert [answer.replaces for answer in answers] == [lost[0].id, lost[2].id]


def test_values_that_the_disk_has_damaged_are_not_sent(box: Box, file: Path) -> None:
    box.offline(1, [0, 1])
    with closing(sqlite3.connect(f"{file}.spool/spool.sqlite")) as db, db:
        (body,) = db.execute("SELECT body FROM bodies WHERE upload = 1").fetchone()
        db.execute("UPDATE bodies SET body = ? WHERE upload = 1", (b"\x07" + body[1:],))
    assert box.online() == [(0, "not_received"), (1, 1)]


def test_a_spool_levels_off(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_backlog, "KEEP_ANSWERS", 20)
    monkeypatch.setattr(_backlog, "KEEP_MODELS", 3)
    sizes = []
    for seed in range(40):
        with logitx.Site(file) as site:
            submit(site, seed, range(1 if seed else 0, 8))
            drain(site)
            kept = site.receipts()
        sizes.append(Path(f"{file}.spool/spool.sqlite").stat().st_size)
    assert sizes[-1] <= sizes[10] + 8192
    assert outcomes(kept)[0] == (0, 1)  # still live, so never forgotten
