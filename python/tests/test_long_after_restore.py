"""What must still work in a cluster that has once been restored."""

from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from steps import drain, submit

import logitx
from lab.cluster import Cluster
from logitx import _support


def test_a_request_for_support_fits_a_gateways_line() -> None:
    shards = range(2**20 - _support.SHARDS_AT_ONCE, 2**20)
    assert len(_support.path_of(shards, dict.fromkeys(shards, 2**53))) < 7000


def test_a_score_of_the_wrong_shape_is_told_of(tmp_path: Path, caplog: pytest.LogCaptureFixture) -> None:
    np.save(tmp_path / "labels.npy", (np.random.default_rng(1).random((200, 3)) < 0.5).astype(np.uint8))
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        exchange = cluster.exchange("--validation-labels", tmp_path / "labels.npy")
        file = cluster.enrol(exchange, tmp_path / "clinic.json")
        with logitx.Site(file) as site:
            site.generation()
        cluster.run("backup", tmp_path / "backup")
        cluster.restore(tmp_path / "backup")
        np.save(tmp_path / "spring.npy", np.load(tmp_path / "labels.npy")[:150])
        cluster.run(
            "exchange",
            "replace-validation",
            exchange,
            "--set",
            "spring",
            "--validation-labels",
            tmp_path / "spring.npy",
        )
        with logitx.Site(file) as site:
            model = site.new_model(
                site.generation(), validation_logits=np.full((140, 3), -2.0), validation_set="spring"
            )
            submit(site, 1, [0], model)
            drain(site)
    assert "was not scored" in caplog.text
