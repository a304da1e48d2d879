"""Drills in which disks lose or fork what they held."""

import json
import shutil
import signal
import time

import logitx
import numpy as np

from rig import NODES, Bystander

X = "/v1/exchanges/x"
SHAPE = (500, 3)
DECLARED_S = 15  # the docs say "a few seconds"


def noise(random):
    """Gives logits that the client's rounding leaves as they are."""
    return random.integers(-40, 40, size=SHAPE) / 8


def destroy(rig, node, logits):
    """Overwrites part of one upload wherever a node's disk has it, and says how many copies there were."""
    needle = (logits[100:164, 0] * 8).astype(np.int8).tobytes()
    copies = 0
    for path in (rig.data(node) / "payloads").rglob("*"):
        if path.is_file() and needle in path.read_bytes():
            held = path.read_bytes()
            copies += held.count(needle)
            path.write_bytes(held.replace(needle, bytes(len(needle))))
    return copies


def sent_again(rig, sites, receipts):
    """Checks that sites send their lost uploads again, and that the first flush after `generation` says so."""
    answers = []
    for site in sites:
        site.generation()
        answers += site.flush(timeout_s=30)
    rig.expect(
        len(answers) == len(receipts),
        "the first flush has the answers for lost uploads",
        f"{len(answers)} of {len(receipts)}",
    )
    time.sleep(3)
    for site in sites:
        answers += site.flush(timeout_s=30)
    replaced = sorted(answer.replaces for answer in answers if isinstance(answer, logitx.Receipt))
    rig.expect(
        replaced == sorted(receipt.id for receipt in receipts), "the Python client sends each again, once", len(answers)
    )


def lost(rig):
    """Every copy of one upload is destroyed while its site is offline."""
    random = np.random.default_rng(1)
    bystander = Bystander(rig)
    rig.exchange("x", 3, 4, 500)
    credentials = rig.enrol("unlucky", "x")
    sent = {shard: noise(random) for shard in range(4)}
    sent[2] = random.integers(-127, 128, size=SHAPE) / 8  # cannot be packed, so the drill can find it on the disks
    with logitx.Site(credentials) as site:
        receipts = {receipt.shard: receipt for receipt in rig.upload(site, sent)}
    rig.upload(rig.site("lucky", "x"), {shard: noise(random) for shard in range(4)})
    doomed = receipts[2]
    before = rig.ask(f"{X}/shards/2")
    time.sleep(2)
    rig.await_health()

    def fate():
        return rig.ask(f"{X}/receipts/{doomed.id}")

    def listed():
        return sorted(line["site"] for line in rig.ask(f"{X}/shards/2?list=true").get("receipts", []))

    rig.stop(NODES, signal.SIGTERM)
    copies = [destroy(rig, node, sent[2]) for node in NODES]
    rig.expect(all(copies), "the drill found the upload on every disk", copies)
    rig.start([0, 1])
    time.sleep(DECLARED_S)
    rig.expect(fate().get("fate") == "live", "nothing is declared lost while a node is silent", fate())
    reasons = [rig.get(node, f"{X}/shards/2")[1].get("reason") for node in (0, 1)]
    rig.expect(reasons == ["unavailable"] * 2, "meanwhile the shard's labels are unavailable", reasons)
    rig.expect(rig.get(0, f"{X}/shards/1")[0] == 200, "meanwhile other shards have labels")
    rig.expect("under-replicated" in rig.summary(), "meanwhile the status says that uploads are under-replicated")

    rig.start([2])
    rig.expect_within(DECLARED_S, "the loss is declared once every node runs", lambda: fate().get("fate") == "lost")
    rig.await_health()
    rig.expect(fate().get("end_version") == before["number"] + 1, "the fate names the next version", fate())
    rig.expect(listed() == ["lucky"], "the shard carries on without it", listed())
    rig.expect(
        rig.get(0, f"{X}/receipts/{doomed.id}/content")[1].get("reason") == "too_old", "its content is too old to tell"
    )
    rig.expect(
        rig.command("exchange", "lost", "x").stdout.count("x:") == 1, "the list of losses has that receipt alone"
    )
    rig.expect(doomed.id in rig.command("audit-log").stdout, "the audit log names it")
    rig.expect("Uploads lost" in rig.summary(), "the status tells of it")

    with logitx.Site(credentials) as site:
        sent_again(rig, [site], [doomed])
    rig.expect(rig.ask(f"{X}/shards/2")["labels"] == before["labels"], "the labels are then as before the loss")
    rig.expect(fate().get("fate") == "lost", "the lost receipt never returns")
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard's labels can be recomputed")
    bystander.finish(majority_stood=False)


def all_lost(rig):
    """All nodes lose all their payloads, and one of them is killed while the losses are being declared."""
    random = np.random.default_rng(2)
    shards = range(50)
    rig.exchange("x", 3, len(shards), 500)
    sites = [rig.site(f"clinic-{i}", "x") for i in range(8)]
    receipts = [receipt for site in sites for receipt in rig.upload(site, {shard: noise(random) for shard in shards})]
    before = [rig.ask(f"{X}/shards/{shard}")["labels"] for shard in shards]
    rig.stop(NODES)
    for node in NODES:
        shutil.rmtree(rig.data(node) / "payloads")
    rig.start(NODES)
    time.sleep(2)
    rig.stop([0])
    rig.start([0])
    rig.await_health()

    def all_declared():
        return all(rig.ask(f"{X}/receipts/{receipt.id}").get("fate") == "lost" for receipt in receipts)

    rig.expect_within(DECLARED_S, f"each of {len(receipts)} receipts is declared lost", all_declared)
    sent_again(rig, sites, receipts)
    rig.expect(
        [rig.ask(f"{X}/shards/{shard}").get("labels") for shard in shards] == before, "the labels are then as before"
    )
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard's labels can be recomputed")


def fork(rig):
    """Two nodes issue receipts. One of them is then created a second time, and goes on with the third."""
    random = np.random.default_rng(3)
    rig.exchange("x", 3, 4, 500)
    first = rig.site("first", "x")
    second = rig.site("second", "x")
    rig.upload(first, {0: noise(random)})
    rig.await_health()
    rig.stop([1])
    forgotten = rig.upload(first, {shard: noise(random) for shard in range(4)})
    rig.command("site", "revoke", "first", "--exchange", "x")
    time.sleep(1)
    rig.stop([0, 2])
    rig.create(0)
    rig.forget_peers([1])
    rig.start([0, 1])
    rig.expect(
        len(rig.upload(second, {shard: noise(random) for shard in range(4)})) == 4, "the drill made a second fork"
    )

    bystander = Bystander(rig)
    rig.start([2])
    answered = []

    def named():
        status, _ = rig.get(2, f"{X}/shards/0")
        answered.append(status == 200)
        return [node["state"] for node in rig.get(0, "/v1/status")[1].get("nodes", [])] == [
            "sound",
            "sound",
            "diverged",
        ]

    rig.expect_within(10, "the cluster finds the node that differs, and says so", named)
    time.sleep(2)
    rig.stop([2])
    rig.start([2])
    time.sleep(1)
    rig.expect_within(10, "it is still diverged after a restart", named)
    rig.expect(not any(answered), "it never answers a client", f"{len(answered)} reads")
    rig.expect(rig.get(0, "/v1/status")[1]["survives"] == 0, "the status does not count on it")
    salvage = json.dumps(json.loads(rig.command("node", "salvage", "--config", rig.config(2), "--json").stdout))
    rig.expect(
        all(receipt.id in salvage for receipt in forgotten),
        "salvage lists the receipts that only it has",
        len(forgotten),
    )
    rig.expect("revoked" in salvage, "salvage lists the revocation that only it has")
    rig.stop([2])
    shutil.rmtree(rig.data(2))
    rig.start([2])
    rig.await_health()
    versions = [rig.get(node, f"{X}/shards/0?list=true") for node in NODES]
    rig.expect(
        versions[0][0] == 200 and versions.count(versions[0]) == 3, "with an empty disk it rejoins, and all agree"
    )
    bystander.finish(majority_stood=True)


def override(rig):
    """Two nodes differ and the third is gone. The one that the override rejects has the last copies of some uploads."""
    random = np.random.default_rng(4)
    rig.exchange("x", 3, 8, 500)
    site = rig.site("steady", "x")
    shared = rig.upload(site, {shard: noise(random) for shard in range(4)})
    before = [rig.ask(f"{X}/shards/{shard}")["labels"] for shard in range(4)]
    first = rig.site("first", "x")
    second = rig.site("second", "x")
    time.sleep(2)
    rig.await_health()
    rig.stop([1])
    forgotten = rig.upload(first, {shard: noise(random) for shard in (4, 5)})
    rig.stop([0, 2])
    rig.create(0)
    rig.forget_peers([1])
    rig.start([0, 1])
    doomed = rig.upload(second, {shard: noise(random) for shard in (6, 7)})
    rig.expect(len(forgotten) == len(doomed) == 2, "the drill made two forks")
    rig.stop([0, 1])
    shutil.rmtree(rig.data(1))
    shutil.rmtree(rig.data(0) / "payloads")
    rig.start([0, 2])

    def fates(receipts):
        return [rig.get(0, f"{X}/receipts/{receipt.id}")[1].get("fate") for receipt in receipts]

    def state_of_rejected():
        return [node["state"] for node in rig.get(0, "/v1/status")[1].get("nodes", []) if node["name"] == "node3"]

    rig.expect_within(15, "the status says that no majority agrees", lambda: "no majority" in rig.summary())
    answers = [rig.get(node, f"{X}/shards/0")[0] for node in (0, 2)]
    rig.expect(answers == [503, 503], "neither side answers", answers)
    time.sleep(5)  # a node that has only just started refuses an override
    rig.command("node", "override", "node1", "--confirm")
    time.sleep(DECLARED_S)
    rig.expect(state_of_rejected() == ["diverged"], "the node that differs stops", state_of_rejected())
    rig.expect(rig.get(2, f"{X}/shards/0")[0] == 0, "it closes its port for clients")

    rig.stop([2], signal.SIGTERM)
    aside = rig.data(2).with_name("diverged")
    aside.mkdir()
    for part in ("state", "ledger"):
        shutil.move(rig.data(2) / part, aside)
    rig.start([2])
    rig.expect_within(30, "the chosen node answers once it has those copies", lambda: fates(shared) == ["live"] * 4)
    rig.expect_within(DECLARED_S, "what no disk has is declared lost", lambda: fates(doomed) == ["lost"] * 2)
    rig.command("open")
    rig.start([1])
    rig.await_health()
    for node in NODES:
        labels = [rig.get(node, f"{X}/shards/{shard}")[1].get("labels") for shard in range(4)]
        rig.expect(labels == before, f"node{node + 1} has the labels from before the fork")
    salvage = rig.command("node", "salvage", "--config", rig.config(2), "--data-dir", aside, "--json").stdout
    rig.expect(all(receipt.id in salvage for receipt in forgotten), "salvage lists the receipts of the other fork")
    answers = rig.upload(site, {0: noise(random)})
    rig.expect([type(answer) for answer in answers] == [logitx.Receipt], "a site carries on", answers)
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard's labels can be recomputed")
