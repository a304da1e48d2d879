"""A load of hand-made requests at every node, which remembers what each receipt's id and version's number has meant."""

import hashlib
import http.client
import itertools
import json
import random
import struct
import threading
import time
import zlib
from collections import Counter, defaultdict, namedtuple

import numpy as np

T, SHARDS, ITEMS, CLASSES = "/v1/exchanges/t", 4, 50, 3

Told = namedtuple("Told", "time id site shard revision digest")


def frame(shard, revision):
    body = bytes([11] * CLASSES) + bytes(value % 64 for value in random.randbytes(ITEMS * CLASSES))
    header = struct.pack("<BBHIQII", 1, 0, CLASSES, shard, revision, 1, len(body))
    return header + struct.pack("<I", zlib.crc32(header)) + body + struct.pack("<I", zlib.crc32(body))


def enrol_many(rig, exchange, names):
    table = rig.folder / f"{exchange}.csv"
    table.write_text("name,kind\n" + "".join(f"{name},clinic\n" for name in names))
    return rig.command("site", "import", table, "--exchange", exchange, "--out-dir", rig.folder / exchange, check=False)


class Torrent:
    """Sites of the exchange t. An upload that gets no receipt is not sent again."""

    def __init__(self, rig, count=16, senders=6):
        rig.exchange("t", CLASSES, SHARDS, ITEMS)
        self.rig = rig
        self.sites = [f"t{k}" for k in range(count)]
        enrol_many(rig, "t", self.sites).check_returncode()
        self.tokens = {s: json.loads((rig.folder / "t" / f"{s}.json").read_text())["token"] for s in self.sites}
        self.revisions = itertools.count(1)
        self.told = []
        self.reads = []
        self.meanings = defaultdict(set)
        self.done = threading.Event()
        self.threads = [threading.Thread(target=job, daemon=True) for job in [self.send] * senders + [self.read] * 2]
        for thread in self.threads:
            thread.start()
        rig.cleanup.callback(self.done.set)

    def choose(self):
        return random.choice(list(self.rig.processes) or [0])

    def send(self):
        while not self.done.wait(0.02):
            connection = self.rig.connect(self.choose())
            try:
                for _ in range(20):
                    if self.done.wait(0.01) or not self.upload(connection, random.choice(self.sites)):
                        break
            except (OSError, http.client.HTTPException):
                pass
            connection.close()

    def upload(self, connection, site):
        revision = next(self.revisions)
        headers = {"Authorization": "Bearer " + self.tokens[site], "Content-Type": "application/vnd.logitx.uploads"}
        connection.request("POST", f"{T}/uploads", b"".join(frame(s, revision) for s in range(SHARDS)), headers)
        lines = [line for line in map(json.loads, connection.getresponse().read().splitlines()) if "receipt" in line]
        for line in lines:
            receipt = line["receipt"]
            self.told.append(Told(time.time(), receipt["id"], site, line["shard"], revision, receipt["digest"]))
            self.meanings[receipt["id"]].add(revision)
        return lines

    def read(self):
        while not self.done.wait(0.02):
            began, shard = time.time(), random.randrange(SHARDS)
            status, body = self.rig.get(self.choose(), f"{T}/shards/{shard}?list=true")
            if status == 200:
                self.reads.append((began, time.time(), shard, body["number"]))
                self.note(shard, body)

    def note(self, shard, version):
        for part in ("receipts", "labels"):
            if version.get(part) is not None:
                self.meanings[shard, version["number"], part].add(hashlib.sha256(repr(version[part]).encode()).digest())
        for line in version.get("receipts") or []:
            self.meanings[line["id"]].add(line["revision"])

    def expect_receipts(self, when, limit_s=30):
        wanted = len(self.told) + 200
        self.rig.expect_within(limit_s, f"sites get receipts {when}", lambda: len(self.told) >= wanted)

    def longest_gap(self, since):
        return np.diff([since, *sorted(told.time for told in self.told if told.time > since), time.time()]).max()

    def fate(self, told):
        path = f"{T}/receipts/{told.id}"
        status, body = self.rig.get(self.choose(), path)
        if status not in (200, 404, 410) and (body := self.rig.ask(path)):
            status = 200
        if status != 200:
            found = self.rig.get(self.choose(), f"{T}/revisions/{told.revision}/receipts", self.tokens[told.site])[1]
            return "renumbered" if told.digest in repr(found) else "gone"
        self.meanings[told.id].add(body["revision"])
        return body["fate"] if body["digest"] == told.digest else "another upload"

    def finish(self, undone=(), allowed=("live", "replaced")):
        """Each span of `undone` begins where receipts may have been given up, and ends with the next incarnation."""
        self.done.set()
        for thread in self.threads:
            thread.join()
        told, expect = sorted(self.told), self.rig.expect
        self.rig.counts["receipts"] += len(told)
        sample = set(random.sample(told, min(300, len(told))))
        for instant in itertools.chain(*undone):
            at = sum(t.time < instant for t in told)
            sample |= set(told[max(0, at - 100) : at + 100])
        kept, doubtful = Counter(), Counter()
        for t in sample:
            (doubtful if any(begin <= t.time <= end for begin, end in undone) else kept)[self.fate(t)] += 1
        expect(kept and set(kept) <= set(allowed), "B2 F8 receipts last", dict(kept))
        if undone:
            expect("another upload" not in doubtful, "A26 a receipt that is given up names no other", dict(doubtful))
        for shard, number in {(t.shard, int(t.id.split(":")[2])) for t in sample}:
            status, body = self.rig.get(self.choose(), f"{T}/shards/{shard}/versions/{number}")
            if status == 200:
                self.note(shard, body)
        twice = [key for key, meanings in self.meanings.items() if len(meanings) > 1]
        expect(not twice, "D5 A26 no id or number has two meanings", twice[:5] or len(self.meanings))
        fallen = self.fallen([end for _, end in undone])
        expect(not fallen, "B4 no version falls within a history", fallen[:5] or len(self.reads))
        verify = self.rig.command("verify", check=False)
        expect(verify.returncode == 0, "D6 every shard passes verify", verify.stderr.strip())

    def fallen(self, new_histories):
        fallen, highest, begun = [], Counter(), {}
        events = [(instant, "history", ()) for instant in new_histories]
        events += [event for read in self.reads for event in ((read[0], "begin", read), (read[1], "end", read))]
        for _, what, read in sorted(events):
            if what == "history":
                highest, begun = Counter(), {}
            elif what == "begin":
                begun[read] = highest[read[2]]
            elif read in begun:
                fallen += [read] * (read[3] < begun[read])
                highest[read[2]] = max(highest[read[2]], read[3])
        return fallen
