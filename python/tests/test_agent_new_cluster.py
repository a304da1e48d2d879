"""What a site keeps, when its cluster is set up anew."""

import json
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from test_agent import ITEMS, SHARDS, Clinic, make_clinic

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
def test_predictions_go_to_a_new_cluster_only_if_it_has_the_same_items(
    cluster: Cluster, tmp_path: Path, other_items: bool
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    with closing(Cluster(tmp_path / "another", 1)) as another:
        move(clinic, another, other_items=other_items)
        with logitx.Site(clinic.credentials) as site:
            site.flush(timeout_s=120)
            assert len(site.receipts()) == (0 if other_items else SHARDS)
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


UNKNOWN_PIN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="SITE-91: one of the pins is not known")


@pytest.mark.parametrize(
    ("other_items", "unknown"),
    [
        (True, "in the spool"),
        (False, "old"),
        (False, "new"),
        pytest.param(True, "old", marks=UNKNOWN_PIN),
        pytest.param(True, "new", marks=UNKNOWN_PIN),
    ],
)
def test_predictions_when_a_pin_is_not_known(cluster: Cluster, tmp_path: Path, other_items: bool, unknown: str) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    if unknown != "new":
        with logitx.Site(clinic.credentials) as site:
            site._spool.remember("manifest", None)  # as in earlier releases
    if unknown == "old":
        (tmp_path / "clinic.json.spool/labels.sqlite").unlink()
    with closing(Cluster(tmp_path / "another", 1)) as another:
        move(clinic, another, other_items=other_items)
        if unknown == "new":  # as if it had been enrolled before the pin
            described = json.loads(clinic.credentials.read_text())["exchange"]
            rewrite(clinic.credentials, exchange={**described, "manifest": None})
        with logitx.Site(clinic.credentials) as site:
            site.flush(timeout_s=120)
            assert len(site.receipts()) == (0 if other_items else SHARDS)
