"""Python sites and agents on slow, lossy links lose their power, while nodes are killed, paused and cut off."""

import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import onnxruntime
from PIL import Image

from clinic import MODEL, Box, equip, pin
from crowd import SHAPE, SHARDS, Crowd, X
from links import Link
from machines import cut_power
from recoveries import zone
from rig import await_true
from torrent import Torrent

FIRST_GROUP, FAULT_S = 7000, 7
TABLES = itertools.count()


@contextmanager
def dropping(*matches):
    """Silently loses the packets that match, in the words of `nft`."""
    table = f"ip drill{os.getpid()}x{next(TABLES)}"
    rules = "".join(f"{match} drop; " for match in matches)
    chain = f"chain out {{ type filter hook output priority 0; {rules}}};"
    subprocess.run(["nft", f"table {table} {{ {chain} }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table {table}"], check=True)


def among(numbers):
    return "{" + ",".join(map(str, numbers)) + "}"


def both_ways(ports, more=""):
    return [f"tcp {end} {among(ports)} {more}" for end in ("dport", "sport")]


def cut_off(rig, nodes):
    """On loopback only the group of a socket's owner tells which node has sent a packet."""
    sides = nodes, [node for node in rig.nodes if node not in nodes]
    groups = [among(FIRST_GROUP + node for node in side) for side in sides]
    ports = [[rig.peer_ports[node] for node in side] for side in sides]
    return dropping(*[f"meta skgid {groups[k]} tcp dport {among(ports[1 - k])}" for k in (0, 1)])


@contextmanager
def killed(rig, nodes):
    rig.stop(nodes)
    yield
    rig.start(nodes)


@contextmanager
def paused(rig, nodes):
    for node in nodes:
        rig.processes[node].send_signal(signal.SIGSTOP)
    yield
    for node in nodes:
        rig.processes[node].send_signal(signal.SIGCONT)


def own_disk(rig, folder):
    """Moves a folder to a file system of its own, whose power can be cut."""
    was = folder.rename(folder.with_suffix(".was"))
    folder.mkdir()
    rig.mount(folder, "300M")
    shutil.copytree(was, folder, symlinks=True, dirs_exist_ok=True)
    sync(folder)


def sync(folder):
    subprocess.run(["sync", "-f", folder], check=True)


def end_with_children(process):
    process.send_signal(signal.SIGSTOP)
    family = [process.pid] if process.poll() is None else []
    for pid in family:
        with suppress(OSError):
            family += [int(c) for f in Path(f"/proc/{pid}/task").glob("*/children") for c in f.read_text().split()]
    for pid in family:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    process.wait()
    await_true(lambda: not any(Path(f"/proc/{pid}/cwd").exists() for pid in family), 5)


class Outback:
    """Four sites, an agent with a model that changes, and an agent that learns. Each has its own disk and link."""

    def __init__(self, rig):
        self.rig, self.crowd, draws = rig, Crowd(rig, 4), np.random.default_rng(7)
        self.reference = pin(rig, draws, SHARDS, SHAPE[0])
        self.fixed, self.learner = Box(rig, "fixed").function(), equip(Box(rig, "learner"), draws)
        self.learner.run("init", "--archives", rig.folder / "archives")
        settings = self.learner.folder / "site.toml"
        settings.write_text('every = "5s"\n' + settings.read_text())
        for k, file in enumerate(self.crowd.files):
            file.with_suffix("").mkdir()
            self.crowd.files[k] = file.rename(file.with_suffix("") / file.name)
            Path(f"{self.crowd.files[k]}.said").symlink_to(f"{file}.said")  # what it was told outlasts its power
        self.boxes = [self.fixed, self.learner]
        self.files = self.crowd.files + [box.folder / f"{box.name}.json" for box in self.boxes]
        self.links = [Link(rig, file) for file in self.files]
        for file in self.files:
            own_disk(rig, file.parent)
        ports = [port for link in self.links for port in link.ports]
        rig.cleanup.enter_context(dropping(*both_ways(ports, "numgen random mod 100 < 2")))
        self.shift, self.agents = 0, []
        rig.cleanup.callback(self.stop)

    def start(self):
        self.crowd.start()
        self.agents = [box.start("run") for box in self.boxes]

    def stop(self):
        self.crowd.stop()
        for agent in self.agents:
            end_with_children(agent)

    def lose_power(self, k):
        at = k - len(self.crowd.files)
        process, export = self.agents[at] if at >= 0 else self.crowd.processes[k], self.files[k].parent / "triage.onnx"
        if process.poll() is not None:
            self.rig.expect(False, "K2 Y2 a site's program does not end by itself", self.files[k].name)
        had_export = export.exists()
        end_with_children(process)
        self.links[k].cut(down=False)
        cut_power([self.files[k].parent])
        self.rig.counts["power cuts at sites"] += 1
        if had_export:
            self.rig.expect(loads(export), "K2 the triage model outlasts a power cut")
        if at >= 0:
            self.agents[at] = self.boxes[at].start("run")
        else:
            self.crowd.processes[k] = self.crowd.launch(k)

    def change_model(self):
        self.shift += 1
        new = self.fixed.folder / "model.new"
        new.write_text(MODEL.format(shift=self.shift, wait=0))
        sync(new)
        sync(new.replace(new.with_suffix(".py")))

    def trouble(self, fault, nodes):
        """Beside the fault, one link falls silent and two sites lose their power. The others must get receipts."""
        silent, *struck = random.sample(range(len(self.files)), 3)
        with fault(self.rig, nodes), dropping(*both_ways(self.links[silent].ports)):
            began = time.monotonic()
            for k in struck:
                time.sleep(2 * random.random())
                self.lose_power(k)
            before = len(self.crowd.receipts())
            time.sleep(max(0, began + FAULT_S - time.monotonic()))
            if fault is cut_off:
                answers = [self.rig.get(node, f"{X}/shards/0")[0] for node in nodes]
                self.rig.expect(set(answers) == {503}, "B10 the cut-off nodes refuse", answers)
            promise = f"B8 B11 receipts come over slow links while {nodes} are {fault.__name__}"
            self.rig.expect_within(15, promise, lambda: len(self.crowd.receipts()) > before)
        self.rig.counts["faults"] += 1
        self.rig.await_health()

    def has_present_model(self):
        pixels = np.array([np.asarray(Image.open(path))[0, :2] for path in sorted(self.reference.glob("*.png"))])
        for shard, wanted in enumerate(np.split(pixels / 32 - 4 + self.shift, SHARDS)):
            receipts = self.rig.ask(f"{X}/shards/{shard}?list=true").get("receipts", [])
            ids = [receipt["id"] for receipt in receipts if receipt["site"] == "fixed"]
            content = self.rig.ask(f"{X}/receipts/{ids[0]}/content")[4 + SHAPE[1] :] if ids else b""
            logits = np.frombuffer(content, np.int8).reshape(-1, SHAPE[0])[:2].T / 8
            if not ids or abs(logits - wanted).max() > 0.26:  # a slow link has steps of a half
                return False
        return True

    def settle(self, when):
        expect = self.rig.expect
        self.rig.expect_within(120, f"{when}: the running agent's present model counts", self.has_present_model)
        self.stop()
        last = [box.start("run", "--once") for box in self.boxes]
        self.crowd.settle(when)
        statuses = [process.wait(150) for process in last] + [box.run("status") for box in self.boxes]
        expect(statuses == [0] * 4, f"{when}: the agents finish a turn, and find nothing wrong", statuses)
        lists = [self.rig.ask(f"{X}/shards/{shard}?list=true")["receipts"] for shard in range(SHARDS)]
        counts = Counter(receipt["site"] for receipts in lists for receipt in receipts)
        expect(counts["fixed"] == counts["learner"] == SHARDS, f"{when}: every shard lists each agent", dict(counts))
        expect(self.has_present_model(), f"{when}: the present model still counts")


def loads(path):
    try:
        return bool(onnxruntime.InferenceSession(path))
    except Exception:  # its errors have no common base of their own
        return False


def outback(rig):
    rig.stop(rig.nodes, signal.SIGTERM)
    rig.groups = {node: FIRST_GROUP + node for node in rig.nodes}
    rig.start(rig.nodes)
    rig.await_health()
    sites, torrent = Outback(rig), Torrent(rig, senders=2)
    sites.start()
    for turn, fault in enumerate([killed, paused, cut_off] * 2):
        sites.trouble(fault, zone(rig, rig.leader() if turn < 3 else turn))
        if turn % 2:
            sites.change_model()
    sites.settle("B11 K2 Y2 after the faults")
    fates = Counter(rig.ask(f"{X}/receipts/{receipt}").get("fate") for receipt in sites.crowd.receipts())
    rig.expect(fates and set(fates) <= {"live", "replaced"}, "B2 every receipt has lasted", dict(fates))
    torrent.finish()

    live = [line["id"] for line in rig.ask(f"{X}/shards/0?list=true")["receipts"]]
    rig.stop(rig.nodes)
    for node in rig.nodes:
        shutil.rmtree(rig.data(node) / "payloads")
    rig.start(rig.nodes)
    rig.expect_within(
        30,
        "D12 uploads that no disk has are declared lost",
        lambda: {rig.ask(f"{X}/receipts/{receipt}").get("fate") for receipt in live} == {"lost"},
    )
    rig.await_health()
    sites.start()
    for fault in (cut_off, killed):
        sites.trouble(fault, zone(rig, rig.leader()))
    sites.settle("Y6 after every upload was lost")
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard passes verify")
