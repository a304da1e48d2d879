"""Python sites that run as processes and write down what they are told, and readers that watch every node."""

import json
import random
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import logitx
import numpy as np

from rig import NODES

X, SHARDS, SHAPE = "/v1/exchanges/x", 12, (200, 3)


def values(site, serial, shard):
    return np.random.default_rng([site, serial, shard]).integers(-40, 40, size=SHAPE) / 8


def play_site(credentials, number, once):
    with Path(credentials + ".said").open("a", buffering=1) as said, logitx.Site(credentials) as site:

        def say(*what):
            said.write(json.dumps(what) + "\n")

        def flush(timeout_s):
            for answer in site.flush(timeout_s=timeout_s):
                what = answer.id if isinstance(answer, logitx.Receipt) else answer.reason
                say("answer", answer.shard, answer.revision, what, answer.replaces)

        while not once:
            model, serial = site.new_model(generation=1), time.time_ns()
            for shard in random.sample(range(SHARDS), random.choice([1, 1, 3])):
                say("begun", shard, serial)
                site.submit(model, shard, logits=values(number, serial, shard))
                say("spooled", shard, serial)
            flush(random.choice([0, 0.2, 2]))
            time.sleep(random.random() / 2)
        site.generation()
        flush(60)
        time.sleep(2)
        flush(60)
        sys.exit(site.pending > 0)


class Crowd:
    """Sites of the exchange x, which upload until they are killed."""

    def __init__(self, rig, count=6):
        rig.exchange("x", SHAPE[1], SHARDS, SHAPE[0])
        self.rig = rig
        self.files = [rig.enrol(f"s{k}", "x", "hospital") for k in range(count)]
        for file in self.files:
            Path(f"{file}.said").touch()  # it may be read before the site's process has started
        self.log = rig.cleanup.enter_context((rig.folder / "sites.log").open("a"))
        self.processes = []
        rig.cleanup.callback(self.stop)

    def launch(self, k, *once):
        return subprocess.Popen([sys.executable, __file__, self.files[k], str(k), *once], stderr=self.log)

    def start(self):
        self.processes = [self.launch(k) for k in range(len(self.files))]

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def restart(self, k):
        if self.processes[k].poll() is not None:
            self.rig.expect(False, "a site's program does not end by itself")
        self.processes[k].kill()
        self.processes[k].wait()
        self.processes[k] = self.launch(k)
        self.rig.counts["sites killed"] += 1

    def said(self, k):
        return [json.loads(line) for line in Path(f"{self.files[k]}.said").read_text().splitlines()]

    def receipts(self):
        """Gives the revisions that sites have been told of, by the receipt's id."""
        told = defaultdict(set)
        for k in range(len(self.files)):
            for line in self.said(k):
                if line[0] == "answer" and ":" in line[3]:
                    told[line[3]].add(line[2])
        return told

    def counts_last(self, k, said, shard):
        last = max([0] + [line[2] for line in said if line[:2] == ["spooled", shard]])
        allowed = [line[2] for line in said if line[:2] == ["begun", shard] and line[2] >= last]
        receipts = self.rig.ask(f"{X}/shards/{shard}?list=true").get("receipts", [])
        listed = [receipt["id"] for receipt in receipts if receipt["site"] == f"s{k}"]
        content = self.rig.ask(f"{X}/receipts/{listed[0]}/content")[4:] if listed else b""
        classes, extra = divmod(len(content), 1 + SHAPE[0])
        fits = not extra and SHAPE[1] <= classes <= len(self.rig.ask(X)["classes"])
        if fits and not any(content[SHAPE[1] : classes]):  # it must abstain from any class that was appended
            content = content[classes:][: SHAPE[0] * SHAPE[1]]
        return not last or content in [(values(k, serial, shard).T * 8).astype(np.int8).tobytes() for serial in allowed]

    def settle(self, when):
        """Ends the sites, lets each finish its spool, and holds what they were told against the cluster."""
        self.stop()
        expect = self.rig.expect
        ended = [process.wait() for process in [self.launch(k, "once") for k in range(len(self.files))]]
        expect(not any(ended), f"{when}: nothing stays pending", ended)
        wrong, twice = [], []
        for k in range(len(self.files)):
            said = self.said(k)
            answers = Counter(tuple(line) for line in said if line[0] == "answer")
            twice += [answer for answer, count in answers.items() if count > 1]
            wrong += [(k, shard) for shard in range(SHARDS) if not self.counts_last(k, said, shard)]
        told = self.receipts()
        expect(not twice, f"{when}: flush returns no answer twice", twice[:3] or "")
        expect(all(len(revisions) == 1 for revisions in told.values()), f"{when}: no id is given twice", len(told))
        expect(not wrong, f"{when}: each site's last upload of each shard is the one that counts", wrong or "")


class Watch:
    """Reads the first shard at every node, all the time."""

    def __init__(self, rig):
        self.rig = rig
        self.reads = []
        self.done = threading.Event()
        self.threads = [threading.Thread(target=self.run, args=(node,), daemon=True) for node in NODES]
        for thread in self.threads:
            thread.start()

    def run(self, node):
        while not self.done.wait(0.02):
            began = time.time()
            status, body = self.rig.get(node, f"{X}/shards/0?list=true")
            if status == 200:
                meaning = json.dumps([body["receipts"], body["labels"]])
                self.reads.append((began, time.time(), node, body["number"], meaning))

    def finish(self):
        self.done.set()
        for thread in self.threads:
            thread.join()
        meanings, fallen = defaultdict(set), []
        for began, _, node, number, meaning in self.reads:
            meanings[number].add(meaning)
            if any(end < began and seen > number for _, end, _, seen, _ in self.reads):
                fallen.append((round(began, 2), f"node{node + 1}", number))
        self.rig.expect({len(m) for m in meanings.values()} == {1}, "a version number has one meaning", len(meanings))
        return fallen


if __name__ == "__main__":
    play_site(sys.argv[1], int(sys.argv[2]), len(sys.argv) > 3)
