"""An upload that a restore has undone returns with the calibration and the weight that it had."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from steps import drain, submit

import logitx
from lab.cluster import Cluster, wait_for

TRUTH = np.random.default_rng(1).normal(-1, 2, (1000, 3))


@pytest.fixture
def own(tmp_path: Path) -> Iterator[Cluster]:
    labels = np.random.default_rng(2).random(TRUTH.shape) < 1 / (1 + np.exp(-TRUTH))
    np.save(tmp_path / "labels.npy", labels.astype(np.uint8))
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        yield cluster


def give_set(own: Cluster, exchange: str, name: str, folder: Path) -> None:
    own.run("exchange", "replace-validation", exchange, "--set", name, "--validation-labels", folder / "labels.npy")


def test_an_unscored_site_gets_no_weight_while_the_first_set_is_awaited(own: Cluster, tmp_path: Path) -> None:
    own.run("backup", tmp_path / "backup")
    exchange = own.exchange("--validation-labels", tmp_path / "labels.npy", classes=3)
    file = own.enrol(exchange, tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.new_model(1))
        drain(site)
    own.run("revocations", "--out", tmp_path / "list")
    own.restore(tmp_path / "backup", "--revocations", tmp_path / "list")
    with logitx.Site(file) as site:
        site.generation()
        drain(site)
        assert max(site.version(0).receipts[0].quality_weight) == 0


@pytest.mark.parametrize(
    ("in_backup", "replaced", "has_list"),
    [(True, False, False), (True, False, True), (False, True, True), (True, True, True)],
)
def test_a_lapsed_score_still_weighs_the_upload_that_inherited_it(
    own: Cluster, tmp_path: Path, in_backup: bool, replaced: bool, has_list: bool
) -> None:
    exchange = own.exchange("--validation-labels", tmp_path / "labels.npy", classes=3)
    own.run("exchange", "set", exchange, "--generation", "1ms", "--staleness-bound", 2)
    file = own.enrol(exchange, tmp_path / "clinic.json")
    own.run("backup", tmp_path / "before")
    with logitx.Site(file) as site:
        while (generation := site.generation()) < 4:  # each upload ends one
            model = site.new_model(generation, validation_logits=TRUTH + 3 if generation == 1 else None)
            submit(site, 1, [generation], model)
            drain(site)
            wait_for("the next generation", lambda: site.generation() > generation)
            if generation == 1:
                if replaced:
                    give_set(own, exchange, "spring", tmp_path)
                own.run("backup", tmp_path / "after")
        before = site.version(3)
    assert before.receipts[0].calibration != 0
    own.run("revocations", "--out", tmp_path / "list")
    flags = ("--revocations", tmp_path / "list") if has_list else ()
    own.restore(tmp_path / ("after" if in_backup else "before"), *flags)
    own.run("exchange", "set", exchange, "--generation", "1h")
    if replaced:
        give_set(own, exchange, "spring", tmp_path)
    with logitx.Site(file) as site:
        assert site.generation() == 4
        drain(site)
        after = site.version(3)
    assert after.receipts[0].quality_weight == before.receipts[0].quality_weight
    np.testing.assert_array_equal(after.probabilities, before.probabilities)
