"""Many shards in one call get what a loop over `submit` would give them."""

import random
import shutil
import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from steps import assert_holds, drain, outcomes, submit
from test_power import KEPT, say

import logitx
from lab.clinic import predictions
from lab.cluster import rewrite
from lab.power import Disk
from logitx import _site


def pairs(site: logitx.Site, seed: int, shards: range) -> Iterator[tuple[int, Any]]:
    return ((shard, predictions(site.exchange, seed, shard)) for shard in shards)


def go_offline(file: Path) -> None:
    rewrite(file, addresses=["https://127.0.0.1:1"])


def test_each_form_gives_the_same_uploads_as_submit(file: Path) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(1)
        site.submit_many(model, logits=dict(pairs(site, 1, range(3))))
        site.submit_many(model, probabilities=((s, 1 / (1 + np.exp(-z))) for s, z in pairs(site, 1, range(3, 7))))
        holed = np.array(predictions(site.exchange, 1, 7), float)
        holed[2] = np.nan
        site.submit_many(model, logits=[(7, holed, [2])])
        site.submit_many(model, logits={})
        submit(site, 1, range(7), model)  # other values would be a conflict
        site.submit(model, 7, logits=holed, unreadable=[2])
        assert outcomes(drain(site)) == [(shard, 1) for shard in range(8)]
        for shard in range(7):
            assert_holds(site, shard, seed=1, number=1)


def test_a_shard_that_is_given_twice_is_a_retry_or_a_conflict(file: Path) -> None:
    with logitx.Site(file) as site:
        given = [*pairs(site, 1, range(2)), *pairs(site, 1, range(1)), *pairs(site, 2, range(1, 2))]
        site.submit_many(site.new_model(1), logits=given)
        assert outcomes(drain(site)) == [(0, 1), (1, 1), (1, "conflict")]


def test_the_shards_before_a_failure_are_spooled(file: Path) -> None:
    with logitx.Site(file) as site:

        def failing() -> Iterator[tuple[int, Any]]:
            yield from pairs(site, 1, range(4, 6))
            raise MemoryError

        model = site.new_model(1)
        with pytest.raises(logitx.BadInputError, match="shard 2: logits has shape"):
            site.submit_many(model, logits=[*pairs(site, 1, range(2)), (2, [0.0]), *pairs(site, 1, range(3, 4))])
        with pytest.raises(MemoryError):
            site.submit_many(model, logits=failing())
        assert site.submitted(model) == {0, 1, 4, 5}


def test_a_slow_generator_has_each_shard_saved_before_the_next(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_site, "_GROUP_S", 0)
    with logitx.Site(file) as site:
        model = site.new_model(1)

        def slow() -> Iterator[tuple[int, Any]]:
            for shard, logits in pairs(site, 1, range(3)):
                assert site.submitted(model) == set(range(shard))
                yield shard, logits

        site.submit_many(model, logits=slow())


@pytest.mark.parametrize(
    "arguments", [{}, {"logits": {}, "probabilities": {}}, {"logits": 3}, {"logits": np.zeros((8, 2, 3))}]
)
def test_arguments_without_shards_are_refused(file: Path, arguments: dict[str, Any]) -> None:
    with logitx.Site(file) as site, pytest.raises(logitx.BadInputError, match="give "):
        site.submit_many(site.new_model(1), **arguments)


def life(file: str, spool: str) -> None:
    with logitx.Site(file, spool=spool) as site:
        model = site.new_model(1)
        for shards in (range(3), range(3, 6)):
            site.submit_many(model, logits=pairs(site, 1, shards))
            say(*shards)


def test_a_loss_of_power_keeps_every_call_that_has_returned(file: Path, tmp_path: Path) -> None:
    go_offline(file)
    with closing(Disk(tmp_path / "disk")) as disk:
        program = "import sys; sys.path.append('tests'); import test_submit_many as t; t.life(*sys.argv[1:])"
        disk.run("-c", program, file, tmp_path / "disk" / "spool")
    assert len(disk.moments[-1].said) == 2
    for number, moment in enumerate(disk.moments):
        for kept in KEPT if moment.said else ():
            moment.leave(tmp_path / "left", kept, random.Random(f"{number} {kept}"))
            with logitx.Site(file, spool=tmp_path / "left" / "spool") as site:
                model = site.last_model()
                assert model
                assert {shard for line in moment.said for shard in line} <= site.submitted(model)
            shutil.rmtree(tmp_path / "left")


_DIES_IN_A_COMMIT = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=60)
db.executescript("PRAGMA cache_size = 1; BEGIN IMMEDIATE; UPDATE uploads SET shard = 7")
db.execute("UPDATE bodies SET body = zeroblob(1000000)")  # these do not fit the cache, so the file is written
os._exit(0)
"""


def test_an_open_site_undoes_the_half_commit_of_a_killed_process(file: Path, tmp_path: Path) -> None:
    go_offline(file)
    path = tmp_path / "spool" / "spool.sqlite"
    with logitx.Site(file, spool=path.parent) as site:
        model = submit(site, 1, range(3))
        subprocess.run([sys.executable, "-c", _DIES_IN_A_COMMIT, path], check=True)
        submit(site, 1, [3], model)
        assert site.submitted(model) == {0, 1, 2, 3}
    with closing(sqlite3.connect(path)) as db:
        assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert db.execute("SELECT shard FROM uploads ORDER BY id").fetchall() == [(0,), (1,), (2,), (3,)]
