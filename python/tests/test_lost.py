"""The cluster loses the content of uploads that have receipts."""

import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from steps import assert_holds, drain, outcomes, submit

import logitx
from lab.cluster import Cluster, wait_for


@pytest.fixture
def single(tmp_path: Path) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        yield cluster


def lose_every_payload(cluster: Cluster, file: Path, losses: int) -> None:
    """Returns once the site's count of lost receipts has reached `losses`."""
    cluster.kill("node1")
    shutil.rmtree(cluster.directory / "node1" / "payloads")
    cluster.restart("node1")
    with logitx.Site(file, spool=file.with_name("onlooker")) as onlooker:
        wait_for("the losses to be declared", lambda: onlooker.standing().lost_receipts == losses)


def answers_after_a_loss(site: logitx.Site, count: int) -> list[logitx.Answer]:
    answers: list[logitx.Answer] = []

    def all_have_come() -> bool:
        answers.extend(site.flush(timeout_s=1))
        return len(answers) >= count

    wait_for("the uploads to be sent again", all_have_come)
    return answers


def test_a_lost_upload_is_sent_again_as_a_new_revision(single: Cluster, tmp_path: Path) -> None:
    file = single.enrol(single.exchange(), tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1])
        receipts = drain(site)
    for losses in (2, 4):
        lose_every_payload(single, file, losses)
        with logitx.Site(file) as site:
            again = answers_after_a_loss(site, 2)
            for old, new in zip(receipts, again, strict=True):
                assert isinstance(old, logitx.Receipt)
                assert (site.fate(old).fate, new.replaces, new.revision) == ("lost", old.id, old.revision + 1)
                assert_holds(site, old.shard, seed=1, number=losses + 1)
            assert drain(site) == []
        receipts = again


def test_the_first_flush_after_a_loss_waits_for_the_new_receipts(single: Cluster, tmp_path: Path) -> None:
    """A program that only opens its site, flushes and ends must not leave a lost upload unsent."""
    file = single.enrol(single.exchange(), tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, [0, 1])
        drain(site)
    lose_every_payload(single, file, 2)
    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(0, 3), (1, 3)]

        # A site that stays open learns of a loss from `generation`.
        lose_every_payload(single, file, 4)
        site.generation()
        assert outcomes(drain(site)) == [(0, 5), (1, 5)]


def test_an_upload_that_is_sent_again_keeps_its_weight_and_its_place(single: Cluster, tmp_path: Path) -> None:
    labels = np.arange(60, dtype=np.uint8).reshape(20, 3) % 2
    np.save(tmp_path / "labels.npy", labels)
    exchange = single.exchange("--validation-labels", tmp_path / "labels.npy")
    file = single.enrol(exchange, tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.new_model(1, validation_logits=8.0 * labels - 4))
        newer = submit(site, 2, [1])
        drain(site)
        (before,) = site.version(0).receipts
    lose_every_payload(single, file, 2)
    with logitx.Site(file) as site:
        answers_after_a_loss(site, 2)
        (after,) = site.version(0).receipts
        assert (
            list(after.quality_weight) == list(before.quality_weight) == [32] * 3
        )  # a model at the bar; with no score, 0
        assert after.calibration == before.calibration
        # The older model's upload has not overtaken the newer model.
        last = site.last_model()
        assert last is not None
        assert last.revision == newer.revision
        submit(site, 2, [0], last)
        assert outcomes(drain(site)) == [(0, 4)]
    # The newer model has no score of its own, so it inherits the calibration of the older one.
    with logitx.Reader(single.enrol(exchange, tmp_path / "auditor.json", "reader")) as reader:
        inherited = reader.calibrations(reader.version(0))[before.calibration]
        assert_holds(reader, 0, seed=2, number=4, calibration=inherited)


def test_an_upload_that_was_lost_before_an_erasure_does_not_return(single: Cluster, tmp_path: Path) -> None:
    exchange = single.exchange()
    file = single.enrol(exchange, tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    lose_every_payload(single, file, 1)
    single.run("site", "withdraw", "clinic", "--exchange", exchange, "--erase")
    single.run("site", "withdraw", "clinic", "--exchange", exchange, "--undo")
    with logitx.Site(file) as site:
        site.standing()
        assert not any(isinstance(answer, logitx.Receipt) for answer in drain(site))


def test_a_new_site_learns_of_a_loss_beside_an_idle_one(single: Cluster, tmp_path: Path) -> None:
    file = single.enrol(single.exchange(), tmp_path / "clinic.json")
    with logitx.Site(file) as idle:
        submit(idle, 1, [0])
        (receipt,) = drain(idle)
        lose_every_payload(single, file, 1)
        with logitx.Site(file) as site:
            (again,) = answers_after_a_loss(site, 1)
        assert isinstance(receipt, logitx.Receipt)
        assert again.replaces == receipt.id
