"""Disks that fail their syncs or their reads. The errors are put in with `strace`."""

import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from machines import cut_power
from restless import wipe
from rig import NODES, RESUME_S, await_true
from torrent import SHARDS, T, Torrent


def tracer(rig, paths, calls):
    paths = [word for path in paths for word in ("-P", path)]
    options = ["-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO", "-A", "-o", rig.folder / "strace.log"]
    return ["strace", "-f", "-qq", *options, *paths]


@contextmanager
def failing_syncs(rig, nodes, files_of):
    tracers = [
        subprocess.Popen([*tracer(rig, files_of(node), "fsync,fdatasync"), "-p", str(rig.processes[node].pid)])
        for node in nodes
    ]
    time.sleep(1)
    yield
    rig.stop(nodes)
    for process in tracers:
        process.wait()


def marker(rig, node):
    return Path(rig.unused_configs[node]["witness_dir"], "witness")


def bad_syncs(rig):
    """The syncs of one store fail, first at one node and then at two. Those nodes then lose their power."""
    torrent = Torrent(rig, senders=3)
    torrent.expect_receipts("at first")
    for store in ("payloads", "ledger", "state"):

        def files_of(node, store=store):
            return [path for path in (rig.data(node) / store).rglob("*") if path.is_file()]

        for nodes in ([rig.leader()], [0, 1]):
            with failing_syncs(rig, nodes, files_of):
                began = time.time()
                time.sleep(4)
                given = [told for told in torrent.told if told.time > began]
                gap = torrent.longest_gap(began)
                states = [node["state"] for node in rig.ask("/v1/status").get("nodes", [])]
            print(f"note   syncs of {store} failed at {nodes}: {len(given)} receipts; the nodes were {states}")
            if len(nodes) == 1:
                rig.expect(
                    gap < RESUME_S, f"D14 receipts go on beside a node whose {store} cannot sync", f"{gap:.2f} s"
                )
            cut_power([rig.data(node).parent for node in nodes])
            for node in nodes:
                marker(rig, node).unlink(missing_ok=True)
            if len(nodes) == 2:  # a receipt now lasts only if one of the two had really synced it
                rig.stop([2])
                wipe(rig, 2)
                nodes = NODES
            rig.start(nodes)
            rig.await_health()
            fates = {torrent.fate(told) for told in given[-100:] + torrent.told[-100:]}
            rig.expect(fates <= {"live", "replaced"}, f"B2 the last receipts outlast failed syncs of {store}", fates)
            torrent.expect_receipts("afterwards")
    torrent.finish()


def start_unable_to_read(rig, node, files):
    with (rig.folder / f"node{node + 1}.log").open("a") as log:
        words = [*tracer(rig, files, "read,pread64,preadv"), "--seccomp-bpf", "-D", rig.binary, "serve", "--config"]
        rig.processes[node] = subprocess.Popen([*words, rig.config(node)], stderr=log)


def used(path):
    return path.read_bytes().rstrip(b"\0")


def copies(rig, node, file, content):
    places = [file, *(rig.data(node) / "damaged").rglob("*")]
    return [str(p.relative_to(rig.data(node))) for p in places if p.is_file() and p.read_bytes().startswith(content)]


def bad_reads(rig):
    """The last copies of all uploads cannot be read. Then a file of the log cannot, and one of the state."""
    torrent = Torrent(rig, senders=2)
    torrent.expect_receipts("at first")
    time.sleep(3)
    torrent.done.set()
    time.sleep(4)
    rig.await_health()
    labels = [rig.ask(f"{T}/shards/{shard}")["labels"] for shard in range(SHARDS)]

    def serves():
        return [rig.get(2, f"{T}/shards/{shard}")[1].get("labels") for shard in range(SHARDS)] == labels

    rig.stop(NODES, signal.SIGTERM)
    for node in (0, 1):
        shutil.rmtree(rig.data(node) / "payloads")
    files = {file: used(file) for file in rig.data(2).glob("payloads/*.seg*")}
    rig.start([0, 1])
    start_unable_to_read(rig, 2, files)
    time.sleep(20)
    kept = [copies(rig, 2, file, content) for file, content in files.items()]
    rig.expect(kept and all(kept), "M2 the last copies are not deleted because they cannot be read", kept)
    rig.stop([2])
    rig.start([2])
    rig.expect_within(30, "D12 nothing was declared lost, and the labels are as before", serves)
    rig.await_health()
    for pattern in ("state/*/[0-9]*", "ledger/*.log*"):
        rig.stop([2], signal.SIGTERM)
        file = max(rig.data(2).glob(pattern), key=lambda path: len(used(path)))
        content = used(file)
        start_unable_to_read(rig, 2, [file])
        await_true(lambda: serves() or rig.processes[2].poll() is not None, 45)
        rig.expect(serves(), f"M1 the node goes on without {pattern}", f"exit status {rig.processes[2].poll()}")
        rig.expect(copies(rig, 2, file, content), f"M2 {file.name} is not deleted", copies(rig, 2, file, content))
        rig.stop([2])
        rig.start([2])
        rig.await_health()
    torrent.finish()
