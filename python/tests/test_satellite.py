"""A clinic behind 256 kbit/s and 600 ms, with outages, killed at random moments while the leader is also killed."""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from steps import assert_holds, drain

import logitx
from lab.cluster import Cluster, Link

SHARDS, MODELS = 20, 3
LEAST_FAULTS = 3


def test_every_upload_is_counted_exactly_once(tmp_path: Path) -> None:
    seed = int(os.environ.get("LOGITX_SEED") or random.randrange(1 << 32))
    print(f"LOGITX_SEED={seed}")
    faults, lines, done = Counter[str](), list[dict[str, Any]](), threading.Event()

    def kill_leaders(cluster: Cluster, rng: random.Random) -> None:
        while not done.wait(rng.uniform(1, 5)):
            leader = cluster.healthy_leader()
            cluster.kill(leader)
            faults["leader"] += 1
            time.sleep(rng.uniform(0.5, 2))
            cluster.restart(leader)

    def cut(link: Link, rng: random.Random) -> None:
        while not done.wait(rng.uniform(3, 9)):
            link.do(rng.choice(["down", "silent"]))
            faults["outage"] += 1
            time.sleep(rng.uniform(0.2, 1.5))
            link.do("up")

    def run_clinic(file: Path, models: int, lifetime_s: float) -> bool:
        command = [sys.executable, "-m", "lab.clinic", str(file), str(models)]
        clinic = subprocess.Popen(command, cwd=Path(__file__).parents[1], stdout=subprocess.PIPE)
        try:
            output = clinic.communicate(timeout=lifetime_s)[0]
        except subprocess.TimeoutExpired:
            clinic.kill()
            output = clinic.communicate()[0]
            faults["clinic"] += 1
        assert clinic.returncode in (0, -signal.SIGKILL)
        lines.extend(map(json.loads, output.splitlines()))
        return clinic.returncode == 0

    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        exchange = cluster.exchange(shards=SHARDS, items=500, classes=14)
        file = cluster.enrol(exchange, tmp_path / "clinic.json")
        rng, models, deadline = random.Random(seed), MODELS, time.monotonic() + 480
        with closing(Link(file, kbit=256, rtt="600ms", jitter="50ms", loss=0.005)) as link:
            with ThreadPoolExecutor() as pool:
                troubles = [
                    pool.submit(kill_leaders, cluster, random.Random(seed + 1)),
                    pool.submit(cut, link, random.Random(seed + 2)),
                ]
                try:
                    # The faults go on to the end, and the work goes on until there have been enough of each.
                    while True:
                        assert time.monotonic() < deadline, "the clinic made too little progress"
                        if run_clinic(file, models, rng.uniform(0.2, 9)):
                            if min(faults[kind] for kind in ("leader", "outage", "clinic")) >= LEAST_FAULTS:
                                break
                            models += 1
                finally:
                    done.set()
                for trouble in troubles:
                    trouble.result()
            with logitx.Site(file) as site:
                lines.extend({"answered": [a.revision // 1_000_000, a.shard], **vars(a)} for a in drain(site))
                receipts = site.receipts()
        print(f"{dict(faults)}; {len(receipts)} receipts for {models} models")

        spooled = Counter(tuple(line["spooled"]) for line in lines if "spooled" in line)
        answered = Counter(tuple(line["answered"]) for line in lines if "answered" in line)
        assert set(spooled.values()) == {1}, "the spool forgot an upload that it had confirmed"
        assert set(answered.values()) == {1}, "an answer was returned twice"
        assert {line["id"] for line in lines if "id" in line} <= {r.id for r in receipts}
        assert {line["reason"] for line in lines if "reason" in line} <= {"superseded"}

        with logitx.Reader(cluster.enrol(exchange, tmp_path / "auditor.json", "reader")) as auditor:
            for shard in range(SHARDS):
                # Every version there has ever been is one of the site's receipts, each of another model.
                own = [r for r in receipts if r.shard == shard]
                assert_holds(auditor, shard, seed=models, number=len(own))
                assert len({r.revision // 1_000_000 for r in own}) == len(own)
                for number, receipt in enumerate(own, 1):
                    listed = auditor.version(shard, number).receipts
                    assert [(r.id, r.revision) for r in listed] == [(receipt.id, receipt.revision)]
