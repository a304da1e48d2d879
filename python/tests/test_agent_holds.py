"""The guard, which decides where no contest does. It never holds what discredited teachers taught."""

import shutil
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from sklearn.metrics import roc_auc_score
from test_agent_weaker_labels import CLINICS, HOSPITALS, Network, with_command, without_cases

import logitx
from lab import agents, files
from lab.cluster import Cluster
from lab.known_bug import known_bug
from logitx._agent import agent, head, learner, settings, status
from logitx._agent import items as agent_items
from logitx._agent.labels import RoundLabels, file_of_labels
from logitx._agent.strength import Evidence, Strength, Teaching, Withdrawn, judge


def labels_of(hospitals: int, clinics: int = 0, withdrawn: Withdrawn | None = None) -> Strength:
    voters = hospitals + (clinics > 0)
    return Strength(1, voters, hospitals, clinics, hospitals + clinics / 20, None, 0, voters, withdrawn or Withdrawn())


def counted(
    mark: int = 0, withdrawals: int = 0, mutes: int = 0, hospital_mutes: int = 0, history: int = 0
) -> Withdrawn:
    return Withdrawn(mark, 0, withdrawals, mutes, hospital_mutes, history)


@pytest.mark.parametrize(
    ("teachers", "then", "now", "outcome"),
    [
        (3, counted(), Evidence(None, withdrawn=counted(7, 3), is_orphaned=True), "discredited"),
        (5, counted(), Evidence(labels_of(1), withdrawn=counted(7, 1), is_orphaned=True), "held"),
        (3, Withdrawn(), Evidence(labels_of(1), withdrawn=Withdrawn(7), is_orphaned=True), "discredited"),
        (3, Withdrawn(), Evidence(labels_of(0, 6), withdrawn=Withdrawn(7), is_orphaned=True), "in doubt"),
        (3, Withdrawn(), Evidence(labels_of(1), withdrawn=counted(7)), "discredited"),
        (3, counted(), Evidence(labels_of(1), withdrawn=counted(7, history=1), is_orphaned=True), "discredited"),
        (3, Withdrawn(), Evidence(labels_of(1), withdrawn=counted(7), is_inherited=True), "in doubt"),
        (1, Withdrawn(), Evidence(None, muted=1), "discredited"),
        (1, counted(), Evidence(None, withdrawn=counted(mutes=1, hospital_mutes=1)), "discredited"),
        (1, counted(), Evidence(None, withdrawn=counted(mutes=1), muted=1), "held"),
        (3, counted(), Evidence(None, withdrawn=counted(mutes=3, hospital_mutes=3), muted=3), "discredited"),
        (3, counted(), Evidence(None, withdrawn=counted(mutes=3, hospital_mutes=3), muted=1), "held"),
    ],
)
def test_a_class_goes_if_most_of_its_teachers_may_have_been_struck_out(
    teachers: int, then: Withdrawn, now: Evidence, outcome: str
) -> None:
    verdict = judge(labels_of(teachers, withdrawn=then), now)
    assert verdict.is_discredited == (outcome == "discredited") != bool(verdict.hold)
    assert verdict.is_in_doubt == (outcome == "in doubt")


@pytest.mark.parametrize("has_cases", [False, True])
def test_what_withdrawn_hospitals_taught_goes_though_they_are_admitted_again(
    cluster: Cluster, tmp_path: Path, has_cases: bool
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    if not has_cases:
        without_cases(network, "own.json")
    network.teach(HOSPITALS[:3], fault=lambda logits: logits[:, [0, 2, 1]])
    network.once()
    for name in HOSPITALS[:3]:
        for undo in ([], ["--undo"]):
            cluster.run("site", "withdraw", name, "--exchange", network.exchange, *undo)
    network.teach(CLINICS[:1])
    assert "was withdrawn" in network.once()
    assert network.aurocs()[1:].min() > 0.95


def turn_with_a_cut(folder: Path, *calls: str) -> None:
    """The link fails at these calls of the client."""

    def cut(*_: Any, **__: Any) -> None:
        raise logitx.UnreachableError("the link is cut")

    with pytest.MonkeyPatch.context() as patch:
        for call in calls:
            patch.setattr(logitx.Reader, call, cut)
        top = settings.load(folder / "site.toml")
        agent.run_once(top)
    assert "did not expect" not in str(status.gather(top.exchanges[0])["problems"])


def test_a_cut_link_after_one_clinics_withdrawal_ends_no_hold(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    without_cases(network, "own.json")
    network.teach([*HOSPITALS, CLINICS[0]])
    network.once()
    cluster.run("site", "withdraw", CLINICS[0], "--exchange", network.exchange)
    turn_with_a_cut(tmp_path, "refresh")
    network.teach(HOSPITALS, away=True)
    network.teach(CLINICS[1:3], confusion=4)
    assert "holds back" in network.once()
    shutil.rmtree(tmp_path / "own.json.agent")
    turn_with_a_cut(tmp_path, "refresh")
    assert network.aurocs()[2] > 0.95


@pytest.mark.parametrize("has_cases", [False, True])
def test_a_model_whose_teachers_were_not_noted_is_held_with_or_without_counts(
    cluster: Cluster, tmp_path: Path, has_cases: bool
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    if not has_cases:
        without_cases(network, "own.json")
    network.teach(HOSPITALS[:2])
    turn_with_a_cut(tmp_path, "_support_of")
    network.teach(HOSPITALS[:2], away=True)
    network.teach(CLINICS[:2], confusion=4)
    turn_with_a_cut(tmp_path, "_support_of")
    assert "no skilled hospital teaches it" in network.once()
    assert network.aurocs()[2] > 0.95


def test_cached_labels_that_the_last_refresh_left_out_are_not_learnt_from(cluster: Cluster, tmp_path: Path) -> None:
    exchange, items = cluster.exchange(shards=2, items=10), np.random.default_rng(0).normal(size=(20, 3))
    (tmp_path / "reference").mkdir()
    for n, item in enumerate(items):
        np.save(tmp_path / f"reference/{n:02}.npy", item)
    cluster.run("manifest", "build", tmp_path / "reference", "--items-per-shard", 10)
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", exchange)
    files.write_network(tmp_path / "backbone.onnx", (3,), ("Flatten", [], {}))
    for name, positives in (("honest", [9, 9, 0]), ("liar", None)):
        with logitx.Site(cluster.enrol(exchange, tmp_path / f"{name}.json")) as site:
            model = site.new_model(1, positives)
            for shard, logits in enumerate(np.split(items, 2)):
                site.submit(model, shard, logits=logits)
            site.flush()
    own = cluster.enrol(exchange, tmp_path / "own.json", "reader")
    text = 'credentials = "own.json"\nreference = "reference"\nmodel.backbone = "backbone.onnx"\n'
    (tmp_path / "site.toml").write_text(text)
    turn_with_a_cut(tmp_path)
    cluster.run("site", "withdraw", "liar", "--exchange", exchange)
    (tmp_path / "site.toml").write_text(f"shards = 1\n{text}")
    turn_with_a_cut(tmp_path)
    (tmp_path / "site.toml").write_text(text)
    turn_with_a_cut(tmp_path, "refresh")
    assert agents.record(own)["lesson"]["known_classes"] == ["c0", "c1"]


@pytest.mark.parametrize("is_blind", [False, True])
def test_a_rare_class_is_never_echoed_nor_ruined_by_a_consensus_that_is_good_at_the_others(is_blind: bool) -> None:
    """A teacher who is not blind to the class takes far too many patients to have it."""
    rng, held_out = np.random.default_rng(0), np.arange(120) % 4 == 0
    labels, truth = (rng.random((n, 3)) < 0.2 for n in (120, 1000))
    labels[:, 2] = np.arange(120) < 8
    own, reference = ((rng.normal(size=(len(y), 64)) + 3 * y @ np.eye(3, 64)).astype("f") for y in (labels, truth))
    logits = 3 * reference[:, :3] - 6
    logits[:, 2] = logits[:, 0] / 4 - 3 if is_blind else logits[:, 2] + 3
    consensus = head.Consensus(np.ones((1, 3), bool), 64, single_label=False)
    consensus.add(0, reference, 1 / (1 + np.exp(-logits)))
    lesson, _ = learner.learn(own, labels.astype(float), held_out, consensus, logitx.Exchange("x", tuple("abc"), 1, 1))
    assert lesson.worth > 0
    np.testing.assert_array_equal(lesson.shared.weights[:, 2], lesson.alone.weights[:, 2])
    assert roc_auc_score(truth[:, 2], lesson.triage.logits(reference)[:, 2]) > 0.9


def test_a_tested_class_loses_what_its_withdrawn_teacher_taught(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    network.teach(HOSPITALS[:1])
    network.once()
    assert "c0" in network.notes()["taught"]
    cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", network.exchange)
    network.once()
    assert network.notes()["taught"] == {}


def test_poor_hospitals_do_not_replace_as_many_good_ones() -> None:
    good, poor = (replace(labels_of(4), spread=spread) for spread in (0.8, 0.1))
    assert judge(good, Evidence(poor)).hold, "poor labels taken"


def student_of(cluster: Cluster, folder: Path, *, upload: bool = False) -> Network:
    network = Network(cluster, folder, validated=True)
    without_cases(network, "own.json", upload=upload)
    return network


def status_after_a_turn(folder: Path) -> str:
    turn_with_a_cut(folder)
    [x] = settings.load(folder / "site.toml").exchanges
    return status.describe(x, status.gather(x, just_ran=True), just_ran=True)


@pytest.mark.parametrize("upload", [False, True])
@pytest.mark.parametrize("teachers", [HOSPITALS, CLINICS[:4]])
def test_a_class_is_held_while_its_teachers_have_lost_their_skill(
    cluster: Cluster, tmp_path: Path, teachers: list[str], upload: bool
) -> None:
    network = student_of(cluster, tmp_path, upload=upload)
    network.teach(teachers[:1], confusion=2)
    network.teach(teachers[1:])
    turn_with_a_cut(tmp_path)
    network.teach(teachers[1:], confusion=2 if teachers == HOSPITALS else 1000)
    network.teach(teachers[:1], confusion=2)
    for _ in range(2):
        assert "holds back" in status_after_a_turn(tmp_path)
        assert network.aurocs().min() > 0.95
    network.teach(teachers)
    assert "all is well" in status_after_a_turn(tmp_path)


@pytest.mark.parametrize("upload", [False, True])
def test_hospitals_that_become_poor_little_by_little_are_held_too(
    cluster: Cluster, tmp_path: Path, upload: bool
) -> None:
    """With `upload`, the first rounds have contests, and then the generation's scores are used up."""
    network = student_of(cluster, tmp_path, upload=upload)
    for confusion in (0, 0.5, 0.8, 1.1, 1.4, 1.7, 2):
        network.teach(HOSPITALS[:3], confusion=confusion)
        printed = status_after_a_turn(tmp_path)
    assert "holds back" in printed
    assert network.aurocs().min() > 0.85  # the last labels would give 0.82


@pytest.mark.parametrize("upload", [False, True])
def test_a_fault_that_all_the_hospitals_have_mended_is_not_held(cluster: Cluster, tmp_path: Path, upload: bool) -> None:
    network = student_of(cluster, tmp_path, upload=upload)
    nonsense = network.reference[:, 6:9]
    for gain, noise, shift in [(0, 30, 0), (1, 4, 0), (3, 6, 0), (4, 0, 0), (-4, 0, 0), (4, 0, 6)]:
        network.teach(HOSPITALS[:3], confusion=1.5, fault=lambda x: gain * x + noise * nonsense + shift)  # noqa: B023
        turn_with_a_cut(tmp_path)
        network.teach(HOSPITALS[:3], confusion=1.5)
        assert "holds back" not in status_after_a_turn(tmp_path), (gain, noise, shift, network.aurocs())
    assert "tell the items apart less" in status_after_a_turn(tmp_path)


@pytest.mark.parametrize("upload", [False, True])
@pytest.mark.parametrize("is_first", [False, True])
def test_a_bad_round_is_not_kept_unawares_when_its_culprit_stays_away(
    cluster: Cluster, tmp_path: Path, is_first: bool, upload: bool
) -> None:
    network = student_of(cluster, tmp_path, upload=upload)
    network.teach(HOSPITALS[:2], confusion=1.5)
    if not is_first:
        turn_with_a_cut(tmp_path)
    for scale in (30, 40):
        network.teach(HOSPITALS[:1], fault=lambda _: scale * network.reference[:, 6:9])  # noqa: B023
        turn_with_a_cut(tmp_path)
    assert (network.aurocs()[2] < 0.8) == (is_first or not upload)  # a contest keeps the round out if it has a rival
    network.teach(HOSPITALS[:1], away=True)
    is_kept = is_first and not upload
    assert ("labels that contradict it" in status_after_a_turn(tmp_path)) == is_kept
    assert is_kept or network.aurocs()[2] > 0.85


@pytest.mark.parametrize("validated", [False, True])
def test_an_expert_who_came_and_went_is_not_taken_for_a_bad_round(
    cluster: Cluster, tmp_path: Path, validated: bool
) -> None:
    network = Network(cluster, tmp_path, validated=validated)
    without_cases(network, "own.json")
    network.teach(HOSPITALS[:1], confusion=6, fault=lambda logits: logits if validated else logits / 9)
    turn_with_a_cut(tmp_path)
    network.teach(HOSPITALS[1:2])
    turn_with_a_cut(tmp_path)
    network.teach(HOSPITALS[1:2], away=True)
    assert "holds back" in status_after_a_turn(tmp_path)
    assert network.aurocs()[1:].min() > 0.95


@pytest.mark.parametrize("upload", [False, True])
def test_a_hospital_that_stays_and_goes_wrong_ends_no_hold(cluster: Cluster, tmp_path: Path, upload: bool) -> None:
    """It has had the same fault before."""
    network = student_of(cluster, tmp_path, upload=upload)
    for scale in (0, 60, 0):
        network.teach(HOSPITALS[:2], fault=lambda x: x + scale * network.reference[:, 6:9])  # noqa: B023
        turn_with_a_cut(tmp_path)
    network.teach(HOSPITALS[1:2], away=True)
    network.teach(HOSPITALS[:1], fault=lambda _: 60 * network.reference[:, 6:9])
    assert "labels that contradict it" in status_after_a_turn(tmp_path)
    assert network.aurocs()[2] > 0.95


@pytest.mark.parametrize("has_cases", [False, True])
def test_a_hold_outlasts_a_clinic_that_never_taught_it_but_not_a_teacher_that_was_made_one(
    cluster: Cluster, tmp_path: Path, has_cases: bool
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    if not has_cases:
        without_cases(network, "own.json")
    network.teach(HOSPITALS[:1])
    turn_with_a_cut(tmp_path)
    cluster.run("site", "set", HOSPITALS[0], "--exchange", network.exchange, "--kind", "clinic")
    network.teach([HOSPITALS[0], *CLINICS[:2]], confusion=4)
    for name, stays in ((CLINICS[0], True), (HOSPITALS[0], False)):
        cluster.run("site", "withdraw", name, "--exchange", network.exchange)
        for _ in range(2):
            assert ("holds back" in status_after_a_turn(tmp_path)) == stays == (network.aurocs()[2] > 0.95)


def test_a_later_hospitals_withdrawal_ends_a_hold_with_a_warning(cluster: Cluster, tmp_path: Path) -> None:
    """A limit. To say which hospital taught would name the withdrawn site. A rollback brings the class back."""
    network = student_of(cluster, tmp_path, upload=True)
    network.teach(HOSPITALS[:2])
    turn_with_a_cut(tmp_path)
    network.teach(HOSPITALS[:2], away=True)
    network.teach(HOSPITALS[2:3])
    cluster.run("site", "withdraw", HOSPITALS[2], "--exchange", network.exchange)
    assert "was withdrawn or muted, and no other teaches that now" in status_after_a_turn(tmp_path)
    assert np.isnan(network.given()[:, 2]).all()
    network.command("rollback")
    assert network.aurocs()[2] > 0.95


@pytest.mark.parametrize("seed", range(5))
def test_holds_follow_a_small_model_and_never_keep_a_bad_round_unawares(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    rng, exchange = np.random.default_rng(seed), logitx.Exchange("x", ("a",), 1, 2000)
    truth, clock = rng.random((2000, 1)) < 0.3, SimpleNamespace(time=lambda: 0.0)
    monkeypatch.setattr("logitx._agent.strength.time", clock)
    logits = {
        kind: gain * (skill * (truth - 0.5) + rng.normal(size=truth.shape)) + np.log(3 / 7)
        for kind, skill, gain in (("good", 3, 3), ("poor", 1.5, 1.5), ("bad", 0, 30))
    }
    notes: dict[str, Any] = {}
    kinds = ["poor", "good", "bad"]  # from the flattest to the sharpest
    kept, teachers, changed_in, is_disputed = "good", 6, -9, False
    for n in range(100):
        kind, hospitals = (str(rng.choice(list(logits))), int(rng.choice([2, 6]))) if n else (kept, teachers)
        clock.time = lambda: 1.5 * 86400 * n  # noqa: B023
        with closing(RoundLabels(exchange, [0], tmp_path)) as labels:
            labels.add(0, n, (1 / (1 + np.exp(-logits[kind]))).astype("f"))
            teaching = Teaching(labels, np.array([[[hospitals, hospitals, 0]]]), is_calibrated=True, kept=tmp_path)
            verdict = teaching.verdict(notes.get("taught", {}), "a")
            print(kind, hospitals, verdict)
            is_recent, are_opposed = changed_in == n - 1, (kind == "bad") != (kept == "bad")
            if hospitals < teachers:
                assert bool(verdict.hold) != (are_opposed and is_recent and is_disputed)
                assert not verdict.hold or verdict.is_contradicted == are_opposed
            else:
                assert bool(verdict.hold) == ((kept, teachers, kind) == ("good", 6, "poor") and not is_recent)
            if not verdict.hold:
                labels.save(file_of_labels(tmp_path, labels.digest))
                notes = teaching.notes(notes, np.array([True]), np.array([True]))
                is_disputed = are_opposed and hospitals <= teachers and not (is_recent and is_disputed)
                changed_in = n if is_disputed or kinds.index(kind) > kinds.index(kept) else changed_in
                kept, teachers = kind, hospitals


def test_a_commands_model_can_be_rolled_back(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    with_command(network)
    for confusion in (0, 1):
        network.teach(HOSPITALS[:1], confusion=confusion)
        turn_with_a_cut(tmp_path)
    network.command("rollback")


def losses_by_forty_cases(offset: float, *, is_reliable: bool = False) -> list[float]:
    exchange, losses = logitx.Exchange("x", ("a",), 1, 1), []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        labels, truth = (rng.random((n, 1)) < 0.45 for n in (40, 1500))
        own, items = ((rng.normal(size=(len(y), 64)) + 2.2 * y @ np.eye(1, 64)).astype("f") for y in (labels, truth))
        consensus = head.Consensus(np.ones((1, 1), bool), 64, single_label=False)
        consensus.add(0, items, 1 / (1 + np.exp(offset - 2.2 * items[:, :1])))
        held_out, reliable = np.arange(40) % 4 == 3, np.array([is_reliable])
        lesson, _ = learner.learn(own, labels.astype(float), held_out, consensus, exchange, reliable)
        heads = learner.from_consensus_alone(items, consensus, exchange), lesson.triage
        with_none, with_cases = (roc_auc_score(truth, model.logits(items)) for model in heads)
        losses.append(with_none - with_cases)
    return losses


def test_forty_cases_give_no_worse_model_than_none() -> None:
    assert max(losses_by_forty_cases(offset=2.6)) < 0.03, "worse than with no cases"


@pytest.mark.parametrize("fault", ["noise", "echo", "shift"])
def test_forty_cases_do_not_bear_out_a_poor_consensus(fault: str) -> None:
    exchange, held_out = logitx.Exchange("x", ("a",), 1, 1), np.arange(40) % 4 == 3
    for seed in range(10):
        rng = np.random.default_rng(seed)
        labels, truth = (rng.random((n, 1)) < 0.45 for n in (40, 1500))
        own, items = ((rng.normal(size=(len(y), 64)) + 2.2 * y @ np.eye(1, 64)).astype("f") for y in (labels, truth))
        none, consensus = (head.Consensus(np.full((1, 1), has), 64, single_label=False) for has in (False, True))
        uploaded = learner.learn(own, labels.astype(float), held_out, none, exchange)[0].shared.logits(items)
        logits = {"noise": 2 * items[:, 9:10], "echo": uploaded, "shift": 2.2 * items[:, :1] + 0.4}[fault]
        consensus.add(0, items, (1 / (1 + np.exp(-logits))).astype("f"))
        assert not learner.learn(own, labels.astype(float), held_out, consensus, exchange)[0].is_trusted


def test_with_no_contest_a_blind_teacher_harms_some_clinics_with_four_cases_of_a_class() -> None:
    """A limit. Four cases cannot always refute a teacher."""
    exchange, losses = logitx.Exchange("x", tuple("abc"), 1, 1), []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        labels, truth = (rng.random((n, 3)) < 0.2 for n in (120, 1000))
        labels[:, 2] = np.arange(120) < 4
        own, items = ((rng.normal(size=(len(y), 64)) + 3 * y @ np.eye(3, 64)).astype("f") for y in (labels, truth))
        logits = 3 * items[:, :3] - 6
        logits[:, 2] = logits[:, 0] / 4 - 3
        consensus = head.Consensus(np.ones((1, 3), bool), 64, single_label=False)
        consensus.add(0, items, 1 / (1 + np.exp(-logits)))
        lesson, _ = learner.learn(own, labels.astype(float), np.arange(120) % 4 == 0, consensus, exchange)
        alone, taught = (
            roc_auc_score(truth[:, 2], model.logits(items)[:, 2]) for model in (lesson.alone, lesson.triage)
        )
        losses.append(alone - taught)
    harmed = sum(loss > 0.08 for loss in losses)
    assert 1 <= harmed <= 8, f"the blind teacher harms {harmed} of 20 clinics, by up to {max(losses):.2f} of AUROC"


@pytest.mark.parametrize("has_cases", [False, True])
def test_a_model_that_was_learnt_from_misread_items_is_not_held(
    cluster: Cluster, tmp_path: Path, has_cases: bool
) -> None:
    network, load = Network(cluster, tmp_path, validated=False), agent_items.load
    if not has_cases:
        without_cases(network, "own.json")
    network.teach(HOSPITALS[:3])
    with pytest.MonkeyPatch.context() as earlier_release:
        earlier_release.setattr(agent_items, "load", lambda *arguments: -load(*arguments))
        earlier_release.setattr("logitx._agent.models._OUTPUTS_FORMAT", 0)
        turn_with_a_cut(tmp_path)
    assert network.aurocs()[2] < 0.1
    network.teach(HOSPITALS[:2], away=True)
    turn_with_a_cut(tmp_path)
    assert network.aurocs().min() > 0.9


def holds_of(folder: Path, *rounds: tuple[int, Any]) -> list[bool]:
    """Each round has a number of hospitals, and their calibrated logits for one class."""
    notes: dict[str, Any] = {"taught": {}}
    holds, borne_out = [], None
    for hospitals, logits in rounds:
        with closing(RoundLabels(logitx.Exchange("x", ("a",), 1, len(logits)), [0], folder)) as labels:
            labels.add(0, 1, (1 / (1 + np.exp(-logits))).astype("f"))
            support = np.array([[[hospitals, hospitals, 0]]])
            teaching = Teaching(labels, support, is_calibrated=True, kept=folder, borne_out=borne_out)
            holds.append(bool(teaching.verdict(notes["taught"], "a").hold))
            borne_out = teaching.borne_out(notes["taught"])
            if not holds[-1]:
                labels.save(file_of_labels(folder, labels.digest))
                notes = teaching.notes(notes, np.array([True]), np.array([True]))
    return holds


def good_and_poor_logits() -> list[Any]:
    rng = np.random.default_rng(0)
    truth = rng.random((2000, 1)) < 0.3
    return [skill * (skill * (truth - 0.5) + rng.normal(size=truth.shape)) + np.log(3 / 7) for skill in (3, 1.5)]


def test_a_hold_against_poor_teachers_outlasts_a_fall_of_their_mean(tmp_path: Path) -> None:
    good, poor = good_and_poor_logits()
    _, began, lasted = holds_of(tmp_path, (4, good), (4, poor), (4, poor - 1))
    assert began
    assert lasted, "the hold has leaked"


@pytest.mark.parametrize(("has_cases", "upload"), [(False, False), (False, True), (True, True)])
def test_a_hold_outlasts_poor_hospitals_that_retrain(
    cluster: Cluster, tmp_path: Path, has_cases: bool, upload: bool
) -> None:
    network = Network(cluster, tmp_path, validated=True) if has_cases else student_of(cluster, tmp_path, upload=upload)
    network.teach(HOSPITALS)
    turn_with_a_cut(tmp_path)
    for shift in (0, 0, 2):  # only by their second models do they all count as skilled
        network.teach(HOSPITALS, confusion=2, fault=lambda logits: logits - shift)  # noqa: B023
        turn_with_a_cut(tmp_path)
        assert network.aurocs()[1:].min() > 0.95, shift


@pytest.mark.parametrize("gain", [-0.2, 0.2])
def test_labels_that_were_borne_out_still_go_if_they_prove_inverted_or_overconfident(
    tmp_path: Path, gain: float
) -> None:
    kept, poor = good_and_poor_logits()
    assert holds_of(tmp_path, (4, kept), (4, poor), (4, gain * kept)) == [False, True, False]


def test_fewer_teachers_bear_out_nothing_for_later_rounds(tmp_path: Path) -> None:
    kept, poor = good_and_poor_logits()
    assert holds_of(tmp_path, (4, kept), (1, poor), (4, poor - 1)) == [False, True, False]


@known_bug(
    "L-15, L-48, AGENT-64: with no contest, a bad round looks like a mended one", symptom="a bad round was taken"
)
def test_with_no_contest_the_guard_holds_a_bad_round_back(tmp_path: Path) -> None:
    """The last rounds have the labels and the counts of those in the next test, for the opposite class."""
    good, poor = good_and_poor_logits()
    scenes = [(2, good), (2, poor)], [(4, good), (4, poor - 1)], [(2, good), (5, -good), (2, good)]
    holds = [holds_of(tmp_path, *rounds) for rounds in scenes]
    assert not any(of[0] for of in holds)
    assert holds == [[False, True], [False, True], [False, True, False]], "a bad round was taken"


def test_what_further_hospitals_mended_stays_when_they_leave(tmp_path: Path) -> None:
    good, _ = good_and_poor_logits()
    assert holds_of(tmp_path, (2, -good), (5, good), (2, -good)) == [False, False, True]


def test_a_poor_model_from_misread_items_is_not_held(cluster: Cluster, tmp_path: Path) -> None:
    network, load = Network(cluster, tmp_path, validated=False), agent_items.load
    without_cases(network, "own.json")
    network.teach(HOSPITALS[:3])
    with pytest.MonkeyPatch.context() as earlier_release:
        earlier_release.setattr(
            agent_items, "load", lambda *given: load(*given) + 3 * np.pad(load(*given)[3:6], (0, 9))
        )
        earlier_release.setattr("logitx._agent.models._OUTPUTS_FORMAT", 0)
        turn_with_a_cut(tmp_path)
    network.teach(HOSPITALS[:2], away=True)
    turn_with_a_cut(tmp_path)
    assert network.aurocs()[2] > 0.9, f"the held model has an AUROC of {network.aurocs()[2]:.2f}"


def test_forty_cases_learn_from_a_shifted_consensus_of_three_voices() -> None:
    assert np.mean(losses_by_forty_cases(offset=-0.4, is_reliable=True)) < 0.03


@known_bug("L-49: with under three skilled voices, the consensus may be the clinic's echo", symptom="with no cases")
def test_forty_cases_learn_from_a_shifted_consensus_of_fewer_voices() -> None:
    losses = losses_by_forty_cases(offset=-0.4)
    assert np.mean(losses) < 0.15
    assert max(losses) < 0.3
    assert np.mean(losses) < 0.03, "worse than with no cases"


def test_a_students_model_that_is_put_back_is_still_held_against_poor_labels(cluster: Cluster, tmp_path: Path) -> None:
    """Only the labels that taught it can show that the present ones are poor, and not mended."""
    network = Network(cluster, tmp_path, validated=True)
    runs = with_command(network)
    for confusion in (0, 0.1):
        network.teach(HOSPITALS, confusion=confusion)
        turn_with_a_cut(tmp_path)
    network.command("rollback", "--to", 2)
    network.command("rollback", "--resume")
    for _ in range(2):
        network.teach(HOSPITALS, confusion=1.5)
    assert "holds back" in status_after_a_turn(tmp_path)
    assert runs.stat().st_size == 2
