"""The recoveries of docs/troubleshooting.md, followed to the letter under load. Each can be played with zones too."""

import json
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from crowd import Crowd
from restless import wipe
from rig import await_true, free_ports
from torrent import T, Torrent

JSON = {"Content-Type": "application/json"}
AFTER_AN_OVERRIDE = ("live", "replaced", "withdrawn", "lost", "renumbered")


def name(node):
    return f"node{node + 1}"


def zone(rig, node):
    """Gives the first nodes of a node's zone. Without zones, that is the node alone."""
    return [other for other in rig.nodes if other % 3 == node % 3]


def others(rig, node):
    return zone(rig, node + 1), zone(rig, node + 2)


def copy_out(rig, nodes):
    for node in nodes:
        rig.installed[node] = rig.data(node).with_name("node.json")
        rig.installed[node].parent.mkdir(exist_ok=True)
        shutil.copy(rig.config(node), rig.installed[node].with_suffix(".new")).replace(rig.installed[node])


def begin(rig):
    """Gives each host its own file, which a change reaches only when it is copied out, and starts the load."""
    rig.stop(rig.nodes, signal.SIGTERM)
    copy_out(rig, rig.nodes)
    rig.start(rig.nodes)
    rig.await_health()
    crowd, torrent = Crowd(rig, 3), Torrent(rig)
    crowd.start()
    torrent.expect_receipts("at first")
    time.sleep(2)
    return crowd, torrent


def step(rig, *words, limit_s=0):
    """Runs one of the operator's commands, again and again for `limit_s` if it is refused, and shows what it said."""
    deadline = time.monotonic() + limit_s
    while (result := rig.command(*words, check=False)).returncode and time.monotonic() < deadline:
        time.sleep(0.5)
    rig.expect(result.returncode == 0, "logitx " + " ".join(map(str, words)))
    said = result.stdout + result.stderr if result.returncode else result.stdout.split("\n\n")[0]
    print("".join(f"       | {line}\n" for line in said.splitlines()[:30] if not said.startswith("{")), end="")
    return result.stdout


def await_health(rig):
    step(rig, "status", "--wait", "--timeout", "60s")


def newest(rig, node):
    """Gives the node to override: this one, unless the command says that another has a newer ledger."""
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        result = rig.command("node", "override", name(node), "--timeout", "5s", check=False)
        if result.returncode == 0:
            break
        if newer := re.search(r"node(\d+) has a newer ledger", result.stderr):
            node = int(newer[1]) - 1
        time.sleep(0.5)
    return node


def override(rig, node, *flags, opens=True):
    """Gives an instant before the new incarnation. A node refuses if it believes in a majority, or has just started."""
    step(rig, "node", "override", name(node), limit_s=30)
    began = time.time()
    step(rig, "node", "override", name(node), "--confirm", *flags, limit_s=10)
    if opens:
        step(rig, "open", limit_s=60)
    return began


def reboot(rig, nodes):
    rig.stop(nodes)
    for node in nodes:
        Path(json.loads(rig.installed[node].read_text())["witness_dir"], "witness").unlink(missing_ok=True)
    rig.start(nodes)


def new_machine(rig, verb, member, like):
    """Adds or replaces a member, in the zone of the node `like`. The machine gets the next number."""
    node, (port, peer) = len(rig.ports), free_ports(2, rig.cleanup)
    rig.ports.append(port)
    host = f"127.0.0.1:{port},127.0.0.1:{peer}" + (f"@{'abc'[like % 3]}" if rig.zones and verb == "add" else "")
    step(rig, "node", verb, name(member), host, "--dir", rig.folder, "--data-dir", rig.data(node))
    marker = Path(rig.unused_configs[0]["witness_dir"]).with_name(str(node))
    marker.mkdir(mode=0o700)
    config = json.dumps(json.loads(rig.config(member).read_text()) | {"witness_dir": str(marker)})
    rig.config(member).write_text(config)
    rig.data(node).parent.mkdir()
    rig.cleanup.callback(shutil.rmtree, rig.data(node).parent, ignore_errors=True)
    rig.installed[node] = rig.data(node).with_name("node.json")
    rig.installed[node].write_text(config)
    return node


def add(rig, like):
    return new_machine(rig, "add", len(rig.ports), like)


def voter_of(rig, nodes):
    voters = [node["name"] for node in rig.ask("/v1/status")["nodes"] if node["voter"]]
    return next(node for node in nodes if name(node) in voters)


def remove_the_dead(rig, torrent, survivor, dead):
    """Takes step 4 of "If no majority agrees". With zones, uploads resume only once a second zone has a machine."""
    if rig.zones:
        for lost in {node % 3 for node in dead}:
            node = add(rig, lost)
            copy_out(rig, [survivor])
            rig.start([node])
    else:
        torrent.expect_receipts("after the override")
    for node in dead:
        step(rig, "node", "remove", name(node))
    copy_out(rig, [survivor])
    if rig.zones:
        await_health(rig)
        for node in dead:
            step(rig, "node", "remove", name(node))
        copy_out(rig, list(rig.processes))
    torrent.expect_receipts("once the dead are removed")


def grow_back(rig, torrent, survivor):
    reboot(rig, [survivor])
    torrent.expect_receipts("after a reboot of the survivor")
    while len(rig.processes) < 3:
        node = add(rig, 0)
        copy_out(rig, [survivor])
        rig.start([node])
        await_health(rig)
    await_health(rig)
    rig.stop([survivor])
    torrent.expect_receipts("without the survivor")
    rig.start([survivor])
    await_health(rig)


def settle(rig, crowd, when):
    """Gives the sites the present addresses, as the docs ask for one that has missed a change, and settles them."""
    crowd.stop()
    for file in crowd.files:
        addresses = [f"https://127.0.0.1:{rig.ports[node]}" for node in rig.processes]
        file.write_text(json.dumps(json.loads(file.read_text()) | {"addresses": addresses}))
    crowd.settle(when)


def salvage(rig, node, *flags):
    return step(rig, "node", "salvage", "--config", rig.installed[node], "--json", *flags)


def set_aside(rig, node):
    """Takes step 4 of "When replicas differ"."""
    if node in rig.processes:
        rig.stop([node], signal.SIGTERM)
    aside = rig.data(node).with_name("diverged")
    aside.mkdir()
    for part in ("state", "ledger"):
        shutil.move(rig.data(node) / part, aside)
    rig.start([node])
    return aside


def needing_the_operator(rig):
    nodes = rig.ask("/v1/status").get("nodes", [])
    stopped = [n for n in nodes if n["state"] == "diverged" or "gave up" in n.get("why", "")]
    return [int(node["name"].removeprefix("node")) - 1 for node in stopped]


def cut_off(rig):
    """The leader is cut off with uncommitted entries, the others go on and are lost, and it is overridden."""
    crowd, torrent = begin(rig)
    leader = rig.leader()
    near, far = zone(rig, leader), [node for nodes in others(rig, leader) for node in nodes]
    cut = time.time()
    for node in far:
        rig.processes[node].send_signal(signal.SIGSTOP)
    for site in ("t0", "t1", "t2"):  # each withdrawal makes a version of every shard, and needs no copies first
        request = (leader, "PATCH", f"{T}/sites/{site}", '{"withdraw": true}', None, JSON)
        threading.Thread(target=rig.request, args=request).start()
    time.sleep(2)
    rig.stop(far)
    frozen = {node: rig.processes.pop(node) for node in near}
    for process in frozen.values():
        process.send_signal(signal.SIGSTOP)
    rig.start(far)
    torrent.expect_receipts("from the other side")
    time.sleep(2)
    rig.stop(far)
    rig.processes |= frozen
    for process in frozen.values():
        process.send_signal(signal.SIGCONT)
    undone = [(cut, override(rig, leader))]
    await_true(lambda: rig.ask(T), 30)
    withdrawn = [
        site["name"]
        for site in json.loads(step(rig, "site", "list", "--exchange", "t", "--json"))["sites"]
        if site["withdrawn"]
    ]
    rig.expect(withdrawn, "F8 the drill left uncommitted entries, and the override kept them", withdrawn)
    remove_the_dead(rig, torrent, leader, far)
    grow_back(rig, torrent, leader)
    settle(rig, crowd, "Y6")
    torrent.finish(undone, AFTER_AN_OVERRIDE)


def waiting(rig):
    """One node is dead and the others lose power. The operator takes way 3 of "If the cluster is already waiting"."""
    crowd, torrent = begin(rig)
    dead = zone(rig, 2)
    rig.stop(dead)
    torrent.expect_receipts("beside the dead")
    reboot(rig, list(rig.processes))
    rig.expect_within(15, "D16 the status says why it waits", lambda: "after a reboot" in rig.summary())
    began = override(rig, newest(rig, 0))
    torrent.expect_receipts("after the override")
    if rig.zones:
        rig.start([add(rig, 2)])
    for node in dead:
        step(rig, "node", "remove", name(node))
    copy_out(rig, list(rig.processes))
    await_health(rig)
    reboot(rig, list(rig.processes))
    torrent.expect_receipts("after another power cut")
    await_health(rig)
    settle(rig, crowd, "Y6")
    torrent.finish([(began, began)], ("live", "replaced", "renumbered"))


def rotated(rig):
    """A node misses `admin rotate`, and the others are then lost. They return with empty disks."""
    crowd, torrent = begin(rig)
    old = rig.admin["token"]
    near, far = zone(rig, 0), zone(rig, 1) + zone(rig, 2)
    cut = time.time() - 1  # it may lag
    rig.stop(near)
    step(rig, "admin", "rotate")
    rig.admin = json.loads((rig.folder / "admin.json").read_text())
    torrent.expect_receipts("after the rotation")
    rig.stop(far)
    copy_out(rig, rig.nodes)
    rig.start(near)
    undone = [(cut, override(rig, newest(rig, 0)))]
    for node in far:
        wipe(rig, node)
    rig.start(far)
    await_health(rig)
    torrent.expect_receipts("after the override")
    answers = [(rig.get(node, T)[0], rig.get(node, T, old)[0]) for node in rig.nodes]
    rig.expect(set(answers) == {(200, 401)}, "S3 every node takes the new token, and none the old", answers)
    settle(rig, crowd, "Y6")
    torrent.finish(undone, AFTER_AN_OVERRIDE)


def enemies(rig):
    """Two nodes are overridden in turn, and each removes all the rest. The earlier one then returns."""
    crowd, torrent = begin(rig)
    addresses = rig.admin["addresses"]
    cut, undone = time.time() - 1, []
    for rival in (0, 1):
        earlier = list(rig.processes)
        rig.stop(earlier)
        admin = rig.folder / "admin.json"
        admin.write_text(json.dumps(json.loads(admin.read_text()) | {"addresses": addresses}))
        rig.start(zone(rig, rival))
        survivor = newest(rig, rival)
        undone.append((cut, override(rig, survivor)))
        remove_the_dead(rig, torrent, survivor, [node for nodes in others(rig, survivor) for node in nodes])
        time.sleep(2 * (1 - rival))
    rig.start(earlier)
    time.sleep(10)
    for when in ("within 10 s", "after a restart"):
        answers = [rig.get(node, f"{T}/shards/0")[0] for node in earlier]
        rig.expect(200 not in answers, f"F9 the earlier side does not serve {when}", answers)
        rig.stop(earlier)
        if when == "within 10 s":
            rig.start(earlier)
            time.sleep(3)
    torrent.expect_receipts("from the later side")
    rig.expect('"t:' in salvage(rig, 0), "F9 salvage lists the earlier side's receipts")
    settle(rig, crowd, "Y6")
    torrent.finish(undone, AFTER_AN_OVERRIDE)


def joining(rig):
    """One node is dead and a new one is about to get a vote, when another reboots cleanly."""
    crowd, torrent = begin(rig)
    for turn, delay_s in enumerate([0, 0.1, 0.2, 0.3, 0.45, 0.6]):
        rig.stop([2])
        torrent.expect_receipts("beside the dead node")
        rebooting = (rig.leader() + turn) % 2
        new = add(rig, 0)
        copy_out(rig, [0, 1, 2])
        rig.start([new])
        time.sleep(delay_s)
        rig.stop([rebooting], signal.SIGUSR2)
        Path(rig.unused_configs[rebooting]["witness_dir"], "witness").unlink(missing_ok=True)
        time.sleep(1)
        rig.start([rebooting])
        torrent.expect_receipts(f"F3 after a clean reboot {delay_s} s into a joining", limit_s=10)
        rig.start([2])
        await_health(rig)
        step(rig, "node", "remove", name(new))
        rig.stop([new])
        copy_out(rig, [0, 1, 2])
        await_health(rig)
    settle(rig, crowd, "F7")
    torrent.finish()


def members(rig):
    """A node is added, the leader is removed and added again, and a dead node is replaced. The old machines return."""
    crowd, torrent = begin(rig)
    leader = rig.leader()
    victim = zone(rig, leader + 1)[0]
    rig.start([add(rig, leader)])
    await_health(rig)
    step(rig, "node", "remove", name(leader))
    await_health(rig)
    rig.stop([leader])
    if rig.zones:
        step(rig, "node", "remove", name(leader))
    copy_out(rig, list(rig.processes))
    rig.stop([victim])
    staying = list(rig.processes)
    rig.start([new_machine(rig, "replace", victim, victim)])
    copy_out(rig, staying)
    await_health(rig)
    rig.start([new_machine(rig, "add", leader, leader)])
    await_health(rig)
    rig.start([leader, victim])
    time.sleep(5)
    answers = [rig.get(node, f"{T}/shards/0")[0] for node in (leader, victim)]
    rig.expect(200 not in answers, "F7 the old machines do not serve", answers)
    torrent.expect_receipts("beside the old machines")
    rig.stop([leader, victim])
    await_health(rig)
    settle(rig, crowd, "F7")
    torrent.finish()


def restore(rig, backup):
    """Takes steps 1 to 4 of "Restore", and gives an instant before the new incarnation."""
    rig.stop(list(rig.processes))
    for node in rig.nodes:
        rig.data(node).rename(rig.data(node).with_name("aside"))
    began, again = time.time(), rig.folder / "setup2"
    hosts = [f"127.0.0.1:{rig.ports[n]},127.0.0.1:{rig.peer_ports[n]}" for n in rig.nodes]
    places = ["--authority", rig.folder / "authority.json", "--data-dir", rig.folder / "{name}" / "data", *rig.zones]
    subprocess.run([rig.binary, "restore", "--backup", backup, *places, "--dir", again, *hosts], check=True)
    for node in rig.nodes:
        config = json.loads((again / rig.config(node).name).read_text())
        marker = Path(rig.unused_configs[node]["witness_dir"])
        shutil.rmtree(marker)  # the default place has the cluster's id in it, and so is new
        marker.mkdir(mode=0o700)
        rig.config(node).write_text(json.dumps(config | {"witness_dir": str(marker)}))
        copy_out(rig, [node])
        subprocess.run([rig.binary, "create", "--config", rig.installed[node], "--backup", backup], check=True)
    rig.start(rig.nodes)
    shutil.copy(again / "admin.json", rig.folder)
    rig.admin = json.loads((again / "admin.json").read_text())
    await_health(rig)
    step(rig, "verify")
    return began


def restored(rig):
    """A backup is taken under load, a token is revoked, and the cluster is restored."""
    crowd, torrent = begin(rig)
    taken, old = time.time(), rig.admin["token"]
    step(rig, "backup", rig.folder / "backup")
    step(rig, "verify", rig.folder / "backup")
    step(rig, "site", "revoke", "t0", "--exchange", "t")
    torrent.expect_receipts("after the backup")
    undone = [(taken, restore(rig, rig.folder / "backup"))]
    last = rig.command("audit-log").stdout.splitlines()[-2:]
    rig.expect("restore" in str(last) and "history" in str(last), "the audit log ends with the restore", last)
    rig.expect(rig.get(0, T, old)[0] == 401, "the old administrator's token no longer works")
    step(rig, "site", "revoke", "t0", "--exchange", "t")
    rig.expect(rig.get(0, T, torrent.tokens["t0"])[0] == 401, "the revocation holds once it is repeated")
    rig.expect(rig.get(0, T, torrent.tokens["t1"])[0] == 503, "the other sites wait until the cluster is opened")
    step(rig, "open")
    torrent.expect_receipts("after the restore")
    crowd.settle("Y6 OP11")
    torrent.finish(undone)


def make_fork(rig, torrent):
    """Leaves the third zone down, with receipts and a revocation that the first two have gone on without."""
    rig.stop(zone(rig, 1))
    step(rig, "site", "revoke", "t0", "--exchange", "t")
    torrent.expect_receipts("in the first fork")
    only_there = [told.id for told in torrent.told[-50:]]
    rig.stop(list(rig.processes))
    for node in zone(rig, 0):
        rig.create(node)
    rig.forget_peers(zone(rig, 1))
    rig.start(zone(rig, 0) + zone(rig, 1))
    torrent.expect_receipts("in the second fork")
    torrent.done.set()  # the forks give numbers twice, as the docs say
    return only_there


def mend_fork(rig, crowd, lists, only_there):
    missing = [receipt for receipt in only_there if not any(f'"{receipt}"' in text for text in lists)]
    rig.expect(not missing, "OP15 salvage lists the receipts of the other fork", missing[:5] or len(only_there))
    rig.expect(any("revoked" in text for text in lists), "OP15 salvage lists its revocation")
    step(rig, "site", "revoke", "t0", "--exchange", "t")
    await_health(rig)
    rig.expect("history" in rig.command("audit-log").stdout, "the audit log tells of a new history")
    crowd.stop()
    for k in range(len(crowd.files)):
        crowd.launch(k, "once").wait()
    shards = [(k, shard) for k in range(len(crowd.files)) for shard in range(12)]
    wrong = [(k, shard) for k, shard in shards if not crowd.counts_last(k, crowd.said(k), shard)]
    rig.expect(not wrong, "Y6 the Python sites send again what is missing", wrong or "")
    versions = [rig.get(node, f"{T}/shards/0?list=true") for node in rig.processes]
    rig.expect(versions[0][0] == 200 and versions.count(versions[0]) == len(versions), "all nodes agree")
    step(rig, "verify")


def differ(rig):
    """The ledger forks, and the operator follows "When replicas differ"."""
    crowd, torrent = begin(rig)
    only_there, wrong = make_fork(rig, torrent), zone(rig, 2)
    rig.start(wrong)
    rig.expect_within(20, "G1 the status names the nodes that differ", lambda: needing_the_operator(rig) == wrong)
    time.sleep(3)
    lists = [salvage(rig, node) for node in wrong]
    for node in wrong:
        set_aside(rig, node)
    mend_fork(rig, crowd, lists, only_there)


def undecided(rig):
    """The ledger forks and the third party is lost, and the operator follows "If no majority agrees"."""
    crowd, torrent = begin(rig)
    only_there, wrong, dead = make_fork(rig, torrent), zone(rig, 2), zone(rig, 1)
    chosen = voter_of(rig, zone(rig, 0))
    rig.stop(dead)
    rig.start(wrong)
    rig.expect_within(20, "G1 the status says that no majority agrees", lambda: "no majority" in rig.summary())
    answers = [rig.get(node, f"{T}/shards/0")[0] for node in rig.processes]
    rig.expect(200 not in answers, "G1 no node answers", answers)
    override(rig, chosen, opens=False)  # it may need the payloads of those that differ
    rig.expect_within(20, "the nodes that differ stop", lambda: needing_the_operator(rig) == wrong)
    asides = {node: set_aside(rig, node) for node in wrong}
    step(rig, "open", limit_s=60)
    await_true(lambda: rig.ask(f"{T}/shards/0"), 30)
    lists = [salvage(rig, node, "--data-dir", aside) for node, aside in asides.items()]
    if rig.zones:
        rig.start([add(rig, 1)])
    for node in dead:
        step(rig, "node", "remove", name(node))
    copy_out(rig, [chosen])
    mend_fork(rig, crowd, lists, only_there)
