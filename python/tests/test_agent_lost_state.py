"""What the agent does to the triage model, and says, when its own files are lost or behind."""

from __future__ import annotations

import shutil
from pathlib import Path

import numpy as np
from test_agent import make_clinic
from test_agent_triage import accuracy, learn_three_bands, make_learner, teach, triage, write_cases

import logitx
from lab import agents, files
from lab.cluster import Cluster
from logitx._agent import cases


def spoil_the_cases_that_are_learnt_from(folder: Path, paths: list[Path], labels: np.typing.NDArray[np.int64]) -> None:
    read = cases.read(folder / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    misread = np.array([[not case.held_out] for case in read])
    files.write_cases(folder / "cases.csv", paths, ["c0"], labels.astype(bool) ^ misread)


def test_a_useless_head_does_not_replace_the_file_when_the_credentials_get_another_name(
    cluster: Cluster, tmp_path: Path
) -> None:
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    spoil_the_cases_that_are_learnt_from(tmp_path, paths, labels)
    assert "an earlier one stays" in clinic.once()
    clinic.credentials.rename(tmp_path / "clinic-new.json")
    clinic.edit("site.toml", "clinic.json", "clinic-new.json")
    printed = clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.95, printed


def test_a_softmax_keeps_a_class_when_the_record_is_damaged(cluster: Cluster, tmp_path: Path) -> None:
    clinic = learn_three_bands(cluster, tmp_path)
    clinic.teach(9, positives=[9, 9, 0])
    assert "lacks c2, so an earlier one stays" in clinic.once()
    (tmp_path / "clinic.json.agent/record.json").write_text("")
    printed = clinic.once()
    assert clinic.accuracy() > 0.9, printed


def test_a_crash_just_after_a_class_is_renewed_does_not_freeze_it(cluster: Cluster, tmp_path: Path) -> None:
    """Putting the agent's folder back is a crash between the writing of the export and that of the heads."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    spoil_the_cases_that_are_learnt_from(tmp_path, paths, labels)
    assert "an earlier one stays" in clinic.once()
    state = tmp_path / "clinic.json.agent"
    shutil.copytree(state, tmp_path / "before")
    teach(cluster, clinic.exchange, tmp_path / "leaves/leaves.json", -4.0)
    clinic.once()
    assert np.isfinite(triage(tmp_path / "triage.onnx", paths)[:, 1]).all()
    shutil.rmtree(state)
    (tmp_path / "before").rename(state)
    after_the_crash = clinic.once()
    cluster.run("site", "withdraw", "leaves", "--exchange", clinic.exchange)
    printed = clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.95, after_the_crash + printed


def test_a_new_model_after_the_built_in_learner_is_new(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 3)
    own_model = (tmp_path / "site.toml").read_text()
    write_cases(tmp_path)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init()
    clinic.once()
    clinic.pass_generations(5)
    (tmp_path / "site.toml").write_text(own_model)
    clinic.once()


def test_check_does_not_call_cases_ready_that_a_turn_refuses(cluster: Cluster, tmp_path: Path) -> None:
    paths, _ = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    for path in paths[5:]:
        path.write_bytes(b"no image")
    assert "55 of the 60 items" in clinic.once(ok=False)
    agents.command(tmp_path, "check", ok=False)


def test_what_a_killed_export_left_is_deleted(cluster: Cluster, tmp_path: Path) -> None:
    write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    left, copy = tmp_path / "triage.onnx.unfinished-k3x9_a1b", tmp_path / "triage.onnx_backup1"
    left.touch()
    copy.touch()
    clinic.once()
    assert (left.exists(), copy.exists()) == (False, True)
