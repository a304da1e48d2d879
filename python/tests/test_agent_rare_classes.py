"""A class of which the held-out cases have only one kind cannot be judged by them."""

from __future__ import annotations

from pathlib import Path

import numpy as np
import pytest
from test_agent_triage import triage

import logitx
from lab import agents, files
from lab.cluster import Cluster
from logitx._agent import cases, head, learner


class Rare:
    """Each class is a bright band. The clinic has 60 cases of c0 and c1, and the hospital knows c2 as well."""

    def __init__(self, cluster: Cluster, folder: Path, *flags: str) -> None:
        self.cluster, self.folder, self.rng = cluster, folder, np.random.default_rng(0)
        self.exchange = cluster.exchange(*flags, shards=1, items=300)
        self.kinds = np.arange(300) % 3
        self.reference = [self.image(f"reference/{n:03}.png", kind) for n, kind in enumerate(self.kinds.tolist())]
        cluster.run("manifest", "build", folder / "reference", "--items-per-shard", 300, "--match", "*.png")
        cluster.run("manifest", "pin", folder / "reference", "--exchange", self.exchange)
        cluster.enrol(self.exchange, folder / "clinic.json")
        files.write_backbone(folder / "backbone.onnx", "dense")
        self.own = {self.image(f"own/{n:03}.png", n % 2): n % 2 for n in range(60)}
        self.label()
        agents.command(folder, "init", "--receive-only")

    def image(self, name: str, kind: int) -> Path:
        band = np.arange(8)[:, None] // 3 == kind
        return files.write_png(self.folder / name, (self.rng.random((8, 8)) + 0.6 * band) / 2)

    def label(self) -> None:
        labels = np.eye(3, dtype=int)[list(self.own.values())]
        files.write_cases(self.folder / "cases.csv", list(self.own), ["c0", "c1", "c2"], labels)

    def add_a_case_of_c2_that_is_not_held_out(self) -> None:
        self.own[self.image("own/rare.png", 2)] = 2
        self.label()
        assert not cases.read(self.folder / "cases.csv", logitx.Exchange("x", ("c0", "c1", "c2"), 1, 1))[-1].held_out

    def teach(self, name: str, logits: np.typing.ArrayLike, classes: list[str] | None = None) -> None:
        file = self.cluster.enrol(self.exchange, self.folder / name / f"{name}.json", "site", "--kind", "hospital")
        self.teacher = file
        self.teach_again(logits, classes)

    def teach_again(self, logits: np.typing.ArrayLike, classes: list[str] | None = None) -> None:
        with logitx.Site(self.teacher) as site:
            site.submit(site.new_model(1, classes=classes), 0, logits=logits)
            site.flush()

    def once(self) -> str:
        return agents.command(self.folder, "run", "--once")

    def flagged(self, column: int, *, among: int) -> float:
        """The share of new patients of one class in whom the triage model finds that of the column."""
        found = triage(self.folder / "triage.onnx", self.reference)[:, column] > 0.5
        return float(found[self.kinds == among].mean())


@pytest.mark.parametrize("flags", [(), ("--single-label",)])
def test_a_clinics_first_case_of_a_class_does_not_make_the_triage_model_miss_it(
    cluster: Cluster, tmp_path: Path, flags: tuple[str, ...]
) -> None:
    clinic = Rare(cluster, tmp_path, *flags)
    clinic.teach("hospital", np.eye(3)[clinic.kinds] * (3 if flags else 6) - 3)
    clinic.once()
    before = clinic.flagged(2, among=2)
    assert before > 0.9
    clinic.add_a_case_of_c2_that_is_not_held_out()
    printed = clinic.once()
    assert clinic.flagged(2, among=2) > 0.9, f"it was {before}.\n{printed}"
    assert "That says nothing of c2" in printed

    # Nor does that one case take the place of what was learnt, while the class has no teacher.
    clinic.teach_again((np.eye(3)[clinic.kinds] * 6 - 3)[:, :2], ["c0", "c1"])
    printed = clinic.once()
    assert clinic.flagged(2, among=2) > 0.9, printed
    assert "too few cases of c2" in printed

    cluster.run("site", "withdraw", "hospital", "--exchange", clinic.exchange)
    printed = clinic.once()
    assert "too few cases of c2" not in printed
    assert clinic.flagged(2, among=2) < 0.9, printed


@pytest.mark.parametrize("single_label", [False, True])
def test_a_site_uploads_no_echo_of_a_class_that_it_cannot_judge(single_label: bool) -> None:
    rng = np.random.default_rng(0)
    kinds = np.append(np.arange(60) % 2, 2)
    features, reference = (
        (np.eye(3)[of] + rng.normal(size=(len(of), 3)) / 10).astype(np.float32) for of in (kinds, np.arange(300) % 3)
    )
    exchange = logitx.Exchange("x", ("a", "b", "c"), 1, 1, single_label=single_label)
    consensus = head.Consensus(np.ones((1, 3), bool), 3, single_label=single_label)
    consensus.add(0, reference, (np.eye(3)[np.arange(300) % 3] * 0.7 + 0.1).astype(np.float32))
    lesson, _ = learner.learn(features, np.eye(3)[kinds], np.arange(61) < 15, consensus, exchange)
    assert lesson.borrowed.tolist() == [False, False, True]
    assert np.array_equal(lesson.shared.weights[:, 2], lesson.alone.weights[:, 2])


def test_a_table_with_only_the_ones_filled_in_gives_no_model_that_flags_everybody(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = Rare(cluster, tmp_path)
    clinic.teach("hospital", np.eye(3)[clinic.kinds] * 6 - 3)
    clinic.once()
    assert clinic.flagged(0, among=1) < 0.1
    table = tmp_path / "cases.csv"
    table.write_text(table.read_text().replace(",0", ","))
    assert "cases with c0 and none without" in agents.command(tmp_path, "check", ok=False)
    assert "cases with c0 and none without" in agents.command(tmp_path, "run", "--once", ok=False)
    assert clinic.flagged(0, among=1) < 0.1


def add_cases_of_c2(clinic: Rare, number: int, *, held_out: bool) -> None:
    exchange = logitx.Exchange("x", ("c0", "c1", "c2"), 1, 1)
    for n in range(1000):
        clinic.own[path := clinic.image(f"own/rare{n}.png", 2)] = 2
        clinic.label()
        if cases.read(clinic.folder / "cases.csv", exchange)[-1].held_out != held_out:
            del clinic.own[path]
        elif not (number := number - 1):
            return


def test_a_liar_that_every_held_out_case_refutes_does_not_take_over_a_class(cluster: Cluster, tmp_path: Path) -> None:
    clinic = Rare(cluster, tmp_path)
    add_cases_of_c2(clinic, 5, held_out=False)
    clinic.once()
    assert clinic.flagged(2, among=0) < 0.1
    clinic.teach("liar", np.full((300, 1), 6.0), ["c2"])
    printed = clinic.once()
    assert clinic.flagged(2, among=0) < 0.1, printed


def test_a_weak_teacher_does_not_replace_what_a_clinics_own_cases_taught(cluster: Cluster, tmp_path: Path) -> None:
    clinic = Rare(cluster, tmp_path)
    add_cases_of_c2(clinic, 8, held_out=False)
    clinic.once()
    before = clinic.flagged(2, among=2)
    assert before > 0.9
    clinic.teach("weak", np.full((300, 1), -2.0), ["c2"])
    printed = clinic.once()
    assert clinic.flagged(2, among=2) > 0.8, printed


def test_a_clinic_whose_only_class_has_no_held_out_case_still_learns_it(cluster: Cluster, tmp_path: Path) -> None:
    clinic = Rare(cluster, tmp_path)
    add_cases_of_c2(clinic, 5, held_out=False)
    labels = np.array([[kind == 2] for kind in clinic.own.values()], int)
    files.write_cases(tmp_path / "cases.csv", list(clinic.own), ["c2"], labels)
    printed = clinic.once()
    assert clinic.flagged(2, among=2) > 0.8, printed


@pytest.mark.parametrize("flags", [(), ("--single-label",)])
@pytest.mark.parametrize("learnt_from", [0, 1])
@pytest.mark.parametrize("common", [60, 240])
def test_a_first_held_out_case_does_not_make_the_triage_model_miss_its_class(
    cluster: Cluster, tmp_path: Path, flags: tuple[str, ...], learnt_from: int, common: int
) -> None:
    clinic = Rare(cluster, tmp_path, *flags)
    clinic.own |= {clinic.image(f"own/{n:03}.png", n % 2): n % 2 for n in range(60, common)}
    clinic.label()
    clinic.teach("hospital", np.eye(3)[clinic.kinds] * (3 if flags else 6) - 3)
    clinic.once()
    assert clinic.flagged(2, among=2) > 0.9
    add_cases_of_c2(clinic, 1, held_out=True)
    if learnt_from:
        clinic.add_a_case_of_c2_that_is_not_held_out()
    printed = clinic.once()
    assert clinic.flagged(2, among=2) > 0.9, printed


def test_a_withdrawn_sites_class_goes_though_the_clinics_one_case_is_held_out(cluster: Cluster, tmp_path: Path) -> None:
    """The liar says that nobody has c2."""
    clinic = Rare(cluster, tmp_path)
    clinic.teach("liar", np.full((300, 1), -6.0), ["c2"])
    clinic.once()
    lie = triage(tmp_path / "triage.onnx", clinic.reference)[:, 2]
    add_cases_of_c2(clinic, 1, held_out=True)
    cluster.run("site", "withdraw", "liar", "--exchange", clinic.exchange)
    for _ in range(2):
        printed = clinic.once()
    assert not np.array_equal(triage(tmp_path / "triage.onnx", clinic.reference)[:, 2], lie), printed


def test_a_withdrawal_forces_no_softmax_over_one_that_never_used_the_consensus(
    cluster: Cluster, tmp_path: Path
) -> None:
    """The file is older than the site that is withdrawn. The table is damaged, which the held-out cases show."""
    clinic = Rare(cluster, tmp_path, "--single-label")
    clinic.add_a_case_of_c2_that_is_not_held_out()
    clinic.once()
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0", "c1", "c2"), 1, 1))
    for case, (path, kind) in zip(read, list(clinic.own.items()), strict=True):
        clinic.own[path] = kind if case.held_out else (1, 0, 2)[kind]
    clinic.label()
    agents.confirm_cases(tmp_path)
    assert "an earlier one stays" in clinic.once()
    clinic.teach("passing", np.eye(3)[clinic.kinds])
    cluster.run("site", "withdraw", "passing", "--exchange", clinic.exchange)
    printed = clinic.once()
    assert clinic.flagged(0, among=0) > 0.9, printed


def test_a_rare_class_is_not_given_to_many_patients_whom_the_sites_own_cases_show_to_be_healthy() -> None:
    rng = np.random.default_rng(0)
    labels = np.zeros((250, 1))
    labels[[0, 1, 2, 3, 5]] = 1
    features = (rng.normal(size=(250, 20)) + labels * np.eye(20)[0]).astype(np.float32)
    reference, healthy = rng.normal(size=(2, 2000, 20)).astype(np.float32)
    consensus = head.Consensus(np.ones((1, 1), bool), 20, single_label=False)
    consensus.add(0, reference, 1 / (1 + np.exp(0.5 - reference[:, :1])))
    held_out = np.arange(250) % 4 == 0
    lesson, _ = learner.learn(features, labels, held_out, consensus, logitx.Exchange("x", ("a",), 1, 1))
    assert (lesson.triage.logits(healthy) > 0).mean() < 0.1


def test_a_rare_class_gains_from_a_consensus_that_the_held_out_cases_chose() -> None:
    """The findings go together, as in chest X-rays, and the teacher gives the true probabilities."""
    rng, ignored = np.random.default_rng(0), 0
    weights = (rng.normal(size=(40, 1)) + rng.normal(size=(40, 10))) / 9
    base = np.array([-1.0] * 3 + [-3.5] * 7)
    reference = rng.normal(size=(2000, 40)).astype(np.float32)
    consensus = head.Consensus(np.ones((1, 10), bool), 40, single_label=False)
    consensus.add(0, reference, 1 / (1 + np.exp(-reference @ weights - base)))
    exchange = logitx.Exchange("x", tuple("abcdefghij"), 1, 1)
    for _ in range(10):
        features = rng.normal(size=(100, 40)).astype(np.float32)
        labels = (rng.logistic(size=(100, 10)) < features @ weights + base).astype(float)
        lesson, _ = learner.learn(features, labels, np.arange(100) % 4 == 0, consensus, exchange)
        likeness = np.diag(np.corrcoef(lesson.triage.weights[:-1].T, weights.T)[:10, 10:])
        ignored += int((likeness < 0.6).sum()) if lesson.worth else 0
    assert ignored == 0


def test_one_lucky_class_does_not_give_a_liar_the_whole_softmax() -> None:
    """Most patients are well, and the liar ranks them the wrong way round in every class."""
    rng, taken = np.random.default_rng(0), 0
    kinds = np.repeat(np.arange(10), [190, 28] + [4] * 8)
    means = rng.normal(size=(10, 20)) / 4
    means[0] = 0
    reference = rng.normal(size=(2000, 20)).astype(np.float32)
    odds = np.exp(-reference @ means.T / 3) * np.bincount(kinds)
    consensus = head.Consensus(np.ones((1, 10), bool), 20, single_label=True)
    consensus.add(0, reference, odds / odds.sum(axis=1, keepdims=True))
    exchange = logitx.Exchange("x", tuple("abcdefghij"), 1, 1, single_label=True)
    for _ in range(10):
        features = (means[kinds] + rng.normal(size=(250, 20))).astype(np.float32)
        lesson, _ = learner.learn(features, np.eye(10)[kinds], np.arange(250) % 4 == 0, consensus, exchange)
        taken += lesson.worth > 0
    assert taken <= 2
