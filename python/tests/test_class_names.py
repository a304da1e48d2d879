"""Labels and uploads keep their classes through a restore, an appended class and a deleted exchange."""

from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from steps import drain

import logitx
from lab.cluster import Cluster


def teach(file: Path, by_class: dict[str, float]) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(site.generation())
        site.submit(model, 0, logits=np.tile([float(by_class.get(c, 0)) for c in site.exchange.classes], (20, 1)))
        drain(site)


def restored_in_another_order(cluster: Cluster, x: str, tmp_path: Path, meanwhile: Callable[[], object]) -> None:
    cluster.run("backup", tmp_path / "backup")
    for name in ("tb", "covid"):
        cluster.run("exchange", "set", x, "--add-class", name)
    meanwhile()
    cluster.restore(tmp_path / "backup")
    for name in ("covid", "tb"):
        cluster.run("exchange", "set", x, "--add-class", name)


def test_a_reader_names_the_classes_that_were_appended_after_a_restore(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        x = cluster.exchange()
        student = cluster.enrol(x, tmp_path / "student.json", "reader")

        def look() -> logitx.Dataset:
            with logitx.Reader(student) as reader:
                reader.generation()
                return reader.dataset()

        restored_in_another_order(cluster, x, tmp_path, look)
        teach(cluster.enrol(x, tmp_path / "site.json"), {"tb": 4, "covid": -4})
        got = look()
        assert got.labels[0, got.classes.index("tb")] > 0.9, (got.classes, got.labels[0])


def test_a_sites_new_model_goes_to_the_classes_that_it_names(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        x = cluster.exchange()
        file = cluster.enrol(x, tmp_path / "site.json")

        def look() -> None:
            with logitx.Site(file) as site:
                site.generation()

        restored_in_another_order(cluster, x, tmp_path, look)
        teach(file, {"tb": 4, "covid": -4})
        with logitx.Reader(cluster.enrol(x, tmp_path / "student.json", "reader")) as reader:
            got = reader.dataset()
        assert got.labels[0, got.classes.index("tb")] > 0.9, (got.classes, got.labels[0])


def test_uploads_that_are_sent_again_do_not_go_to_other_classes(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        x = cluster.exchange()
        file = cluster.enrol(x, tmp_path / "site.json")
        restored_in_another_order(cluster, x, tmp_path, lambda: teach(file, {"tb": 4, "covid": -4}))
        with logitx.Site(file) as site:
            site.standing()
            assert [getattr(answer, "reason", None) for answer in drain(site)] == ["wrong_exchange"]
            assert site.last_model() is None
        with logitx.Reader(cluster.enrol(x, tmp_path / "student.json", "reader")) as reader:
            got = reader.dataset()
        assert len(got) == 0


def test_a_dataset_by_its_versions_has_their_appended_class(
    cluster: Cluster, exchange: str, file: Path, tmp_path: Path
) -> None:
    student = cluster.enrol(exchange, tmp_path / "student.json", "reader")
    cluster.run("exchange", "set", exchange, "--add-class", "tb")
    teach(file, {"tb": 4})
    with logitx.Reader(student) as reader:
        first = reader.dataset()
    with logitx.Reader(student, spool=tmp_path / "elsewhere") as reader:
        again = reader.dataset(versions=first.versions)
    assert (again.classes, again.digest) == (first.classes, first.digest)


def test_an_earlier_dataset_keeps_its_digest_after_a_class_is_appended(
    cluster: Cluster, exchange: str, file: Path
) -> None:
    teach(file, {"c0": 4})
    with logitx.Reader(file) as reader:
        first = reader.dataset()
        cluster.run("exchange", "set", exchange, "--add-class", "tb")
        reader.generation()
        assert reader.dataset(versions=first.versions).digest == first.digest


def test_a_deleted_exchanges_labels_are_not_given_as_its_successors(
    cluster: Cluster, exchange: str, file: Path, tmp_path: Path
) -> None:
    teach(file, {"c0": 4})
    with logitx.Reader(file) as reader:
        old = reader.dataset()
    cluster.run("exchange", "delete", exchange, "--confirm")
    cluster.exchange(name=exchange)
    file.unlink()
    cluster.enrol(exchange, file)
    with logitx.Reader(file) as reader, pytest.raises(logitx.RefusedError):
        print(reader.dataset(versions=old.versions).labels[0])
