"""A dataset names its versions and can be had again, and a reader can tell who stands behind them."""

import hashlib
import json
from pathlib import Path

import numpy as np
import pytest
from steps import drain, submit

import logitx
from lab.clinic import predictions
from lab.cluster import Cluster, Link, wait_for
from logitx import _kept, _support


def upload(file: Path, seed: int, shards: list[int], classes: list[str] | None = None) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(site.generation(), classes=classes)
        for shard in shards:
            logits = predictions(site.exchange, seed, shard)
            site.submit(model, shard, logits=logits[:, : len(classes or site.exchange.classes)])
        drain(site)


def test_a_dataset_has_the_exact_labels_of_the_versions_that_it_names(
    cluster: Cluster, exchange: str, file: Path, tmp_path: Path
) -> None:
    upload(file, 1, [1, 2])
    upload(cluster.enrol(exchange, tmp_path / "other.json"), 2, [2])
    with logitx.Reader(file) as reader:
        reader.labels()  # these are rounded
        dataset = reader.dataset()
        assert dataset.versions == {1: 1, 2: 2}
        exact = np.concatenate([reader.version(shard).probabilities for shard in (1, 2)])
        np.testing.assert_array_equal(dataset.labels, exact)
        dataset.save(tmp_path / "release.npz")
        upload(file, 3, [1, 2, 3])
        assert reader.dataset().digest != dataset.digest
    with logitx.Reader(file, spool=tmp_path / "elsewhere") as reader:
        assert reader.dataset(versions=json.loads(json.dumps(dataset.versions))).digest == dataset.digest
    loaded = logitx.Dataset.load(tmp_path / "release.npz", np.arange(160) * 10)
    assert (loaded.digest, loaded.versions, loaded.classes) == (dataset.digest, {1: 1, 2: 2}, ("c0", "c1", "c2"))
    assert loaded[0][0] == 200
    (tmp_path / "release.npz").write_bytes((tmp_path / "release.npz").read_bytes()[:-40])
    with pytest.raises(logitx.BadInputError, match=r"release\.npz is damaged"):
        logitx.Dataset.load(tmp_path / "release.npz")


def test_the_last_datasets_outlast_the_clusters_window(cluster: Cluster, tmp_path: Path) -> None:
    file = cluster.enrol(cluster.exchange("--window", "1s"), tmp_path / "clinic.json")
    datasets, versions = [], []
    with logitx.Reader(file) as reader, logitx.Reader(file, spool=tmp_path / "elsewhere") as other:
        for seed in range(_kept.DATASETS_KEPT + 1):
            upload(file, seed, [0])
            datasets.append(reader.dataset())
            reader.dataset()
            versions.append(reader.version(0))

        def is_gone() -> bool:
            try:
                other.version(0, 2)
            except logitx.RefusedError as error:
                return error.reason == "too_old"
            return False

        wait_for("the window to pass", is_gone)
        again = reader.version(0, 2)
        np.testing.assert_array_equal(again.probabilities, versions[1].probabilities)
        assert again.receipts == versions[1].receipts
        assert reader.dataset(versions={0: 2}).digest == datasets[1].digest
        with pytest.raises(logitx.RefusedError, match="too_old"):
            reader.dataset(versions={0: 1})


def test_support_is_that_of_the_newest_versions_or_of_a_datasets(
    cluster: Cluster, exchange: str, file: Path, tmp_path: Path, link: Link, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_support, "SHARDS_AT_ONCE", 3)
    upload(file, 1, [1, 7], ["c0", "c1"])
    with logitx.Reader(file) as reader:
        dataset = reader.dataset()
        for n in range(2):
            upload(
                cluster.enrol(exchange, tmp_path / f"hospital{n}.json", "site", "--kind", "hospital"), n, [7], ["c1"]
            )
        nobody = [0, 0, 0]
        assert reader.support().tolist() == [nobody, [1, 1, 0], *[nobody] * 5, [1, 3, 0]]
        assert reader.support([7], of="hospitals").tolist() == [[0, 2, 0]]
        assert reader.support([7, 0], versions=dataset.versions).tolist() == [[1, 1, 0], nobody]
        with pytest.raises(logitx.RefusedError, match="version 9 of shard 1"):
            reader.support(versions={1: 9})
        link.do("down")
        assert reader.support([7], versions=dataset.versions, timeout_s=0.1).tolist() == [[1, 1, 0]]


def test_a_site_with_no_score_is_no_skilled_voice(cluster: Cluster, tmp_path: Path) -> None:
    np.save(tmp_path / "labels.npy", np.eye(3, dtype=np.uint8))
    exchange = cluster.exchange("--validation-labels", tmp_path / "labels.npy")
    with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
        submit(site, 1, [0])
        drain(site)
        assert (site.support([0]).tolist(), site.support([0], of="clinics").tolist()) == ([[0, 0, 0]], [[1, 1, 1]])


@pytest.mark.parametrize("call", ["refresh", "labels"])
def test_a_dataset_is_exact_whichever_call_filled_the_cache(
    cluster: Cluster, exchange: str, file: Path, tmp_path: Path, call: str
) -> None:
    upload(file, 1, [0])
    upload(cluster.enrol(exchange, tmp_path / "other.json"), 2, [0])
    with logitx.Reader(file) as reader:
        getattr(reader, call)()
        np.testing.assert_array_equal(reader.dataset(refresh=False).labels, reader.version(0).probabilities)


def test_a_dataset_is_exact_though_another_reader_rounds_the_cache_meanwhile(file: Path) -> None:
    def overtake(_: logitx.Progress) -> None:
        upload(file, 2, [0])
        other.labels()

    upload(file, 1, [0])
    with logitx.Reader(file, step=logitx.COARSE) as other, logitx.Reader(file, progress=overtake) as reader:
        dataset = reader.dataset()
        np.testing.assert_array_equal(dataset.labels, reader.version(0, dataset.versions[0]).probabilities)


def test_a_coarse_dataset_is_made_again(file: Path, link: Link, tmp_path: Path) -> None:
    upload(file, 1, [0, 1])
    with logitx.Reader(file) as reader:
        reader.labels([0])  # these are finer
    with logitx.Reader(file, step=logitx.COARSE) as reader:
        dataset = reader.dataset()
        with logitx.Reader(file, step=logitx.COARSE, spool=tmp_path / "elsewhere") as other:
            assert other.dataset(versions=dataset.versions).digest == dataset.digest
        link.do("down")
        assert reader.dataset(versions=dataset.versions).digest == dataset.digest


def test_a_digest_covers_a_first_class_that_has_no_labels(file: Path) -> None:
    """Models have the digests that release 0.2 gave."""
    upload(file, 1, [0], ["c0"])
    with logitx.Reader(file) as reader:
        dataset = reader.dataset()
    covered = dataset.rows.tobytes() + np.nan_to_num(dataset.labels, nan=-1).tobytes()
    assert dataset.digest == hashlib.sha256(covered).hexdigest()


def test_a_dataset_that_was_rounded_offline_is_made_again_after_an_exact_one(
    cluster: Cluster, exchange: str, file: Path, link: Link, tmp_path: Path
) -> None:
    upload(file, 1, [0])
    upload(cluster.enrol(exchange, tmp_path / "other.json"), 2, [0])
    with logitx.Reader(file) as reader:
        reader.labels()
        link.do("down")
        first = reader.dataset()
        link.do("up")
        upload(file, 3, [1])
        for dataset in (first, reader.dataset()):
            assert reader.dataset(versions=dataset.versions).digest == dataset.digest


def test_a_loop_over_too_few_items_does_not_end_in_silence() -> None:
    rows, labels = np.arange(3), np.zeros((3, 1), np.float32)
    assert [item for item, _ in logitx.Dataset(rows, labels, "abc")] == ["a", "b", "c"]
    with pytest.raises(IndexError):
        list(logitx.Dataset(rows, labels, "ab"))


@pytest.mark.parametrize(
    "shards",
    [
        [10, 2],
        list(range(12)),
        sorted(range(12), key=str),
        None,
    ],
)
def test_versions_that_have_been_through_json_give_the_rows_in_the_same_order(
    cluster: Cluster, tmp_path: Path, shards: list[int] | None
) -> None:
    file = cluster.enrol(cluster.exchange(shards=12), tmp_path / "clinic.json")
    upload(file, 1, list(range(12)))
    with logitx.Reader(file) as reader:
        dataset = reader.dataset(shards=shards)
        saved = json.loads(json.dumps(dataset.versions))
        assert reader.dataset(versions=saved).digest == dataset.digest
        assert reader.dataset(shards=shards, versions=dict(sorted(saved.items()))).digest == dataset.digest, (
            "another order"
        )


@pytest.mark.parametrize("shards", [None, sorted(range(12), key=str)])
def test_a_reader_that_did_not_make_a_dataset_does_not_guess_its_order(
    cluster: Cluster, tmp_path: Path, shards: list[int] | None
) -> None:
    file = cluster.enrol(cluster.exchange(shards=12), tmp_path / "clinic.json")
    upload(file, 1, list(range(12)))
    with logitx.Reader(file) as reader, logitx.Reader(file, spool=tmp_path / "elsewhere") as other:
        dataset = reader.dataset(shards=shards)
        saved = dict(sorted(json.loads(json.dumps(dataset.versions)).items()))
        with pytest.raises(logitx.BadInputError, match="may have been sorted"):
            other.dataset(versions=saved)
        with pytest.raises(logitx.BadInputError, match="do not give the dataset"):
            other.dataset(versions=saved, digest="0" * 64)
        assert other.dataset(versions=saved, digest=dataset.digest).digest == dataset.digest
        shuffled = reader.dataset(shards=[5, 2, 7])
        by_number = dict(sorted(shuffled.versions.items()))
        with pytest.raises(logitx.BadInputError, match="may have been sorted"):
            reader.dataset(versions=by_number)
        assert reader.dataset(versions=by_number, digest=shuffled.digest).digest == shuffled.digest
