"""Each upload counts once, and gets one true answer, whatever happens to the link or the program."""

import json
import subprocess
import sys
from pathlib import Path

import httpx
import pytest
from steps import assert_holds, drain, outcomes, submit

import logitx
from lab.cluster import Cluster, Link, wait_for
from lab.proxy import Forward, Proxy
from logitx import _backlog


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
