"""Times a full pass through the public calls, for several releases in turn, beside as many synced writes.

`python -m lab.submit_rate PYTHON...` takes the interpreter of each release. Put TMPDIR on the disk to be measured.
"""

from __future__ import annotations

import argparse
import itertools
import os
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

import logitx
from lab.cluster import Cluster

_DIFFERENT_SHARDS = 50
_CASES = ("logits", "probabilities", "offline")


def time_syncs(path: Path, count: int, size: int) -> float:
    began = time.monotonic()
    with path.open("wb", buffering=0) as file:
        for _ in range(count):
            file.write(bytes(size))
            os.fsync(file.fileno())
    return time.monotonic() - began


def time_pass(file: str, call: str, case: str) -> str:
    """Runs in the release's own interpreter."""
    with logitx.Site(file) as site:
        if not hasattr(site, call):
            return "it has no such call"
        x = site.exchange
        arrays = np.random.default_rng().normal(-2, 2, (_DIFFERENT_SHARDS, x.items_per_shard, len(x.classes)))
        kind = "probabilities" if case == "probabilities" else "logits"
        arrays = (arrays if kind == "logits" else 1 / (1 + np.exp(-arrays))).astype(np.float32)
        shards = ((shard, arrays[shard % len(arrays)]) for shard in range(x.shards))
        model = site.new_model(1)
        began, processor_began = time.monotonic(), time.process_time()
        if call == "submit":
            for shard, array in shards:
                site.submit(model, shard, **{kind: array})
        else:
            getattr(site, call)(model, **{kind: shards})
        result = f"spooled in {time.monotonic() - began:.2f} s"
        if case == "offline":
            assert site.pending == x.shards
        else:
            assert [type(answer) for answer in site.flush(timeout_s=None)] == [logitx.Receipt] * x.shards
            result += f", answered in {time.monotonic() - began:.2f} s"
        return f"{result}, processor {time.process_time() - processor_began:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pythons", nargs="*", default=[sys.executable])
    parser.add_argument("--shards", type=int, default=4000)
    parser.add_argument("--items", type=int, default=500)
    parser.add_argument("--classes", type=int, default=14)
    parser.add_argument("--calls", nargs="+", default=["submit", "submit_many"])
    parser.add_argument("--cases", nargs="+", choices=_CASES, default=_CASES)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    for case in args.cases:
        with tempfile.TemporaryDirectory() as tmp, closing(Cluster(Path(tmp, "cluster"), 1)) as cluster:
            exchange = cluster.exchange(shards=args.shards, items=args.items, classes=args.classes)
            runs = list(itertools.product(range(args.rounds), args.pythons, args.calls))
            files = [cluster.enrol(exchange, Path(tmp, f"site-{number}.json")) for number in range(len(runs))]
            if case == "offline":
                cluster.close()
            syncs_s = time_syncs(Path(tmp, "syncs"), args.shards, args.items * args.classes)
            print(f"{args.shards} synced writes: {syncs_s:.2f} s", flush=True)
            for (_, python, call), file in zip(runs, files, strict=True):
                code = "import sys, lab.submit_rate as rate; print(rate.time_pass(*sys.argv[1:]))"
                result = subprocess.check_output([python, "-c", code, file, call, case], text=True)
                print(f"{case}, {call}, {python}: {result}", end="", flush=True)


if __name__ == "__main__":
    main()
