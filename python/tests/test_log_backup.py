"""A cluster that is restored from its log backup, with the real client."""

import json
import subprocess
from contextlib import closing
from pathlib import Path

import numpy as np
from steps import drain, submit

import logitx
from lab.cluster import BINARY, Cluster, wait_for


def test_sites_bring_back_the_labels_and_no_confirmed_act_is_undone(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        x, logs, job = cluster.exchange(shards=3), tmp_path / "logs", tmp_path / "nightly.json"
        files = [cluster.enrol(x, tmp_path / f"{name}.json") for name in ("early", "late", "muted", "erased", "last")]

        def send(seed: int, file: Path) -> None:
            with logitx.Site(file) as site:
                submit(site, seed, range(3))
                drain(site)

        def labels() -> list[logitx.Version]:
            with logitx.Reader(files[0]) as reader:
                return [reader.version(shard) for shard in range(3)]

        send(1, files[0])
        send(2, files[1])
        cluster.run("user", "add", "nightly", "--role", "backup", "--out", job)
        with subprocess.Popen([BINARY, "backup", "--follow", logs, "--credentials", job]) as follower:
            try:
                wait_for("the first full backup", lambda: "log_backup" in json.loads(cluster.run("status", "--json")))
                for seed, file in enumerate(files[1:4], start=3):
                    send(seed, file)
                cluster.run("site", "mute", "muted", "--exchange", x, "--class", "c1")
                cluster.run("site", "mute", "muted", "--exchange", x, "--class", "c1", "--undo")
                cluster.run("site", "withdraw", "erased", "--exchange", x, "--erase")
                cluster.run("site", "withdraw", "erased", "--exchange", x, "--undo")
            finally:
                follower.kill()
        send(6, files[4])  # its receipts are in no backup
        before = labels()

        cluster.run("backup", "--replay", logs, tmp_path / "replayed")
        cluster.restore(tmp_path / "replayed")
        assert [[r.site for r in version.receipts] for version in labels()] == [["early"]] * 3
        for file in reversed(files):
            with logitx.Site(file) as site:
                drain(site)
        for old, new in zip(before, labels(), strict=True):
            assert [r.site for r in new.receipts] == ["early", "late", "muted", "last"]
            np.testing.assert_array_equal(new.probabilities, old.probabilities)
