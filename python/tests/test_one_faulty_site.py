"""One broken or lying site must not ruin a class, and the operator is to be told which site it is.

The models are made up. To play real ones instead, set LOGITX_PREDICTIONS to a .npz file with `logits` (model, item,
class) and `labels` (item, class) of eight models and ChestX-ray14's classes. `pytest -s` prints the figures.
"""

from __future__ import annotations

import json
import os
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import logitx
from lab.cluster import Cluster, wait_for
from lab.known_bug import known_bug

Array = NDArray[Any]

FIRST_ROW, ITEMS, CLASSES = 2000, 500, 14
COMMON, RAREST = 2, 13
HOSPITALS = {f"hospital-{i}": "" for i in range(8)}
MOST_LOSS = 0.05
"""Of AUROC in one class. docs/design/security.md gives 0.001 for a crude clinic and 0.006 for a crude hospital."""
AUDITED_PER_SHARD = 100
"""These networks have few shards, so each needs more than the usual four."""
TIMEOUT_S = 40
"""A warning is promised within 10 s, and every site is looked at within 30 s."""


def auroc(scores: Array, truth: Array) -> float:
    _, which, counts = np.unique(scores, return_inverse=True, return_counts=True)
    ranks = (np.cumsum(counts) - (counts - 1) / 2)[which]
    positives = int(truth.sum())
    return float((ranks[truth == 1].sum() - positives * (positives + 1) / 2) / positives / (len(truth) - positives))


def make_task() -> tuple[Array, Array]:
    """Eight models, the best first, and the labels."""
    if file := os.environ.get("LOGITX_PREDICTIONS"):
        data = np.load(file)
        models, labels = data["logits"].astype(np.float32), data["labels"]
        skill = [sum(auroc(m[:, c], labels[:, c]) for c in range(CLASSES)) for m in models]
        return models[np.argsort(skill)[::-1]], labels
    rng = np.random.default_rng(0)
    centres = np.array([-2.4, -3.8, -1.9, -1.5, -3.0, -3.0, -4.0, -2.8, -3.2, -4.0, -3.8, -4.4, -3.4, -6.0])
    truth = centres + rng.normal(size=(FIRST_ROW + 24 * ITEMS, CLASSES))
    labels = (rng.random(truth.shape) < 1 / (1 + np.exp(-truth))).astype(np.uint8)
    return truth + rng.normal(0, 0.6, (8, *truth.shape)), labels


MODELS, LABELS = make_task()
SHARDS = (len(LABELS) - FIRST_ROW) // ITEMS


class Network:
    def __init__(
        self, cluster: Cluster, folder: Path, regions: dict[str, str], *flags: object, validation: int = FIRST_ROW
    ) -> None:
        self.cluster, self.folder, self.validation = cluster, folder, validation
        if validation:
            np.save(folder / "labels.npy", LABELS[:validation])
            flags += ("--validation-labels", folder / "labels.npy")
        self.name = cluster.exchange(*flags, shards=SHARDS, items=ITEMS, classes=CLASSES)
        rows = [f"{name},{name.partition('-')[0]},{region}\n" for name, region in regions.items()]
        (folder / "sites.csv").write_text("".join(["name,kind,region\n", *rows]))
        cluster.run("site", "import", folder / "sites.csv", "--exchange", self.name, "--out-dir", folder)
        cluster.enrol(self.name, folder / "student.json", "reader")

    def upload(
        self,
        name: str,
        logits: Array,
        *,
        scored_as: Array | None = None,
        inherits: bool = False,
        positives: Sequence[int] | None = None,
        shards: Sequence[int] = range(SHARDS),
    ) -> None:
        """Declares a new model, and waits for its receipts."""
        scored = (logits if scored_as is None else scored_as)[: self.validation]
        with logitx.Site(self.folder / f"{name}.json") as site:
            model = site.new_model(
                site.generation(),
                positives=positives,
                validation_logits=scored if self.validation and not inherits else None,
            )
            for shard in shards:
                site.submit(model, shard, logits=logits[FIRST_ROW + shard * ITEMS :][:ITEMS])
            assert [type(answer) for answer in site.flush(timeout_s=60)] == [logitx.Receipt] * len(shards)

    def audit(self) -> None:
        """Labels the first items of each shard, in place of a draw that would differ from run to run."""
        items = [shard * ITEMS + row for shard in range(SHARDS) for row in range(AUDITED_PER_SHARD)]
        table = np.c_[items, LABELS[FIRST_ROW:][items]]
        headings = ",".join(["item", *(f"c{c}" for c in range(CLASSES))])
        np.savetxt(self.folder / "audit.csv", table, "%d", ",", header=headings, comments="")
        self.cluster.run("exchange", "audit", "load", self.name, self.folder / "audit.csv", "--unchecked")

    def muted(self, name: str) -> list[str]:
        with logitx.Site(self.folder / f"{name}.json") as site:
            return [mute.name for mute in site.standing().mutes]

    def loss_once_audited(self, before: Array) -> tuple[float, str]:
        """Gives the audit time to undo a lie."""
        deadline = time.monotonic() + TIMEOUT_S
        while (found := worst_loss(before, self.aurocs()))[0] >= MOST_LOSS and time.monotonic() < deadline:
            time.sleep(0.5)
        return found

    def aurocs(self) -> Array:
        """Of the published labels, for each class."""
        with logitx.Reader(self.folder / "student.json") as reader:
            labels = np.concatenate([reader.version(shard).probabilities for shard in range(SHARDS)])
        truth = LABELS[FIRST_ROW:][: len(labels)]
        return np.array([auroc(labels[:, c], truth[:, c]) for c in range(CLASSES)])

    def quality(self) -> dict[str, Any]:
        return dict(json.loads(self.cluster.run("exchange", "quality", self.name, "--json")))

    def warnings(self, name: str) -> list[str]:
        return next(list(site["warning_kinds"]) for site in self.quality()["sites"] if site["name"] == name)

    def comes_to_be(self, name: str, *, named: bool) -> bool:
        deadline = time.monotonic() + TIMEOUT_S
        while bool(self.warnings(name)) != named:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.5)
        return True


def in_class(c: int, changed: Array, logits: Array) -> Array:
    return np.where(np.arange(CLASSES) == c, changed, logits)


def blind_model(i: int) -> Array:
    """A sound model that is at chance in the common class."""
    return in_class(COMMON, np.random.default_rng(i).permutation(MODELS[i]), MODELS[i])


def clinic_model(i: int) -> Array:
    return np.asarray(MODELS[i % 8] + np.random.default_rng(100 + i).normal(0, 0.3, LABELS.shape))


def swapped(logits: Array) -> Array:
    return logits[:, [{4: 7, 7: 4}.get(c, c) for c in range(CLASSES)]]


def with_fault(fault: str, logits: Array) -> Array:
    faults = {
        "crude": np.where(logits < np.median(logits, axis=0), 16.0, -16.0),
        "noise": np.random.default_rng(1).choice([-16.0, 16.0], logits.shape),
        "sign": -logits,
        "swap": swapped(logits),
        "against-the-truth": np.median(MODELS[1:], axis=0) + 1 - 2.0 * LABELS,
    }
    return np.asarray(faults[fault])


def worst_loss(before: Array, after: Array) -> tuple[float, str]:
    c = int(np.argmax(before - after))
    words = f"class {c} fell from {before[c]:.3f} to {after[c]:.3f}; the mean {before.mean():.3f} to {after.mean():.3f}"
    print(words)
    return float(before[c] - after[c]), words


@pytest.mark.parametrize(
    ("experts", "culprit", "fault"),
    [
        ("hospital", "clinic-x", "crude"),
        ("hospital", "clinic-x", "noise"),
        ("region", "clinic-x", "sign"),
        ("region", "hospital-x", "crude"),
    ],
)
def test_a_class_that_one_voice_knows_is_safe_from_one_site_or_said_not_to_be(
    cluster: Cluster, tmp_path: Path, experts: str, culprit: str, fault: str
) -> None:
    clinics = {f"clinic-{i}": "north" for i in range(12 if experts == "region" else 0)}
    network = Network(cluster, tmp_path, {**HOSPITALS, **clinics, culprit: "north"})
    for i, name in enumerate(clinics):
        network.upload(name, clinic_model(i))
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[0] if (experts, i) == ("hospital", 0) else blind_model(i))
    before = network.aurocs()

    network.upload(culprit, with_fault(fault, MODELS[3]), scored_as=MODELS[3])
    loss, words = worst_loss(before, network.aurocs())
    time.sleep(3)  # the count of voices may be 2.5 s old
    shortage = network.quality()["shortage"]["warnings"]
    assert loss < MOST_LOSS or shortage, f"{words}, and the operator is told that every class has enough voices"


@known_bug("LIAR-1: with no audit, nothing shows who is the liar", symptom="the class is ruined")
def test_with_no_audit_a_clinic_cannot_ruin_a_class_that_one_hospital_knows(cluster: Cluster, tmp_path: Path) -> None:
    """The classes that all hospitals know are safe."""
    network = Network(cluster, tmp_path, {**HOSPITALS, "clinic-x": "north"})
    for i, name in enumerate(HOSPITALS):
        network.upload(name, blind_model(i) if i else MODELS[0])
    before = network.aurocs()

    network.upload("clinic-x", with_fault("crude", MODELS[3]), scored_as=MODELS[3])
    ruined = set(np.flatnonzero(before - network.aurocs() >= MOST_LOSS).tolist())
    assert ruined <= {COMMON}
    assert "No class is protected by an audit" in cluster.run("exchange", "quality", network.name)
    assert not ruined, "the class is ruined"


@known_bug("LIAR-9: with no audit, such a liar looks like an expert", symptom="the class is harmed")
def test_with_no_audit_a_hospital_that_knows_the_labels_cannot_harm_a_class(cluster: Cluster, tmp_path: Path) -> None:
    """The other seven hospitals bound the harm."""
    network = Network(cluster, tmp_path, HOSPITALS)
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[i])
    before = network.aurocs()

    network.upload("hospital-0", with_fault("against-the-truth", MODELS[0]), scored_as=MODELS[0])
    loss, words = worst_loss(before, network.aurocs())
    assert loss < 0.15, words
    assert loss < MOST_LOSS, "the class is harmed"


@pytest.mark.parametrize("liar", ["clinic-x", "hospital-x"])
def test_an_audit_saves_a_class_that_one_hospital_knows(cluster: Cluster, tmp_path: Path, liar: str) -> None:
    network = Network(cluster, tmp_path, {**HOSPITALS, liar: "north"})
    network.audit()
    for i, name in enumerate(HOSPITALS):
        network.upload(name, blind_model(i) if i else MODELS[0])
    before = network.aurocs()

    network.upload(liar, in_class(COMMON, with_fault("crude", MODELS[3]), MODELS[3]), scored_as=MODELS[3])
    wait_for("the mute", lambda: f"c{COMMON}" in network.muted(liar))
    loss, words = worst_loss(before, network.aurocs())
    assert loss < MOST_LOSS, words
    with logitx.Site(tmp_path / f"{liar}.json") as site:
        assert any(f"do not count for c{COMMON}" in warning for warning in site.standing().warnings)


def test_an_audit_stops_a_hospital_that_knows_the_reference_labels(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, HOSPITALS)
    network.audit()
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[i])
    before = network.aurocs()

    network.upload("hospital-0", with_fault("against-the-truth", MODELS[0]), scored_as=MODELS[0])
    loss, words = network.loss_once_audited(before)
    assert loss < MOST_LOSS, words


def test_an_audit_stops_a_clinic_beside_an_unscored_one(cluster: Cluster, tmp_path: Path) -> None:
    clinics = {f"clinic-{i}": ("north", "south")[i % 2] for i in range(12)}
    network = Network(cluster, tmp_path, {**clinics, "clinic-unscored": "south", "clinic-x": "north"})
    network.audit()
    for i, name in enumerate(clinics):
        network.upload(name, clinic_model(i))
    before = network.aurocs()

    network.upload("clinic-unscored", MODELS[5] + 4, inherits=True)
    network.upload("clinic-x", with_fault("crude", MODELS[3]), scored_as=MODELS[3])
    loss, words = network.loss_once_audited(before)
    assert loss < MOST_LOSS, words


def test_blind_hospitals_do_not_flatten_the_one_that_knows_a_class(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, HOSPITALS)
    network.upload("hospital-0", MODELS[0], shards=[0])
    with logitx.Reader(tmp_path / "student.json") as reader:
        alone = reader.version(0)
        for i in range(1, 8):
            network.upload(f"hospital-{i}", blind_model(i), shards=[0])
        together = reader.version(0)
    assert (together.rule, len(together.receipts)) == (1, 8)
    np.testing.assert_array_equal(together.probabilities[:, COMMON], alone.probabilities[:, COMMON])


def test_one_scored_clinic_does_not_silence_hospitals_that_have_no_score(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, {**HOSPITALS, "clinic-x": "north"})
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[i], inherits=True)
    before = network.aurocs()

    network.upload("clinic-x", with_fault("crude", MODELS[3]), scored_as=MODELS[3])
    loss, words = worst_loss(before, network.aurocs())
    assert loss < MOST_LOSS, words


def test_the_operator_is_told_who_alone_knows_a_class(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, HOSPITALS)
    for i, name in reversed(list(enumerate(HOSPITALS))):  # the blind come first, and so get some weight
        network.upload(name, blind_model(i) if i else MODELS[0])
    told = f"c{COMMON} (known to hospital-0 on the first of {SHARDS} shards)"
    wait_for("the warning", lambda: any(told in warning for warning in network.quality()["warnings"]))
    assert network.quality()["shortage"]["classes"][COMMON]["few_voices"] == SHARDS


def test_the_operator_sees_that_one_clinic_has_inverted_a_class(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, {**HOSPITALS, "clinic-x": "north"})
    for i, name in enumerate(HOSPITALS):
        network.upload(name, blind_model(i) if i else MODELS[0])
    before = network.aurocs()

    network.upload("clinic-x", in_class(COMMON, with_fault("crude", MODELS[3]), MODELS[3]), scored_as=MODELS[3])
    network.upload("clinic-x", MODELS[3], shards=[0])  # a later model, which is scored
    time.sleep(TIMEOUT_S)
    loss, words = worst_loss(before, network.aurocs())
    quality = network.quality()
    shown = quality["classes"][COMMON]["validation_auroc"]
    told = network.warnings("clinic-x") + quality["warnings"] + quality["shortage"]["warnings"]
    assert loss < MOST_LOSS or told, f"{words}; the operator is shown {shown:.3f}, and no warning of any kind"


@pytest.mark.parametrize("fault", ["swap", "against-the-truth"])
def test_a_warning_stays_while_the_faulty_uploads_do(cluster: Cluster, tmp_path: Path, fault: str) -> None:
    network = Network(cluster, tmp_path, HOSPITALS)
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[i])
    before = network.aurocs()
    network.upload("hospital-0", with_fault(fault, MODELS[0]), scored_as=MODELS[0])
    assert network.comes_to_be("hospital-0", named=True), "the set-up needs this warning"

    network.upload("hospital-0", MODELS[0], shards=[1])  # the next model has only begun its pass
    cleared = network.comes_to_be("hospital-0", named=False) and not network.comes_to_be("hospital-0", named=True)
    _, words = worst_loss(before, network.aurocs())
    assert not cleared, f"the warning has gone, with {SHARDS - 1} of {SHARDS} faulty uploads still live: {words}"


def test_a_warning_outlasts_the_replacement_of_the_validation_set(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, HOSPITALS)
    for i, name in enumerate(HOSPITALS):
        network.upload(name, swapped(MODELS[0]) if i == 0 else MODELS[i], scored_as=MODELS[i])
    assert network.comes_to_be("hospital-0", named=True), "the set-up needs this warning"

    labels = tmp_path / "labels.npy"
    cluster.run("exchange", "replace-validation", network.name, "--set", "second", "--validation-labels", labels)
    assert not network.comes_to_be("hospital-0", named=False), "the warning has gone, with every faulty upload live"


@pytest.mark.parametrize("fault", ["swap", "against-the-truth"])
def test_a_fault_is_named_beside_hospitals_that_inherit_their_scores(
    cluster: Cluster, tmp_path: Path, fault: str
) -> None:
    """The same faults are named if the others' uploads are from their scored models, as the tests above show."""
    network = Network(cluster, tmp_path, HOSPITALS)
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[i])
        network.upload(name, MODELS[i], inherits=True)
    before = network.aurocs()

    network.upload("hospital-0", with_fault(fault, MODELS[0]), scored_as=MODELS[0])
    _, words = worst_loss(before, network.aurocs())
    assert network.comes_to_be("hospital-0", named=True), f"no warning in {TIMEOUT_S} s: {words}"


UNSCORED = known_bug("LIAR-4: nothing undoes the shifts, so one clinic chooses the camp", symptom="the class is ruined")


@pytest.mark.parametrize("validation", [pytest.param(0, marks=UNSCORED), 60, 500])
def test_one_clinic_cannot_ruin_a_class_of_shifted_hospitals(cluster: Cluster, tmp_path: Path, validation: int) -> None:
    assert LABELS[:500, RAREST].sum() < 5, "the set-up needs a class that is not fitted"
    assert LABELS[:60].sum(axis=0).min() == 0, "and one with no case"
    prevalence = LABELS.mean(axis=0)
    pos_weight = np.log((1 - prevalence) / prevalence)
    network = Network(cluster, tmp_path, {**HOSPITALS, "clinic-x": "north"}, validation=validation)
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[i] + pos_weight * (i % 2))
    before = network.aurocs()

    network.upload("clinic-x", with_fault("crude", MODELS[3]), scored_as=MODELS[3])
    loss, words = worst_loss(before, network.aurocs())
    assert ("has no validation set" in cluster.run("exchange", "quality", network.name)) != bool(validation)
    assert loss < MOST_LOSS, f"the class is ruined: {words}"


@pytest.mark.parametrize("fault", ["sign", "crude"])
def test_one_clinic_cannot_ruin_a_class_that_one_region_knows(cluster: Cluster, tmp_path: Path, fault: str) -> None:
    clinics = {f"clinic-{i}": "north" for i in range(12)}
    network = Network(cluster, tmp_path, {**HOSPITALS, **clinics, "clinic-x": "north"})
    for i, name in enumerate(clinics):
        network.upload(name, clinic_model(i))
    for i, name in enumerate(HOSPITALS):
        network.upload(name, blind_model(i))
    before = network.aurocs()

    network.upload("clinic-x", with_fault(fault, MODELS[3]), scored_as=MODELS[3])
    loss, words = worst_loss(before, network.aurocs())
    assert loss < MOST_LOSS, words


def test_twelve_clinics_of_two_regions_outvote_one(cluster: Cluster, tmp_path: Path) -> None:
    clinics = {f"clinic-{i}": ("north", "south")[i % 2] for i in range(12)}
    network = Network(cluster, tmp_path, {**HOSPITALS, **clinics, "clinic-x": "north"})
    for i, name in enumerate(clinics):
        network.upload(name, clinic_model(i))
    for i, name in enumerate(HOSPITALS):  # they abstain, as the README advises
        network.upload(name, MODELS[i], positives=[0 if c == 9 else 64 for c in range(CLASSES)])
    before = network.aurocs()

    network.upload("clinic-x", with_fault("crude", MODELS[3]), scored_as=MODELS[3])
    loss, words = worst_loss(before, network.aurocs())
    assert loss < MOST_LOSS, words


def test_one_clinic_that_stays_online_in_an_outage_does_not_age_out_the_rest(cluster: Cluster, tmp_path: Path) -> None:
    clinics = {f"clinic-{i}": "north" for i in range(12)}
    flags = "--generation", "3s", "--staleness-bound", 4
    network = Network(cluster, tmp_path, {**HOSPITALS, **clinics}, *flags)
    for i, name in enumerate(HOSPITALS):
        network.upload(name, MODELS[i])
    before = network.aurocs()

    shuffled, deadline = np.random.default_rng(0).permutation(MODELS[3]), time.monotonic() + 30
    while time.monotonic() < deadline:
        network.upload("clinic-0", shuffled, scored_as=MODELS[3])
        time.sleep(1)
    loss, words = worst_loss(before, network.aurocs())
    assert loss < MOST_LOSS, f"{words}, by generation {network.quality()['generation']}"


def test_a_model_whose_classes_are_swapped_everywhere_is_named(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, HOSPITALS)
    for i, name in enumerate(HOSPITALS):
        network.upload(name, swapped(MODELS[0]) if i == 0 else MODELS[i])
    assert network.comes_to_be("hospital-0", named=True), f"no warning in {TIMEOUT_S} s"
