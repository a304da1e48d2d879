"""Drills in which callers take too much: of a quota, of the disks, or of the ports."""

import json
import multiprocessing
import resource
import socket
import ssl
import struct
import time
import zlib
from collections import Counter, deque
from pathlib import Path

import logitx
import numpy as np

from rig import NODES, Bystander

X = "/v1/exchanges/x"
MB = 1_000_000


def payload_bytes(rig):
    return max(node["payload_bytes"] for node in rig.ask("/v1/status")["nodes"])


def quota(rig):
    """A Python site that is stuck in a loop reaches its quota, while the leader is killed. Then it is withdrawn."""
    random = np.random.default_rng(5)
    shards = range(10)
    limit = 100 * MB
    bystander = Bystander(rig)
    rig.exchange("x", 14, len(shards), 5000, "--site-quota", "100MB")
    looper = rig.site("looper", "x")
    leader = rig.leader()
    answers = []
    while not looper.pending and len(answers) < 3000:
        answers += rig.upload(looper, {shard: random.normal(size=(5000, 14)) for shard in shards}, timeout_s=10)
        if len(answers) == 1400:  # a few models before the quota
            rig.stop([leader])
    used = looper.standing().used_bytes
    rig.expect(
        0.99 * limit < used <= limit,
        "a site is stopped at its quota, and not before",
        f"{used} after {len(answers)} uploads",
    )
    rig.expect(
        all(isinstance(answer, logitx.Receipt) for answer in answers),
        "its client keeps what is over, and reports no refusal",
    )
    rig.expect("looper" in rig.summary(), "the status names it")
    rig.start([leader])
    rig.await_health()
    waiting = looper.pending
    rig.command("site", "quota", "looper", "--exchange", "x", "--size", "200MB")
    rig.expect(
        len(looper.flush(timeout_s=30)) == waiting > 0, "what waited is accepted once the quota is raised", waiting
    )

    stored = payload_bytes(rig)
    rig.command("site", "withdraw", "looper", "--exchange", "x", "--erase")
    leader = rig.leader()
    rig.stop([leader])
    rig.start([leader])
    rig.await_health()
    rig.expect_within(
        60, f"a withdrawal frees its {stored // MB} MB, across a restart", lambda: payload_bytes(rig) < stored / 10
    )
    rig.expect(
        rig.get(0, f"{X}/receipts/{answers[0].id}/content")[1].get("reason") == "too_old",
        "its content is too old to tell",
    )
    rig.expect(rig.ask(f"{X}/receipts/{answers[0].id}").get("fate") == "replaced", "its receipts keep their fates")
    bystander.finish(majority_stood=True)


class PlainSite:
    """Sends large uploads much faster than the Python client packs them, and shows each answer."""

    CLASSES, ITEMS = 14, 20_000

    def __init__(self, rig, name):
        self.rig = rig
        self.token = json.loads(rig.enrol(name, "x").read_text())["token"]
        self.random = np.random.default_rng(zlib.crc32(name.encode()))
        self.shard = 0
        self.receipts = []

    def send_next(self):
        generation = self.rig.ask(f"{X}/generation").get("generation", 1)
        body = bytes([11] * self.CLASSES) + self.random.bytes(self.CLASSES * self.ITEMS)
        self.shard += 1
        header = struct.pack("<BBHIQII", 1, 0, self.CLASSES, self.shard, 1, generation, len(body))
        frame = header + struct.pack("<I", zlib.crc32(header)) + body + struct.pack("<I", zlib.crc32(body))
        connection = self.rig.connect(self.shard % len(NODES))
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/vnd.logitx.uploads"}
        connection.request("POST", f"{X}/uploads", frame, headers)
        answer = json.loads(connection.getresponse().read())
        connection.close()
        outcome = "receipt" if "receipt" in answer else answer.get("refusal", answer)["reason"]
        self.rig.counts[outcome] += 1
        if outcome == "receipt":
            self.receipts.append(answer["receipt"]["id"])
        return outcome

    def fill(self):
        """Uploads until a second's worth of tries has been refused as disk_full."""
        outcomes = deque(maxlen=10)
        while outcomes.count("disk_full") < outcomes.maxlen:
            outcomes.append(self.send_next())
            if outcomes[-1] != "receipt":
                time.sleep(0.1)

    def has_room(self):
        return all(self.send_next() == "receipt" for _ in range(20))


def full(rig):
    """Live uploads fill every disk, and all nodes lose power. First a withdrawal must make room, and then waiting."""
    bound = 8
    # A site that uploads only once keeps the generation from ending, until a site is turned away.
    flags = ["--generation", "3s", "--staleness-bound", bound, "--participation", 100]
    rig.exchange("x", PlainSite.CLASSES, 10_000, PlainSite.ITEMS, *flags)
    rig.expect(PlainSite(rig, "absent").send_next() == "receipt", "the absent site has taken part")
    for name in ("withdrawn", "patient"):
        site = PlainSite(rig, name)
        site.fill()
        status = rig.ask("/v1/status")
        rig.expect(
            status["survives"] == 0 and not status["healthy"],
            "the status counts full disks as failed",
            status["summary"][0],
        )
        rig.expect(rig.get(0, f"{X}/shards/1")[0] == 200, "reads go on")
        rig.stop(NODES)
        for node in NODES:
            (Path(rig.unused_configs[node]["witness_dir"]) / "witness").unlink()
        rig.start(NODES)
        rig.expect_within(
            30, "the full cluster answers again after a power cut", lambda: all(rig.get(n, X)[0] == 200 for n in NODES)
        )
        if name == "withdrawn":
            rig.command("site", "withdraw", name, "--exchange", "x", "--erase")
            rig.expect_within(
                75, "a withdrawal makes room within about a minute", lambda: rig.ask("/v1/status").get("healthy")
            )
            rig.expect_within(60, "and frees the site's uploads", lambda: payload_bytes(rig) < 50 * MB)
        else:
            rig.expect_within(180, "waiting makes room, with one site trying", site.has_room)
    fates = Counter(rig.ask(f"{X}/receipts/{receipt}").get("fate") for receipt in site.receipts)
    rig.expect(set(fates) == {"live", "expired"}, "every receipt is then live, or told to have expired", dict(fates))
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard's labels can be recomputed")


def abuse(ports, authority, handshake, words, opened):
    """Opens connections for ever, says some words on each, never reads, and keeps the newest thousands open."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    tls = ssl.create_default_context(cadata=authority)
    held = deque(maxlen=3000)
    while True:
        for port in ports:
            try:
                connection = socket.create_connection(("127.0.0.1", port), timeout=1)
                if handshake:
                    connection = tls.wrap_socket(connection, server_hostname="127.0.0.1")
                connection.sendall(words)
            except OSError:
                continue
            held.append(connection)
            opened.value += 1
        time.sleep(0.005)  # The docs leave a flood that fills the processors to a firewall.


def flood(rig):
    """Strangers and a site abuse every node from the bystander's own address, and the leader is killed meanwhile."""
    rig.exchange("x", 14, 4, 20_000)
    hostile = rig.site("hostile", "x")
    rig.upload(hostile, {shard: np.random.default_rng(shard).normal(size=(20_000, 14)) for shard in range(4)})
    token = json.loads((rig.folder / "hostile.json").read_text())["token"]
    headers = f"Host: x\r\nAuthorization: Bearer {token}\r\n"
    abuses = [
        (rig.ports + rig.peer_ports, False, b""),
        (rig.ports + rig.peer_ports, False, b"\x16\x03\x01\x3f\xff\x01\x00\xff\xff" + bytes(16_000)),
        (rig.ports, True, b"GET / HTTP/1.1\r\nX: " + b"x" * 15_000),
        (rig.ports, True, f"GET {X} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer wrong\r\n\r\n".encode() * 50),
        (rig.ports, True, f"GET {X}/labels?shards=0,1,2 HTTP/1.1\r\n{headers}\r\n".encode() * 5),
        (
            rig.ports,
            True,
            f"POST {X}/lookups HTTP/1.1\r\n{headers}Content-Length: 1000000\r\n\r\n".encode() + b" " * 500_000,
        ),
    ]
    bystander = Bystander(rig)
    context = multiprocessing.get_context("spawn")
    counters = [context.Value("i") for _ in abuses]
    abusers = []
    for (ports, handshake, words), opened in zip(abuses, counters, strict=True):
        abusers.append(
            context.Process(target=abuse, args=(ports, rig.admin["ca"], handshake, words, opened), daemon=True)
        )
        abusers[-1].start()

    def expect_small():
        for node, process in rig.processes.items():
            peak = int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024
            rig.expect(peak < 400 * MB, f"node{node + 1} stays under 400 MB", f"{peak // MB} MB")

    time.sleep(25)
    expect_small()
    leader = rig.leader()
    rig.stop([leader])
    time.sleep(5)
    rig.start([leader])
    rig.expect_within(30, "a node rejoins through the flood", lambda: rig.ask("/v1/status").get("healthy"))
    newcomer = rig.site("newcomer", "other")
    rig.expect(
        len(rig.upload(newcomer, {0: np.zeros((100, 3))}, timeout_s=10)) == 1,
        "a new site gets a receipt through the flood",
    )
    time.sleep(10)
    expect_small()
    for abuser in abusers:
        abuser.kill()
    rig.counts["hostile connections"] = sum(opened.value for opened in counters)
    rig.expect(
        "a limit on callers was reached" in (rig.folder / "node1.log").read_text(),
        "the log says that limits were reached",
    )
    bystander.finish(majority_stood=True)
