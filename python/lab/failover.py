"""Python sites and the generator's through one failover: `python -m lab.failover [--fault kill|pause]`.

Twenty sites of each kind submit on time to one cluster, whatever has become of their earlier uploads, and the leader is
away for the middle third. The figures are the times from when an upload was due to its receipt.
"""

from __future__ import annotations

import argparse
import json
import random
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import logitx
from lab.clinic import predictions
from lab.cluster import BINARY, Cluster, Link

SHARDS, ITEMS, CLASSES = 1000, 500, 14
DURATION_S, START_S = 18, 5


@dataclass(frozen=True)
class Group:
    name: str
    count: int
    rate: float
    kbit: int = 0
    rtt: str = ""

    def table(self) -> str:
        link = f'link = {{ kbit = {self.kbit}, rtt = "{self.rtt}" }}' if self.kbit else ""
        return f'[[sites]]\nname = "{self.name}"\ncount = {self.count}\nrate = {self.rate}\npick = "uniform"\n{link}\n'


GROUPS = [Group("fast", 10, 10.0), Group("broadband", 5, 5.0, 10_000, "40ms"), Group("satellite", 5, 1.0, 256, "600ms")]


def play(file: Path, rate: float, start: float) -> list[float]:
    """One site, in a process of its own. Returns each upload's wait."""
    due = start + random.random() / rate + np.arange(int(DURATION_S * rate)) / rate
    waits: list[float] = []

    def take_answers(until: float) -> None:
        for answer in site.flush(timeout_s=max(min(until - time.time(), 0.1), 0)):
            assert isinstance(answer, logitx.Receipt)
            waits.append(time.time() - due[answer.shard])

    with logitx.Site(file) as site:
        model = site.new_model(1)
        site.submit(model, SHARDS - 1, logits=predictions(site.exchange, 1, 0))  # so that it is connected
        site.flush(timeout_s=60)
        for shard, at in enumerate(due):
            while len(waits) < shard and time.time() < at:
                take_answers(at)
            time.sleep(max(at - time.time(), 0))
            site.submit(model, shard, logits=predictions(site.exchange, 1, shard))
        while len(waits) < len(due):
            take_answers(time.time() + 1)
    return waits


def start_generator(cluster: Cluster, workload: Path) -> subprocess.Popen[str]:
    head = f'name = "failover"\nseed = 1\nduration = "{DURATION_S}s"\ndrain = "30s"\n[cluster]\nnodes = 3\n[exchange]\n'
    shape = f'shards = {SHARDS}\nitems_per_shard = {ITEMS}\nclasses = {CLASSES}\nvalues = "realistic"\n'
    workload.write_text(
        head + shape + 'generation = "30m"\nstaleness_bound = 16\n' + "".join(g.table() for g in GROUPS)
    )
    command = [BINARY, "bench", str(workload), "--cluster", str(cluster.admin), "--json"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def measure(directory: Path, fault: str) -> None:
    with ExitStack() as stack:
        cluster = stack.enter_context(closing(Cluster(directory / "cluster", 3)))
        exchange = cluster.exchange(shards=SHARDS, items=ITEMS, classes=CLASSES)
        sites = [(g, cluster.enrol(exchange, directory / f"{g.name}{n}.json")) for g in GROUPS for n in range(g.count)]
        for group, file in sites:
            if group.kbit:
                stack.enter_context(closing(Link(file, kbit=group.kbit, rtt=group.rtt)))
        processes = stack.enter_context(ProcessPoolExecutor(len(sites)))
        start = time.time() + START_S
        playing = [(group, processes.submit(play, file, group.rate, start)) for group, file in sites]
        leader = cluster.healthy_leader()
        time.sleep(max(start - 2 - time.time(), 0))
        generator = stack.enter_context(start_generator(cluster, directory / "workload.toml"))
        time.sleep(start + DURATION_S / 3 - time.time())
        cluster.kill(leader) if fault == "kill" else cluster.signal(leader, signal.SIGSTOP)
        time.sleep(DURATION_S / 3)
        cluster.restart(leader) if fault == "kill" else cluster.signal(leader, signal.SIGCONT)

        generated = json.loads(generator.communicate()[0])["groups"]
        for group in GROUPS:
            waits = np.concatenate([site.result() for of, site in playing if of is group])
            median, p99, longest = np.quantile(waits, [0.5, 0.99, 1])
            print(
                f"{group.name}: Python's median {median:.2f} s, p99 {p99:.2f} s, longest {longest:.2f} s; "
                f"the generator's p99 {generated[group.name]['p99_ms'] / 1000:.2f} s"
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["kill", "pause"], default="kill")
    with tempfile.TemporaryDirectory() as temporary:
        measure(Path(temporary), parser.parse_args().fault)
