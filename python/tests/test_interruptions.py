"""Signals and forks at any moment. Each runs in a process of its own, since a failure is a hang."""

import fcntl
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from steps import drain, submit

import logitx
from lab.cluster import Link
from logitx import _locks

INTERRUPT_EVERYWHERE = """
import itertools, sys
import numpy as np, logitx

def interrupt_at(step):
    steps = itertools.count()
    def trace(frame, event, _):
        name = frame.f_code.co_filename
        if not name.endswith(("threading.py", "contextlib.py", "_signal.py", "_database.py", "_durable.py")):
            return None
        if next(steps) == step:
            raise KeyboardInterrupt
        return trace
    sys.settrace(trace)

logitx._sender._STOP_S = 0.05
for step in itertools.count():
    try:
        with logitx.Site(sys.argv[1]) as site:
            model = site.new_model(1)
            interrupt_at(step)
            site.submit(model, 0, logits=np.zeros((20, 3)))
            sys.settrace(None)
        break
    except KeyboardInterrupt:
        pass
assert step > 50
with logitx.Site(sys.argv[1]) as site:
    site.flush()
    assert not site.pending
"""

FORK_OFTEN = """
import os, signal, sys, threading
import numpy as np, logitx

def keep_busy():
    while not done:
        site.submit(site.new_model(1), 0, logits=np.zeros((20, 3)))

with logitx.Site(sys.argv[1]) as site:
    done, thread = False, threading.Thread(target=keep_busy, daemon=True)
    thread.start()
    for _ in range(40):
        child = os.fork()
        if child == 0:
            signal.alarm(60)
            try:
                site.pending
                os._exit(2)
            except logitx.SpoolError as error:
                assert "forked" in str(error)
            site.close()
            with logitx.Site(sys.argv[1]) as own:
                own.submit(own.new_model(1), 1, logits=np.zeros((20, 3)))
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
    done = True
    thread.join()
    site.flush()
    assert not site.pending and site.version(1).receipts
"""

COPY_THE_FOLDER = """
import os, shutil, subprocess, sys
import numpy as np, logitx

file, other = sys.argv[1:]
site = logitx.Site(file)
model = site.new_model(1)
shutil.copytree(file + ".spool", file + ".copy")
if other == "program":
    subprocess.run([sys.executable, "-c", f"import logitx; logitx.Site({file!r}).close()"], check=True)
elif other == "fork":
    if os.fork() == 0:
        os._exit(0)
    os.wait()
for shard in range(8):
    site.submit(model, shard, logits=np.zeros((20, 3)))
os._exit(0)
"""

HANDLE_A_SIGNAL_EVERYWHERE = """
import signal, sys
import numpy as np, logitx

def report(*_):
    answers.extend(site.flush(timeout_s=0))
    try:
        site.new_model(1)
    except logitx.SpoolError as error:
        errors.add(str(error))

def trace(frame, event, _):
    if frame.f_code.co_filename.endswith(("_spool.py", "_database.py", "_durable.py", "_locks.py")):
        signal.raise_signal(signal.SIGUSR1)
        return trace

answers, errors = [], set()
signal.signal(signal.SIGUSR1, report)
with logitx.Site(sys.argv[1]) as site:
    model = site.new_model(1)
    sys.settrace(trace)
    site.submit(model, 0, logits=np.zeros((20, 3)))
    sys.settrace(None)
    assert [answer.version for answer in answers + site.flush()] == [1]
assert errors and all("signal handler" in error for error in errors), errors
"""

FORK_AFTER_A_REQUEST = """
import os, ssl, sys, threading, time
import logitx

def slow_handshake(self, block=False):
    inside.append(True)
    began.set()
    try:
        time.sleep(0.05)
        handshake(self, block)
    finally:
        inside.pop()

def note_import(event, arguments):
    if event == "import" and threading.current_thread() is not threading.main_thread():
        imported.append(arguments[0])

inside, imported, began, handshake = [], [], threading.Event(), ssl.SSLSocket.do_handshake
ssl.SSLSocket.do_handshake = slow_handshake
sys.addaudithook(note_import)
with logitx.Site(sys.argv[1]) as site:
    began.wait()
    if os.fork() == 0:
        os._exit(len(inside))
    assert os.wait()[1] == 0, "the child was forked during a handshake"
    site.generation()
assert not imported, imported
"""

OUTLIVE_THE_MAIN_THREAD = """
import sys, threading
import logitx

def read():
    threading.main_thread().join()
    with logitx.Reader(sys.argv[1]) as reader:
        print(reader.refresh(), len(reader.dataset(versions={0: 1})))

threading.Thread(target=read).start()
"""


def test_a_fork_meets_no_thread_that_is_importing_or_shaking_hands(file: Path) -> None:
    subprocess.run([sys.executable, "-c", FORK_AFTER_A_REQUEST, file], check=True, timeout=150)


def test_a_thread_may_read_labels_after_the_main_one_has_ended(file: Path) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, range(8))
        drain(site)
    assert subprocess.check_output([sys.executable, "-c", OUTLIVE_THE_MAIN_THREAD, file], timeout=150) == b"8 20\n"


@pytest.mark.parametrize("other", ["fork", "program"])
def test_a_program_that_copies_its_spool_and_is_killed_loses_nothing(file: Path, link: Link, other: str) -> None:
    link.do("down")
    subprocess.run([sys.executable, "-c", COPY_THE_FOLDER, file, other], check=True, timeout=150)
    with logitx.Site(file) as site:
        assert site.pending == 8


def test_a_signal_handler_that_uses_the_site_at_every_step_of_submit_loses_nothing(file: Path) -> None:
    subprocess.run([sys.executable, "-c", HANDLE_A_SIGNAL_EVERYWHERE, file], check=True, timeout=150)


def test_ctrl_c_at_every_step_of_submit_lets_the_site_close(file: Path) -> None:
    subprocess.run([sys.executable, "-c", INTERRUPT_EVERYWHERE, file], check=True, timeout=150)


def test_a_forked_child_opens_its_own_site_and_is_refused_its_parents(file: Path) -> None:
    subprocess.run([sys.executable, "-c", FORK_OFTEN, file], check=True, timeout=150)


def test_ctrl_c_just_as_a_lock_is_taken_leaves_it_free(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    flock = fcntl.flock

    def interrupted(*arguments: Any) -> None:
        flock(*arguments)
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(_locks, "fcntl", SimpleNamespace(**{**vars(fcntl), "flock": interrupted}))
    with pytest.raises(KeyboardInterrupt) as kept:
        _locks.lock(tmp_path / "spool")
    assert _locks.lock(tmp_path / "spool"), kept


FLUSH_AFTER_CTRL_C = """
import sys
import logitx

def trace(frame, event, _):
    if frame.f_code.co_name == "__exit__":
        raise KeyboardInterrupt

logitx._sender._STOP_S = 0.05
with logitx.Site(sys.argv[1]) as site:
    try:
        sys.settrace(trace)
        site.pending
    except KeyboardInterrupt:
        site.flush(1)
"""


def test_flush_works_while_ctrl_c_is_being_handled(file: Path) -> None:
    done = subprocess.run([sys.executable, "-c", FLUSH_AFTER_CTRL_C, file], capture_output=True, text=True, timeout=150)
    assert not done.returncode, done.stderr


GO_ON_AFTER_CTRL_C = """
import inspect, itertools, sys, threading
import numpy as np, logitx

def interrupt_at(step):
    '''Python runs a signal's handler as a function begins or resumes, and after a call into C.'''
    steps = itertools.count()
    def profile(frame, event, _):
        is_watched = frame.f_code.co_filename.endswith(WATCHED) and event in ("call", "c_return")
        if sys.version_info < (3, 11) and event == "call" and frame.f_code.co_flags & inspect.CO_GENERATOR:
            return  # there an error from this hook skips the generator's handlers, as a signal's does not
        if is_watched and next(steps) == step:
            raise KeyboardInterrupt
    sys.setprofile(profile)

WATCHED = ("threading.py", "contextlib.py", "_signal.py", "_database.py", "_durable.py", "_interrupts.py", "_locks.py",
           "_spool.py", "_cache.py")
tracebacks = []  # as a notebook keeps them
with logitx.Site(sys.argv[1]) as site, logitx.Site(sys.argv[1]) as other:
    model = site.new_model(1)
    for shard in range(3):
        site.submit(model, shard, logits=np.zeros((20, 3)))
    site.flush(120)
    site.labels()
    for step in itertools.count():
        try:
            interrupt_at(step)
            CALL
            sys.setprofile(None)
            break
        except KeyboardInterrupt as interrupt:
            tracebacks.append(interrupt)
            site.flush(120)
            site.labels(refresh=False)
            thread = threading.Thread(target=lambda: (site.pending, site.labels(refresh=False)))
            thread.start()
            thread.join()
            assert other.pending == 0
    assert step > 5
    site.submit(model, 7, logits=np.zeros((20, 3)))
    assert site.flush(120)[-1].shard == 7
    assert {receipt.version for receipt in other.receipts()} == {1}
"""


@pytest.mark.parametrize(
    "call",
    [
        "site.submit(model, 3, logits=np.zeros((20, 3)))",
        "site.receipts()",
        "site.labels(refresh=False)",
        "site._sender.wait_for_answers(0.001)",
    ],
)
def test_all_goes_on_after_ctrl_c_at_any_step_while_its_traceback_is_kept(file: Path, call: str) -> None:
    program = GO_ON_AFTER_CTRL_C.replace("CALL", call)
    subprocess.run([sys.executable, "-c", program, file], check=True, timeout=150)


def test_nothing_is_spooled_while_an_earlier_release_has_the_spool_open(file: Path) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(1)
        with site._spool.database._lock, closing(sqlite3.connect(f"{file}.spool/spool.sqlite")) as earlier:
            earlier.executescript("PRAGMA journal_mode = WAL; SELECT * FROM notes;")
            with pytest.raises(logitx.SpoolError, match="earlier release"):
                submit(site, 1, [0], model)
            with pytest.raises(logitx.SpoolError, match="earlier release"):
                logitx.Site(file)
        submit(site, 1, [1], model)
        assert [answer.shard for answer in drain(site)] == [1]
