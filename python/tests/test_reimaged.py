"""A box that has lost its spool, and has only the credentials that it was enrolled with."""

import shutil
import time
from pathlib import Path

import pytest
from steps import assert_holds, drain, outcomes, submit
from test_restore import Box
from test_restored_generation import QUICK, reach

import logitx
from lab.cluster import Cluster, Link


def test_a_reimaged_boxs_offline_model_replaces_its_older_work(
    cluster: Cluster, exchange: str, file: Path, link: Link
) -> None:
    cluster.run("exchange", "set", exchange, *QUICK)
    with logitx.Site(file) as site:
        reach(site, 3, shard=0)
    shutil.rmtree(f"{file}.spool")
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 9, [0], site.new_model(site.generation()))
    link.do("up")
    with logitx.Site(file) as site:
        answers = outcomes(drain(site))
    assert answers == [(0, 3)], f"the new model gets {answers}"


DAY_NS = 86_400 * 10**9


@pytest.mark.parametrize("days_behind", [0, 1])
def test_an_old_images_unsent_model_replaces_no_later_one_of_its_generation(
    file: Path, link: Link, monkeypatch: pytest.MonkeyPatch, days_behind: int
) -> None:
    monkeypatch.setattr(time, "time_ns", lambda now=time.time_ns: now() - days_behind * DAY_NS)
    box = Box(file, link)
    box.online(1, [1])
    box.offline(2, [0, 1, 2])
    box.take_image()
    box.wipe()
    box.online(3, [0])
    box.restore()
    assert box.online() == [(0, "superseded"), (1, 2), (2, 1)]
    box.assert_holds(0, seed=3, number=1)
    assert box.online(4, [0]) == [(0, 2)]


def test_a_reimaged_box_with_no_clock_needs_only_to_connect_before_it_makes_a_model(
    file: Path, link: Link, monkeypatch: pytest.MonkeyPatch
) -> None:
    box = Box(file, link)
    box.online(1, [0])
    box.wipe()
    monkeypatch.setattr(time, "time_ns", lambda: DAY_NS)
    with logitx.Site(file) as site:
        submit(site, 2, [0], site.new_model(site.generation()))
        assert outcomes(drain(site)) == [(0, 2)]
        assert_holds(site, 0, seed=2, number=2)


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_the_later_of_two_spools_waiting_models_stands_whichever_is_sent_first(
    file: Path, link: Link, order: str
) -> None:
    link.do("down")
    for seed, spool in enumerate("ab"):
        with logitx.Site(file, spool=file.with_name(spool)) as site:
            submit(site, seed, [0])
    link.do("up")
    for spool in order:
        with logitx.Site(file, spool=file.with_name(spool)) as site:
            drain(site)
    Box(file, link).assert_holds(0, seed=1, number=1 + order.index("b"))
