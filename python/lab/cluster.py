"""`logitx dev` and `logitx link`, driven from Python."""

from __future__ import annotations

import contextlib
import json
import os
import secrets
import select
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BINARY = os.environ.get("LOGITX_BIN") or str(Path(__file__).parents[2] / "bin" / "logitx")


def wait_for(what: str, condition: Callable[[], object], timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)


def kill_and_wait(pid: int) -> None:
    """Returns once the process has ended, and so has let go of its locks. A stalled disk can delay that for long."""
    process = os.pidfd_open(pid)
    try:
        signal.pidfd_send_signal(process, signal.SIGKILL)
        select.select([process], [], [])
    finally:
        os.close(process)


def rewrite(credentials: Path, **changes: Any) -> None:
    credentials.write_text(json.dumps({**json.loads(credentials.read_text()), **changes}))


def keep_port(address: str) -> socket.socket:
    """While this is open, no other `logitx dev` or Go test chooses the address. See internal/cli/local."""
    name = socket.socket(socket.AF_UNIX)
    name.bind(f"\0logitx-kept-port-{address}")
    return name


def hold_free_port() -> socket.socket:
    """While this is open, its port goes only to a listener that asks for it by number."""
    hold = socket.socket()
    hold.bind(("127.0.0.1", 0))
    hold.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return hold


class Cluster:
    def __init__(self, directory: Path, nodes: int, *flags: object) -> None:
        self.directory = directory
        self._with_own_period: list[str] = []
        directory.mkdir(exist_ok=True)
        self._processes = [self._start("dev", "--nodes", nodes, "--dir", directory, *flags)]
        self.admin = directory / "admin.json"
        wait_for("the cluster", lambda: self.admin.exists() or self._processes[0].poll() is not None)
        self.credentials = json.loads(self.admin.read_text())
        self._pids = {f"node{n}": int((directory / f"node{n}.pid").read_text()) for n in range(1, nodes + 1)}
        self._ports = [keep_port(address) for host in self._hosts() for address in host.split(",")]

    def close(self) -> None:
        self._end_nodes()
        for port in self._ports:
            port.close()

    def _hosts(self) -> list[str]:
        nodes = json.loads((self.directory / "node1.json").read_text())["nodes"]
        return [f"{node['public'].removeprefix('https://')},{node['peer']}" for node in nodes]

    def _end_nodes(self) -> None:
        for process in self._processes:
            process.terminate()
        for process in self._processes:
            process.wait()
        cluster = json.loads((self.directory / "node1.json").read_text())["cluster"]
        for marker in Path("/dev/shm").glob(f"logitx-{cluster}-*"):
            shutil.rmtree(marker)
        for log in [self.directory.parent / f"{self.directory.name}.log", *self.directory.glob("node*.log")]:
            for line in log.read_text(errors="replace").splitlines():
                if "a bug in logitx has ended" in line:  # a node outlives such a panic, so nothing else may show it
                    raise RuntimeError(f"{log}: {line}")

    def run(self, *args: object) -> str:
        env = {**os.environ, "LOGITX_CREDENTIALS": str(self.admin)}
        done = subprocess.run([BINARY, *map(str, args)], env=env, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return done.stdout

    def exchange(self, *flags: object, name: str = "", shards: int = 8, items: int = 20, classes: int = 3) -> str:
        name, names = name or "x" + secrets.token_hex(3), ",".join(f"c{c}" for c in range(classes))
        self.run("exchange", "create", name, "--classes", names, "--shards", shards, "--items-per-shard", items, *flags)
        if "--generation" in flags:
            self._with_own_period.append(name)
        return name

    def lengthen_generations(self) -> None:
        """For exchanges that are no longer used. One with a period of 1 ms has three nodes sync 900 times a second."""
        while self._with_own_period:
            self.run("exchange", "set", self._with_own_period.pop(), "--generation", "1h")

    def enrol(self, exchange: str, out: Path, role: str = "site", *flags: object) -> Path:
        self.run(role, "add", out.stem, "--exchange", exchange, "--out", out, *flags)
        return out

    def healthy_leader(self) -> str:
        status: dict[str, Any] = {}

        def healthy() -> bool:
            with contextlib.suppress(RuntimeError):
                status.update(json.loads(self.run("status", "--json")))
            return bool(status.get("healthy"))

        wait_for("every node to be sound", healthy)
        return str(status["leader"])

    def signal(self, node: str, number: int) -> None:
        os.kill(self._pids[node], number)

    def kill(self, node: str) -> None:
        kill_and_wait(self._pids[node])

    def restart(self, node: str) -> None:
        self._processes.append(self._start("serve", "--config", self.directory / f"{node}.json"))
        self._pids[node] = self._processes[-1].pid

    def replace(self, node: str) -> None:
        """Gives a node's place to a new one at another address, and waits until that is healthy."""
        self._ports += [hold_free_port(), hold_free_port()]
        host = ",".join(f"127.0.0.1:{port.getsockname()[1]}" for port in self._ports[-2:])

        def is_replaced() -> bool:
            try:
                self.run("node", "replace", node, host, "--dir", self.directory, "--data-dir", f"{node}-new")
            except RuntimeError as error:
                if "too few of the nodes would be sound" not in str(error):  # as when another has stood still
                    raise
                return False
            return True

        wait_for(f"{node} to be safe to replace", is_replaced)
        self.kill(node)
        self.restart(node)
        self.healthy_leader()

    def restore(self, backup: Path, *flags: object, closed: bool = False) -> None:
        """Ends every node, starts a cluster from the backup at the same addresses, and opens it unless told not to."""
        self._end_nodes()
        hosts = self._hosts()
        old, self.directory = self.directory, self.directory.with_name(self.directory.name + "-restored")
        places = "--authority", old / "authority.json", "--dir", self.directory, "--data-dir", "{name}"
        self.run("restore", "--backup", backup, *flags, *places, *hosts)
        self.admin = self.directory / "admin.json"
        for node in self._pids:
            self.run("create", "--config", self.directory / f"{node}.json", "--backup", backup, *flags)
        for node in self._pids:
            self.restart(node)
        self.healthy_leader()
        if not closed:
            self.run("open")

    def _start(self, *args: object) -> subprocess.Popen[bytes]:
        with (self.directory.parent / f"{self.directory.name}.log").open("ab") as log:
            return subprocess.Popen([BINARY, *map(str, args)], stdout=log, stderr=log)


class Link:
    """Puts a link in front of a credentials file, which it rewrites."""

    def __init__(self, credentials: Path, **spec: Any) -> None:
        self._process = subprocess.Popen([BINARY, "link", "--script"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.do("add", credentials=str(credentials), out=str(credentials), **spec)

    def do(self, what: str, **details: Any) -> dict[str, Any]:
        assert self._process.stdin
        assert self._process.stdout
        self._process.stdin.write(json.dumps({"do": what, "name": "link", **details}).encode() + b"\n")
        self._process.stdin.flush()
        report: dict[str, Any] = json.loads(self._process.stdout.readline())
        assert "error" not in report, report
        return report

    def bytes(self) -> tuple[int, int]:
        """Sent and received so far, TLS and HTTP included."""
        report = self.do("stats")
        return report["sent_bytes"], report["received_bytes"]

    def close(self) -> None:
        self._process.communicate()
