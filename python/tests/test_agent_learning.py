"""The site agent's parts that need no cluster: reading files and tables, and learning."""

from pathlib import Path

import numpy as np
import pytest
from PIL import Image
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

import logitx
from lab import files
from logitx._agent import cases, head, items, learner
from logitx._agent.problems import ProblemError, UnreadableError
from logitx._agent.settings import Preprocess

EXCHANGE = logitx.Exchange("x", ("a", "b", "c"), 1, 1)
RAMP = np.linspace(0, 1, 48).reshape(6, 8)


def test_every_format_gives_the_same_image(tmp_path: Path) -> None:
    Image.fromarray(np.rint(RAMP * 65535).astype(np.uint16)).save(tmp_path / "deep.png")
    Image.fromarray(np.rint(RAMP * 255).astype(np.uint8)).convert("RGB").save(tmp_path / "colour.jpg", quality=100)
    np.save(tmp_path / "array.npy", RAMP[None])
    files.write_png(tmp_path / "plain.png", RAMP)
    files.write_dicom(tmp_path / "inverted.dcm", RAMP)
    files.write_dicom(tmp_path / "IM0001", RAMP, inverted=False, RescaleSlope=2, RescaleIntercept=-100)
    files.write_dicom(tmp_path / "windowed.dcm", RAMP / 2, inverted=False, WindowCenter=1024, WindowWidth=2048)
    for path in tmp_path.iterdir():
        assert items.load(path, Preprocess(channels=1)) == pytest.approx(RAMP[None], abs=0.01), path


def test_preprocessing_is_as_stated(tmp_path: Path) -> None:
    path = files.write_png(tmp_path / "ramp.png", RAMP)
    stated = Preprocess(size=(6, 6), fit="crop", channels=3, scale=2, mean=(0, 1, 2), std=(2,), channels_last=True)
    assert items.load(path, stated) == pytest.approx(RAMP[:, 1:7, None] - [0, 0.5, 1], abs=0.01)
    assert items.load(path, Preprocess(size=(8,), fit="pad"))[0] == pytest.approx(
        np.pad(RAMP, ((1, 1), (0, 0))), abs=0.01
    )
    path.write_bytes(path.read_bytes()[:60])
    with pytest.raises(UnreadableError, match=r"ramp\.png cannot be read"):
        items.load(path, stated)


def test_a_record_is_read_by_lead_at_the_stated_rate(tmp_path: Path) -> None:
    path = files.write_ecg(tmp_path / "r.hea", np.zeros(3), np.random.default_rng(0), rate_hz=200)
    whole = items.load(path, Preprocess())
    assert items.load(path, Preprocess(leads=("ii", "i"))) == pytest.approx(whole[::-1])
    halved = items.load(path, Preprocess(rate_hz=100, size=(450,)))
    assert np.corrcoef(halved[1, :400], whole[1, ::2])[0, 1] > 0.9
    assert not halved[:, 400:].any()
    with pytest.raises(UnreadableError, match="no lead V1"):
        items.load(path, Preprocess(leads=("V1",)))


def test_a_table_of_cases_is_read_as_a_spreadsheet_saves_it(tmp_path: Path) -> None:
    file = tmp_path / "cases.csv"
    file.write_text("\ufeffFile;c;a;Patient;\n" + "".join(f"x\\{n}.png;Yes;;{n // 2};\n" for n in range(40)) + ";;\n")
    read = cases.read(file, EXCHANGE)
    assert read[0].path == tmp_path / "x/0.png"
    assert np.array_equal(read[0].labels, [np.nan, np.nan, 1], equal_nan=True)
    assert [case.held_out for case in read[::2]] == [case.held_out for case in read[1::2]]
    file.write_text("file,label\n1.png,c|a\n2.png,\n")
    assert [case.labels for case in cases.read(file, EXCHANGE)] == [(1, 0, 1), (0, 0, 0)]
    for text, told in (("file,a,d\n", "first row of .*cases.csv names 'd'"), ("file,a\n1.png,maybe\n", "Row 2 of")):
        file.write_text(text)
        with pytest.raises(ProblemError, match=told):
            cases.read(file, EXCHANGE)


def no_consensus(width: int) -> head.Consensus:
    return head.Consensus(np.zeros((0, 3), bool), width, single_label=False)


def test_a_head_alone_is_logistic_regression() -> None:
    rng = np.random.default_rng(0)
    x = (rng.normal(size=(300, 5)) @ rng.normal(size=(5, 20)) + rng.normal(size=(300, 20)) / 4 + 7).astype(np.float32)
    y = (x[:, :3] - 7 + rng.normal(size=(300, 3)) > 1).astype(float)
    ours = head.Fitter(x, y, no_consensus(20), single_label=False).fit(2.0, np.zeros(3)).logits(x)
    scaled = (x - x.mean(axis=0)) / (x.std(axis=0) + x.std(axis=0).mean())
    for c in range(3):
        theirs = LogisticRegression(C=1 / 2.0, tol=1e-8, max_iter=1000).fit(scaled, y[:, c]).decision_function(scaled)
        assert ours[:, c] == pytest.approx(theirs, abs=0.02)
    assert head.mean_auroc(ours.round(), y, single_label=False) == pytest.approx(roc_auc_score(y, ours.round()))


@pytest.mark.parametrize("is_right", [True, False])
def test_the_consensus_is_used_only_if_it_helps_or_the_site_lacks_the_class(is_right: bool) -> None:
    rng = np.random.default_rng(1)
    truth = rng.normal(size=(60, 3)) / 2
    own, reference, test = (rng.normal(size=(n, 60)).astype(np.float32) for n in (200, 1000, 2000))
    labels = (rng.logistic(size=(200, 3)) < own @ truth).astype(float)
    labels[:, 2] = np.nan
    taught = truth if is_right else truth * [-1, -1, 1]
    consensus = head.Consensus(np.array([[True] * 3, [True, False, True]]), 60, single_label=False)
    for shard, features in enumerate((reference[:500], reference[500:])):
        consensus.add(shard, features, (1 / (1 + np.exp(-features @ taught))).astype(np.float32))
    held_out = np.arange(200) < 50
    lesson, judge = learner.learn(own, labels, held_out, consensus, EXCHANGE)
    assert (lesson.worth > 0) == is_right
    assert judge.loss(lesson.shared) <= judge.loss(lesson.alone) + 1e-3
    assert lesson.positives[2] == 0
    assert np.corrcoef(lesson.triage.logits(test)[:, 2], test @ truth[:, 2])[0, 1] > 0.99

    # What is uploaded can be had without the held-out cases.
    again = head.Fitter(own[~held_out], labels[~held_out], consensus, single_label=False)
    candidates = [again.fit(d, np.array([lesson.worth] * 2 + [3000])) for d in (100, 10, 1, 0.1)]
    assert any(np.allclose(candidate.weights, lesson.shared.weights) for candidate in candidates)


def test_a_site_with_many_cases_does_not_take_a_worse_consensus_for_a_lucky_gain() -> None:
    """The consensus is a little worse than the site's own model, and differs by chance from round to round."""
    rng = np.random.default_rng(0)
    truth = rng.normal(size=(10, 3))
    own, reference = (rng.normal(size=(n, 10)).astype(np.float32) for n in (800, 500))
    labels = (rng.logistic(size=(800, 3)) < own @ truth).astype(float)
    held_out = np.arange(800) < 100
    gains = []
    for _ in range(40):
        consensus = head.Consensus(np.ones((1, 3), bool), 10, single_label=False)
        taught = truth + rng.normal(size=truth.shape) / 4
        consensus.add(0, reference, (1 / (1 + np.exp(-reference @ taught))).astype(np.float32))
        lesson, judge = learner.learn(own, labels, held_out, consensus, EXCHANGE)
        if lesson.worth:
            shared, alone = (h.logits(judge.features) for h in (lesson.shared, lesson.alone))
            each = (np.logaddexp(0, alone) - np.logaddexp(0, shared) - judge.labels * (alone - shared)).sum(axis=1)
            gains.append(each.mean() / (each.std(ddof=1) / np.sqrt(len(each))))
    assert min(gains, default=np.inf) > 1, "a gain within its standard error was believed"


@pytest.mark.parametrize("shards_with_c", [0, 1])
def test_a_softmax_from_the_consensus_alone_gives_each_class_its_share(shards_with_c: int) -> None:
    rng = np.random.default_rng(0)
    features = rng.normal(size=(4, 200, 3)).astype(np.float32)
    labelled = np.ones((4, 3), bool)
    labelled[shards_with_c:, 2] = False
    odds = np.exp(features) * labelled[:, None]
    labels = odds / odds.sum(axis=2, keepdims=True)
    consensus = head.Consensus(labelled, 3, single_label=True)
    for shard in range(4):
        consensus.add(shard, features[shard], labels[shard])
    exchange = logitx.Exchange("x", ("a", "b", "c"), 4, 200, single_label=True)
    given = np.exp(learner.from_consensus_alone(features[0], consensus, exchange).logits(features[0]))
    assert given / given.sum(axis=1, keepdims=True) == pytest.approx(labels[0], abs=0.02)
