"""Python sites go on uploading while nodes fail, and the cluster is overridden and restored under them."""

import json
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from crowd import Crowd, Watch, X
from rig import NODES, await_true


def wipe(rig, node):
    shutil.rmtree(rig.data(node))
    for file in Path(rig.unused_configs[node]["witness_dir"]).iterdir():
        file.unlink()


def turmoil(rig, crowd, rounds):
    for _ in range(rounds):
        node, how = random.choice(NODES), random.choice(["kill", "pause", "wipe"])
        if how == "pause":
            rig.processes[node].send_signal(signal.SIGSTOP)
        else:
            rig.stop([node])
        for k in random.sample(range(len(crowd.files)), 2):
            time.sleep(random.random())
            crowd.restart(k)
        if how == "wipe":
            wipe(rig, node)
        if how == "pause":
            rig.processes[node].send_signal(signal.SIGCONT)
        else:
            rig.start([node])
        rig.counts["faults"] += 1
        rig.await_health()


def restore(rig, again):
    """Loses every disk, and creates them from the backup and the set-up directory `again`, which is made if need be."""
    rig.stop(list(rig.nodes))
    between_incarnations = time.time()
    backup = ["--backup", rig.folder / "backup"]
    if not again.exists():
        hosts = [f"127.0.0.1:{rig.ports[n]},127.0.0.1:{rig.peer_ports[n]}" for n in rig.nodes]
        places = ["--authority", rig.folder / "authority.json", "--data-dir", rig.folder / "{name}" / "data"]
        subprocess.run(
            [rig.binary, "restore", *backup, *places, "--dir", again, *rig.zones, *hosts],
            check=True,
            capture_output=True,
        )
    shutil.copy(again / "admin.json", rig.folder)
    rig.admin = json.loads((again / "admin.json").read_text())
    for node in rig.nodes:
        wipe(rig, node)
        config = json.loads((again / rig.config(node).name).read_text())
        rig.config(node).write_text(json.dumps(config | {"witness_dir": rig.unused_configs[node]["witness_dir"]}))
        subprocess.run([rig.binary, "create", "--config", rig.config(node), *backup], check=True, capture_output=True)
    rig.start(rig.nodes)
    rig.await_health()
    rig.command("open")
    return between_incarnations


def override(rig, node, *flags):
    """It is refused for as long as the node believes in a majority, or has only just started."""
    results = []

    def done():
        results.append(rig.command("node", "override", f"node{node + 1}", "--confirm", *flags, check=False))
        return results[-1].returncode == 0

    if await_true(done, 30) is None:
        raise RuntimeError(results[-1].stdout + results[-1].stderr)
    rig.command("open", "--timeout", "2m")


def restless(rig):
    crowd = Crowd(rig)
    watch = Watch(rig)
    crowd.start()
    turmoil(rig, crowd, 8)
    crowd.settle("after faults")

    crowd.start()
    rig.command("backup", rig.folder / "backup")
    turmoil(rig, crowd, 3)
    for when in ("after a restore", "after a second restore from the same files"):
        restore(rig, rig.folder / "again")
        turmoil(rig, crowd, 1)
        crowd.settle(when)
        crowd.start()

    time.sleep(2)
    rig.stop([0])
    time.sleep(5)
    rig.stop([1, 2])
    wipe(rig, 1)
    wipe(rig, 2)
    rig.start(NODES)
    override(rig, 0, "--dir", rig.folder / "again")
    rig.await_health()
    turmoil(rig, crowd, 1)
    crowd.settle("after an override of a node that lagged")
    watch.finish()
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard passes verify")


def bring_back(rig, node, only_there):
    """Starts a node that an override has left behind with receipts of its own, and then follows the docs."""
    rig.start([node])
    time.sleep(4)
    rig.stop([node])
    rig.start([node])
    time.sleep(3)
    rig.expect(
        rig.get(node, f"{X}/shards/0")[0] != 200, "F9 a node that is left behind does not serve, even after a restart"
    )
    rig.stop([node])
    salvage = rig.command("node", "salvage", "--config", rig.config(node), "--json").stdout
    missing = [receipt for receipt in only_there if f'"{receipt}"' not in salvage]
    rig.expect(
        only_there and not missing, "F9 salvage lists every receipt that only it has", missing or len(only_there)
    )
    for part in ("state", "ledger"):
        shutil.rmtree(rig.data(node) / part)
    rig.start([node])


def given_up(rig, receipts):
    return [receipt for receipt in receipts if rig.get(1, f"{X}/receipts/{receipt}")[0] == 404]


def rivals(rig):
    """Under load, node1 is overridden and fails. Then node2 is, knowing nothing of that, and node1 returns."""
    crowd = Crowd(rig)
    watch = Watch(rig)
    crowd.start()
    time.sleep(4)
    rig.stop([2])
    time.sleep(1)
    rig.stop([1])
    before = set(crowd.receipts())
    override(rig, 0)
    await_true(lambda: len(crowd.receipts()) > len(before) + 100, 30)
    rig.stop([0])
    first = set(crowd.receipts())
    rig.start([1])
    override(rig, 1)
    rig.start([2])
    await_true(lambda: len(crowd.receipts()) > len(first) + 100, 30)
    rig.expect(not given_up(rig, before), "F8 an override keeps all of its node's log", len(before))
    returned = time.time()
    bring_back(rig, 0, given_up(rig, first))
    rig.await_health()
    crowd.settle("after rival overrides")
    fallen = watch.finish()
    late = [read for read in fallen if read[0] > returned]
    rig.expect(not late, "B4 no version falls when the earlier rival returns", late[:5] or len(watch.reads))
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard passes verify")


def laggard(rig):
    """Under load, a node that lags is overridden while the others are down with good disks. They return one by one."""
    crowd = Crowd(rig)
    watch = Watch(rig)
    crowd.start()
    time.sleep(4)
    rig.stop([1])
    time.sleep(4)
    told = set(crowd.receipts())
    time.sleep(0.5)
    rig.stop([0, 2])
    rig.start([1])
    override(rig, 1)
    rig.expect_within(30, "F8 sites get receipts again", lambda: len(crowd.receipts()) > len(told) + 100)
    returned, lost = time.time(), given_up(rig, told)
    for node in (0, 2):
        bring_back(rig, node, lost)
    rig.await_health()
    crowd.settle("after an override of a laggard")
    late = [read for read in watch.finish() if read[0] > returned]
    rig.expect(not late, "B4 no version falls when the old nodes return", late[:5] or len(watch.reads))
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard passes verify")
