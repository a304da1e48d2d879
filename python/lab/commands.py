"""Times the operator's commands against three nodes, in $TMPDIR. LOGITX_BIN names another release's program."""

import argparse
import resource
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

import logitx
from lab.cluster import Cluster
from lab.files import write_images


def timed(cluster: Cluster, what: str, *args: object, made: Path | None = None) -> None:
    def processor_s() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    began, before_s = time.monotonic(), processor_s()
    cluster.run(*what.split(), *args)
    line = f"{what}: {time.monotonic() - began:.3f} s, processor {processor_s() - before_s:.3f} s"
    if made:
        line += f", {sum(file.stat().st_size for file in (made, *made.rglob('*')) if file.is_file()) / 1e6:.1f} MB"
    print(line, flush=True)


def manifest(cluster: Cluster, root: Path, args: argparse.Namespace) -> None:
    write_images(root / "items", args.images, args.side, args.suffix)
    timed(cluster, "manifest build", root / "items", "--items-per-shard", args.items, made=root / "items")
    exchange = cluster.exchange(shards=args.images // args.items, items=args.items)
    timed(cluster, "manifest pin", root / "items", "--exchange", exchange)
    timed(cluster, "manifest pack", root / "items", "--out", root / "www", made=root / "www")


def copies(cluster: Cluster, root: Path, args: argparse.Namespace) -> None:
    exchange = cluster.exchange(shards=args.shards, items=args.items, classes=args.classes)
    rng = np.random.default_rng()
    for number in range(args.sites):
        with logitx.Site(cluster.enrol(exchange, root / f"site{number}.json", "site", "--kind", "hospital")) as site:
            model = site.new_model(site.generation())
            for shard in range(args.shards):
                site.submit(model, shard, logits=rng.normal(-3, 2, (args.items, args.classes)))
            assert len(site.flush(timeout_s=None)) == args.shards
    timed(cluster, "export", root / "labels", "--exchange", exchange, made=root / "labels")
    timed(cluster, "export --uploads", root / "uploads", "--exchange", exchange, made=root / "uploads")
    timed(cluster, "verify", root / "uploads")
    backup, restored = root / "backup", root / "restored"
    timed(cluster, "backup", backup, made=backup)
    places = "--authority", cluster.directory / "authority.json", "--dir", restored, "--data-dir", "{name}"
    timed(cluster, "restore", "--backup", backup, *places, "127.0.0.1")
    timed(cluster, "create --backup", backup, "--config", restored / "node1.json")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["manifest", "copies"])
    parser.add_argument("--shards", type=int, default=4000)
    parser.add_argument("--items", type=int, default=500)
    parser.add_argument("--classes", type=int, default=14)
    parser.add_argument("--sites", type=int, default=5)
    parser.add_argument("--images", type=int, default=5000)
    parser.add_argument("--side", type=int, default=1024)
    parser.add_argument("--suffix", default="jpg")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as tmp, closing(Cluster(Path(tmp) / "cluster", 3)) as cluster:
        (manifest if args.what == "manifest" else copies)(cluster, Path(tmp), args)


if __name__ == "__main__":
    main()
