"""Classes by name, DataFrames, probabilities for the validation set, unreadable rows and coarse labels."""

from pathlib import Path

import httpx
import numpy as np
import pandas as pd
import pytest

import logitx
from lab.cluster import Cluster
from lab.proxy import Forward, Proxy

RNG = np.random.default_rng(0)
P = RNG.uniform(0.1, 0.9, (20, 3))


def test_columns_are_matched_by_name_and_the_other_classes_abstained_from(file: Path) -> None:
    with logitx.Site(file) as site:
        site.new_model(1, positives=[5, 9], classes=["c2", "c0"])
    with logitx.Site(file) as site:
        named = site.last_model()
        assert named
        site.submit(named, 0, probabilities=P[:, [2, 0]])
        site.submit(named, 1, probabilities=pd.DataFrame(P[:, [0, 2]], columns=["c0", "c2"]))
        counted = site.new_model(1, positives=pd.Series({"c2": 4, "c0": 2}))
        site.submit(counted, 2, probabilities=P * [1, np.nan, 1])
        site.submit(counted, 3, probabilities=pd.DataFrame(P[:, ::-1], columns=["c2", "c1", "c0"]))
        site.submit(counted, 4, probabilities=pd.DataFrame(P))
        for wrong, told in (
            (pd.DataFrame(P, columns=["c0", "C1", "c2"]), "did you mean 'c1'"),
            (pd.DataFrame(P[:, :2], columns=["c0", "c1"]), "lacks c2"),
            (P * [np.nan, 1, 1], "NaN.*in the class c0"),
        ):
            with pytest.raises(logitx.BadInputError, match=told):
                site.submit(counted, 5, probabilities=wrong)
        site.flush()
        for shard in range(5):
            assert site.version(shard).probabilities == pytest.approx(P * [1, np.nan, 1], abs=0.02, nan_ok=True)
        assert [weight.positives for weight in site.standing().weights] == [2, 0, 4]


def test_an_unreadable_row_gets_the_median_of_the_others(file: Path) -> None:
    with logitx.Site(file) as site:
        holed = P.copy()
        holed[7] = np.nan
        site.submit(site.new_model(1), 0, probabilities=holed, unreadable=[7])
        site.flush()
        holed[7] = np.nanmedian(holed, axis=0)
        assert site.version(0).probabilities == pytest.approx(holed, abs=0.02)


def test_the_validation_set_takes_probabilities_but_not_as_logits(cluster: Cluster, tmp_path: Path) -> None:
    labels = RNG.integers(2, size=(60, 3))
    np.save(tmp_path / "labels.npy", labels)
    exchange = cluster.exchange("--validation-labels", tmp_path / "labels.npy")
    with logitx.Site(cluster.enrol(exchange, tmp_path / "site.json")) as site:
        with pytest.raises(logitx.BadInputError, match="validation_probabilities="):
            site.new_model(1, validation_logits=0.1 + 0.8 * labels)
        model = site.new_model(1, validation_probabilities=0.1 + 0.8 * labels)
        with pytest.warns(UserWarning, match="probabilities="):
            site.submit(model, 0, logits=P)
        site.flush()
        assert all(weight.quality_weight > 0 for weight in site.standing().weights)


def test_coarse_labels_take_two_bits_fewer_and_are_not_given_to_a_fine_reader(
    cluster: Cluster, tmp_path: Path, proxy: Proxy
) -> None:
    exchange = cluster.exchange(shards=4, items=2000, classes=14)
    with logitx.Site(cluster.enrol(exchange, tmp_path / "site.json")) as site:
        model = site.new_model(1)
        for shard in range(4):
            site.submit(model, shard, logits=RNG.normal(-3, 1.2, (2000, 14)))
        site.flush()
    file = cluster.enrol(exchange, tmp_path / "reader.json", "reader")
    logits, received = [], []
    # The link's bytes would include handshakes, of which each reader makes as many as its threads happen to need.
    sizes: dict[tuple[httpx.URL, bytes], int] = {}

    def measure(request: httpx.Request, forward: Forward) -> httpx.Response:
        response = forward()
        if request.url.path.endswith("/labels"):
            sizes[request.url.copy_with(port=None), request.content] = response.num_bytes_downloaded
        return response

    proxy.meddle = measure
    for step in (logitx.COARSE, logitx.FINE):
        before = sum(sizes.values())
        with logitx.Reader(file, step=step) as reader:
            p = reader.labels().astype(float)
        logits.append(np.log(p / (1 - p)))
        received.append(sum(sizes.values()) - before)
    assert 8 * (received[1] - received[0]) / logits[0].size > 1.8
    assert 0.24 < np.abs(logits[0] - logits[1]).max() < 0.26


@pytest.mark.parametrize("filler", [0.0, 99.0])
def test_the_column_of_a_class_that_a_model_abstains_from_may_hold_any_numbers(
    cluster: Cluster, tmp_path: Path, filler: float
) -> None:
    """Shard 0 has NaN in that column, and shard 1 the filler."""
    file = cluster.enrol(cluster.exchange("--single-label"), tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        model = site.new_model(1, positives=[40, 40, 0])
        for shard, value in enumerate((np.nan, filler)):
            site.submit(model, shard, logits=np.tile([-1.0, -4.0, value], (20, 1)))
        first, second = site.flush()
        site.submit(model, 2, probabilities=np.tile([0.9, 0.1, filler], (20, 1)))
    assert isinstance(first, logitx.Receipt)
    assert isinstance(second, logitx.Receipt)
    assert first.digest == second.digest
