"""Closing a client while one of its requests still waits for a node."""

import signal
import sys
import threading
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import logitx
from lab.cluster import Cluster, wait_for


def test_a_request_that_outlives_its_client_leaves_the_programs_files_alone(tmp_path: Path) -> None:
    """A file that is opened next gets the number of a socket that has been closed."""
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster, ExitStack() as stack:
        reader = logitx.Reader(cluster.enrol(cluster.exchange(), tmp_path / "reader.json", "reader"))
        reader.generation()
        others = set(threading.enumerate())
        cluster.signal("node1", signal.SIGSTOP)
        stack.callback(cluster.signal, "node1", signal.SIGCONT)
        threads = Path("/proc", (cluster.directory / "node1.pid").read_text().strip(), "task")
        wait_for("the node to stop", lambda: all(") T " in stat.read_text() for stat in threads.glob("*/stat")))

        def ask() -> None:
            with suppress(logitx.UnreachableError):
                reader.generation(timeout_s=120)

        def is_reading() -> bool:
            frames = sys._current_frames()
            places = [frames[t.ident].f_code for t in set(threading.enumerate()) - others if t.ident in frames]
            return any(place.co_name == "read" and place.co_filename.endswith("ssl.py") for place in places)

        threading.Thread(target=ask).start()
        wait_for("the request to wait for its answer", is_reading)
        reader.close()

        content = b"the program's own" * 10
        paths = [tmp_path / f"file-{i}" for i in range(64)]
        for path in paths:
            path.write_bytes(content)
        files = [stack.enter_context(path.open("r+b", buffering=0)) for path in paths]
        cluster.signal("node1", signal.SIGCONT)
        wait_for("the request to end", lambda: set(threading.enumerate()) <= others)
        assert [path.read_bytes() for path in paths] == [content] * len(paths)
        assert not any(file.tell() for file in files)
