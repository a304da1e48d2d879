"""Times `logitx verify` of an export without uploads, with each release's program in turn."""

import argparse
import os
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

import logitx
from lab.cluster import BINARY, Cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", default=[BINARY])
    parser.add_argument("--shards", type=int, default=4000)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    rng = np.random.default_rng()
    with tempfile.TemporaryDirectory() as tmp, closing(Cluster(Path(tmp, "cluster"), 3)) as cluster:
        exchange = cluster.exchange(shards=args.shards, items=500, classes=14)
        for number in range(args.sites):
            with logitx.Site(cluster.enrol(exchange, Path(tmp, f"site-{number}.json"))) as site:
                logits = ((shard, rng.normal(-2, 2, (500, 14))) for shard in range(args.shards))
                site.submit_many(site.new_model(site.generation()), logits=logits)
                site.flush(timeout_s=None)
        cluster.run("export", "--exchange", exchange, Path(tmp, "export"))
        env = {**os.environ, "LOGITX_CREDENTIALS": str(cluster.admin)}
        for program in args.programs * args.rounds:
            began = time.monotonic()
            said = subprocess.check_output([program, "verify", Path(tmp, "export")], env=env, text=True)
            print(f"{program}: {time.monotonic() - began:.1f} s. {said.strip()}", flush=True)


if __name__ == "__main__":
    main()
