"""Quality weights, caps and withdrawal, from the operator's command to the published labels."""

from concurrent.futures import ThreadPoolExecutor

import logitx
import numpy as np
import pytest

from network.cluster import Cluster
from network.real_predictions import NO_FAULT, Case, play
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


def test_a_broken_site_has_the_least_weight_even_if_first_and_is_told_why(cluster: Cluster) -> None:
    with (
        create(cluster, "validated", validation=True) as reader,
        logitx.Site(cluster.enrol("validated", "site", "broken")) as broken,
        logitx.Site(cluster.enrol("validated", "site", "sound")) as sound,
        logitx.Site(cluster.enrol("validated", "site", "unscored")) as unscored,
    ):
        hand_in(broken, -TRUTH, positives=(1000, 1000, 1000))
        hand_in(sound, TRUTH)
        assert (
            macro_auroc(reader.version(0).probabilities, LABELS[SHARD])
            > macro_auroc(TRUTH[SHARD], LABELS[SHARD]) - 0.002
        )
        hand_in(unscored, TRUTH, positives=(0, 8, 8), scored=False)

        own_lines = (r for site in (broken, sound, unscored) for r in site.version(0).receipts if not r.withheld)
        weights = {r.site: r.quality_weight for r in own_lines}
        assert weights["broken"] == (0, 0, 0)
        assert (weights["sound"], weights["unscored"]) == ((128, 128, 128), (0, 0, 0))
        assert all("no skill" in w.why for w in broken.standing().weights)
        assert [(w.quality_weight, w.positives, w.why) for w in sound.standing().weights] == [(128, 8, "")] * 3
        abstains, other, _ = unscored.standing().weights
        assert "abstains" in abstains.why
        assert "has no score" in other.why


def test_positives_cap_and_withdrawal(cluster: Cluster) -> None:
    low, high = np.full_like(TRUTH, -16), np.full_like(TRUTH, 15)
    with (
        create(cluster, "plain", validation=False) as reader,
        logitx.Site(cluster.enrol("plain", "site", "quiet", "--kind", "hospital")) as quiet,
        logitx.Site(cluster.enrol("plain", "site", "loud", "--kind", "hospital")) as loud,
    ):
        hand_in(quiet, low, positives=(16, 16, 16), scored=False)
        hand_in(loud, high, positives=(16, 256, 0), scored=False)
        assert reader.version(0).probabilities[0] == pytest.approx([1 / 2, 4 / 5, 0], abs=1e-4)

        cluster.admin("site", "cap", "loud", "--exchange", "plain", "--positives", 4)
        receipt = hand_in(loud, high, positives=(2, 256, 256), scored=False)
        assert isinstance(receipt, logitx.Receipt)
        assert reader.version(0).probabilities[0] == pytest.approx([1 / 9, 1 / 5, 1 / 5], abs=1e-4)
        assert [w.positives for w in loud.standing().weights] == [2, 4, 4]

        cluster.admin("site", "withdraw", "loud", "--exchange", "plain")
        version, fate = reader.version(0), loud.fate(receipt)
        assert [r.site for r in version.receipts] == ["quiet"]
        assert not version.probabilities.any()
        assert (fate.fate, fate.end_version, version.number) == ("withdrawn", receipt.version + 1, receipt.version + 1)
        with pytest.raises(logitx.SetAsideError, match="withdrawn"):
            hand_in(loud, high, scored=False)


def test_the_consensus_beats_the_best_model_and_a_tuned_liar_gets_through_the_vote(cluster: Cluster) -> None:
    """The published figures for tuned liars mean something only while those really are not dropped."""
    rng = np.random.default_rng(1)
    models = np.stack([0.6 * (TRUTH + 1.5 * rng.normal(size=TRUTH.shape)) for _ in range(5)]).astype(np.float32)
    best = max(macro_auroc(m[SHARD], LABELS[SHARD]) for m in models)
    cases = [NO_FAULT, Case("crude", ("crude",)), Case("tuned", ("knows the reference labels",))]
    with ThreadPoolExecutor() as threads:
        sound, crude, tuned = threads.map(
            lambda i: play(cluster, f"ensemble-{i}", cases[i], models, LABELS, range(5)), range(3)
        )
    assert sound.auroc > best + 0.02
    assert not sound.warnings
    assert crude.auroc > best + 0.02
    assert set(crude.warnings) == {"hospital-1"}
    assert tuned.auroc < crude.auroc - 0.02
