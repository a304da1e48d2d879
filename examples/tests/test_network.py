"""The simulated network. How much it learns in a given time depends on the machine, so that is left to the study."""

import re
from dataclasses import replace
from pathlib import Path

import logitx
import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from network.cluster import Cluster
from network.demo import SCENARIOS, demo
from network.models import Lesson, new_model, own_lesson
from network.receipts import Tally, tally
from network.scenario import SHAPES
from network.task import Task, macro_auroc, sigmoid


def test_demo_in_small(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    small = [replace(s, hospitals=2, clinics=5, shards=4, ticks=12, tick_s=1, outage=(3, 6)) for s in SCENARIOS]
    assert demo(small, tmp_path / "demo.png")
    assert (tmp_path / "demo.png").read_bytes().startswith(b"\x89PNG")
    assert re.search(r"^effusion +0\.\d{3} +(yes|no) +(yes|no)$", capsys.readouterr().out, re.MULTILINE)


def test_tally_sees_lost_and_doubled_receipts(cluster: Cluster) -> None:
    cluster.create_exchange("tally", "a", shards=2, items_per_shard=1)
    with logitx.Site(cluster.enrol("tally", "site", "s")) as site:
        held: list[logitx.Receipt] = []
        for _ in range(2):
            site.submit(site.new_model(1), 0, logits=np.zeros((1, 1)))
            held += [answer for answer in site.flush(timeout_s=120) if isinstance(answer, logitx.Receipt)]
        first, second = held
        assert tally(site, {"s": held}) == Tally(2, 0, 0)
        assert tally(site, {"s": [*held, replace(first, shard=1, id="tally:1:1:s")]}) == Tally(3, 1, 0)
        assert tally(site, {"s": [first, replace(second, revision=second.revision + 1)]}).lost == 1
        assert tally(site, {"s": [first, replace(second, revision=first.revision)]}).doubled == 1


def test_every_shape_learns_more_from_a_teacher_than_alone() -> None:
    task = Task("ecg", 0)
    teacher, reference = new_model("large", 5, 0), task.shard(0, 1600).features
    for _ in range(8):
        teacher.learn(own_lesson(task.hospital(0), 0), None)
    for shape in SHAPES:
        scores = []
        for consensus in (None, Lesson(reference, sigmoid(teacher.logits(reference)))):
            model = new_model(shape, 5, 0)
            for _ in range(8):
                model.learn(own_lesson(task.clinic(0), 0), consensus)
            scores.append(np.mean(task.test_auroc(model.logits(task.test_features(0)), 0)))
        assert scores[1] > scores[0] + 0.03, shape


def test_auroc_agrees_with_scikit_learn() -> None:
    rng = np.random.default_rng(0)
    labels = rng.integers(2, size=(300, 4))
    scores = (labels + rng.normal(size=labels.shape)).round()  # with ties
    assert np.isclose(macro_auroc(scores, labels), roc_auc_score(labels, scores))
