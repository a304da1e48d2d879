"""A table whose labels do not belong to its files teaches nothing, and one that has really changed is taken."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray
from test_agent_holds import status_after_a_turn
from test_agent_weaker_labels import HOSPITALS, ITEMS, Network

from lab import files, tables
from lab.cluster import Cluster
from lab.known_bug import known_bug

CLASSES = ["c0", "c1", "c2"]


def write_cases(network: Network, count: int, name: str = "own") -> tuple[list[Path], NDArray[Any]]:
    items, truth = network.patients(count)
    paths = [network.folder / f"{name}{n}.npy" for n in range(count)]
    for path, item in zip(paths, items, strict=True):
        np.save(path, item)
    files.write_cases(network.folder / "cases.csv", paths, CLASSES, truth)
    return paths, truth


def test_misplaced_labels_leave_the_model_until_they_are_corrected(cluster: Cluster, tmp_path: Path) -> None:
    """AGENT-100. There is no consensus, and no validation set."""
    network = Network(cluster, tmp_path, validated=False)
    network.set_up(upload=True)
    paths, truth = write_cases(network, 120)
    assert "all is well" in network.once()
    model = (tmp_path / "triage.onnx").read_bytes()
    for fault, told in (
        ("slipped", "one row above"),
        ("slipped from the middle", "one row below"),
        ("one column shuffled", "labels of c2 went with the files before"),
        ("two columns swapped", "labels of c1 fit c2 better"),
        ("one column inverted", "gives c2 look least like that"),
    ):
        files.write_cases(tmp_path / "cases.csv", paths, CLASSES, tables.FAULTS[fault](truth))
        printed = status_after_a_turn(tmp_path)
        assert "something is wrong" in printed
        assert told in printed
        assert (tmp_path / "triage.onnx").read_bytes() == model
    assert "learns nothing from" in network.command("status", ok=False)
    files.write_cases(tmp_path / "cases.csv", paths, CLASSES, truth)
    assert "all is well" in network.once()


def test_the_consensus_shows_a_first_table_to_be_wrong_and_a_person_has_the_last_word(
    cluster: Cluster, tmp_path: Path
) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS)
    paths, truth = write_cases(network, 120)
    assert "nothing to confirm" in network.command("confirm-cases")
    for fault in ("slipped", "shuffled", "one column inverted"):
        files.write_cases(tmp_path / "cases.csv", paths, CLASSES, tables.FAULTS[fault](truth))
        assert "there is no triage model yet" in status_after_a_turn(tmp_path)
    network.command("confirm-cases")
    assert "all is well" in status_after_a_turn(tmp_path)
    files.write_cases(tmp_path / "cases.csv", paths, CLASSES, tables.FAULTS["slipped"](truth))
    assert "seem to have slipped" in status_after_a_turn(tmp_path)


def test_sound_tables_are_taken_however_they_change() -> None:
    for seed in range(3):
        refused = tables.refusals(tables.Clinic("120 cases"), seed)
        assert not [key for key, is_refused in refused.items() if is_refused and key.split("|")[0] in tables.SOUND]
        assert all(refused[f"{fault}|both"] for fault in tables.FAULTS)


def test_a_skilled_consensus_shows_a_first_tables_misplaced_column() -> None:
    refused = tables.refusals(tables.Clinic("120 cases"), 0, ("consensus",))
    assert not [name for name in tables.SOUND if refused[f"{name}|consensus"]]
    assert not [
        name for name in tables.FAULTS if name != "slipped from the middle" and not refused[f"{name}|consensus"]
    ]


@known_bug("AGENT-100: a first table has too few witnesses", symptom="the table was taken")
@pytest.mark.parametrize(("clinic", "setting"), [(tables.CLINICS[1], "neither"), (tables.CLINICS[0], "consensus")])
def test_a_first_table_hides_no_misplaced_labels(clinic: tables.Clinic, setting: str) -> None:
    """There is no consensus, or there are only forty cases."""
    refused = tables.refusals(clinic, 0, (setting,))
    assert all(refused[f"{fault}|{setting}"] for fault in tables.FAULTS), "the table was taken"


def test_the_last_table_is_remembered_by_the_names_of_its_classes(cluster: Cluster, tmp_path: Path) -> None:
    """The site moves to an exchange that has the same classes in another order."""
    network = Network(cluster, tmp_path, validated=False)
    write_cases(network, 120)
    assert "all is well" in network.once()
    other = f"{network.exchange}-anew"
    cluster.run("exchange", "create", other, "--classes", "c1,c0,c2", "--shards", 1, "--items-per-shard", ITEMS)
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", other)
    for name in ("own.json", "triage.onnx"):
        (tmp_path / name).unlink()
    cluster.enrol(other, tmp_path / "moved.json").rename(tmp_path / "own.json")
    assert "all is well" in network.once()
