"""Faults of single machines: keepers in two zones, wrong memory, a disk that rots beneath its cache, and power cuts."""

import fcntl
import json
import mmap
import os
import signal
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from crowd import Crowd, Watch
from rig import NODES, RESUME_S, Bystander, await_true

X = "/v1/exchanges/x"


def blocked(rig):
    """Two nodes that do not vote die, in different zones. Only the shards that they share may wait."""
    shards = 64
    rig.exchange("x", 3, shards, 100)
    site = rig.site("a", "x")
    site.generation()
    idle = [node for node in rig.ask("/v1/status")["nodes"] if not node["voter"]][:2]
    dead = {node["address"] for node in idle}
    zones = rig.ask(f"{X}/placement")["zones"]

    def holders(shard):
        return {zone["addresses"][zone["slices"][shard % len(zone["slices"])]] for zone in zones}

    free = {shard for shard in range(shards) if not dead <= holders(shard)}
    rig.expect(0 < len(free) < shards, "the drill blocks some shards", shards - len(free))
    nodes = [int(node["name"].removeprefix("node")) - 1 for node in idle]
    rig.stop(nodes)
    for when in ("at once", "later"):
        answers = rig.upload(site, {shard: np.full((100, 3), len(when) / 8) for shard in range(shards)}, RESUME_S)
        got = {answer.shard for answer in answers if hasattr(answer, "id")}
        rig.expect(
            got == free, f"D24 Y4 {when}, just the other shards get receipts in 3 s", f"{len(got)} of {len(free)}"
        )
    rig.start(nodes)
    site.flush(timeout_s=60)
    listed = [rig.ask(f"{X}/shards/{shard}").get("receipt_count") for shard in range(shards)]
    rig.expect(site.pending == 0 and listed == [1] * shards, "Y4 the rest follow once the nodes are back")


def overwrite(process, old, new):
    """Replaces some bytes wherever a process's own memory has them, and says how often."""
    count = 0
    with Path(f"/proc/{process.pid}/mem").open("r+b", buffering=0) as memory:
        for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
            span, rights, _, _, inode = line.split()[:5]
            start, end = (int(edge, 16) for edge in span.split("-"))
            if rights == "rw-p" and inode == "0":
                with suppress(OSError):
                    content, at = os.pread(memory.fileno(), end - start, start), -1
                    while (at := content.find(old, at + 1)) >= 0:
                        count += os.pwrite(memory.fileno(), new, start + at) > 0
    return count


def flipped(rig):
    """One bit of a site's name flips in the memory of the leader, and nobody asks it for that name."""
    _flip(rig, reads=0)


def flipped_read(rig):
    """The same, but the name is asked for at once."""
    _flip(rig, reads=10)


def _flip(rig, reads):
    rig.exchange("x", 3, 4, 100)
    rig.upload(rig.site("a-site-whose-name-is-rare", "x"), {0: np.ones((100, 3))})
    bystander = Bystander(rig)
    time.sleep(2)
    node = rig.leader()
    rig.processes[node].send_signal(signal.SIGSTOP)
    count = overwrite(rig.processes[node], b"whose-name-is-rare", b"whose-name-is-rard")
    rig.processes[node].send_signal(signal.SIGCONT)
    flipped_at = time.monotonic()
    served = [json.dumps(rig.get(node, path)) for path in [f"{X}/shards/0?list=true", f"{X}/sites"] * reads]
    rig.expect(count > 0, "the drill flipped a bit", count)
    rig.expect(not any("is-rard" in answer for answer in served[::2]), "B5 no list has the wrong name meanwhile")
    rig.expect(not any("is-rard" in answer for answer in served[1::2]), "G2 nor has the list of sites")
    other = (node + 1) % len(NODES)
    rig.expect_within(
        5 - (time.monotonic() - flipped_at),
        "G2 the status names the node",
        lambda: "diverged" in json.dumps(rig.get(other, "/v1/status")[1].get("nodes")),
    )
    rig.expect(rig.get(node, f"{X}/shards/0?list=true")[0] != 200, "G2 that node stops answering")
    rig.expect("is-rare" in json.dumps(rig.get(other, f"{X}/shards/0?list=true")), "G2 the others go on, and are right")
    rig.stop([node])
    bystander.finish(majority_stood=True)


def scrub(rig):
    """Payloads rot on the disk while the page cache has them whole. The file is new, so this can take ten minutes."""
    rig.exchange("x", 14, 800, 10_000)
    random = np.random.default_rng(9)
    rig.upload(rig.site("a", "x"), {s: random.normal(size=(10_000, 14)).astype(np.float32) * 3 for s in range(800)}, 90)
    rig.await_health()
    rig.stop([2], signal.SIGTERM)
    finished = [index.with_suffix(".seg2") for index in rig.data(2).glob("payloads/*.idx2")]
    segment = max(finished, key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    whole = segment.read_bytes()
    with rig.data(2).parent.with_suffix(".disk").open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
        at = disk.find(whole[8192:8256])
        disk[at] ^= 4
        only = at > 0 and disk.find(whole[8192:8256]) < 0
    rig.expect(only and segment.read_bytes() == whole, "the drill spoilt the disk, and not the cache", len(whole))
    rig.start([2])
    rig.expect_within(660, "M4 the scrub finds it, with no read", lambda: any((rig.data(2) / "damaged").glob("*")))
    rig.await_health()
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard passes verify")


def cut_power(mounts):
    """Shuts ext4 file systems down with nothing flushed, and mounts them again."""
    shut_down, without_flush = 0x8004587D, struct.pack("I", 2)
    for mount in mounts:
        folder = os.open(mount, os.O_RDONLY)
        fcntl.ioctl(folder, shut_down, without_flush)
        os.close(folder)
    for mount in mounts:
        subprocess.run(["umount", mount], check=True)
        subprocess.run(["mount", "-o", "loop", mount.with_suffix(".disk"), mount], check=True)


def marker(rig):
    """The markers are on second devices. Under load one node is dead, and the others lose power again and again."""
    devices = [rig.folder / f"marker{node + 1}" for node in NODES]
    for node, device in zip(NODES, devices, strict=True):
        rig.stop([node], signal.SIGTERM)
        device.mkdir()
        rig.mount(device, rig.disk)
        config = json.loads(rig.config(node).read_text())
        (device / "logitx").mkdir(mode=0o700)
        subprocess.run(["mv", Path(config["witness_dir"]) / "witness", device / "logitx"], check=True)
        subprocess.run(["sync", "-f", device], check=True)
        rig.config(node).write_text(json.dumps(config | {"witness_dir": str(device / "logitx")}))
        rig.start([node])
        rig.await_health()
    rig.cleanup.callback(lambda: rig.stop(list(rig.processes)))
    crowd, watch = Crowd(rig), Watch(rig)
    crowd.start()
    time.sleep(4)
    rig.stop([0])
    waits = []
    for nodes in [[1], [2], [1, 2]] * 5:
        time.sleep(1.5)
        rig.stop(nodes)
        cut_power([mount for node in nodes for mount in (rig.data(node).parent, devices[node])])
        rig.start(nodes)
        waits.append(await_true(lambda: all(rig.get(node, f"{X}/shards")[0] == 200 for node in (1, 2)), 10))
    rig.expect(
        None not in waits, "F5 the cluster resumes after each power cut", [wait and round(wait, 1) for wait in waits]
    )
    rig.start([0])
    rig.await_health()
    crowd.settle("after power cuts")
    fates = {rig.ask(f"{X}/receipts/{receipt}").get("fate") for receipt in crowd.receipts()}
    rig.expect(fates == {"live", "replaced"}, "F1 every receipt has lasted", fates)
    rig.expect(not watch.finish(), "B4 no version falls", len(watch.reads))
    rig.expect(
        not [node for node in NODES if any((rig.data(node) / "damaged").glob("*"))], "M5 nothing is taken for damage"
    )
