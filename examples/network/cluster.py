"""A local cluster and its bad links, run through the `logitx` command as an operator would."""

from __future__ import annotations

import json
import os
import select
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

BINARY = os.environ.get("LOGITX_BIN", str(Path(__file__).parents[2] / "bin" / "logitx"))

SATELLITE = {"kbit": 256, "rtt": "600ms", "jitter": "50ms", "loss": 0.005}
TERRESTRIAL = {"kbit": 10_000, "rtt": "40ms"}


@contextmanager
def local_cluster() -> Iterator[Cluster]:
    """Three nodes, a process each. They and their files are gone afterwards."""
    with ExitStack() as stack:
        yield Cluster(Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="logitx-"))), stack)


class Cluster:
    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory, self._stack = directory, stack
        self._nodes = directory / "cluster"
        self.admin_file = self._nodes / "admin.json"
        stack.callback(self._remove_witnesses)
        dev = self._start("dev", "--nodes", "3", "--dir", self._nodes)
        deadline = time.monotonic() + 120
        while not self.admin_file.exists():
            if dev.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the cluster did not start:\n{(directory / 'log').read_text()}")
            time.sleep(0.05)
        self._links = self._start("link", "--script", talks=True)
        self._links_turn = threading.Lock()

    def admin(self, *arguments: object) -> str:
        """Runs `logitx` as the administrator."""
        command = [BINARY, *map(str, arguments), "--credentials", str(self.admin_file)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"{' '.join(command)}: {done.stderr}")
        return done.stdout

    def create_exchange(
        self, name: str, classes: Sequence[str], validation_labels: NDArray[Any] | None = None, **settings: object
    ) -> Path:
        """Returns the folder for its credentials. `settings` are flags of `logitx exchange create`."""
        folder = self.directory / name
        folder.mkdir()
        if validation_labels is not None:
            np.save(folder / "validation.npy", validation_labels.astype(np.uint8))
            settings["validation_labels"] = folder / "validation.npy"
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in settings.items()]
        self.admin("exchange", "create", name, "--classes", ",".join(classes), *flags)
        return folder

    def replace_validation_set(self, exchange: str, name: str, labels: NDArray[Any]) -> None:
        file = self.directory / exchange / f"{name}.npy"
        np.save(file, labels.astype(np.uint8))
        self.admin("exchange", "replace-validation", exchange, "--set", name, "--validation-labels", file)

    def enrol(self, exchange: str, role: str, name: str, *flags: str) -> Path:
        """Returns the new site's or reader's credentials file."""
        out = self.directory / exchange / f"{name}.json"
        self.admin(role, "add", name, "--exchange", exchange, "--out", out, *flags)
        return out

    def link(self, do: str, name: str, **arguments: object) -> None:
        """One line of `logitx link --script`."""
        assert self._links.stdin
        assert self._links.stdout
        with self._links_turn:
            print(json.dumps({"do": do, "name": name, **arguments}, default=str), file=self._links.stdin, flush=True)
            answer = json.loads(self._links.stdout.readline())
        if "error" in answer:
            raise RuntimeError(f"link {name}: {answer['error']}")

    def quality(self, exchange: str) -> Any:
        return json.loads(self.admin("exchange", "quality", exchange, "--json"))

    def leader(self) -> str:
        return str(self._status()["leader"])

    def dashboard(self) -> str:
        """At a node that does not lead, so that it outlives the leader."""
        nodes = self._status()["nodes"]
        return next(f"{node['address']}/dashboard/" for node in nodes if not node["leads"])

    def kill(self, node: str) -> None:
        """Returns once the process has ended, and so has let go of its locks."""
        process = os.pidfd_open(int((self._nodes / f"{node}.pid").read_text()))
        try:
            signal.pidfd_send_signal(process, signal.SIGKILL)
            select.select([process], [], [])
        finally:
            os.close(process)

    def restart(self, node: str) -> None:
        self._start("serve", "--config", self._nodes / f"{node}.json")

    def _status(self) -> Any:
        """Waits out an election, or a stalled machine."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            with suppress(RuntimeError):
                if (status := json.loads(self.admin("status", "--json")))["leader"]:
                    return status
            time.sleep(0.1)
        raise RuntimeError("the cluster has no leader")

    def _start(self, *arguments: object, talks: bool = False) -> subprocess.Popen[str]:
        with (self.directory / "log").open("a") as log:
            process = subprocess.Popen(
                [BINARY, *map(str, arguments)],
                stdin=subprocess.PIPE if talks else subprocess.DEVNULL,
                stdout=subprocess.PIPE if talks else log,
                stderr=log,
                text=True,
            )
        self._stack.enter_context(process)
        self._stack.callback(process.terminate)
        return process

    def _remove_witnesses(self) -> None:
        """A node keeps a small folder outside its data, in memory."""
        for file in self._nodes.glob("node*.json"):
            node = json.loads(file.read_text())
            shutil.rmtree(f"/dev/shm/logitx-{node['cluster']}-{node['name']}", ignore_errors=True)
