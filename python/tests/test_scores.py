"""Scores, calibrations and warnings, as a site and an auditor meet them."""

import logging
import sqlite3
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

import httpx
import numpy as np
import pytest
from numpy.typing import NDArray
from steps import drain, outcomes, submit

import logitx
from lab.cluster import Cluster, Link, wait_for
from lab.proxy import Proxy

RNG = np.random.default_rng(1)
TRUTH = RNG.normal(-1, 2, (1000, 3))
"""The logits of a model that is as good as any can be, on the validation items."""
LABELS = (RNG.random(TRUTH.shape) < 1 / (1 + np.exp(-TRUTH))).astype(np.uint8)


def save(folder: Path, labels: NDArray[np.uint8]) -> Path:
    np.save(folder / "labels.npy", labels)
    return folder / "labels.npy"


@pytest.fixture
def exchange(cluster: Cluster, tmp_path: Path) -> str:
    return cluster.exchange("--validation-labels", save(tmp_path, LABELS))


def warnings(caplog: pytest.LogCaptureFixture) -> list[str]:
    return [record.getMessage() for record in caplog.records if record.levelno == logging.WARNING]


def test_a_model_is_scored_before_its_uploads_and_not_on_classes_from_which_it_abstains(file: Path) -> None:
    with logitx.Site(file) as site:
        model = submit(site, 1, [0], site.new_model(1, [5, 5, 0], validation_logits=TRUTH * [1, 1, -1]))
        drain(site)
        (abstaining,) = site.version(0).receipts
        standing = site.standing()
        submit(site, 1, [0], site.new_model(1, [5, 5, 0], validation_logits=TRUTH))
        drain(site)
        (again,) = site.version(0).receipts
    assert min(abstaining.quality_weight[:2]) > 0
    assert (abstaining.quality_weight, abstaining.positives) == (again.quality_weight, (4, 4, 0))
    assert (standing.scored_revision, standing.scores_left, standing.validation_set) == (model.revision, 2, "initial")
    assert "abstains" in standing.weights[2].why


def test_a_site_is_warned_of_a_class_in_which_it_has_no_weight(file: Path, caplog: pytest.LogCaptureFixture) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.new_model(1, [5, 5, 0], validation_logits=-TRUTH))
        drain(site)
    (warning,) = warnings(caplog)
    assert warning.startswith("the weight of clinic in c0, c1: ")
    assert "check the order of its classes" in warning


def test_a_site_that_declares_no_positives_gets_its_cap(
    cluster: Cluster, exchange: str, file: Path, tmp_path: Path
) -> None:
    seen = []
    for credentials in (file, cluster.enrol(exchange, tmp_path / "hospital.json", "site", "--kind", "hospital")):
        with logitx.Site(credentials) as site:
            submit(site, 1, [0])
            drain(site)
            seen.append([(r.site, r.positives, r.pool, r.withheld) for r in site.version(0).receipts])
    assert seen == [[("clinic", (8,) * 3, 1, False)], [("clinic", (), None, True), ("hospital", (64,) * 3, 0, False)]]


def test_calibrations_are_fetched_when_asked_for_and_once(
    cluster: Cluster, exchange: str, file: Path, proxy: Proxy, tmp_path: Path
) -> None:
    with logitx.Site(file) as site, logitx.Site(cluster.enrol(exchange, tmp_path / "unscored.json")) as unscored:
        submit(site, 1, [0], site.new_model(1, validation_logits=2 * TRUTH + 4))
        submit(unscored, 1, [0])
        drain(site)
        drain(unscored)
        with pytest.raises(logitx.CredentialsError):
            site.calibrations(site.version(0))

    paths: list[str] = []

    def note(request: httpx.Request, forward: Callable[[], httpx.Response]) -> httpx.Response:
        paths.append(request.url.path.rpartition("/")[2])
        return forward()

    proxy.meddle = note
    with logitx.Reader(cluster.enrol(exchange, tmp_path / "auditor.json", "reader")) as reader:
        version = reader.version(0)
        reader.labels()
        assert "calibrations" not in paths
        calibrations = reader.calibrations(version)
        assert reader.calibrations(version) == calibrations
    assert paths.count("calibrations") == 1
    shifted, identity = (calibrations[receipt.calibration] for receipt in version.receipts)
    assert identity == logitx.Calibration(0, (16, 16, 16), (0, 0, 0))
    np.testing.assert_allclose(shifted.scale, 8, atol=1)
    np.testing.assert_allclose(shifted.offset, -16, atol=4)


def test_a_model_that_comes_too_soon_inherits_and_the_site_is_told(
    file: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with logitx.Site(file) as site:
        models = []
        for shard, shift in enumerate((0, 1, 2, 3)):
            models.append(submit(site, 1, [shard], site.new_model(1, validation_logits=TRUTH + shift)))
            assert outcomes(drain(site)) == [(shard, 1)]
        first, _, third, fourth = (site.version(shard).receipts[0].calibration for shard in range(4))
        standing = site.standing()
    assert first != third == fourth
    assert (standing.scored_revision, standing.scores_left) == (models[2].revision, 0)
    assert any(f"has the score of revision {models[2].revision}" in warning for warning in warnings(caplog))


def test_spooled_predictions_for_a_replaced_validation_set_hold_back_no_upload(
    cluster: Cluster, exchange: str, file: Path, link: Link, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with logitx.Site(file) as site:
        first = submit(site, 1, [0], site.new_model(1, validation_logits=TRUTH + 1))
        drain(site)
        link.do("down")
        submit(site, 2, [1], site.new_model(1, validation_logits=TRUTH + 2))
    labels = save(tmp_path, LABELS[300:])
    cluster.run("exchange", "replace-validation", exchange, "--set", "spring", "--validation-labels", labels)
    link.do("up")

    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(1, 1)]
        assert any("wrong_validation_set" in warning for warning in warnings(caplog))
        assert site.version(1).receipts[0].calibration == site.version(0).receipts[0].calibration
        assert (site.standing().scored_revision, site.standing().validation_set) == (first.revision, "spring")

        third = submit(site, 3, [2], site.new_model(1, validation_logits=TRUTH[300:], validation_set="spring"))
        drain(site)
        assert site.standing().scored_revision == third.revision

    with logitx.Site(cluster.enrol(exchange, tmp_path / "newcomer.json")) as newcomer:
        with pytest.raises(logitx.BadInputError, match="validation_set='spring'"):
            newcomer.new_model(1, validation_logits=TRUTH[300:])
        with pytest.raises(logitx.BadInputError, match=r"needs \(700, 3\)"):
            newcomer.new_model(1, validation_logits=TRUTH, validation_set="spring")


def test_a_site_whose_rows_are_out_of_order_hears_of_it_once(
    cluster: Cluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    exchange = cluster.exchange("--validation-labels", save(tmp_path, LABELS), items=500)
    rng = np.random.default_rng(2)
    reference = rng.normal(-1, 2, (4000, 3))
    with ExitStack() as stack:
        for number in range(5):
            file = cluster.enrol(exchange, tmp_path / f"hospital-{number}.json", "site", "--kind", "hospital")
            site = stack.enter_context(logitx.Site(file))
            model = site.new_model(1, validation_logits=rng.normal(TRUTH, 0.5))
            logits = rng.normal(reference[::-1] if number == 4 else reference, 0.5)
            for shard in site.assignments():
                site.submit(model, shard, logits=logits[shard.rows])
            drain(site)

        wait_for("a warning in the log", lambda: site.generation() and warnings(caplog))
        told = site.standing().warnings
    assert any("order of its rows" in warning for warning in told)
    assert all(warning.startswith("the coordinator warns about hospital-4: ") for warning in warnings(caplog))
    assert len(warnings(caplog)) == len(told)


def test_a_model_is_not_scored_under_a_revision_that_the_disk_has_damaged(
    file: Path, link: Link, caplog: pytest.LogCaptureFixture
) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.new_model(1, validation_logits=TRUTH))
        drain(site)
        scored = site.standing().scored_revision
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 1, [1], site.last_model())
    link.do("up")
    with closing(sqlite3.connect(f"{file}.spool/spool.sqlite")) as db, db:
        db.execute("UPDATE models SET scored = 0, revision = revision + 64")  # a restore has it scored again
    with logitx.Site(file) as site:
        drain(site)
        assert site.standing().scored_revision == scored
    assert "not scored: the spool's copy of its revision is damaged" in caplog.text


def test_a_revision_that_the_disk_has_damaged_does_not_block_the_next_model(file: Path) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    with closing(sqlite3.connect(f"{file}.spool/spool.sqlite")) as db, db:
        db.execute("UPDATE models SET revision = revision + (1 << 53)")
    with logitx.Site(file) as site:
        submit(site, 1, [1])
        assert len(site.flush()) == 1
