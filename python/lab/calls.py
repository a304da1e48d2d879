"""Times what a program calls, against three nodes. Another release's Python and LOGITX_BIN time that release."""

import argparse
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np

import logitx
from lab.cluster import Cluster

_LOG_BYTES = 4 << 20


@contextmanager
def timed(what: str) -> Iterator[None]:
    began, cpu_began = time.monotonic(), time.process_time()
    yield
    print(f"{what}: {time.monotonic() - began:.3f} s, processor {time.process_time() - cpu_began:.3f} s", flush=True)


def sync_alone(file: Path, count: int, size_bytes: int) -> None:
    """The floor of `submit`, which returns only once its upload is on disk. Overwriting is the quickest way there."""
    with file.open("wb", buffering=0) as log:
        log.write(bytes(_LOG_BYTES + size_bytes))
        os.fsync(log.fileno())
        with timed("syncs alone"):
            for number in range(count):
                os.pwrite(log.fileno(), b"x" * size_bytes, number * size_bytes % _LOG_BYTES)
                os.fdatasync(log.fileno())


def upload(credentials: Path, spool: Path) -> None:
    with logitx.Site(credentials, spool=spool) as site:
        x = site.exchange
        logits = np.random.default_rng().normal(-3, 2, (x.shards, x.items_per_shard, len(x.classes))).astype(np.float32)
        with timed("submit and flush"):
            model = site.new_model(site.generation())
            with timed("submit"):
                for shard in range(x.shards):
                    site.submit(model, shard, logits=logits[shard])
            answers = site.flush(timeout_s=None)
    assert [type(answer) for answer in answers] == [logitx.Receipt] * x.shards


def read(credentials: Path, spool: Path) -> None:
    with logitx.Reader(credentials, spool=spool) as reader:
        for again in "", " again":
            with timed("labels" + again):
                labels = reader.labels()
        for again in "", " again":
            with timed("dataset" + again):
                dataset = reader.dataset()
    assert np.abs(dataset.labels - labels).max() < 0.02
    if not hasattr(dataset, "save"):  # release 0.1 had neither that nor a digest
        return
    with timed("digest"):
        digest = dataset.digest
    with timed("save"):
        dataset.save(spool / "saved.npz")
    with timed("load"):
        loaded = logitx.Dataset.load(spool / "saved.npz")
    assert loaded.digest == digest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=4000)
    parser.add_argument("--items", type=int, default=500)
    parser.add_argument("--classes", type=int, default=14)
    parser.add_argument("--disk", default="/var/tmp", help="where the site's files go; the nodes' are in $TMPDIR")
    parser.add_argument("--only-uploads", action="store_true")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as tmp,
        tempfile.TemporaryDirectory(dir=args.disk) as disk,
        closing(Cluster(Path(tmp) / "cluster", 3)) as cluster,
    ):
        exchange = cluster.exchange(shards=args.shards, items=args.items, classes=args.classes)
        sync_alone(Path(disk) / "log", args.shards, args.items * args.classes * 3 // 4)
        upload(cluster.enrol(exchange, Path(tmp) / "hospital.json", "site", "--kind", "hospital"), Path(disk) / "site")
        if not args.only_uploads:
            read(cluster.enrol(exchange, Path(tmp) / "student.json", "reader"), Path(disk) / "reader")


if __name__ == "__main__":
    main()
