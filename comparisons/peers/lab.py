"""Processes, ports and a link that can be cut, for run.py."""

import argparse
import contextlib
import os
import random
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import psutil

HERE = Path(__file__).resolve().parent


def wait_for(what: str, condition: Callable[[], object], timeout_s: float = 180) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.2)


def free_port() -> int:
    """One below those that outgoing connections take, so that it is still free after a fault."""
    while True:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", random.randrange(10000, 30000))) as s:
            return s.getsockname()[1]


def wait_for_port(port: int) -> None:
    def answers() -> bool:
        with socket.socket() as s:
            return s.connect_ex(("127.0.0.1", port)) == 0

    wait_for("the server", answers)


class Link:
    """Forwards connections. While it is cut they are refused: Flower gives up at one that ends mid-handshake."""

    def __init__(self, to: int) -> None:
        self.port, self._to = free_port(), to
        self._listen()

    def _listen(self) -> None:
        self._sockets = [socket.create_server(("127.0.0.1", self.port))]
        threading.Thread(target=self._accept, args=self._sockets[:1], daemon=True).start()

    def _accept(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, _ = listener.accept()
                far = socket.create_connection(("127.0.0.1", self._to))
                self._sockets += [near, far]
                for ends in (near, far), (far, near):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    @staticmethod
    def _copy(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def cut(self, seconds: float) -> None:
        for end in self._sockets:
            with contextlib.suppress(OSError), end:
                end.shutdown(socket.SHUT_RDWR)
        time.sleep(seconds)
        self._listen()


class Lab:
    def __init__(self, args: argparse.Namespace, directory: Path) -> None:
        self.args, self.dir, self.port = args, directory, free_port()
        self.sites = [f"site-{n + 1}" for n in range(args.sites)]
        self.link = Link(self.port) if args.fault == "away" else None
        self.env = os.environ | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "PYTHONUNBUFFERED": "1",
            "OPENBLAS_NUM_THREADS": "1",
            "JOB_DIR": str(directory),
            "JOB_WORK_S": "3" if self.link else "0",
            "JOB_SYNC": "yes" if args.sync else "",
        }

    def port_for(self, site: str) -> int:
        return self.link.port if self.link and site == self.sites[0] else self.port

    def write(self, name: str, text: str) -> None:
        (self.dir / name).parent.mkdir(exist_ok=True)
        (self.dir / name).write_text(text)

    def run(self, *command: object) -> str:
        done = subprocess.run(list(map(str, command)), cwd=self.dir, env=self.env, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stdout + done.stderr)
        return done.stdout

    def start(self, name: str, *command: object) -> None:
        env = self.env | {"JOB_PROCESS": f"{self.dir}/{name}"}
        with (self.dir / f"{name}.log").open("ab") as log:
            subprocess.Popen(
                list(map(str, command)), cwd=self.dir, env=env, stdout=log, stderr=log, start_new_session=True
            )

    def processes(self, name: str) -> list[psutil.Process]:
        """What start(name) began and all that came of it, known by their environment: some leave their parents."""
        found = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if process.environ().get("JOB_PROCESS") == f"{self.dir}/{name}":
                    found.append(process)
        return found

    def kill(self, name: str) -> None:
        while processes := self.processes(name):
            for process in processes:
                with contextlib.suppress(psutil.Error):
                    process.kill()

    def notes(self, name: str) -> list[tuple[float, str]]:
        """What job.note has written."""
        lines = (self.dir / name).read_text().splitlines() if (self.dir / name).exists() else []
        return [(float(at), rest) for at, _, rest in (line.partition(" ") for line in lines) if at[:1].isdigit()]
