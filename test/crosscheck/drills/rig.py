"""Real nodes on loopback, the operator's commands, and a tally of what was checked."""

import http.client
import json
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import logitx
import numpy as np

NODES = range(3)
RESUME_S = 3  # promised
TIMEOUT_S = 8  # for one request


def await_true(condition, limit_s):
    """Gives the seconds until the condition held, or None if it did not in time."""
    began = time.monotonic()
    while time.monotonic() - began < limit_s:
        if condition():
            return time.monotonic() - began
        time.sleep(0.05)
    return None


def free_ports(count, stack):
    """Until the stack closes, each goes only to a listener that asks for it by number."""
    holds = [stack.enter_context(socket.socket()) for _ in range(count)]
    for hold in holds:
        hold.bind(("127.0.0.1", 0))
        hold.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return [hold.getsockname()[1] for hold in holds]


class Rig:
    """Three `logitx serve` processes, or six in three zones. Everything that it starts or mounts ends with it."""

    def __init__(self, binary, folder, disk=None, zones=False, earlier=None):
        self.newest = str(Path(binary).resolve())
        self.binary = str(Path(earlier or binary).resolve())
        self.releases = {}  # the hosts' own binaries, if a drill upgrades them
        self.folder = Path(folder).resolve()
        self.disk = disk
        self.zones = ["--zones", "3"] if zones else []
        self.nodes = range(6) if zones else NODES
        self.processes = {}
        self.installed = {}  # the hosts' own copies of their files, if a drill keeps those apart
        self.groups = {}  # that the nodes run in, if a drill tells their packets apart
        self.broken = []
        self.counts = Counter()
        self.cleanup = ExitStack()

    def __enter__(self):
        self.folder.mkdir(parents=True)
        memory = self.cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        ports = free_ports(2 * len(self.nodes), self.cleanup)
        self.ports = ports[: len(self.nodes)]
        self.peer_ports = ports[len(self.nodes) :]
        hosts = [f"127.0.0.1:{self.ports[n]},127.0.0.1:{self.peer_ports[n]}" for n in self.nodes]
        data = self.folder / "{name}" / "data"
        subprocess.run(
            [self.binary, "init", "--dir", self.folder, "--data-dir", data, *self.zones, *hosts],
            check=True,
            capture_output=True,
        )
        self.admin = json.loads((self.folder / "admin.json").read_text())
        self.tls = ssl.create_default_context(cadata=self.admin["ca"])
        self.unused_configs = {}
        for node in self.nodes:
            self.data(node).parent.mkdir()
            self.cleanup.callback(shutil.rmtree, self.data(node).parent)
            if self.disk:
                self.mount(self.data(node).parent, self.disk)
            config = json.loads(self.config(node).read_text())
            config["witness_dir"] = f"{memory}/{node}"
            self.unused_configs[node] = config
            self.create(node)
        self.cleanup.callback(lambda: self.stop(list(self.processes)))
        self.start(self.nodes)
        self.await_health()
        return self

    def __exit__(self, *_):
        self.cleanup.close()

    def mount(self, path, size):
        image = path.with_suffix(".disk")
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", image, size], check=True, capture_output=True)
        self.cleanup.callback(image.unlink)
        subprocess.run(["mount", "-o", "loop", image, path], check=True)
        self.cleanup.callback(subprocess.run, ["umount", path])

    def config(self, node):
        return self.folder / f"node{node + 1}.json"

    def data(self, node):
        return self.folder / f"node{node + 1}" / "data"

    def forget_peers(self, nodes):
        """Takes away what stopped nodes recall of the others' disks, with which they would prevent a fork."""
        for node in nodes:
            (self.data(node) / "ledger" / "anchor").unlink()

    def create(self, node):
        """Creates a node's disk from its first file, forgetting any disk and marker that it had."""
        config = self.unused_configs[node]
        shutil.rmtree(self.data(node), ignore_errors=True)
        shutil.rmtree(config["witness_dir"], ignore_errors=True)
        Path(config["witness_dir"]).mkdir(mode=0o700)
        self.config(node).write_text(json.dumps(config))
        subprocess.run([self.binary, "create", "--config", self.config(node)], check=True, capture_output=True)

    def start(self, nodes):
        for node in nodes:
            with (self.folder / f"node{node + 1}.log").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    [
                        self.releases.get(node, self.binary),
                        "serve",
                        "--config",
                        self.installed.get(node, self.config(node)),
                    ],
                    stderr=log,
                    group=self.groups.get(node),
                )

    def stop(self, nodes, how=signal.SIGKILL):
        for node in nodes:
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes.pop(node).wait()

    def command(self, *words, check=True):
        words = [self.binary, *map(str, words), "--credentials", self.folder / "admin.json"]
        result = subprocess.run(words, capture_output=True, text=True)
        if check and result.returncode:
            raise RuntimeError(f"{words}: {result.stdout}{result.stderr}")
        return result

    def await_health(self):
        self.command("status", "--wait", "--timeout", "90s")

    def connect(self, node):
        return http.client.HTTPSConnection("127.0.0.1", self.ports[node], context=self.tls, timeout=TIMEOUT_S)

    def get(self, node, path, token=None, **headers):
        self.counts["reads"] += 1
        return self.request(node, "GET", path, None, token, headers)

    def request(self, node, method, path, body, token=None, headers=None):
        """Asks one node, once. The status is 0 if it gives no answer."""
        headers = {"Authorization": "Bearer " + (token or self.admin["token"])} | (headers or {})
        connection = self.connect(node)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()
        is_json = "json" in response.getheader("Content-Type", "")
        return response.status, json.loads(body) if is_json else body

    def ask(self, path):
        """Gives the answer of the first running node that has one, or an empty one."""
        for node in list(self.processes):
            status, body = self.get(node, path)
            if status == 200:
                return body
        return {}

    def leader(self):
        return int(self.ask("/v1/status")["leader"].removeprefix("node")) - 1

    def summary(self):
        return self.command("status", check=False).stdout

    def exchange(self, name, classes, shards, items, *flags):
        names = ",".join(f"c{c}" for c in range(classes))
        self.command(
            "exchange", "create", name, "--classes", names, "--shards", shards, "--items-per-shard", items, *flags
        )

    def enrol(self, name, exchange, kind="clinic"):
        path = self.folder / f"{name}.json"
        self.command("site", "add", name, "--exchange", exchange, "--kind", kind, "--out", path)
        return path

    def site(self, name, exchange, kind="clinic"):
        return self.cleanup.enter_context(logitx.Site(self.enrol(name, exchange, kind)))

    def upload(self, site, logits_by_shard, timeout_s=30, **model):
        """Submits one new model, and gives the answers that the site has by then."""
        model = site.new_model(generation=site.generation(), **model)
        for shard, logits in logits_by_shard.items():
            site.submit(model, shard, logits=logits)
        answers = site.flush(timeout_s=timeout_s)
        self.counts.update(type(answer).__name__ for answer in answers)
        return answers

    def expect(self, holds, promise, evidence=""):
        print("held  " if holds else "BROKEN", promise, f"[{evidence}]" if evidence != "" else "", flush=True)
        self.counts["checks"] += 1
        if not holds:
            self.broken.append(promise)

    def expect_within(self, limit_s, promise, condition):
        took = await_true(condition, limit_s)
        self.expect(took is not None, promise, f"not in {limit_s} s" if took is None else f"{took:.1f} s")


class Bystander:
    """An honest site of another exchange, which uploads all the time. Its receipts must outlast the drill."""

    def __init__(self, rig):
        rig.exchange("other", 3, 4, 100)
        self.rig = rig
        self.site = rig.site("bystander", "other")
        self.answers = []
        self.times = []
        self.done = threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self):
        random = np.random.default_rng(0)
        while not self.done.wait(0.05):
            self.answers += self.rig.upload(self.site, {random.integers(4): random.normal(size=(100, 3))}, timeout_s=90)
            self.times.append(time.monotonic())

    def finish(self, majority_stood):
        self.done.set()
        self.thread.join()
        receipts = [answer for answer in self.answers if isinstance(answer, logitx.Receipt)]
        fates = Counter(self.rig.ask(f"/v1/exchanges/other/receipts/{receipt.id}").get("fate") for receipt in receipts)
        whole = len({receipt.id for receipt in receipts}) == len(self.times) > 0 and set(fates) <= {"live", "replaced"}
        self.rig.expect(whole, "each of a bystander's uploads has one receipt, which lasts", dict(fates))
        if majority_stood:
            gap = np.diff(self.times).max()
            self.rig.expect(gap <= RESUME_S, "a bystander gets receipts again within 3 s", f"{gap:.2f} s")
