"""The spool keeps its promises whenever the power is lost."""

import json
import os
import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

from steps import assert_holds, drain, outcomes, submit

import logitx
from lab.cluster import Cluster, rewrite
from lab.power import Disk, Moment
from logitx import _lanes
from logitx._frames import frame, is_intact

SHARDS = range(3)
SPOOL = "var/lib/clinic"
KEPT = (0, 0.5, 0.9, 0.99, 1)


def say(*line: object) -> None:
    os.write(1, json.dumps(line).encode() + b"\n")


def life(file: str, spool: str, what: str) -> None:
    """One run of the clinic's program. Its n-th model makes the n-th version of each shard."""

    def announced(classes: int, shard: int, revision: int, *rest: Any) -> bytes:
        say("sending", shard, revision)
        return frame(classes, shard, revision, *rest)

    vars(_lanes)["frame"] = announced
    with logitx.Site(file, spool=spool) as site:
        if what == "online":
            for number in (1, 2):
                model = site.new_model(1)
                for shard in SHARDS:
                    submit(site, number, [shard], model)
                    say("spooled", shard, number)
                for shard, version in outcomes(drain(site)):
                    say("answered", shard, version)
        elif what == "killed":
            model = submit(site, 3, [0])
            say("spooled", 0, 3)
            say("doomed")
            submit(site, 3, [1], model)
        else:
            last = site.last_model()
            assert last
            for shard in SHARDS:
                if shard not in site.submitted(last):
                    submit(site, 3, [shard], last)
                say("spooled", shard, 3)


def check(moment: Moment, file: Path, spool: Path) -> None:
    def said(what: str) -> set[tuple[int, int]]:
        return {(line[1], line[2]) for line in moment.said if line[0] == what}

    if said("spooled"):
        # A copy, so that the client is the one to recover the spool.
        copy = shutil.copytree(spool, spool.with_name("copy"))
        with closing(sqlite3.connect(copy / "spool.sqlite")) as db:
            assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            assert all(is_intact(body) for (body,) in db.execute("SELECT body FROM bodies"))
            sent = "SELECT shard, revision FROM uploads JOIN models m ON m.id = model WHERE sent AND fixed"
            assert said("sending") <= set(db.execute(sent)), "an upload left before that was noted"
    if said("sending"):
        assert len(json.loads((spool / "addresses.json").read_bytes())["addresses"]) == 3
    with logitx.Site(file, spool=spool) as site:
        assert not said("answered") & set(outcomes(drain(site))), "an answer was returned twice"
        assert said("spooled") <= set(outcomes(site.receipts())), "a confirmed upload was lost"


def test_a_loss_of_power_at_every_moment(cluster: Cluster, file: Path, tmp_path: Path) -> None:
    rewrite(file, addresses=cluster.credentials["addresses"][:1])  # it has the others to learn
    offline = Path(shutil.copy(file, tmp_path / "offline.json"))
    rewrite(offline, addresses=["https://127.0.0.1:1"])
    with closing(Disk(tmp_path / "disk")) as disk:
        for credentials, what in [(file, "online"), (offline, "killed"), (offline, "resumed")]:
            program = "import sys; sys.path.append('tests'); import test_power; test_power.life(*sys.argv[1:])"
            disk.run("-c", program, credentials, tmp_path / "disk" / SPOOL, what)
    assert len(disk.moments) > 20, "the syncs were not seen"
    for number, moment in enumerate(disk.moments):
        for kept in KEPT:
            print(f"moment {number} of {len(disk.moments)}, keeping {kept} of what was unsaved")
            moment.leave(tmp_path / "left", kept, random.Random(f"{number} {kept}"))
            check(moment, file, tmp_path / "left" / SPOOL)
            shutil.rmtree(tmp_path / "left")
    with logitx.Reader(file) as reader:
        for shard in SHARDS:
            assert_holds(reader, shard, seed=3, number=3)
