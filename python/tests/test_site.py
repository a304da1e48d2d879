"""A site's calls, with nothing going wrong but its own mistakes."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from steps import assert_holds, drain, outcomes, submit

import logitx
from lab.cluster import Cluster, Link

GOOD = np.zeros((20, 3))


def test_the_main_job(cluster: Cluster, exchange: str, file: Path, tmp_path: Path) -> None:
    p = np.random.default_rng(1).uniform(size=(160, 3))
    with logitx.Site(file) as site:
        generation = site.generation()
        model = site.new_model(generation=generation, positives=[100, 0, 3], validation_logits=None)
        shards = site.assignments(capacity=4)
        for shard in shards:
            site.submit(model, shard, probabilities=p[shard.rows])
        answers = drain(site)
        assert outcomes(answers) == [(shard, 1) for shard in shards]
        assert len(answers) == 4
        assert site.flush(timeout_s=0) == []
        assert site.receipts() == answers
        assert [(w.name, w.positives) for w in site.standing().weights] == [("c0", 8), ("c1", 0), ("c2", 4)]

    with logitx.Reader(cluster.enrol(exchange, tmp_path / "student.json", "reader")) as reader:
        for shard, receipt in zip(shards, answers, strict=True):
            assert isinstance(receipt, logitx.Receipt)
            version = reader.version(shard)
            assert (version.number, version.generation) == (1, generation)
            assert [(r.id, r.site, r.revision) for r in version.receipts] == [(receipt.id, "clinic", model.revision)]
            np.testing.assert_allclose(version.probabilities, p[shard.rows] * [1, np.nan, 1], atol=1 / 64)
            assert reader.fate(receipt).fate == "live"


def test_a_replaced_receipt_has_a_fate_and_its_version_can_still_be_read(file: Path) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
        submit(site, 2, [0])
        drain(site)
        first = site.receipts()[0]
        assert (site.fate(first).fate, site.fate(first).end_version) == ("replaced", 2)
        assert [r.id for r in site.version(0, 1).receipts] == [first.id]


def test_a_shard_submitted_twice(file: Path) -> None:
    with logitx.Site(file) as site:
        model = submit(site, 1, [0, 0])
        first = drain(site)
        assert outcomes(first) == [(0, 1)]
        submit(site, 1, [0], model)
        assert drain(site) == first
        submit(site, 2, [0], model)
        assert outcomes(drain(site)) == [(0, "conflict")]
        assert_holds(site, 0, seed=1, number=1)


def test_a_model_from_the_future_is_refused_and_replaces_nothing(file: Path, link: Link) -> None:
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        submit(site, 2, [0], site.new_model(99))
        link.do("up")
        assert outcomes(drain(site)) == [(0, 1), (0, "future_generation")]


@pytest.mark.parametrize(
    ("shard", "arrays", "complaint"),
    [
        (0, {"logits": GOOD.T}, r"shape \(3, 20\).*needs \(20, 3\)"),
        (0, {"logits": GOOD + np.nan}, "60 NaN"),
        (0, {"logits": GOOD.astype(complex)}, "real numbers"),
        (0, {"probabilities": GOOD + 1.5}, "0..1"),
        (0, {"probabilities": GOOD - np.inf}, "0..1"),
        (0, {}, "either"),
        (0, {"logits": GOOD, "probabilities": GOOD}, "either"),
        (8, {"logits": GOOD}, "no shard 8"),
        (0.5, {"logits": GOOD}, "whole number"),
    ],
)
def test_bad_input_is_not_spooled(file: Path, shard: Any, arrays: dict[str, Any], complaint: str) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(1)
        with pytest.raises(ValueError, match=complaint):
            site.submit(model, shard, **arrays)
        assert site.submitted(model) == set()


def test_a_single_label_exchange_takes_the_logits_of_a_softmax(cluster: Cluster, tmp_path: Path) -> None:
    with logitx.Site(cluster.enrol(cluster.exchange("--single-label"), tmp_path / "clinic.json")) as site:
        site.submit(site.new_model(1), 0, logits=GOOD + np.log([1, 2, 7]) + 30)
        drain(site)
        p = site.version(0).probabilities
    np.testing.assert_allclose(p, GOOD + np.array([0.1, 0.2, 0.7]), atol=0.02)
    np.testing.assert_allclose(p.sum(axis=1), 1, atol=1e-6)


def test_offline_from_the_first_moment(file: Path, link: Link) -> None:
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1], site.new_model(site.generation()))
        assert (site.flush(timeout_s=0.1), site.pending) == ([], 2)
        with pytest.raises(logitx.UnreachableError, match="no assignments"):
            site.assignments(timeout_s=0.1)
    seen: list[logitx.Progress] = []

    def progress(now: logitx.Progress) -> None:
        seen.append(now)
        link.do("up")

    with logitx.Site(file, progress=progress) as site:
        assert outcomes(drain(site)) == [(0, 1), (1, 1)]
        assert (seen[0], seen[-1]) == (logitx.Progress("uploads", 0, 2), logitx.Progress("uploads", 2, 2))
        assigned = site.assignments()
    link.do("down")
    with logitx.Site(file) as site:
        assert site.flush() == []
        assert site.assignments() == assigned


def test_a_spool_is_one_site_s(cluster: Cluster, exchange: str, file: Path, tmp_path: Path) -> None:
    logitx.Site(file).close()
    with pytest.raises(logitx.SpoolError, match="belongs to"):
        logitx.Site(cluster.enrol(exchange, tmp_path / "other.json"), spool=f"{file}.spool")
    with pytest.raises(logitx.CredentialsError, match="reader's"):
        logitx.Site(cluster.enrol(exchange, tmp_path / "student.json", "reader"))
