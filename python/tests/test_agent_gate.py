"""Only one gate puts a model into use, and `status` describes the model that is in use."""

from __future__ import annotations

import csv
import os
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from test_agent_approval import ask_for_approval, card_of, uses, withdraw
from test_agent_holds import status_after_a_turn, turn_with_a_cut
from test_agent_misplaced import CLASSES, write_cases
from test_agent_predict import predicted
from test_agent_weaker_labels import HOSPITALS, WIDTH, Network, without_cases

import logitx
from lab import files, tables
from lab.cluster import Cluster, wait_for
from lab.known_bug import known_bug
from logitx._agent import agent, cli, export, keeper, settings, status, tracing
from logitx._agent.contest import CASES, EXPORTED, LEARNER, Contest, Terms
from logitx._agent.context import Context
from logitx._agent.head import Head


def wrong(folder: Path) -> str:
    """What `status` lists under that heading, with no further turn."""
    return " ".join(status.gather(settings.load(folder / "site.toml").exchanges[0], just_ran=True)["problems"])


def turn_with_a_change(folder: Path, step: str, change: Callable[[], object]) -> None:
    """The change comes as the agent begins the step that it calls so."""
    changes, do = [change], Context.do

    def changing(context: Context, what: str) -> None:
        if changes and what.startswith(step):
            changes.pop()()
        do(context, what)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Context, "do", changing)
        turn_with_a_cut(folder)
    assert not changes


def write_backbone(file: Path, turn: int) -> None:
    """All are as good, and as wide. Their features are in other orders."""
    files.write_network(file.with_name("coming"), (WIDTH,), ("MatMul", [np.roll(np.eye(WIDTH), turn, 1)], {})).replace(
        file
    )


def with_flags(cluster: Cluster, folder: Path) -> Network:
    network = Network(cluster, folder, validated=True)
    cluster.run("exchange", "set", network.exchange, "--sensitivity", 0.9)
    network.set_up(upload=True)
    write_cases(network, 40)
    return network


def announce_a_set(network: Network) -> None:
    """A new validation set, whose items the site cannot get."""
    flags = "--set", "spring", "--validation-labels", network.folder / "labels.npy"
    network.cluster.run("exchange", "replace-validation", network.exchange, *flags)


def test_approval_that_is_turned_on_during_a_round_stops_that_rounds_model(cluster: Cluster, tmp_path: Path) -> None:
    network = with_flags(cluster, tmp_path)
    turn_with_a_cut(tmp_path)
    before = uses(tmp_path)
    write_cases(network, 200)
    turn_with_a_change(tmp_path, "learning", lambda: ask_for_approval(tmp_path))
    assert uses(tmp_path) == before
    assert "A new model waits for approval" in status_after_a_turn(tmp_path)
    assert uses(tmp_path) == before


def test_a_model_from_before_approval_does_not_pass_for_the_approved_one(cluster: Cluster, tmp_path: Path) -> None:
    network, in_use = with_flags(cluster, tmp_path), tmp_path / "triage.onnx"
    turn_with_a_cut(tmp_path)
    backup = in_use.read_bytes()
    ask_for_approval(tmp_path)
    write_cases(network, 200)
    turn_with_a_cut(tmp_path)
    network.command("approve")
    approved = export.digest_of(in_use)
    in_use.write_bytes(backup)
    network.command("rollback", "--list")
    assert "is not the approved model" in wrong(tmp_path)
    assert "is not the approved model" in network.command("predict", "own0.npy", ok=False)
    assert "the approved model was put back" in status_after_a_turn(tmp_path)
    assert export.digest_of(in_use) == approved
    in_use.unlink()
    assert "has been deleted" in wrong(tmp_path)


def test_a_mute_of_one_teacher_in_three_is_wrong_until_the_next_approval(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    without_cases(network, "own.json", 'model.backbone = "backbone.onnx"\n[learn]\napprove = true\n')
    network.teach(HOSPITALS[:1])
    network.teach(HOSPITALS[1:2], confusion=0.5)
    network.teach(HOSPITALS[2:3], fault=np.negative)
    turn_with_a_cut(tmp_path)
    network.command("approve")
    audit = tmp_path / "audit.csv"
    cluster.run("exchange", "audit", "draw", network.exchange, "--out", audit)
    truth = {str(n): labels for n, labels in enumerate(network.truth)}
    truth |= {f"validation initial {n}": labels for n, labels in enumerate(np.load(tmp_path / "labels.npy"))}
    drawn = csv.DictReader(audit.read_text("utf-8-sig").splitlines())
    rows = [row | dict(zip(CLASSES, truth[row["item"]].tolist(), strict=True)) for row in drawn]
    with audit.open("w") as file:
        csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])
    cluster.run("exchange", "audit", "load", network.exchange, audit)
    with logitx.Reader(tmp_path / "own.json") as reader:
        wait_for("the liar to be muted", lambda: (reader.support()[0] == 2).all())
    turn_with_a_cut(tmp_path)
    assert card_of(tmp_path)["in_use_suspects"] == CLASSES
    assert "withdrawn or muted" in wrong(tmp_path)
    network.command("approve")
    assert not wrong(tmp_path)


@pytest.mark.parametrize("broken", ["cases.csv", "backbone.onnx", "reference/logitx-manifest/index.sha256"])
def test_no_other_fault_hides_a_withdrawn_teacher(cluster: Cluster, tmp_path: Path, broken: str) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:1])
    turn_with_a_cut(tmp_path)
    sound = (tmp_path / broken).read_bytes()
    (tmp_path / broken).write_bytes(sound + b"case0.npy,maybe\n")
    withdraw(network, HOSPITALS[0])
    turn_with_a_cut(tmp_path)
    assert "to the model in use has been withdrawn" in wrong(tmp_path)
    (tmp_path / broken).write_bytes(sound)
    turn_with_a_cut(tmp_path)
    assert not wrong(tmp_path)


@pytest.mark.parametrize("cause", ["validation items", "three scores", "could not be reached"])
def test_a_model_keeps_its_place_until_the_next_has_flags(cluster: Cluster, tmp_path: Path, cause: str) -> None:
    network = with_flags(cluster, tmp_path)
    turn_with_a_cut(tmp_path)
    for count in (60, 90) if cause == "three scores" else ():
        write_cases(network, count)
        turn_with_a_cut(tmp_path)
    if cause == "validation items":
        announce_a_set(network)
    before = uses(tmp_path)
    write_cases(network, 400)
    with pytest.MonkeyPatch.context() as patch:
        if cause == "could not be reached":
            patch.setattr(logitx.Reader, "_describe", lambda own, _: (own._credentials.description, OSError("down")))
        printed = status_after_a_turn(tmp_path)
    assert predicted(tmp_path, "own0.npy")[0]["flag:c0"]
    assert uses(tmp_path) == before
    assert "The new model could get no thresholds" in printed
    assert cause in printed

    (tmp_path / "triage.onnx").unlink()
    if cause != "could not be reached":
        assert not agent.run_once(settings.load(tmp_path / "site.toml"))
        assert "The model in use flags no patient" in wrong(tmp_path)
        assert cause in wrong(tmp_path)
        assert cause in predicted(tmp_path, "own0.npy")[0]["note"]


def test_flags_do_not_keep_what_a_withdrawn_site_taught(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    cluster.run("exchange", "set", network.exchange, "--sensitivity", 0.9)
    network.set_up(upload=True)
    network.teach(HOSPITALS[:1])
    turn_with_a_cut(tmp_path)
    announce_a_set(network)
    withdraw(network, HOSPITALS[0])
    turn_with_a_cut(tmp_path)
    assert "c2" not in network.notes()["known_classes"]
    assert "flags no patient" in wrong(tmp_path)


def test_a_model_that_no_training_left_has_no_teachers(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:2])
    for name, gain in (("trained", 2), ("vendor", 3)):
        files.write_network(tmp_path / f"{name}.onnx", (WIDTH,), ("MatMul", [gain * np.eye(WIDTH, 3)], {}))
    model = 'model = { onnx = "model.onnx", classes = ["c0", "c1", "c2"] }\n'
    without_cases(network, "own.json", model + 'learn.command = ["cp", "trained.onnx", "model.onnx"]')
    turn_with_a_cut(tmp_path)
    (tmp_path / "vendor.onnx").replace(tmp_path / "model.onnx")
    with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as running:
        running._members[0].turn(once=False)
    assert [(use["how"], list(use["sites"])) for use in card_of(tmp_path)["history"]] == [
        ("trained", HOSPITALS[:2]),
        ("found in use", []),
    ]


@pytest.mark.parametrize("words", [["approve"], ["rollback"], ["confirm-cases"], ["run", "--once"], ["check"]])
def test_another_account_changes_nothing(
    cluster: Cluster,
    tmp_path: Path,
    words: list[str],
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
) -> None:
    Network(cluster, tmp_path, validated=False)
    (state := tmp_path / "own.json.agent").mkdir()
    if os.geteuid() == 0:
        os.chown(state, 54321, 54321)
    else:  # only root can give a folder away
        state.chmod(0o500)
        monkeypatch.setattr(os, "geteuid", lambda: 54321)
    monkeypatch.setattr("sys.argv", ["logitx-site", *words, str(tmp_path / "site.toml")])
    assert cli.main() == 1
    assert "sudo -u " in capsys.readouterr().err
    assert not [*state.iterdir()]


@pytest.mark.parametrize(
    ("fault", "has_new_files"),
    [("two columns swapped", False), ("two columns swapped", True), ("one column shuffled", False)],
)
def test_a_new_backbone_lets_no_misplaced_table_in(
    cluster: Cluster, tmp_path: Path, fault: str, has_new_files: bool
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    paths, truth = write_cases(network, 120)
    turn_with_a_cut(tmp_path)
    before = uses(tmp_path)
    if has_new_files:
        paths, truth = write_cases(network, 120, "later")
    files.write_cases(tmp_path / "cases.csv", paths, CLASSES, tables.FAULTS[fault](truth))
    write_backbone(tmp_path / "backbone.onnx", 1)
    assert "learns nothing from" in status_after_a_turn(tmp_path)
    assert uses(tmp_path) == before
    files.write_cases(tmp_path / "cases.csv", paths, CLASSES, truth)
    assert "all is well" in status_after_a_turn(tmp_path)


def test_a_model_with_the_same_figures_is_neither_better_nor_worse() -> None:
    lesson = {"alone": {"loss": 0.2731, "auroc": 1.0}, "kept": {"loss": 0.2729, "auroc": 1.0}, "held_out": 20}
    assert "is the same as" in status._comparison(lesson)


def test_a_commands_model_that_is_put_back_has_suspects_too(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:1])
    model = 'model = { onnx = "model.onnx", classes = ["c0", "c1", "c2"] }\n'
    without_cases(network, "own.json", model + 'learn.command = ["cp", "trained.onnx", "model.onnx"]')
    for gain in (2, 3):
        files.write_network(tmp_path / "trained.onnx", (WIDTH,), ("MatMul", [gain * np.eye(WIDTH, 3)], {}))
        turn_with_a_cut(tmp_path)
    network.command("rollback")
    withdraw(network, HOSPITALS[0])
    assert "to the model in use has been withdrawn" in status_after_a_turn(tmp_path)
    assert card_of(tmp_path)["in_use_suspects"] == CLASSES


def test_the_record_has_the_thresholds_of_a_turn_that_did_not_end(cluster: Cluster, tmp_path: Path) -> None:
    network = with_flags(cluster, tmp_path)
    for sensitivity, count in ((0.9, 40), (0.8, 0), (0.7, 200)):
        cluster.run("exchange", "set", network.exchange, "--sensitivity", sensitivity)
        if count:
            write_cases(network, count)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(tracing, "catch_up", lambda _: None)
            with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as running:
                running._members[0].turn(once=False)
    assert [given["sensitivity_percent"] for given in card_of(tmp_path)["history"][0]["thresholds"]] == [90, 80]


@pytest.mark.parametrize("lost", ["triage-models/1.json", "triage.onnx"])
def test_a_turn_with_no_round_due_mends_the_model(
    cluster: Cluster, tmp_path: Path, lost: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Damage on the disk leaves a file's times as they were."""
    monkeypatch.setattr(keeper, "export_stamp", lambda _: [])
    with_flags(cluster, tmp_path)
    turn_with_a_cut(tmp_path)
    (tmp_path / lost).write_bytes((tmp_path / lost).read_bytes()[:-9])
    assert "scores nobody" in wrong(tmp_path)
    with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as running:
        running._members[0].turn(once=False)
    assert not wrong(tmp_path)
    assert predicted(tmp_path, "own0.npy")[0]["flag:c0"]


def test_an_undone_class_stays_wrong_and_leaves_no_teachers_behind(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        network = Network(cluster, tmp_path, validated=False)
        network.teach(HOSPITALS[:1])
        cluster.run("backup", tmp_path / "backup")
        cluster.run("exchange", "set", network.exchange, "--add-class", "undone")
        with logitx.Site(tmp_path / f"others/{HOSPITALS[0]}.json") as site:
            site.generation()
        with logitx.Site(tmp_path / f"others/{HOSPITALS[0]}.json") as site:
            site.submit(site.new_model(site.generation()), 0, logits=3 * network.reference[:, :4] - 5)
            site.flush()
        turn_with_a_cut(tmp_path)
        assert "undone" in network.notes()["taught"]
        cluster.restore(tmp_path / "backup")
        turn_with_a_cut(tmp_path)
        with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as running:
            running._members[0].turn(once=False)
        assert "knows undone" in wrong(tmp_path)
        cluster.run("exchange", "set", network.exchange, "--add-class", "later")
        write_cases(network, 200)
        turn_with_a_cut(tmp_path)
        assert not wrong(tmp_path)
        assert "undone" not in network.notes()["taught"]


@known_bug("AGENT-308: with no winner, the guard's choice stands even if it was not entered", symptom="it has won")
def test_a_head_that_has_dropped_out_does_not_win_by_default() -> None:
    heads = {k: Head(np.full((2, 1), float(k))) for k in (LEARNER, CASES, EXPORTED)}
    allowed, no = {k: np.array([k != LEARNER]) for k in heads}, np.array([False])
    contest = Contest(lambda *_: [-1], {}, np.ones((1, 1), np.float32), single_label=False)
    assert contest.decide(heads, allowed, ~no, Terms(no, no))[0][0] != LEARNER, "it has won"
