"""The pool of connections itself closes a socket that another thread has begun to use."""

import io
import signal
import sys
import threading
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import httpcore
import pytest

import logitx
from lab.cluster import Cluster, wait_for


def test_a_connection_that_expires_as_it_is_taken_leaves_the_programs_files_alone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only the timing is arranged: one request takes a connection just before it expires, and another just after."""
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster, ExitStack() as stack:
        reader = logitx.Reader(cluster.enrol(cluster.exchange(), tmp_path / "reader.json", "reader"))
        reader.generation()
        others = set(threading.enumerate())
        cluster.signal("node1", signal.SIGSTOP)
        stack.callback(cluster.signal, "node1", signal.SIGCONT)
        time.sleep(0.3)
        files: list[io.FileIO] = []
        taken, condemned, closed = threading.Event(), threading.Event(), threading.Event()
        handle, close = httpcore.HTTP11Connection.handle_request, httpcore.HTTP11Connection.close

        def is_reading() -> bool:
            places = [frame.f_code for frame in sys._current_frames().values()]
            return any(place.co_name == "read" and place.co_filename.endswith("ssl.py") for place in places)

        def slow_handle(self: httpcore.HTTP11Connection, request: httpcore.Request) -> httpcore.Response:
            if not taken.is_set():
                self._expire_at = time.monotonic()  # its 50 s end now
                taken.set()
                condemned.wait(5)
            return handle(self, request)

        def slow_close(self: httpcore.HTTP11Connection) -> None:
            if not condemned.is_set():
                condemned.set()
                wait_for("the first request to wait for its answer", is_reading, 5)
                time.sleep(0.1)
                close(self)
                for path in paths:
                    files.append(stack.enter_context(path.open("r+b", buffering=0)))
                closed.set()
            close(self)

        def ask() -> None:
            with suppress(logitx.UnreachableError):
                reader.generation(timeout_s=20)

        content = b"the program's own" * 10
        paths = [tmp_path / f"file-{i}" for i in range(64)]
        for path in paths:
            path.write_bytes(content)
        monkeypatch.setattr(httpcore.HTTP11Connection, "handle_request", slow_handle)
        monkeypatch.setattr(httpcore.HTTP11Connection, "close", slow_close)
        threading.Thread(target=ask).start()
        assert taken.wait(5)
        threading.Thread(target=ask).start()
        closed.wait(5)
        cluster.signal("node1", signal.SIGCONT)
        wait_for("the requests to end", lambda: set(threading.enumerate()) <= others, 40)
        assert [path.read_bytes() for path in paths] == [content] * len(paths)
        assert not any(file.tell() for file in files)
