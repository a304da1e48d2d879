"""An upgrade, mutes, a changed exchange and a restore, each beside a fault. Every version is replayed afterwards."""

import copy
import hashlib
import itertools
import json
import random
import shutil
import signal
import struct
import threading
import time
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import crowd
from clinic import Box, pin
from machines import cut_power
from recoveries import zone
from restless import restore
from rig import await_true
from torrent import Torrent

C, ITEMS, SHARDS = "/v1/exchanges/c", 20, 12
CAPS = {"h": 64, "a": 8, "b": 8}  # a hospital, and two clinics of one region, whose labels are a weighted mean
S = np.floor(65535 / (1 + np.exp(-np.arange(-128, 128) / 8)) + 0.5).astype(np.int64)


def content(upload):
    values = random.Random(upload["revision"]).randbytes(ITEMS * upload["classes"])
    return struct.pack("<I", upload["generation"]) + bytes([11] * upload["classes"]) + values


def frame(upload):
    body = content(upload)[4:]
    header = struct.pack("<BBHIQII", 1, 0, *map(upload.get, ("classes", "shard", "revision", "generation")), len(body))
    return header + struct.pack("<I", zlib.crc32(header)) + body + struct.pack("<I", zlib.crc32(body))


class Recorder:
    """Sends uploads of any age, shard and shape, also those that the exchange does not have yet, and reads."""

    def __init__(self, rig):
        flags = "--generation 1s --participation 0 --half-life 0 --staleness-bound 6 --window 1h --site-quota 1GB"
        rig.exchange("c", 2, SHARDS // 2, ITEMS, *flags.split())
        self.rig, self.tokens, self.generation, self.revisions = rig, {}, 1, itertools.count(1)
        for site in CAPS:
            kind, out = "hospital" if site == "h" else "clinic", rig.folder / f"{site}.json"
            rig.command("site", "add", site, "--exchange", "c", "--kind", kind, "--region", "r", "--out", out)
            self.tokens[site] = json.loads(out.read_text())["token"]
        self.record = {"sends": [], "reads": [], "clocks": [], "acts": [], "versions": [], "bases": []}

    @contextmanager
    def running(self):
        done = threading.Event()

        def repeat(job):
            while not done.wait(0.01):
                job()

        with ThreadPoolExecutor(7) as pool:
            jobs = [pool.submit(repeat, job) for job in [self.send] * 4 + [self.read] * 3]
            try:
                yield
            finally:
                done.set()
            for job in jobs:
                job.result()
        for upload in {send["revision"]: send for send in self.record["sends"]}.values():
            if upload["answer"] not in ("receipt", "stale", "superseded", "wrong_shape", "unknown_shard"):
                self.offer(upload)
        self.record["versions"] = [version for shard in range(SHARDS) for version in self.versions(shard)]

    def offer(self, upload):
        began, form = time.time(), {"Content-Type": "application/vnd.logitx.uploads"}
        node, token = random.choice(self.rig.nodes), self.tokens[upload["site"]]
        line = self.rig.request(node, "POST", f"{C}/uploads", frame(upload), token, form)[1]
        answer = "receipt" if "receipt" in line else line.get("refusal", line).get("reason")
        told = {"began": began, "ended": time.time(), "answer": answer, "receipt": line.get("receipt")}
        self.record["sends"].append(upload | told)

    def send(self):
        if self.record["sends"] and random.random() < 0.25:
            self.offer(random.choice(self.record["sends"]))
        upload = {"site": random.choice(list(CAPS)), "shard": int(SHARDS * random.random() ** 2)}
        upload |= {"revision": next(self.revisions), "classes": random.choice([2, 2, 3])}
        self.offer(upload | {"generation": max(1, self.generation - random.randrange(9))})

    def read(self):
        for kind, path in (("reads", f"shards/{random.randrange(SHARDS)}?list=true"), ("clocks", "generation")):
            began = time.time()
            status, body = self.rig.get(random.choice(self.rig.nodes), f"{C}/{path}")
            if status == 200:
                self.record[kind].append(body | {"began": began, "ended": time.time()})
                if kind == "clocks":
                    self.generation = body["generation"]

    def versions(self, shard):
        first = (self.rig.ask(f"{C}/generation")["history"] << 22) + 1
        numbers = range(first, self.rig.ask(f"{C}/shards/{shard}").get("number", 0) + 1)
        return [self.rig.ask(f"{C}/shards/{shard}/versions/{number}?labels=exact") for number in numbers]

    def act(self, what, value, *words):
        began = time.time()
        if self.rig.command(*words, "--timeout", "90s", check=what != "finalized").returncode:
            self.rig.await_health()  # finalizing needs every node
            self.rig.command(*words)
        self.record["acts"].append({"what": what, "value": value, "began": began, "ended": time.time()})

    def change(self, what, value, *flags):
        self.act(what, value, "exchange", "set", "c", *flags)

    def mute(self, site, c, *undo):
        self.act(f"mute {site} {c}", not undo, "site", "mute", site, "--exchange", "c", "--class", f"c{c}", *undo)


def possible(record, what, during):
    """Gives the values that a setting may have had at some instant of a request."""
    values = {{"bound": 6, "classes": 2, "shards": SHARDS // 2}.get(what, 0)}
    for act in record["acts"]:
        if act["what"] == what and act["began"] < during["ended"]:
            values = {act["value"]} | (set() if act["ended"] < during["began"] else values)
    return values


def highest_before(answers, field):
    """Gives a function of a time: the highest value in any answer that had come by then."""
    answers = sorted(answers, key=lambda answer: answer["ended"])
    ends = np.array([answer["ended"] for answer in answers])
    highest = list(itertools.accumulate((answer[field] for answer in answers), max, initial=0))
    return lambda instant: highest[np.searchsorted(ends, instant)]


def meaning(version):
    return [version.get(field) for field in ("generation", "rule", "receipts", "labels")]


class Judge:
    """Holds one incarnation's record against the docs. `verdicts` has, by rule, None or the evidence of each test."""

    def __init__(self, record):
        self.record, self.verdicts, self.uploads = record, defaultdict(list), {}
        self.versions = {(v["shard"], v["number"]): v for v in record["bases"] + record["versions"]}
        for send in sorted(record["sends"], key=lambda send: send["ended"]):
            first = self.uploads.setdefault(send["revision"], send)
            if first["receipt"]:
                passing = send["answer"] in (None, "no_quorum", "catching_up", "unavailable", "overloaded")
                self.hold("D2 a retry gets the same receipt", passing or send["receipt"] == first["receipt"], send)
            else:  # it was accepted between its first sending and its first receipt
                self.uploads[send["revision"]] = send | {"began": min(first["began"], send["began"])}
        self.answers()
        for shard in range(SHARDS):
            self.shard(shard)

    def hold(self, rule, holds, evidence):
        self.verdicts[rule].append(None if holds else evidence)

    def answers(self):
        record = self.record
        oldest, generation = (highest_before(record["clocks"], field) for field in ("oldest_accepted", "generation"))
        for clock in record["clocks"]:
            now, least, began = clock["generation"], clock["oldest_accepted"], clock["began"]
            self.hold("E2 the clock never falls", now >= generation(began) and least >= oldest(began), clock)
            self.hold("E2 a lower bound applies at once", now - least <= max(possible(record, "bound", clock)), clock)
        for send in record["sends"]:
            if send["answer"] == "stale":
                later = next((clock for clock in record["clocks"] if clock["began"] > send["ended"]), None)
                self.hold(
                    "D9 a stale upload is stale", not later or send["generation"] < later["oldest_accepted"], send
                )
            if send["answer"] in ("stale", "superseded"):
                self.hold("A2 a refused upload stays out", not self.uploads[send["revision"]]["receipt"], send)
            needs = {"wrong_shape": ("classes", send["classes"]), "unknown_shard": ("shards", send["shard"] + 1)}
            if need := needs.get(send["answer"]):
                self.hold("E3 all nodes know what was appended", min(possible(record, need[0], send)) < need[1], send)
        for upload in self.uploads.values():
            if receipt := upload["receipt"]:
                lines = self.versions.get((upload["shard"], receipt["version"]), {}).get("receipts", [])
                listed = [line["id"] for line in lines if line["revision"] == upload["revision"]] == [receipt["id"]]
                whole = receipt["digest"] == hashlib.sha256(content(upload)).hexdigest()
                self.hold("B2 a receipt is in its version", listed and whole, upload)
                self.hold("B6 nothing stale is accepted", upload["generation"] >= oldest(upload["began"]), upload)

    def shard(self, shard):
        reads = [read for read in self.record["reads"] if read["shard"] == shard]
        told = [u for u in self.uploads.values() if u["receipt"] and u["shard"] == shard]
        seen = highest_before(reads + [u | {"number": u["receipt"]["version"]} for u in told], "number")
        for read in reads:
            self.hold("B4 no version falls", read["number"] >= seen(read["began"]), read)
            same = meaning(read) == meaning(self.versions.get((shard, read["number"]), {}))
            self.hold("D5 a number has one meaning", same, read)
        before = next((base for base in self.record["bases"] if base["shard"] == shard), {"receipts": []})
        for version in self.record["versions"]:
            if version["shard"] == shard:
                self.step(before, version)
                self.labels(version)
                before = version

    def step(self, before, version):
        old, new = ({line["site"]: line for line in v["receipts"]} for v in (before, version))
        fresh = [site for site, line in new.items() if line["id"] != old.get(site, {}).get("id")]
        age = {line["id"]: version["generation"] - line["generation"] for line in [*old.values(), *new.values()]}
        clocks, muted, where = self.record["clocks"], [], (version["shard"], version["number"])
        span = {
            "began": max((c["began"] for c in clocks if c["generation"] < version["generation"]), default=0),
            "ended": min((c["ended"] for c in clocks if c["generation"] > version["generation"]), default=np.inf),
        }
        bounds = possible(self.record, "bound", span)
        self.hold("D8 nothing listed is past the bound", all(age[n["id"]] <= max(bounds) for n in new.values()), where)
        for site in old.keys() - new.keys():
            later = min((c["oldest_accepted"] for c in clocks if c["generation"] > version["generation"]), default=1e9)
            self.hold("B7 a receipt leaves only for a cause", old[site]["generation"] < later, where)
        for site in new.keys() - set(fresh):
            pairs = itertools.zip_longest(old[site]["positives"], new[site]["positives"], fillvalue=0)
            muted += [(f"mute {site} {c}", now) for c, (was, now) in enumerate(pairs) if was != now]
        ordered = {(act["what"], 0) for act in self.record["acts"]}
        steps = len(fresh) + len(muted) + (not fresh and old.keys() != new.keys())
        self.hold("C4 a version is one upload, expiry or mute", steps == 1 and set(muted) <= ordered, where)
        if not fresh:
            same = (len(version["labels"]), version.get("rule")) == (len(before["labels"]), before.get("rule"))
            self.hold("E4 only an upload changes the classes and the rule", same, where)
        for site in fresh:
            self.joined(version, new[site], where)

    def joined(self, version, line, where):
        upload = self.uploads[line["revision"]]
        once = (upload["receipt"] or {}).get("version") == version["number"] == line["version"]
        self.hold("B3 an upload counts once", once, where)
        for what, value in (("classes", len(version["labels"])), ("level", version.get("rule", 0))):
            self.hold(f"E4 an upload's version has the {what} due", value in possible(self.record, what, upload), where)
        for c, positives in enumerate(line["positives"]):
            mutes = possible(self.record, f"mute {line['site']} {c}", upload)
            due = {0 if muted or c >= upload["classes"] else CAPS[line["site"]] for muted in mutes}
            self.hold("E5 a receipt abstains just if it is muted or lacks the class", positives in due, where)

    def labels(self, version):
        due = []
        for c in range(len(version["labels"])):
            total = weight = 0
            for line in version["receipts"]:
                values = np.frombuffer(random.Random(line["revision"]).randbytes(3 * ITEMS), np.int8).astype(int)
                total += line["positives"][c] * S[values.reshape(3, ITEMS)[c] + 128]
                weight += line["positives"][c]
            due.append(((2 * total + weight) // (2 * weight)).tolist() if weight else None)
        self.hold("D6 labels follow from the list", due == version["labels"], (version["shard"], version["number"]))

    def broken(self):
        for read in self.record["reads"]:
            heard = [(n["site"], c) for n in read["receipts"] for c, weight in enumerate(n["positives"]) if weight]
            allowed = all(0 in possible(self.record, f"mute {site} {c}", read) for site, c in heard)
            self.hold("E5 a mute applies at once", allowed, read)
        return {rule: [e for e in tests if e is not None] for rule, tests in sorted(self.verdicts.items())}


def last_receipt(record):
    return [send for send in record["sends"] if send["receipt"]][-1]


LATE = {"began": 9e9, "ended": 9e9}
FORGERIES = {
    "D2 a retry": lambda r: r["sends"].append(last_receipt(r) | LATE | {"answer": "stale", "receipt": None}),
    "B2 a receipt": lambda r: r["sends"].append(last_receipt(r) | {"revision": 10**9}),
    "B4 no version": lambda r: r["reads"].append(r["reads"][0] | LATE),
    "D5 a number": lambda r: r["reads"][0]["labels"].append(None),
    "D6 labels": lambda r: r["versions"][0]["labels"][0].reverse(),
    "E2 a lower bound": lambda r: r["clocks"][-1].update(generation=10**6),
    "E3 all nodes": lambda r: r["sends"].append(r["sends"][0] | LATE | {"answer": "unknown_shard", "receipt": None}),
    "E5 a mute": lambda r: r["acts"].append({"what": "mute b 0", "value": 1, "began": 0, "ended": 0}),
}


def judge(rig, record, when):
    (rig.folder / f"record-{when}.json").write_text(json.dumps(record))
    verdict = Judge(record)
    rig.counts.update(uploads=len(record["sends"]), versions=len(record["versions"]))
    for rule, wrong in verdict.broken().items():
        rig.expect(not wrong, f"{when}: {rule}", f"{len(wrong)} of {len(verdict.verdicts[rule])} {wrong[:2]}")


def beside(rig, fault, do, *arguments):
    """Strikes the leader's zone, or all nodes, while a command is under way or just after it."""
    nodes = list(rig.nodes) if fault == "blackout" else zone(rig, rig.leader())
    with ThreadPoolExecutor(1) as pool:
        command = pool.submit(do, *arguments)
        await_true(command.done, 5) if fault == "blackout" else time.sleep(random.random() / 12)
        if fault == "pause":
            for how, wait_s in ((signal.SIGSTOP, 2), (signal.SIGCONT, 0)):
                for node in nodes:
                    rig.processes[node].send_signal(how)
                time.sleep(wait_s)
        else:
            rig.stop(nodes)
            cut_power([rig.data(node).parent for node in nodes])
            for node in nodes:
                for file in Path(rig.unused_configs[node]["witness_dir"]).iterdir():
                    file.unlink()
                if fault == "wipe":
                    shutil.rmtree(rig.data(node))
            rig.start(nodes)
        command.result()
    rig.counts["faults"] += 1
    rig.await_health()
    time.sleep(1.5)


def upgrade(rig, recorder):
    def install(node, binary):
        rig.stop([node], signal.SIGTERM)
        rig.releases[node] = binary
        rig.start([node])
        rig.await_health()

    old, rig.binary = rig.binary, rig.newest
    for node in rig.nodes:
        install(node, rig.newest)
        if node < 2:
            beside(rig, ("power", "wipe")[node], time.sleep, 0)
    install(0, old)
    refused = rig.command("upgrade", "finalize", "--timeout", "3s", check=False).returncode
    rig.expect(refused, "E1 an upgrade is not finalized while a node has gone back")
    install(0, rig.newest)
    beside(rig, "power", recorder.act, "finalized", 1, "upgrade", "finalize")


def changes(rig):
    recorder, sites, torrent = Recorder(rig), crowd.Crowd(rig, 3), Torrent(rig, senders=3)
    pin(rig, np.random.default_rng(1), crowd.SHARDS, crowd.SHAPE[0])
    box, record = Box(rig, "agent").function(), recorder.record
    rig.releases = dict.fromkeys(rig.nodes, rig.binary)
    sites.start()
    agent = box.start("run")
    record["acts"].append({"what": "level", "value": 1, "began": 0, "ended": 0})  # the rule of every served level
    with recorder.running():
        time.sleep(3)
        if rig.binary != rig.newest:
            upgrade(rig, recorder)
        acts = [
            (recorder.mute, "h", 0),
            (recorder.change, "bound", 2, "--staleness-bound", 2),
            (recorder.change, "classes", 3, "--add-class", "c2"),
            (recorder.change, "shards", SHARDS, "--shards", SHARDS),
            (recorder.mute, "a", 2),
            (recorder.change, "bound", 7, "--staleness-bound", 7),
            (recorder.mute, "h", 0, "--undo"),
            (rig.command, "exchange", "set", "x", "--add-class", "c3"),
        ]
        for fault, act in zip(random.sample(["power", "wipe", "pause", "blackout"] * 2, 8), acts, strict=True):
            beside(rig, fault, *act)
        backed_up = time.time()
        beside(rig, "power", rig.command, "backup", rig.folder / "backup")
    judge(rig, record, "before")
    for rule, forge in FORGERIES.items():
        forge(forged := copy.deepcopy(record))
        caught = any(wrong and name.startswith(rule) for name, wrong in Judge(forged).broken().items())
        rig.expect(caught, f"the judge catches a forged record: {rule}")

    undone = [(backed_up, restore(rig, rig.folder / "again"))]
    kept = [rig.ask(f"{C}/shards/{v['shard']}/versions/{v['number']}") for v in record["versions"]]
    same = all(not now or now["receipts"] == was["receipts"] for now, was in zip(kept, record["versions"], strict=True))
    ids = {line["id"] for version in kept for line in version.get("receipts", [])}
    due = {send["receipt"]["id"] for send in record["sends"] if send["receipt"] and send["ended"] < backed_up}
    rig.expect(same and due <= ids, "OP10 a restore has every receipt and list from before the backup", len(due))
    bases = list({version["shard"]: version for version in kept if version}.values())
    whole = {(version["shard"], version["number"]): version for version in record["versions"]}
    record.update(sends=[], reads=[], clocks=[], bases=[whole[base["shard"], base["number"]] for base in bases])
    first = rig.ask(f"{C}/generation")["history"] << 22
    firsts = [rig.ask(f"{C}/shards/{shard}/versions/{first}?labels=exact") for shard in range(SHARDS)]
    repeated = all(meaning(firsts[base["shard"]]) == meaning(base) for base in record["bases"])
    rig.expect(
        repeated and all(firsts), "A26 a restore begins each shard with the backup's version, numbered anew", first
    )
    record["bases"] = firsts
    with recorder.running():
        beside(rig, "power", recorder.mute, "b", 1)
        beside(rig, "blackout", recorder.change, "bound", 3, "--staleness-bound", 3)
    judge(rig, record, "restored")
    sites.settle("Y2 Y6 in the end")
    rig.expect(agent.poll() is None, "K2 the agent does not end by itself")
    agent.terminate()
    agent.wait()
    rig.expect(
        box.run("run", "--once") == 0 and len(box.listed(crowd.SHARDS)) == crowd.SHARDS,
        "N1 every shard lists the agent",
    )
    torrent.finish(undone)
