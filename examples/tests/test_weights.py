"""Quality weights, caps and withdrawal, from the operator's command to the published labels."""

import logitx
import numpy as np
import pytest

from network.cluster import Cluster
from network.real_predictions import consensus_auroc
from network.task import VALIDATION_ITEMS, Array, macro_auroc, sigmoid

RNG = np.random.default_rng(0)
TRUTH = RNG.normal(-1, 2, size=(VALIDATION_ITEMS + 1000, 3)).astype(np.float32)
LABELS = (RNG.random(TRUTH.shape) < sigmoid(TRUTH)).astype(np.float32)
VALIDATION, SHARD = slice(VALIDATION_ITEMS), slice(VALIDATION_ITEMS, None)


def create(cluster: Cluster, name: str, validation: bool) -> logitx.Reader:
    cluster.create_exchange(name, "abc", LABELS[VALIDATION] if validation else None, shards=1, items_per_shard=1000)
    return logitx.Reader(cluster.enrol(name, "reader", "reader"))


def hand_in(
    site: logitx.Site, logits: Array, positives: tuple[int, ...] = (64, 64, 64), scored: bool = True
) -> logitx.Answer:
    model = site.new_model(site.generation(), positives, logits[VALIDATION] if scored else None)
    site.submit(model, 0, logits=logits[SHARD])
    (answer,) = site.flush(timeout_s=120)
    return answer


def test_a_broken_site_has_no_voice_even_if_first_and_is_told_why(cluster: Cluster) -> None:
    with (
        create(cluster, "validated", validation=True) as reader,
        logitx.Site(cluster.enrol("validated", "site", "broken")) as broken,
        logitx.Site(cluster.enrol("validated", "site", "sound")) as sound,
        logitx.Site(cluster.enrol("validated", "site", "unscored")) as unscored,
    ):
        hand_in(broken, -TRUTH, positives=(1000, 1000, 1000))
        assert np.isnan(reader.version(0).probabilities).all()
        hand_in(sound, TRUTH)
        np.testing.assert_allclose(reader.version(0).probabilities, sigmoid(TRUTH[SHARD]), atol=0.016)
        hand_in(unscored, TRUTH, positives=(0, 8, 8), scored=False)

        weights = {r.site: r.quality_weight for r in reader.version(0).receipts}
        assert weights == {"broken": (0, 0, 0), "sound": (128, 128, 128), "unscored": (1, 1, 1)}
        assert all(w.quality_weight == 0 and "times that of guessing" in w.why for w in broken.standing().weights)
        assert [(w.quality_weight, w.positives, w.why) for w in sound.standing().weights] == [(128, 64, "")] * 3
        abstains, other, _ = unscored.standing().weights
        assert "abstains" in abstains.why
        assert "no predictions for the validation set" in other.why


def test_positives_cap_and_withdrawal(cluster: Cluster) -> None:
    low, high = np.full_like(TRUTH, -16), np.full_like(TRUTH, 15)
    with (
        create(cluster, "plain", validation=False) as reader,
        logitx.Site(cluster.enrol("plain", "site", "quiet")) as quiet,
        logitx.Site(cluster.enrol("plain", "site", "loud")) as loud,
    ):
        hand_in(quiet, low, scored=False)
        hand_in(loud, high, positives=(64, 256, 0), scored=False)
        assert reader.version(0).probabilities[0] == pytest.approx([1 / 2, 4 / 5, 0], abs=1e-4)

        cluster.admin("site", "cap", "loud", "--exchange", "plain", "--positives", 16)
        receipt = hand_in(loud, high, positives=(8, 256, 256), scored=False)
        assert isinstance(receipt, logitx.Receipt)
        assert reader.version(0).probabilities[0] == pytest.approx([1 / 9, 1 / 5, 1 / 5], abs=1e-4)
        assert "capped at 16" in loud.standing().weights[1].why

        cluster.admin("site", "withdraw", "loud", "--exchange", "plain")
        version, fate = reader.version(0), loud.fate(receipt)
        assert [r.site for r in version.receipts] == ["quiet"]
        assert not version.probabilities.any()
        assert (fate.fate, fate.end_version, version.number) == ("withdrawn", receipt.version + 1, receipt.version + 1)
        refusal = hand_in(loud, high, scored=False)
        assert isinstance(refusal, logitx.Refusal)
        assert refusal.reason == "withdrawn"


def test_the_consensus_beats_the_best_model(cluster: Cluster) -> None:
    rng = np.random.default_rng(1)
    models = np.stack([-TRUTH, *(0.6 * (TRUTH + 1.5 * rng.normal(size=TRUTH.shape)) for _ in range(3))])
    best = max(macro_auroc(m[SHARD], LABELS[SHARD]) for m in models)
    assert consensus_auroc(cluster, "ensemble", models, LABELS, range(4)) > best + 0.02
