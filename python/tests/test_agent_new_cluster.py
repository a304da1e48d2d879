"""What a site keeps, when its cluster is set up anew."""

import json
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from steps import drain, outcomes
from test_agent import ITEMS, SHARDS, Clinic, make_clinic
from test_migration import as_format_1
from test_restore import alter_spool

import logitx
from lab.cluster import Cluster, rewrite


def move(clinic: Clinic, cluster: Cluster, *flags: object, other_items: bool = False) -> None:
    """Gives it the credentials of another cluster, whose exchange has the same name."""
    reference = clinic.folder / "reference"
    if other_items:
        shutil.rmtree(reference / "logitx-manifest")
        for item in sorted(reference.glob("*.png")):
            item.with_stem(f"{int(item.stem) + 120}").write_bytes(item.read_bytes() + b"\0")
            item.unlink()
        cluster.run("manifest", "build", reference, "--items-per-shard", ITEMS, "--match", "*.png")
    cluster.exchange(*flags, name=clinic.exchange, shards=SHARDS, items=ITEMS)
    cluster.run("manifest", "pin", reference, "--exchange", clinic.exchange)
    clinic.credentials.unlink()
    clinic.cluster = cluster
    cluster.enrol(clinic.exchange, clinic.credentials)


@pytest.mark.parametrize("other_items", [False, True])
def test_a_new_cluster_gets_only_predictions_that_were_made_for_it(
    cluster: Cluster, tmp_path: Path, other_items: bool
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    with closing(Cluster(tmp_path / "another", 1)) as another:
        move(clinic, another, other_items=other_items)
        with logitx.Site(clinic.credentials) as site:
            site.flush(timeout_s=120)
            assert not site.receipts()
        clinic.once()
        assert (clinic.version(0).number, clinic.logit(2)) == (1, 3.0 if other_items else -3.0)


def test_a_model_that_never_learns_ages_out_in_a_new_cluster_too(cluster: Cluster, tmp_path: Path) -> None:
    flags = ("--generation", "1ms", "--staleness-bound", 3)
    clinic = make_clinic(cluster, tmp_path, *flags)
    clinic.pass_generations(10)
    clinic.once()
    with closing(Cluster(tmp_path / "another", 1)) as another:
        (tmp_path / "other.json").unlink()
        shutil.rmtree(tmp_path / "other.json.spool")
        move(clinic, another, *flags)
        clinic.once()
        clinic.pass_generations(4)
        assert "is stale" in clinic.once(ok=False)


def test_the_agent_makes_a_new_pass_for_a_new_cluster_at_once(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    with closing(Cluster(tmp_path / "another", 1)) as another:
        move(clinic, another)
        clinic.once()
        assert (clinic.version(0).number, clinic.logit(2)) == (1, -3.0)


@pytest.mark.parametrize("unknown", ["old", "new"])
def test_predictions_for_other_items_when_a_pin_is_not_known(cluster: Cluster, tmp_path: Path, unknown: str) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    if unknown == "old":
        alter_spool(clinic.credentials, "UPDATE models SET reference = 0")
    with closing(Cluster(tmp_path / "another", 1)) as another:
        move(clinic, another, other_items=True)
        if unknown == "new":  # as if it had been enrolled before the pin
            described = json.loads(clinic.credentials.read_text())["exchange"]
            rewrite(clinic.credentials, exchange={**described, "manifest": None})
        with logitx.Site(clinic.credentials) as site:
            assert [reason for _, reason in outcomes(drain(site))] == ["wrong_exchange"] * SHARDS


@pytest.mark.parametrize("pin_is_in", ["the spool", "the cache"])
@pytest.mark.parametrize("other_items", [False, True])
def test_the_predictions_of_an_earlier_release_go_only_to_the_same_items(
    cluster: Cluster, tmp_path: Path, other_items: bool, pin_is_in: str
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    as_format_1(clinic.credentials)
    if pin_is_in == "the cache":
        alter_spool(clinic.credentials, "DELETE FROM notes WHERE name = 'manifest'")
    with closing(Cluster(tmp_path / "another", 1)) as another:
        move(clinic, another, other_items=other_items)
        with logitx.Site(clinic.credentials) as site:
            drain(site)
            assert len(site.receipts()) == (0 if other_items else SHARDS)
