"""A spool whose sender is not that of the `Site` which waits."""

import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from steps import outcomes, submit

import logitx
from lab.cluster import Cluster, Link, wait_for
from logitx import _sender
from logitx._database import Turn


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


def test_a_site_with_an_old_token_lets_one_with_the_new_token_send(cluster: Cluster, exchange: str, file: Path) -> None:
    with logitx.Site(file) as old:
        submit(old, 1, [0])
        assert outcomes(old.flush()) == [(0, 1)]
        cluster.run("site", "rotate", "clinic", "--exchange", exchange, "--out", file)
        with logitx.Site(file) as new:
            submit(new, 2, [1])
            assert outcomes(new.flush()) == [(1, 1)]


def test_a_turn_is_kept_when_its_holder_reads_the_files(tmp_path: Path) -> None:
    take = "import sys, pathlib, logitx._database as d; sys.exit(d.Turn(pathlib.Path(sys.argv[1])).take())"
    with closing(Turn(tmp_path / "sender.lock")) as turn:
        assert turn.take()
        for path in tmp_path.iterdir():
            path.read_bytes()
        subprocess.run([sys.executable, "-c", take, tmp_path / "sender.lock"], check=True)


def test_an_idle_program_that_is_stopped_keeps_no_other_from_sending(file: Path) -> None:
    idle = """
import os, signal, sys, logitx
with logitx.Site(sys.argv[1]) as site:
    sender = site._sender
    while not sender._is_idle() or sender._turn._is_held:
        pass
    with site._spool.database._lock:  # so that it is not stopped within a read of the spool
        print("idle", flush=True)
        os.kill(os.getpid(), signal.SIGSTOP)
"""
    with subprocess.Popen([sys.executable, "-c", idle, file], stdout=subprocess.PIPE, text=True) as stopped:
        try:
            assert stopped.stdout
            assert stopped.stdout.readline() == "idle\n"
            with logitx.Site(file) as site:
                submit(site, 1, [0])
                assert outcomes(site.flush(timeout_s=60)) == [(0, 1)]
        finally:
            stopped.kill()
