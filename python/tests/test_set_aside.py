"""Uploads that the operator has barred: they wait, hold up no other, and get one answer in the end."""

from pathlib import Path

import numpy as np
import pytest
from steps import drain, outcomes, submit

import logitx
from lab.cluster import Cluster, Link


def test_a_withdrawn_site_s_uploads_count_once_it_is_admitted_again(
    cluster: Cluster, exchange: str, file: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with logitx.Site(file) as site:
        site.standing()
        cluster.run("site", "withdraw", "clinic", "--exchange", exchange)
        submit(site, 1, range(8))
        with pytest.raises(logitx.SetAsideError, match="ask the operator why") as raised:
            site.flush(timeout_s=120)
        assert (raised.value.reason, site.pending) == ("withdrawn", 8)
        assert caplog.text.count("set aside as withdrawn") == 1
        cluster.run("site", "withdraw", "clinic", "--exchange", exchange, "--undo")
        assert outcomes(drain(site)) == [(shard, 1) for shard in range(8)]


def test_a_forbidden_fixed_model_holds_up_no_other(cluster: Cluster, exchange: str, file: Path) -> None:
    cluster.run("exchange", "set", exchange, "--forbid-fixed-models")
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1], site.new_model(1, fixed=True))
        with pytest.raises(logitx.SetAsideError, match="fixed_model"):
            site.flush(timeout_s=120)
        submit(site, 2, [1, 2])
        assert outcomes(site.flush(timeout_s=120)) == [(1, "superseded"), (1, 1), (2, 1)]
        assert site.pending == 1
    cluster.run("exchange", "set", exchange, "--forbid-fixed-models=false")
    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(0, 1)]


def test_a_replaced_upload_waits_with_its_successor(cluster: Cluster, exchange: str, file: Path) -> None:
    cluster.run("exchange", "set", exchange, "--forbid-fixed-models")
    cluster.run("site", "withdraw", "clinic", "--exchange", exchange)
    for seed in (1, 2):  # the second run cannot know that the first has sent nothing
        with logitx.Site(file) as site:
            submit(site, seed, [0], site.new_model(1, fixed=True))
            with pytest.raises(logitx.SetAsideError, match="withdrawn"):
                site.flush(timeout_s=120)
    cluster.run("site", "withdraw", "clinic", "--exchange", exchange, "--undo")
    with logitx.Site(file) as site:
        with pytest.raises(logitx.SetAsideError, match="fixed_model"):
            site.flush(timeout_s=120)
        cluster.run("exchange", "set", exchange, "--forbid-fixed-models=false")
        assert outcomes(drain(site)) == [(0, "superseded"), (0, 1)]


def test_a_model_whose_score_was_set_aside_is_scored_before_its_uploads(cluster: Cluster, tmp_path: Path) -> None:
    labels = np.arange(120).reshape(40, 3) % 2
    np.save(tmp_path / "labels.npy", labels.astype(np.uint8))
    exchange = cluster.exchange("--validation-labels", tmp_path / "labels.npy")
    cluster.run("exchange", "set", exchange, "--forbid-fixed-models")
    with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
        model = submit(site, 1, [0], site.new_model(1, validation_logits=labels - 0.5, fixed=True))
        with pytest.raises(logitx.SetAsideError, match="fixed_model"):
            site.flush(timeout_s=120)
        cluster.run("exchange", "set", exchange, "--forbid-fixed-models=false")
        assert outcomes(drain(site)) == [(0, 1)]
        assert site.standing().scored_revision == model.revision


def test_uploads_that_stay_set_aside_end_as_stale(cluster: Cluster, tmp_path: Path) -> None:
    exchange = cluster.exchange("--generation", "1s", "--staleness-bound", 1)
    file = cluster.enrol(exchange, tmp_path / "clinic.json")
    cluster.run("site", "withdraw", "clinic", "--exchange", exchange)
    with logitx.Site(file) as site, logitx.Site(cluster.enrol(exchange, tmp_path / "other.json")) as other:
        generation = site.generation()
        submit(site, 1, [0, 1], site.new_model(generation))
        while other.generation() <= generation + 1:  # a generation ends only if something was uploaded in it
            submit(other, 1, [2], other.new_model(other.generation()))
            drain(other)
        assert outcomes(drain(site)) == [(0, "stale"), (1, "stale")]


def test_a_forbidden_fixed_model_replaces_no_queued_upload_that_may_count(
    cluster: Cluster, exchange: str, file: Path, link: Link
) -> None:
    cluster.run("exchange", "set", exchange, "--forbid-fixed-models")
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        submit(site, 2, [0], site.new_model(1, fixed=True))
        link.do("up")
        assert outcomes(site.flush(60)) == [(0, 1)]
