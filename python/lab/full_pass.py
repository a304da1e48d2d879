"""Times a full pass of real predictions against three nodes, and counts the bytes on the wire."""

import argparse
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

import logitx
from lab.cluster import Cluster, Link

ITEMS = 500


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("predictions", help="an .npz whose `logits` is models x items x classes; its shards repeat")
    parser.add_argument("--shards", type=int, default=4000)
    parser.add_argument("--step", type=float, default=logitx.FINE)
    parser.add_argument("--kbit", type=float, default=256, help="0 for no limit")
    parser.add_argument("--rtt", default="600ms")
    parser.add_argument("--loss", type=float, default=0)
    args = parser.parse_args()
    logits = np.load(args.predictions)["logits"]
    classes = logits.shape[2]
    real = logits[:, : logits.shape[1] // ITEMS * ITEMS].reshape(-1, ITEMS, classes)
    real = real[np.random.default_rng(1).permutation(len(real))]
    values = args.shards * ITEMS * classes

    with tempfile.TemporaryDirectory() as tmp, closing(Cluster(Path(tmp) / "cluster", 3)) as cluster:
        exchange = cluster.exchange(shards=args.shards, items=ITEMS, classes=classes)
        file = cluster.enrol(exchange, Path(tmp) / "clinic.json")
        link = Link(file, kbit=args.kbit, rtt=args.rtt, loss=args.loss)
        with closing(link), logitx.Site(file, step=args.step) as site:
            began = time.monotonic()
            model = site.new_model(site.generation())
            for shard in range(args.shards):
                site.submit(model, shard, logits=real[shard % len(real)])
            print(f"spooled {args.shards} shards in {time.monotonic() - began:.1f} s")
            answers = site.flush(timeout_s=None)
            took_s, (sent, received) = time.monotonic() - began, link.bytes()
            assert [type(answer) for answer in answers] == [logitx.Receipt] * args.shards
            print(f"uploads: {took_s:.1f} s, {sent} bytes up ({8 * sent / values:.2f} bits a value), {received} down")
            if args.kbit:
                print(
                    f"those bytes alone: {sent / args.kbit / 125:.1f} s; float32: {4 * values / args.kbit / 125:.1f} s"
                )

            began = time.monotonic()
            site.refresh()
            took_s, received = time.monotonic() - began, link.bytes()[1] - received
            print(f"labels: {took_s:.1f} s, {received} bytes down ({8 * received / values:.2f} bits a value)")


if __name__ == "__main__":
    main()
