"""`approve`, the permanent record, and `card`."""

from __future__ import annotations

import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from test_agent import make_clinic
from test_agent_holds import status_after_a_turn, turn_with_a_cut
from test_agent_misplaced import CLASSES, write_cases
from test_agent_predict import predicted
from test_agent_weaker_labels import CLINICS, HOSPITALS, Network, without_cases

import logitx
from lab import agents, files
from lab.cluster import Cluster, wait_for
from logitx._agent import card, export, receipts, settings


def card_of(folder: Path, model: str | None = None) -> dict[str, Any]:
    [x] = settings.load(folder / "site.toml").exchanges
    return card.gather(x, model)


def uses(folder: Path) -> list[tuple[str, str]]:
    return [(entry["how"], entry["digest"]) for entry in card_of(folder)["history"]]


def approving(cluster: Cluster, folder: Path) -> Network:
    network = Network(cluster, folder, validated=True)
    network.set_up(upload=True)
    ask_for_approval(folder)
    return network


def ask_for_approval(folder: Path) -> None:
    with (folder / "site.toml").open("a") as file:
        file.write("learn.approve = true\n")


def test_only_an_approval_puts_a_model_in_use(cluster: Cluster, tmp_path: Path) -> None:
    network, in_use = approving(cluster, tmp_path), tmp_path / "triage.onnx"
    cluster.run("exchange", "set", network.exchange, "--sensitivity", "90%")
    network.teach(HOSPITALS[:2], confusion=2)
    assert "A new model waits for approval" in network.once()
    assert not in_use.exists()
    assert "There is no triage model" in network.command("predict", "case0.npy", ok=False)
    network.command("approve", "--by", "Dr \x1b[2JRao")
    first = export.digest_of(in_use)
    assert predicted(tmp_path, "case0.npy")[0]["flag:c2"] in ("0", "1")
    assert "No new model" in network.command("approve", ok=False)

    network.teach(HOSPITALS * 2)
    network.once()
    assert export.digest_of(in_use) == first
    quality = json.loads(cluster.run("exchange", "quality", network.exchange, "--json"))
    assert quality["triage"][0]["class_aurocs"][2] < 0.85  # the operator sees what patients meet
    waiting = json.loads(network.command("card", "--json"))["candidate"]
    assert waiting["comparison"]["classes"]["c0"].keys() == {"candidate", "in_use", "cases"}
    new, old = (waiting[key][0]["classes"]["c2"] for key in ("thresholds", "in_use_thresholds"))
    assert new["flagged_share"] < old["flagged_share"]
    assert 0.9 <= new["least_sensitivity"] < new["sensitivity"] < new["most_sensitivity"] < 1
    printed = network.command("card")
    assert r"approved by Dr \x1b[2JRao (" in printed
    assert "against the model in use" in printed
    assert "nothing was approved" in network.command("approve", "--model", first[:12], ok=False)
    network.command("approve", "--model", waiting["digest"][:12])
    assert network.aurocs()[2] > 0.95
    assert "waits for approval" not in network.command("status")

    network.command("rollback")
    in_use.write_bytes(in_use.read_bytes()[:100])
    assert "the approved model was put back" in status_after_a_turn(tmp_path)
    assert uses(tmp_path) == [
        ("approved", first),
        ("approved", waiting["digest"]),
        ("put back", first),
        ("put back after damage", first),
    ]
    assert {"hospital0", "hospital1"} <= card_of(tmp_path)["model"]["sites"].keys() <= {"hospital0", "hospital1", "own"}


def test_a_withdrawal_asks_for_an_approval_and_an_earlier_model_is_the_first_candidate(
    cluster: Cluster, tmp_path: Path
) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:1], confusion=0.5)
    turn_with_a_cut(tmp_path)
    model = (tmp_path / "triage.onnx").read_bytes()
    shutil.rmtree(tmp_path / "own.json.history")  # as in a folder of release 0.3
    ask_for_approval(tmp_path)
    network.teach(HOSPITALS[:1], away=True)
    turn_with_a_cut(tmp_path)
    assert "c2" in (export.notes_of(tmp_path / "triage-candidate.onnx") or {})["known_classes"]
    assert [(entry["how"], entry["sites"]) for entry in card_of(tmp_path)["history"]] == [
        ("found in use", {"hospital0": 1})
    ]
    cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", network.exchange)
    network.teach(HOSPITALS[1:])
    assert "to the model in use has been withdrawn" in status_after_a_turn(tmp_path)
    assert (tmp_path / "triage.onnx").read_bytes() == model
    network.command("approve")
    assert "withdrawn" not in status_after_a_turn(tmp_path)
    assert list(card_of(tmp_path)["model"]["sites"]) == HOSPITALS[1:]


def withdraw(network: Network, *names: str) -> None:
    for name in names:
        network.cluster.run("site", "withdraw", name, "--exchange", network.exchange)


@pytest.mark.parametrize("case", ["a candidate waits", "none waits", "no approval is needed"])
def test_a_model_of_withdrawn_sites_stays_wrong_while_the_table_is_refused(
    cluster: Cluster, tmp_path: Path, case: str
) -> None:
    network = Network(cluster, tmp_path, validated=True)
    if needs_approval := case != "no approval is needed":
        ask_for_approval(tmp_path)
    network.teach(HOSPITALS, confusion=0.5)
    paths, truth = write_cases(network, 120)
    turn_with_a_cut(tmp_path)
    if needs_approval:
        network.command("approve")
    if case == "a candidate waits":
        network.teach(HOSPITALS)
        assert "A new model waits" in status_after_a_turn(tmp_path)
    files.write_cases(tmp_path / "cases.csv", paths, CLASSES, truth[:, [0, 2, 1]])
    withdraw(network, *HOSPITALS)

    def is_wrong_with_no_remedy() -> bool:
        printed = status_after_a_turn(tmp_path)
        return "to the model in use has been withdrawn" in printed and "logitx-site approve" not in printed

    assert is_wrong_with_no_remedy()
    assert "to the model in use has been withdrawn" in network.command("card")
    if case == "a candidate waits":
        printed, digest = network.command("card"), card_of(tmp_path)["candidate"]["digest"]
        assert "to it has been withdrawn" in printed
        assert "logitx-site approve" not in printed
        assert "to the candidate has been withdrawn" in network.command("approve", ok=False)
        assert export.digest_of(tmp_path / "triage.onnx") != digest
        assert "to that model has been withdrawn" in network.command("approve", "--model", digest)
        assert is_wrong_with_no_remedy()

    files.write_cases(tmp_path / "cases.csv", paths, CLASSES, truth)
    if needs_approval:
        assert "run: logitx-site approve" in status_after_a_turn(tmp_path)
        network.command("approve")
    assert "to the model in use" not in status_after_a_turn(tmp_path)
    assert not card_of(tmp_path)["model"]["sites"]


def test_a_candidate_that_holds_back_what_a_withdrawn_site_taught_is_no_remedy(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Its file is written again after the withdrawal, for the class c0."""
    network = Network(cluster, tmp_path, validated=True)
    without_cases(network, "own.json", 'model.backbone = "backbone.onnx"\nlearn.approve = true\n')
    network.teach(HOSPITALS)
    turn_with_a_cut(tmp_path)
    network.command("approve")
    network.teach(CLINICS[:1])
    withdraw(network, CLINICS[0])
    assert "has been withdrawn" not in status_after_a_turn(tmp_path)

    network.teach(HOSPITALS[1:], away=True, confusion=0.1)
    withdraw(network, HOSPITALS[0])
    printed = status_after_a_turn(tmp_path)
    assert "c0, c1, c2 to the model in use" in printed
    assert "logitx-site approve" not in printed
    assert card_of(tmp_path)["candidate"]["suspects"] == ["c1", "c2"]

    (tmp_path / "triage-candidate.onnx").unlink()  # as `status` advises
    assert "run: logitx-site approve" in status_after_a_turn(tmp_path)
    network.command("approve")
    assert "has been withdrawn" not in status_after_a_turn(tmp_path)


def test_a_withdrawal_that_changes_no_weight_needs_no_approval(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    without_cases(network, "own.json", 'model.backbone = "backbone.onnx"\nlearn.approve = true\n')
    network.teach(HOSPITALS)
    turn_with_a_cut(tmp_path)
    network.command("approve")
    withdraw(network, HOSPITALS[0])  # all four have said the same
    assert "to the model in use" not in status_after_a_turn(tmp_path)
    assert card_of(tmp_path)["candidate"] is None


def test_the_record_outlasts_the_horizon_the_kept_models_and_an_outage(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:2], confusion=2)
    with logitx.Reader(tmp_path / "own.json") as reader:
        version = reader.version(0)

        def cut(*_: object) -> None:
            raise logitx.UnreachableError("the link is cut")

        with monkeypatch.context() as patch:
            patch.setattr(receipts, "_ask", cut)
            turn_with_a_cut(tmp_path)
        first = card_of(tmp_path)["model"]
        assert (first["awaited_shards"], first["receipts"]) == (1, [])
        assert first["backbone"] == export.digest_of(tmp_path / "backbone.onnx")
        assert set(first["cases"].values()) == {export.digest_of(tmp_path / "cases.csv")}
        network.teach(HOSPITALS * 2)
        turn_with_a_cut(tmp_path)
        cluster.run("exchange", "set", network.exchange, "--horizon", "1s", "--window", "1s")

        def is_forgotten() -> bool:
            network.teach(HOSPITALS[:1])
            try:
                reader._fetch(f"/shards/0/versions/{version.number}", reader.exchange.shard(0), 10)
            except logitx.RefusedError as error:
                return error.reason == "too_old"
            return False

        wait_for("the horizon", is_forgotten)
        late = receipts.Receipts(tmp_path / "late")
        source = receipts.Source(reader._credentials.origin, network.exchange, {"0": version.number})
        late.want([source])
        late.fetch(reader, lambda: None)
        assert late.summary(source.key, source.origin) == {"sites": {}, "awaited_shards": 0, "lost_shards": 1}
    for folder in ("triage-models", "own.json.agent", "own.json.spool"):
        shutil.rmtree(tmp_path / folder)
    shown = json.loads(network.command("card", "--json", "--model", first["digest"][:8]))
    assert shown["model"]["receipts"] == [receipt.id for receipt in version.receipts]
    assert shown["model"]["sites"] == {"hospital0": 1, "hospital1": 1}
    assert shown["in_use"] == shown["history"][-1]["digest"] != first["digest"]
    file = tmp_path / "own.json.history/000001.json"
    file.write_text(file.read_text().replace("the agent", "somebody"))
    assert "1. This record is damaged." in network.command("card")


KILLED = """
import os, sys
from logitx._agent import cli
left = int(sys.argv.pop())
def count(event, arguments):
    global left
    if event in ("os.rename", "os.remove") and (left := left - 1) < 0:
        os._exit(9)
sys.addaudithook(count)
sys.exit(cli.main())
"""


def test_an_approval_that_is_killed_at_any_step_is_in_the_record_just_if_it_came_about(
    cluster: Cluster, tmp_path: Path
) -> None:
    (site := tmp_path / "site").mkdir()
    network = approving(cluster, site)
    turn_with_a_cut(site)
    network.command("approve")
    network.teach(HOSPITALS)
    write_cases(network, 120)
    turn_with_a_cut(site)
    before, outcomes = uses(site), set()
    after = [*before, ("approved", export.digest_of(site / "triage-candidate.onnx"))]
    for steps in range(0, 100, 2):  # each rename is followed by the removal of what may be left
        copy = Path(shutil.copytree(site, tmp_path / f"copy{steps}", ignore=shutil.ignore_patterns("*.npy")))
        status = subprocess.run([sys.executable, "-c", KILLED, "approve", str(steps)], cwd=copy).returncode
        has_come = export.digest_of(copy / "triage.onnx") == after[-1][1]
        assert uses(copy) == (after if has_come else before)
        if not has_come:
            agents.command(copy, "approve")
        assert uses(copy) == after
        assert list(card_of(copy)["model"]["sites"]) == list(card_of(site)["candidate"]["sites"])
        outcomes.add((status, has_come))
        if not status:
            break
    assert outcomes == {(9, False), (9, True), (0, True)}


def test_a_sites_own_models_are_in_the_record_and_need_no_approval(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    for _ in range(2):
        turn_with_a_cut(tmp_path)
    clinic.edit("triage.py", "-1.0", "-2.0")
    turn_with_a_cut(tmp_path)
    assert [how for how, _ in uses(tmp_path)] == ["found in use"] * 2
    assert uses(tmp_path)[-1][1] == predicted(tmp_path, "reference/000.png")[0]["model"]
    assert "does not have approve = true" in agents.command(tmp_path, "approve", ok=False)
    clinic.set("learn.approve = true")
    assert "is for the built-in learner" in clinic.once(ok=False)


def test_the_kept_receipts_are_those_of_the_versions_lists(cluster: Cluster, tmp_path: Path) -> None:
    """They take several requests, and each shard has other sites."""
    exchange, shards = cluster.exchange(shards=70, items=2), range(69)
    for n in range(1, 5):
        with logitx.Site(cluster.enrol(exchange, tmp_path / f"site{n}.json")) as site:
            model = site.new_model(site.generation())
            for shard in shards[:: 5 - n]:
                site.submit(model, shard, logits=[[-1, 0, 2], [3, 1, 2]])
            site.flush()
    with logitx.Reader(tmp_path / "site1.json") as reader:
        versions, kept = [reader.version(shard) for shard in shards], receipts.Receipts(tmp_path / "kept")
        numbers = {**{str(of.shard): of.number for of in versions}, "69": 1, "70": 1}
        source = receipts.Source(reader._credentials.origin, exchange, numbers)
        kept.want([source])
        kept.fetch(reader, lambda: None)
    wanted = {str(of.shard): (of.number, [receipt.id for receipt in of.receipts]) for of in versions}
    assert kept.lists(source.key) == {**wanted, "69": (1, []), "70": (1, [])}
    assert (kept.summary(source.key, source.origin) or {})["lost_shards"] == 2


def test_approval_that_is_turned_on_again_starts_from_the_model_in_use(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    ask_for_approval(tmp_path)
    turn_with_a_cut(tmp_path)
    network.set_up(upload=False)
    network.teach(HOSPITALS)
    turn_with_a_cut(tmp_path)
    assert not list(tmp_path.glob("triage-candidate*"))
    ask_for_approval(tmp_path)
    network.teach(HOSPITALS, away=True)
    turn_with_a_cut(tmp_path)
    assert "c2" in (export.notes_of(tmp_path / "triage-candidate.onnx") or {})["known_classes"]
