"""An exchange that changes, or is deleted, while its sites keep their credentials."""

import json
import shutil
from contextlib import closing
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from steps import drain, outcomes, submit
from test_agent import ITEMS, SHARDS, make_clinic
from test_agent_triage import make_learner, triage, write_cases

import logitx
from lab import agents, files
from lab.cluster import Cluster, Link, wait_for
from logitx._agent import cases


def test_an_old_program_and_its_spool_go_on_after_a_class_is_appended(
    cluster: Cluster, exchange: str, file: Path, link: Link, tmp_path: Path
) -> None:
    old = np.linspace(-3, 3, 60).reshape(20, 3)
    with logitx.Site(file) as site:
        model = site.new_model(site.generation())
        site.submit(model, 0, logits=old)
        [receipt] = drain(site)
        before, cached = site.version(0), site.labels([0])
        link.do("down")
        site.submit(model, 1, logits=old)
    cluster.run("export", "--exchange", exchange, tmp_path / "before")
    cluster.run("exchange", "set", exchange, "--add-class", "c3", "--shards", 10)
    link.do("up")

    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(1, 1)]
        earlier = site.last_model()
        assert earlier
        generation = site.generation()
        assert (site.exchange.classes[-1], site.exchange.shards) == ("c3", 10)
        site.submit(earlier, 0, logits=old)
        drain(site)
        assert receipt in site.receipts()
        with pytest.raises(logitx.BadInputError, match="declare it again"):
            site.submit(earlier, 2, logits=np.zeros((20, 4)))
        for shard, positives in ((2, None), (9, [4, 4, 4])):
            site.submit(site.new_model(generation, positives), shard, logits=old)
            assert outcomes(drain(site)) == [(shard, 1)]
        for shard in (0, 1, 2, 9):
            now = site.version(shard)
            np.testing.assert_array_equal(now.probabilities[:, :3], before.probabilities)
            assert np.isnan(now.probabilities[:, 3]).all()
            assert now.receipts[0].positives[3] == 0
        np.testing.assert_array_equal(site.labels([0], refresh=False)[:, :3], cached)
    assert "1 version" in cluster.run("verify", tmp_path / "before")


def test_clients_that_are_open_learn_of_new_classes_and_shards(cluster: Cluster, tmp_path: Path) -> None:
    rng = np.random.default_rng(0)
    truth = rng.integers(2, size=(200, 4))
    np.save(tmp_path / "three.npy", truth[:, :3])
    np.save(tmp_path / "four.npy", truth)
    validation = 3 * (truth + rng.normal(size=truth.shape))
    exchange = cluster.exchange("--validation-labels", tmp_path / "three.npy")
    sites = [cluster.enrol(exchange, tmp_path / f"{name}.json") for name in ("old", "new")]
    student = cluster.enrol(exchange, tmp_path / "student.json", "reader")
    with logitx.Site(sites[0]) as old, logitx.Site(sites[1]) as new, logitx.Reader(student) as reader:
        old.submit(old.new_model(1, validation_logits=validation[:, :3]), 0, logits=rng.normal(size=(20, 3)))
        drain(old)
        assert reader.labels().shape == (8 * 20, 3)
        cluster.run("exchange", "set", exchange, "--add-class", "c3", "--shards", 9)
        old.submit(old.new_model(1, validation_logits=validation[:, :3] + 1), 1, logits=rng.normal(size=(20, 3)))
        assert outcomes(drain(old)) == [(1, 1)]
        model = new.new_model(1, validation_logits=validation)
        for shard in (0, 8):
            new.submit(model, shard, logits=np.full((20, 4), -2))
        assert sorted(outcomes(drain(new))) == [(0, 2), (8, 1)]
        labels = reader.labels().reshape(9, 20, 4)
        assert labels[[0, 8], :, 3] == pytest.approx(1 / (1 + np.exp(2)), abs=0.01)
        assert reader.support()[:, 3].tolist() == [1, 0, 0, 0, 0, 0, 0, 0, 1]
        assert old.version(1).receipts[0].calibration
        assert [w.quality_weight > 0 for w in old.standing().weights] == [True, True, True, False]
    cluster.run(
        "exchange", "replace-validation", exchange, "--set", "wider", "--validation-labels", tmp_path / "four.npy"
    )
    assert len(json.loads(cluster.run("exchange", "quality", exchange, "--json"))["classes"]) == 4
    cluster.run("export", "--exchange", exchange, tmp_path / "export", "--uploads")
    assert "3 versions" in cluster.run("verify", tmp_path / "export")

    cluster.run("site", "rotate", "old", "--exchange", exchange, "--out", tmp_path / "rotated.json")
    with logitx.Site(tmp_path / "rotated.json", spool=tmp_path / "old.json.spool") as old:
        assert len(old.receipts()) == 2


def test_a_running_agent_fetches_appended_shards_and_abstains_from_a_new_class(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1s", "--staleness-bound", 1000)
    operators = Path(shutil.copytree(tmp_path / "reference", tmp_path / "operator"))
    archives = clinic.pack()
    clinic.set('archives = "archives"\nevery = "2s"')
    with agents.running(tmp_path):
        wait_for("the first pass", lambda: agents.record(clinic.credentials).get("receipts") == SHARDS)
        for number in range(SHARDS * ITEMS, (SHARDS + 1) * ITEMS):
            files.write_png(operators / f"{number:03}.png", np.random.default_rng(number).random((4, 4)))
        with pytest.raises(RuntimeError, match="manifest append"):
            cluster.run("exchange", "set", clinic.exchange, "--shards", SHARDS + 1)
        cluster.run("manifest", "append", operators, "--match", "*.png")
        cluster.run("manifest", "pack", operators, "--out", archives)
        cluster.run("exchange", "set", clinic.exchange, "--add-class", "c3")
        for _ in range(2):
            cluster.run("manifest", "pin", operators, "--exchange", clinic.exchange)
        wait_for("the new shard", lambda: agents.record(clinic.credentials).get("receipts") == SHARDS + 1)
    assert np.isnan(clinic.version(SHARDS).probabilities).all(axis=0).tolist() == [False, True, False, True]

    cluster.run("exchange", "set", clinic.exchange, "--add-class", "c4")
    clinic.edit("site.toml", '"c0"', '"c4"')
    clinic.once()
    assert clinic.logit(4) == -1.0


def test_a_triage_model_keeps_what_it_knows_and_learns_a_new_class(cluster: Cluster, tmp_path: Path) -> None:
    paths, _ = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    hospital = cluster.enrol(clinic.exchange, tmp_path / "hospital/hospital.json", "site", "--kind", "hospital")

    def teach_only(name: str) -> None:
        with logitx.Site(hospital) as site:
            site.submit(site.new_model(1, classes=[name]), 1, logits=np.linspace(-4, 1, ITEMS)[:, None])
            drain(site)
        clinic.once()

    teach_only("c1")
    before = triage(tmp_path / "triage.onnx", paths)
    cluster.run("exchange", "set", clinic.exchange, "--add-class", "c3")
    teach_only("c3")
    after = triage(tmp_path / "triage.onnx", paths)
    assert np.isfinite(after[:, [0, 1, 3]]).all()
    np.testing.assert_allclose(after[:, 1], before[:, 1], atol=1e-5)


def test_a_table_from_before_a_class_does_not_say_that_its_cases_lack_it(tmp_path: Path) -> None:
    (tmp_path / "cases.csv").write_text("file,label\n1.png,a\n2.png,c\n")
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", tuple("abcd"), 1, 1, earlier_class_counts=(2,)))
    np.testing.assert_array_equal(cases.labels_of(read), [[1, 0, 0, np.nan], [0, 0, 1, np.nan]])


def test_the_sites_of_a_deleted_exchange_are_told_and_its_successor_reuses_no_number(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    with pytest.raises(RuntimeError, match="nothing was deleted"):
        cluster.run("exchange", "delete", clinic.exchange)
    cluster.run("exchange", "delete", clinic.exchange, "--confirm")
    assert clinic.exchange not in cluster.run("exchange", "list")
    cluster.exchange(name=clinic.exchange, shards=SHARDS, items=ITEMS)
    assert "has deleted the exchange" in clinic.once(ok=False)

    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", clinic.exchange)
    clinic.credentials.unlink()
    cluster.enrol(clinic.exchange, clinic.credentials)
    clinic.once()
    assert clinic.version(0).number == 2


def test_uploads_wait_for_the_appending_that_a_restore_has_undone(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        exchange = cluster.exchange()
        file = cluster.enrol(exchange, tmp_path / "clinic.json")
        cluster.run("backup", tmp_path / "backup")
        cluster.run("exchange", "set", exchange, "--shards", 9)
        with logitx.Site(file) as site:
            submit(site, 1, [8])
            cluster.run("exchange", "set", exchange, "--add-class", "c3")
            site.standing()
            submit(site, 2, [0])
            assert (sorted(outcomes(drain(site))), len(site.exchange.classes)) == ([(0, 1), (8, 1)], 4)
        cluster.restore(tmp_path / "backup")
        with logitx.Site(file) as site:
            site.standing()
            for _ in range(2):
                with pytest.raises(logitx.SetAsideError, match="append"):
                    site.flush(timeout_s=60)
            cluster.run("exchange", "set", exchange, "--shards", 9, "--add-class", "c3", "--confirm-repeated")
            drain(site)
            assert [len(site.version(shard).receipts) for shard in (0, 8)] == [1, 1]


def test_uploads_that_are_sent_again_do_not_go_to_other_items(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        clinic = make_clinic(cluster, tmp_path)

        def append_shard(seed: int) -> None:
            folder = Path(shutil.copytree(tmp_path / "reference", tmp_path / f"operator-{seed}"))
            for number in range(SHARDS * ITEMS, (SHARDS + 1) * ITEMS):
                files.write_png(folder / f"{number:03}.png", np.random.default_rng([seed, number]).random((4, 4)))
            cluster.run("manifest", "append", folder, "--match", "*.png")
            cluster.run("manifest", "pin", folder, "--exchange", clinic.exchange)

        cluster.run("backup", tmp_path / "backup")
        append_shard(1)
        with logitx.Site(clinic.credentials) as site:
            site.submit(site.new_model(site.generation()), SHARDS, logits=np.ones((ITEMS, len(site.exchange.classes))))
            assert isinstance(drain(site)[0], logitx.Receipt)
        cluster.restore(tmp_path / "backup")
        append_shard(2)
        with logitx.Site(clinic.credentials) as site:
            site.standing()
            (answer,) = drain(site)
        assert not isinstance(answer, logitx.Receipt), "it counts for the other items"


def test_an_appended_class_that_the_caller_gives_is_never_dropped(cluster: Cluster, tmp_path: Path) -> None:
    truth = np.random.default_rng(0).integers(2, size=(200, 3))
    np.save(tmp_path / "labels.npy", truth)
    exchange = cluster.exchange("--validation-labels", tmp_path / "labels.npy")
    cluster.run("exchange", "set", exchange, "--add-class", "c3")
    with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
        table = pd.DataFrame(np.full((20, 4), 2.0), columns=list(site.exchange.classes))
        with pytest.raises(logitx.BadInputError, match="c3"):
            site.new_model(1, dict.fromkeys(table, 50), 4 * truth - 2)
        for shard, (positives, validation) in enumerate(
            [(None, 4 * truth - 2), ([50] * 3, None), (pd.Series([50] * 3), None)]
        ):
            model = site.new_model(1, positives, validation)
            with pytest.raises(logitx.BadInputError, match="c3"):
                site.submit(model, shard, logits=table)
            site.submit(model, shard, logits=table[["c2", "c0", "c1"]])
        assert [isinstance(answer, logitx.Receipt) for answer in drain(site)] == [True] * 3
        assert site.standing().scored_revision
