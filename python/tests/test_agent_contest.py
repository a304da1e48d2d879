"""The old and new heads compete on the validation set. Where they cannot, the guard decides."""

import json
import shutil
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import pytest
from sklearn.metrics import roc_auc_score
from test_agent_holds import status_after_a_turn, turn_with_a_cut
from test_agent_weaker_labels import CLINICS, HOSPITALS, Network, without_cases

import logitx
from lab import agents, contests, files
from lab.cluster import Cluster, rewrite
from lab.contest_scenes import scenes
from lab.known_bug import known_bug
from logitx import _frames as frames
from logitx._agent import scoring
from logitx._link import Link

GOOD, POOR = HOSPITALS[:2], HOSPITALS[2:]


def site_of(cluster: Cluster, folder: Path, kind: str = "student", **how: bool) -> Network:
    network = Network(cluster, folder, **{"validated": True, **how})
    if kind == "clinic":
        network.set_up(upload=True)
    else:
        cluster.enrol(network.exchange, folder / "student.json", "reader")
        without_cases(network, "student.json")
    return network


def replace_teachers(network: Network, old: Sequence[str], new: Sequence[str], **how: Any) -> None:
    network.teach(old, away=True)
    network.teach([*new, *new], **how)  # only by their second models do they count as skilled


def assert_the_operator_sees_the_file(network: Network) -> None:
    quality = json.loads(network.cluster.run("exchange", "quality", network.exchange, "--json"))
    [seen] = quality.get("triage", []) + quality.get("students", [])
    session = onnxruntime.InferenceSession(network.folder / "triage.onnx")
    [given] = session.run(["probabilities"], {"items": network.validation})
    wanted = roc_auc_score(np.load(network.folder / "labels.npy"), given, average=None)
    assert seen["class_aurocs"] == pytest.approx(wanted, abs=0.005)


@pytest.fixture
def puts(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """The number of heads in each triage score that this process sends."""
    sent, real = list[int](), Link.put

    def put(link: Link, path: str, frame: bytes, params: Any, made_for: Any) -> Any:
        if path == "/triage":
            sent.append(int(params.get("heads", 1)))
        return real(link, path, frame, params, made_for)

    monkeypatch.setattr(Link, "put", put)
    return sent


@pytest.mark.parametrize(
    ("kind", "single_label", "shift"),
    [("student", False, 0), ("student", False, 1), ("clinic", False, 0), ("student", True, 0)],
)
def test_two_poor_hospitals_do_not_replace_two_good_ones(
    cluster: Cluster, tmp_path: Path, puts: list[int], kind: str, single_label: bool, shift: int
) -> None:
    """L-15. With a shift, the poor labels have a lower mean too, as those of a mended fault would."""
    network = site_of(cluster, tmp_path, kind, single_label=single_label)
    network.teach(GOOD)
    turn_with_a_cut(tmp_path)
    network.teach(GOOD * 2, confusion=2, fault=lambda logits: logits - shift)
    printed = status_after_a_turn(tmp_path)
    assert network.aurocs().min() > 0.95, printed
    assert "the earlier model has beaten the new one" in printed
    assert len(puts) == 2  # each round has cost one score
    assert_the_operator_sees_the_file(network)


def test_poor_hospitals_do_not_undo_a_rise_of_the_day_before(cluster: Cluster, tmp_path: Path) -> None:
    """L-15."""
    network = site_of(cluster, tmp_path)
    for confusion in (2, 0, 2):
        network.teach(HOSPITALS * (1 + bool(confusion)), confusion=confusion)
        turn_with_a_cut(tmp_path)
    assert network.aurocs().min() > 0.95


def test_a_class_of_clinics_is_held_when_most_of_them_lose_their_skill(cluster: Cluster, tmp_path: Path) -> None:
    """L-48. The one that keeps its skill has always been the poorest."""
    network = site_of(cluster, tmp_path)
    network.teach(CLINICS[1:4])
    network.teach(CLINICS[:1], confusion=1.2)
    turn_with_a_cut(tmp_path)
    before = network.aurocs()
    network.teach(CLINICS[1:4], confusion=1000)
    turn_with_a_cut(tmp_path)
    loss = (before - network.aurocs()).max()
    assert loss < 0.01, f"the model has lost {loss:.2f} of AUROC"


@pytest.mark.parametrize("are_culprits", [True, False], ids=["they spoil it", "they mend it"])
def test_hospitals_that_outvote_the_others_for_one_round_leave_the_better_model(
    cluster: Cluster, tmp_path: Path, are_culprits: bool
) -> None:
    """AGENT-64, and its mirror image, which has the same labels and counts."""
    network, joining = site_of(cluster, tmp_path), [f"hospital{n}" for n in range(2, 5)]
    faults: list[Any] = [np.asarray, lambda logits: -logits - 4][:: 1 if are_culprits else -1]
    network.teach(GOOD, fault=faults[0])
    turn_with_a_cut(tmp_path)
    network.teach(joining, fault=faults[1])
    turn_with_a_cut(tmp_path)
    assert network.aurocs()[2] > 0.95
    network.teach(joining, away=True)
    turn_with_a_cut(tmp_path)
    assert network.aurocs()[2] > 0.95


@pytest.mark.parametrize("kind", ["student", "clinic"])
def test_one_good_hospital_ends_the_hold_of_four_poor_ones(cluster: Cluster, tmp_path: Path, kind: str) -> None:
    network = site_of(cluster, tmp_path, kind)
    network.teach(HOSPITALS, confusion=2)
    turn_with_a_cut(tmp_path)
    assert network.aurocs()[2] < 0.85
    replace_teachers(network, HOSPITALS, ["hospital4"])
    assert "c2 (" not in status_after_a_turn(tmp_path)
    assert network.aurocs()[1:].min() > 0.95
    assert_the_operator_sees_the_file(network)


def test_a_blind_teacher_does_not_harm_a_clinic_with_two_cases_of_a_class(cluster: Cluster, tmp_path: Path) -> None:
    """AGENT-6. The cases are few, and not of the clearest, so they cannot refute the teacher."""
    network = site_of(cluster, tmp_path, "clinic")
    own, truth = network.patients(400)
    rows = np.r_[np.flatnonzero(truth[:, 2])[:2], np.flatnonzero(truth[:, 2] == 0)[:100]]
    own[rows[:2], 5] += 3  # by chance they have what the teacher looks for
    paths = [tmp_path / f"case{n}.npy" for n in range(len(rows))]
    for path, row in zip(paths, rows, strict=True):
        np.save(path, own[row])
    files.write_cases(tmp_path / "cases.csv", paths, ["c0", "c1", "c2"], truth[rows])
    network.teach(GOOD, fault=lambda logits: np.c_[logits[:, :2], 2 * network.reference[:, 5] - 4])
    turn_with_a_cut(tmp_path)
    assert network.aurocs()[2] > 0.7
    assert "c2" not in network.notes()["taught"]


@pytest.mark.parametrize("validated", [True, False])
@pytest.mark.parametrize("event", ["lost record", "some are renamed"])
def test_a_model_that_has_seen_the_held_out_cases_does_not_keep_out_a_better_one(
    cluster: Cluster, tmp_path: Path, event: str, validated: bool
) -> None:
    """SITE-138 and SITE-136. Most of the backbone's features are noise, by which a head learns its cases by heart."""
    network = site_of(cluster, tmp_path, "clinic", validated=validated)
    spread = np.c_[np.eye(12) / 5, 5 * network.rng.normal(size=(12, 80))]
    layers: Any = ("MatMul", [spread], {}), ("Sin", [], {})
    files.write_network(tmp_path / "backbone.onnx", (12,), *layers)
    own, truth = network.patients(60)

    def write_table(patients: str = "", renamed: int = 0) -> None:
        names = [f"{'renamed' if n < renamed else 'case'}{n}.npy" for n in range(len(own))]
        for name, item in zip(names, own, strict=True):
            np.save(tmp_path / name, item)
        rows = (f"{name},{patients}{n},{truth[n, 1]}\n" for n, name in enumerate(names))
        (tmp_path / "cases.csv").write_text("file,patient,c1\n" + "".join(rows))

    def auroc() -> float:
        return float(roc_auc_score(network.test[1][:, 1], network.given()[:, 1]))

    write_table()
    turn_with_a_cut(tmp_path)
    alone = auroc()
    if event == "lost record":
        write_table("new")
        shutil.rmtree(tmp_path / "own.json.agent")
    else:
        write_table("new", renamed=48)
    network.teach(HOSPITALS)
    printed = status_after_a_turn(tmp_path)
    assert auroc() > alone + 0.05, printed


def test_no_contest_keeps_what_a_withdrawn_teacher_taught(cluster: Cluster, tmp_path: Path) -> None:
    """The validation set cannot show a lie on a few items. The labels are a little poorer without it."""
    network = site_of(cluster, tmp_path)
    network.teach(HOSPITALS)
    turn_with_a_cut(tmp_path)
    taught = network.notes()["taught"]
    cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", network.exchange)
    network.teach(HOSPITALS[1:], confusion=0.4)
    turn_with_a_cut(tmp_path)
    assert all(noted["labels"] != taught[name]["labels"] for name, noted in network.notes()["taught"].items())


@pytest.mark.parametrize("single_label", [False, True])
def test_a_new_backbones_head_does_not_win_for_lack_of_a_rival(
    cluster: Cluster, tmp_path: Path, single_label: bool
) -> None:
    network = site_of(cluster, tmp_path, "clinic", single_label=single_label)
    network.teach(HOSPITALS)
    turn_with_a_cut(tmp_path)
    model = (tmp_path / "triage.onnx").read_bytes()
    for name in HOSPITALS:
        with logitx.Site(tmp_path / f"others/{name}.json") as site:
            site.submit(site.new_model(1, [9, 9, 0]), 0, logits=network.reference[:, :3] * [3, 3, np.nan] - 5)
            site.flush()
    network.teach(CLINICS[:2], confusion=1.2)
    files.write_network(tmp_path / "backbone.onnx", (12,), ("Neg", [], {}))
    assert "an earlier one stays" in status_after_a_turn(tmp_path)
    assert (tmp_path / "triage.onnx").read_bytes() == model


def refuse_contests(patch: pytest.MonkeyPatch, error: Exception) -> None:
    real = Link.put

    def put(link: Link, path: str, frame: bytes, params: Any, made_for: Any) -> Any:
        if "heads" in params:
            raise error
        return real(link, path, frame, params, made_for)

    patch.setattr(Link, "put", put)
    patch.setattr(scoring, "_CONTEST_S", 0)


@pytest.mark.parametrize(
    ("error", "why"),
    [
        (logitx.UnreachableError("cut"), "the coordinator could not be reached"),
        (logitx.RefusedError({"reason": "wrong_shape"}), "the coordinator is of release 0.3"),
    ],
)
def test_the_guard_decides_a_round_in_which_the_cluster_cannot_be_asked(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, error: Exception, why: str
) -> None:
    network = site_of(cluster, tmp_path)
    refuse_contests(monkeypatch, error)
    for confusion in (1.2, 0):
        network.teach(HOSPITALS, confusion=confusion)
        turn_with_a_cut(tmp_path)
    replace_teachers(network, HOSPITALS, CLINICS[:2], confusion=2)
    printed = status_after_a_turn(tmp_path)
    assert network.aurocs().min() > 0.95
    assert "holds back" in printed
    assert f"not tried on the validation set, since {why}" in printed
    assert_the_operator_sees_the_file(network)


def test_labels_that_have_lost_stay_out_while_the_site_has_no_score_left(cluster: Cluster, tmp_path: Path) -> None:
    network = site_of(cluster, tmp_path)
    network.teach(GOOD, confusion=0.6)
    turn_with_a_cut(tmp_path)
    before = network.aurocs()
    for confusion in (2, 2.1, 2.2, 2.3):
        network.teach(GOOD, confusion=confusion)
        printed = status_after_a_turn(tmp_path)
        np.testing.assert_array_equal(network.aurocs(), before)
    assert "three scores of this generation" in printed
    network.teach(GOOD)
    turn_with_a_cut(tmp_path)
    assert (network.aurocs() > before).all()


@pytest.mark.parametrize("moment", ["before the request", "before the answer"])
def test_a_contest_outlasts_the_leader(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, moment: str) -> None:
    """It is the site's last score of the generation, so it must not be counted twice."""
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        network = site_of(cluster, tmp_path)
        for confusion in (0.6, 0):
            network.teach(GOOD, confusion=confusion)
            turn_with_a_cut(tmp_path)
        network.teach(GOOD, confusion=2)
        leaders, real = [cluster.healthy_leader()], Link.put

        def put(*arguments: Any, **named: Any) -> Any:
            if not leaders:
                return real(*arguments, **named)
            if moment == "before the answer":
                assert real(*arguments, **named).json()["scored"]
            cluster.kill(leaders.pop())
            raise logitx.UnreachableError("the connection was reset")

        monkeypatch.setattr(Link, "put", put)
        printed = status_after_a_turn(tmp_path)
        assert not leaders
        assert "has beaten the new one in c0, c1, c2" in printed
        assert network.aurocs().min() > 0.95


def test_a_site_is_told_winners_only_for_a_score_that_has_been_counted(cluster: Cluster, tmp_path: Path) -> None:
    network, file = site_of(cluster, tmp_path), tmp_path / "student.json"
    addresses = json.loads(file.read_text())["addresses"]
    good = np.rint(8 * (3 * network.validation[:, :3].T - 5)).clip(-128, 127).astype(np.int8)

    def ask(node: int, first: Any, heads: object = 2) -> Any:
        rewrite(file, addresses=[addresses[node]])
        body = frames.with_checksum(bytes([1, 1, 1, 1, 1, 0]), frames.pack(np.r_[first, good], 1))
        with logitx.Reader(file) as reader:
            params = {"set": "initial", "heads": str(heads)}
            return reader._link.put("/triage", frames.frame(6, 0, 1, 1, body), params, {}).json()

    for heads, reason in (
        (0, "malformed"),
        (4, "malformed"),
        ("two", "malformed"),
        (1, "wrong_shape"),
        (3, "wrong_shape"),
    ):
        with pytest.raises(logitx.RefusedError, match=reason):
            ask(0, good, heads)
    for flatter in (2, 3, 4):
        for node in range(3):
            assert ask(node, good // flatter) == {"scored": True, "winners": [1, 1, 0]}
    for flatter in (5, 2):
        assert ask(0, good // flatter) == {"scored": False}


@pytest.mark.parametrize("validated", [False, True])
def test_status_says_what_a_site_lacks_with_no_validation_set(
    cluster: Cluster, tmp_path: Path, validated: bool
) -> None:
    network = site_of(cluster, tmp_path, "clinic", validated=validated)
    turn_with_a_cut(tmp_path)
    assert ("The exchange has no validation set" in agents.command(network.folder, "status")) != validated


@pytest.mark.parametrize("lack", ["validation set", "upload"])
@known_bug("L-15: with no contest, poor labels look like those of a mended fault", symptom="the poor model is in use")
def test_with_no_contest_poor_hospitals_do_not_replace_as_many_good_ones(
    cluster: Cluster, tmp_path: Path, lack: str
) -> None:
    """The model is as good as its poor teachers, whose AUROC is 0.78, and `rollback` brings the good one back."""
    network = Network(cluster, tmp_path, validated=lack == "upload")
    network.teach(GOOD)
    turn_with_a_cut(tmp_path)
    replace_teachers(network, GOOD, POOR, confusion=2)
    printed = status_after_a_turn(tmp_path)
    auroc = network.aurocs()[2]
    assert auroc > 0.7
    assert ("no validation set" if lack == "validation set" else "tell the items apart less") in printed
    network.command("rollback")
    assert network.aurocs()[2] > 0.95
    assert auroc > 0.95, "the poor model is in use"


def test_simulated_sites_lose_no_more_than_the_known_limits(tmp_path: Path) -> None:
    """Each scene has a bound on the mean loss of AUROC. The journal's table has more scenes and runs."""
    referee, by_title = contests.build_referee(tmp_path), {scene.title: scene for scene in scenes()}
    for title, bound in (
        ("2 validation cases; honest: hospitals away, clinics teach", 0.005),
        ("2 validation cases; L-15: 2 poor hospitals replace 2 good", 0.04),
        ("2 validation cases; AGENT-64: 3 join 2, invert a round, leave", 0.09),
        ("honest: clinic's patients are unlike the exchange's", 0.03),
        ("an unlike clinic's table is cut short", 0.01),
        ("wrong validation column, hospitals improve", 0.01),
        ("no validation set; the table loses most of its rows", 0.03),
        ("no validation set; SITE-136: cases replaced by easier ones", 0.03),
    ):
        lost = [contests.play(contests.Job(by_title[title], seed, None, referee))[0] for seed in range(6)]
        assert np.mean(lost) < bound, title


def test_labels_that_have_slipped_by_a_row_do_not_ruin_the_model(tmp_path: Path) -> None:
    referee = contests.build_referee(tmp_path)
    (scene,) = (scene for scene in scenes() if scene.title == "the table's labels slip by a row")
    lost = np.mean([contests.play(contests.Job(scene, seed, None, referee))[0] for seed in range(6)])
    assert lost < 0.03, f"slipped labels have cost {lost:.2f} of AUROC"
