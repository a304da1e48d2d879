"""Loads a running cluster with the Python client until SIGTERM, and checks its answers. See ../README.md."""

import argparse
import dataclasses
import json
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import logitx
import numpy as np

SITES = 4
SHARDS = 6
ITEMS = 200
CLASSES = ["a", "b", "c"]
PATIENCE_S = 300  # outlasts any outage, so that every upload must get its receipt


@dataclasses.dataclass
class Pass:
    """One model of a site, which was submitted for every shard."""

    site: str
    began: float
    ended: float
    answers: list


@dataclasses.dataclass
class Read:
    began: float
    ended: float
    shard: int
    number: int
    ids: list


def set_up(binary, credentials, folder):
    """Creates an exchange in which nothing expires, and gives the credentials of its sites and its reader."""

    def command(*words):
        subprocess.run([binary, *map(str, words), "--credentials", credentials], check=True, capture_output=True)

    folder.mkdir(parents=True)
    name = f"python-{int(time.time())}"
    command("exchange", "create", name, "--classes", ",".join(CLASSES), "--shards", SHARDS, "--items-per-shard", ITEMS)
    command("exchange", "set", name, "--site-quota", "5GB")
    sites = [folder / f"site-{n}.json" for n in range(SITES)]
    for site in sites:
        command("site", "add", site.stem, "--exchange", name, "--out", site)
    reader = folder / "reader.json"
    command("reader", "add", "reader", "--exchange", name, "--out", reader)
    return sites, reader


def play_site(credentials, done):
    random = np.random.default_rng()
    passes = []
    with logitx.Site(credentials) as site:
        generation = site.generation()
        while not done.wait(0.4):
            model = site.new_model(generation=generation)
            began = time.time()
            for shard in range(SHARDS):
                site.submit(model, shard, logits=random.normal(size=(ITEMS, len(CLASSES))))
            answers = site.flush(timeout_s=PATIENCE_S)
            passes.append(Pass(credentials.stem, began, time.time(), answers))
    return passes


def play_reader(credentials, done):
    reads = []
    with logitx.Reader(credentials) as reader:
        while not done.wait(0.05):
            shard = len(reads) % SHARDS
            began = time.time()
            try:
                version = reader.version(shard)
            except (logitx.UnreachableError, logitx.RefusedError):
                continue
            reads.append(Read(began, time.time(), shard, version.number, sorted(line.id for line in version.receipts)))
    return reads


def judge(passes, reads, reader):
    """Yields each check as a promise, and whether it held."""
    issued = {shard: [] for shard in range(SHARDS)}
    for one in passes:
        receipts = [answer for answer in one.answers if isinstance(answer, logitx.Receipt) and not answer.replaces]
        shards = sorted(receipt.shard for receipt in receipts)
        yield "each upload gets one answer, a receipt", shards == list(range(SHARDS)) and len(one.answers) == SHARDS
        for receipt in receipts:
            issued[receipt.shard].append((receipt, one))
    for shard, receipts in issued.items():
        receipts.sort(key=lambda pair: pair[0].version)
        numbers = [receipt.version for receipt, _ in receipts]
        yield "each version was made by one receipt", numbers == list(range(1, reader.version(shard).number + 1))
        live, lists, ends = {}, {}, {}
        for receipt, one in receipts:
            if one.site in live:
                ends[live[one.site]] = receipt.version
            live[one.site] = receipt.id
            lists[receipt.version] = sorted(live.values())
        for receipt, _ in receipts:
            fate = reader.fate(receipt)
            expected = ("replaced", ends[receipt.id]) if receipt.id in ends else ("live", None)
            yield "a receipt lasts until its site's next", (fate.fate, fate.end_version or None) == expected
        last = 0
        for read in (read for read in reads if read.shard == shard):
            known = max((receipt.version for receipt, one in receipts if one.ended < read.began), default=0)
            yield "versions only increase, in real time", read.number >= max(last, known)
            yield "a version lists exactly its receipts", read.ids == lists.get(read.number)
            last = read.number


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logitx", default="bin/logitx", help="the binary, for the operator's commands")
    parser.add_argument("--credentials", default="admin.json", help="the administrator's file")
    parser.add_argument("--dir", required=True, type=Path, help="a new directory for spools and the record")
    arguments = parser.parse_args()
    done = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: done.set())
    sites, reader_file = set_up(arguments.logitx, arguments.credentials, arguments.dir)
    with ThreadPoolExecutor(SITES + 1) as pool:
        reading = pool.submit(play_reader, reader_file, done)
        sending = [pool.submit(play_site, site, done) for site in sites]
        passes = [one for future in sending for one in future.result()]
        reads = reading.result()
    record = json.dumps({"passes": passes, "reads": reads}, default=dataclasses.asdict)
    (arguments.dir / "record.json").write_text(record)
    with logitx.Reader(reader_file) as reader:
        tally = Counter(judge(passes, reads, reader))
    for promise in sorted({promise for promise, _ in tally}):
        print(f"{tally[promise, True]:7} held {tally[promise, False]:5} broken  {promise}")
    return any(not held for _, held in tally)


if __name__ == "__main__":
    sys.exit(main())
