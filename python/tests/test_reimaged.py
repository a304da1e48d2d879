"""A box that has lost its spool, and has only the credentials that it was enrolled with."""

import shutil
from pathlib import Path

from steps import drain, outcomes, submit
from test_restored_generation import QUICK, reach

import logitx
from lab.cluster import Cluster, Link
from lab.known_bug import known_bug


@known_bug("L-45: offline, it dates a model by its credentials", symptom=r"^the new model gets \[\(0, 'superseded'\)\]")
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
