"""A spool that a program of release 0.1 or 0.2 opens too. Those heed only SQLite's locks."""

import fcntl
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from steps import drain, outcomes, submit

import logitx
from lab import releases
from lab.cluster import Link

OBEY = """
import shutil, sys
import logitx

logitx._database._BUSY_S = float(sys.argv[2])
file = sys.argv[1]
for line in sys.stdin:
    try:
        match line.strip():
            case "open":
                site = logitx.Site(file)
            case "close":
                site.close()
            case "quiet":  # from now on its sender cannot use the spool
                site._spool.database._lock.acquire()
            case "copy":
                shutil.copytree(f"{file}.spool", f"{file}.copy")
            case shard:
                site.submit(site.last_model(), int(shard), logits=[[1.0, 0.0, -1.0]] * 20)
        print("done", flush=True)
    except logitx.SpoolError as error:
        print(error, flush=True)
"""


class Program:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process

    def attempt(self, step: object) -> str:
        assert self._process.stdout
        print(step, file=self._process.stdin, flush=True)
        return str(self._process.stdout.readline().strip())

    def do(self, *steps: object) -> None:
        for step in steps:
            assert self.attempt(step) == "done"

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()


@contextmanager
def program_of(release: str, file: Path, wait_s: float = 60) -> Iterator[Program]:
    command, pipe = [sys.executable, "-c", OBEY, str(file), str(wait_s)], subprocess.PIPE
    environment = {"PYTHONPATH": releases.unpack(release, file.parent)}
    with subprocess.Popen(command, env=environment, stdin=pipe, stdout=pipe, text=True) as process:
        yield Program(process)


@pytest.mark.parametrize("release", ["0.1", "0.2"])
def test_it_cannot_enter_a_transaction_during_which_the_folder_was_copied(file: Path, release: str) -> None:
    with program_of(release, file, wait_s=0.1) as earlier, logitx.Site(file) as site:
        with site._spool.database.write() as db:
            db.execute("INSERT INTO notes VALUES ('begun', 1, 0)")
            shutil.copytree(f"{file}.spool", f"{file}.copy")
            assert "database is locked" in earlier.attempt("open")
        submit(site, 1, [0])
        assert outcomes(drain(site)) == [(0, 1)]


@pytest.mark.parametrize("has_lost_its_locks", [False, True])
@pytest.mark.parametrize("is_killed", [False, True])
def test_releases_that_take_turns_lose_none_of_each_others_uploads(
    file: Path, link: Link, has_lost_its_locks: bool, is_killed: bool
) -> None:
    """The open site must not write from pages that it read before the other program's last commit."""
    link.do("down")
    with program_of("0.2", file) as earlier, logitx.Site(file) as site:
        model = submit(site, 1, [0])
        submitted = [0, 1, 2, 3]
        with site._spool.database._lock:  # the sender's reads would renew those pages
            earlier.do("open", 1, *["copy"] * has_lost_its_locks)
            with suppress(logitx.SpoolError):
                submit(site, 1, [4], model)
                submitted.append(4)
            earlier.do(2)
            earlier.kill() if is_killed else earlier.do("close")
            submit(site, 1, [3], model)
        link.do("up")
        assert sorted(outcomes(drain(site))) == [(shard, 1) for shard in submitted]


def test_an_open_site_writes_nothing_to_a_spool_that_has_replaced_its_own(file: Path) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(1)
        with site._spool.database._lock:
            Path(f"{file}.spool").rename(f"{file}.aside")
        with logitx.Site(file) as other:
            other.new_model(1)
            with pytest.raises(logitx.SpoolError, match="was replaced"):
                submit(site, 1, [0], model)


@pytest.mark.parametrize("user", ["the same", "another"])
def test_no_upload_is_lost_beside_a_hidden_program_of_0_2_that_has_copied_its_spool(
    file: Path, link: Link, monkeypatch: pytest.MonkeyPatch, user: str
) -> None:
    control = fcntl.fcntl

    def without_leases(file: Any, command: int, argument: Any = 0) -> Any:
        if command == fcntl.F_SETLEASE:
            raise PermissionError
        return control(file, command, argument)

    monkeypatch.setattr("logitx._locks.is_seen_open", lambda _: False)  # as from another container
    if user == "another":
        monkeypatch.setattr(fcntl, "fcntl", without_leases)
    link.do("down")
    with program_of("0.2", file) as earlier, logitx.Site(file) as site:
        model = submit(site, 1, [0])
        submitted = {0, 1, 3}
        with site._spool.database._lock:  # the sender is not to come between these steps
            earlier.do("open", 1, "quiet", "copy")
            with suppress(logitx.SpoolError):
                submit(site, 1, [2], model)
                submitted.add(2)
            earlier.do(3)
            earlier.kill()
            if user == "another":
                with pytest.raises(logitx.SpoolError, match=r"owner of \S+spool.sqlite-wal with chown"):
                    submit(site, 1, [4], model)
                monkeypatch.setattr(fcntl, "fcntl", control)  # as after that chown
        link.do("up")
        lost = sorted(submitted - {shard for shard, _ in outcomes(drain(site))})
        assert not lost, f"the uploads for {lost} are lost"
