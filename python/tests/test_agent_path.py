"""A head and its thresholds hold only for the very path that a patient's file takes to its score."""

from __future__ import annotations

import os
import random
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray
from test_agent_approval import ask_for_approval, card_of
from test_agent_gate import turn_with_a_change, write_backbone, wrong
from test_agent_holds import status_after_a_turn, turn_with_a_cut
from test_agent_misplaced import CLASSES, write_cases
from test_agent_predict import Pilot, predicted
from test_agent_weaker_labels import HOSPITALS, WIDTH, Network

from lab import agents, files, releases, tables
from lab.cluster import Cluster
from logitx._agent import features, models, settings, status
from logitx._agent.context import Context
from logitx._agent.outputs import Table

LEAST_FOUND = 0.8
"""Three standard errors below 90%, for the 100 cases of a class among the new patients."""


class Clinic(Network):
    """It takes the operator's features from a drive. Its patients are in the folder `new`."""

    def __init__(self, cluster: Cluster, folder: Path, agent: Path | None = None) -> None:
        super().__init__(cluster, folder, validated=True)
        self.agent, self.sets = agent or agents.PROGRAM, 0
        cluster.run("exchange", "set", self.exchange, "--sensitivity", 0.9)
        self.set_up(upload=True)
        self.edit('reference = "reference"', 'reference = "held"\narchives = "drive"')
        write_cases(self, 60)
        self.new = self.write("new", 350)
        self.teach(HOSPITALS[:2])

    def write(self, name: str, count: int) -> NDArray[Any]:
        items, truth = self.patients(count)
        (self.folder / name).mkdir()
        for n, item in enumerate(items):
            np.save(self.folder / f"{name}/{n:03}.npy", item)
        return truth

    def edit(self, old: str, new: str) -> None:
        file = self.folder / "site.toml"
        file.write_text(file.read_text().replace(old, new))

    def publish(self, backbone: str = "backbone.onnx") -> None:
        flags = "--out", self.folder / "drive", "--features", self.folder / backbone, "--agent", self.agent
        self.cluster.run("manifest", "pack", self.folder / "reference", *flags)
        self.cluster.run("manifest", "pin", self.folder / "reference", "--exchange", self.exchange)

    def replace_validation_set(self, first: NDArray[Any] | None = None) -> None:
        """Its items are not on the drive until the operator publishes again."""
        self.sets += 1
        name, reference = f"set{self.sets}", self.folder / "reference"
        np.save(self.folder / "labels.npy", self.write(f"reference/{name}", 400))
        if first is not None:
            np.save(reference / name / "000.npy", first)
        self.cluster.run("manifest", "add-validation", reference, name, "--set", name)
        flags = "--set", name, "--validation-labels", self.folder / "labels.npy"
        self.cluster.run("exchange", "replace-validation", self.exchange, *flags)

    def flagged(self) -> tuple[NDArray[Any], NDArray[Any]]:
        """For each class, the share of the ill and that of the well."""
        flags = flags_in(predicted(self.folder, "new"))
        return tuple((flags * of).sum(axis=0) / of.sum(axis=0) for of in (self.new, 1 - self.new))

    def assert_flags_hold(self) -> None:
        ill, well = self.flagged()
        assert ill.min() > LEAST_FOUND
        assert well.max() < 0.5


def flags_in(rows: list[dict[str, str]]) -> NDArray[Any]:
    return np.array([[row[f"flag:{name}"] == "1" for name in CLASSES] for row in rows])


def compute_otherwise(patch: pytest.MonkeyPatch) -> None:
    """In this process, every input saturates, as the products of 8-bit numbers do on some processors."""
    infer = models.Onnx._infer
    patch.setattr(models.Onnx, "_infer", lambda own, arrays: infer(own, [np.minimum(of, 0.5) for of in arrays]))


def release_0_4(folder: Path) -> Path:
    program = folder / "agent-0.4"
    path = releases.unpack("0.4", folder)
    program.write_text(f'#!/bin/sh\nPYTHONPATH="{path}" exec "{sys.executable}" -m logitx._agent "$@"\n')
    program.chmod(0o755)
    return program


def test_a_backbone_that_comes_during_a_turn_learns_from_its_own_features(cluster: Cluster, tmp_path: Path) -> None:
    clinic = Clinic(cluster, tmp_path)
    clinic.edit('learn.cases = "cases.csv"', "[learn]")
    clinic.publish()
    turn_with_a_change(tmp_path, "fetching the items", lambda: write_backbone(tmp_path / "backbone.onnx", 3))
    clinic.assert_flags_hold()


def test_features_that_this_computer_would_not_give_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    clinic = Clinic(cluster, tmp_path)
    clinic.edit("upload", "features = true\nupload")
    clinic.publish()
    with pytest.MonkeyPatch.context() as patch:
        compute_otherwise(patch)
        assert "backbone.onnx gives on this computer" in status_after_a_turn(tmp_path)
    assert "all is well" in status_after_a_turn(tmp_path)


def test_a_folder_that_moves_to_another_computer_keeps_no_outputs_or_thresholds(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = Clinic(cluster, tmp_path)
    clinic.edit("upload", "features = false\nupload")
    clinic.publish()
    with pytest.MonkeyPatch.context() as patch:
        compute_otherwise(patch)
        assert "all is well" in status_after_a_turn(tmp_path)
    assert not predicted(tmp_path, "new/000.npy")[0]["flag:c0"]
    assert "all is well" in status_after_a_turn(tmp_path)
    clinic.assert_flags_hold()


def with_an_artefact(cluster: Cluster, folder: Path, agent: Path | None = None) -> Clinic:
    """The backbone's features grow steeply, and one validation item has a large value."""
    clinic = Clinic(cluster, folder, agent)
    files.write_network(folder / "backbone.onnx", (WIDTH,), ("Mul", [np.full(1, 0.4)], {}), ("Exp", [], {}))
    clinic.replace_validation_set(first=24 * np.eye(WIDTH, dtype=np.float32)[0])
    clinic.publish()
    return clinic


def test_one_artefact_leaves_the_other_items_their_features() -> None:
    rows = np.random.default_rng(0).normal(size=(400, 3)).astype(np.float32)
    rows[:360, 2] = 0
    rows[[7, 399], [1, 2]] = -1e6, 1e4
    assert np.abs(features.decode(features.encode(Table(rows, {})), "").rows - rows).max() < 0.02


def test_features_that_release_0_4_coarsened_give_no_flags_until_they_are_packed_again(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = with_an_artefact(cluster, tmp_path, release_0_4(tmp_path))
    turn_with_a_cut(tmp_path)
    assert "too coarse" in wrong(tmp_path)
    assert "too coarse" in predicted(tmp_path, "new/000.npy")[0]["note"]
    clinic.agent = agents.PROGRAM
    clinic.publish()
    assert "all is well" in status_after_a_turn(tmp_path)
    clinic.assert_flags_hold()


def test_a_folder_and_features_of_release_0_4_go_on(cluster: Cluster, tmp_path: Path) -> None:
    clinic = Clinic(cluster, tmp_path, release_0_4(tmp_path))
    clinic.publish()
    subprocess.run([clinic.agent, "run", "--once"], cwd=tmp_path, check=True, capture_output=True)
    ask_for_approval(tmp_path)
    before = card_of(tmp_path)["history"]
    clinic.assert_flags_hold()
    assert not wrong(tmp_path)
    printed = status_after_a_turn(tmp_path)
    assert "The features of 1 of" in printed
    assert "Wrong" not in printed
    assert card_of(tmp_path)["history"] == before
    clinic.assert_flags_hold()


class FineGrained(Pilot):
    """Each finding makes one band rougher, which shrinking smooths away."""

    def image(self, labels: NDArray[Any]) -> NDArray[Any]:
        roughness = np.repeat(0.1 - 0.05 * labels, 8)[:, None]
        return np.asarray((0.5 + roughness * self.rng.normal(size=(24, 24))).clip(0, 1))


def test_thresholds_come_from_full_images_at_a_site_with_the_small_copy(cluster: Cluster, tmp_path: Path) -> None:
    pilot, edge = FineGrained(cluster, tmp_path), np.array([[[[8, -8]]]])
    layers: Any = (
        ("Conv", [edge], {}),
        ("Abs", [], {}),
        ("AveragePool", [], {"kernel_shape": [8, 23], "strides": [8, 1]}),
    )
    files.write_network(tmp_path / "backbone.onnx", (1, 24, 24), *layers)
    top = 'credentials = "clinic.json"\nreference = "held"\narchives = "drive"\nsmall = true\n'
    (tmp_path / "site.toml").write_text(top + 'model.backbone = "backbone.onnx"\nlearn.cases = "cases.csv"\n')
    cluster.run("manifest", "pack", tmp_path / "reference", "--out", tmp_path / "drive", "--small", 16)
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", pilot.exchange)
    pilot.set("--sensitivity", 0.9)
    full = (tmp_path / "drive/validation-initial.zip").rename(tmp_path / "aside")
    turn_with_a_cut(tmp_path)
    assert "flags no patient" in wrong(tmp_path)
    full.rename(tmp_path / "drive/validation-initial.zip")
    turn_with_a_cut(tmp_path)
    assert not wrong(tmp_path)
    _, truth = pilot.patients("new", 250)
    assert ((flags_in(predicted(tmp_path, "new")) * truth).sum(axis=0) / truth.sum(axis=0))[:2].min() > LEAST_FOUND


@pytest.mark.parametrize("seed", [int(os.environ["LOGITX_SEED"])] if "LOGITX_SEED" in os.environ else range(2))
def test_flags_hold_or_are_missed_aloud_whatever_changes_at_any_moment(
    cluster: Cluster, tmp_path: Path, seed: int
) -> None:
    chance, clinic = random.Random(seed), Clinic(cluster, tmp_path)
    if seed % 2:
        clinic.edit('learn.cases = "cases.csv"', "learn = {}")
    clinic.publish()
    assert "all is well" in status_after_a_turn(tmp_path)

    def backbone() -> None:
        write_backbone(tmp_path / "backbone.onnx", chance.randrange(1, WIDTH))

    def steps() -> None:
        clinic.edit("upload", f"preprocess.scale = {chance.choice([0.2, 5])}\nupload")

    def published() -> None:
        write_backbone(tmp_path / "next.onnx", chance.randrange(1, WIDTH))
        clinic.publish("next.onnx")
        if chance.random() < 0.5:
            (tmp_path / "next.onnx").replace(tmp_path / "backbone.onnx")

    def table() -> None:
        paths, truth = write_cases(clinic, 120, "later")
        if chance.random() < 0.5:
            files.write_cases(tmp_path / "cases.csv", paths, CLASSES, tables.FAULTS["two columns swapped"](truth))

    for change in chance.sample([backbone, steps, published, table, clinic.replace_validation_set], 5):
        if chance.random() < 0.5:  # as a person may, to get a model that no guard has held back
            (tmp_path / "triage.onnx").unlink(missing_ok=True)
        moment = chance.randrange(chance.choice([4, 40]))  # a turn settles most things at its start
        turn_with_a_change_at(tmp_path, moment, change)
        assert_flags_hold_or_are_missed_aloud(clinic, f"seed {seed}, {change.__name__} at moment {moment}")
    turn_with_a_cut(tmp_path)
    assert_flags_hold_or_are_missed_aloud(clinic, f"seed {seed}, at the end")


def turn_with_a_change_at(folder: Path, moment: int, change: Callable[[], None]) -> None:
    """Each sign of progress is a moment, and so is each look at the model. The last is the turn's end."""
    left = [moment]

    def counted(method: Callable[[Context], Any]) -> Callable[[Context], Any]:
        def counting(context: Context) -> Any:
            left[0] -= 1
            if left[0] == -1:
                change()
            return method(context)

        return counting

    with pytest.MonkeyPatch.context() as patch:
        for name in ("on_progress", "network"):
            patch.setattr(Context, name, counted(getattr(Context, name)))
        turn_with_a_cut(folder)
    if left[0] >= 0:
        change()


def assert_flags_hold_or_are_missed_aloud(clinic: Clinic, scene: str) -> None:
    [x] = settings.load(clinic.folder / "site.toml").exchanges
    told = status.describe(x, status.gather(x, just_ran=True))
    if not (clinic.folder / "triage.onnx").exists():
        assert "something is wrong" in told, scene
        return
    rows = predicted(clinic.folder, "new")
    found = (flags_in(rows) * clinic.new).sum(axis=0) / clinic.new.sum(axis=0)
    for name, share in zip(CLASSES, found, strict=True):
        if rows[0][f"flag:{name}"]:
            assert share > LEAST_FOUND, f"{scene}: {told}"
        else:
            assert name in rows[0]["note"], scene
            assert "flags no patient, because" in told or f"no flag for {name}: " in told, f"{scene}: {told}"
