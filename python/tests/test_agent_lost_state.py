"""What the agent does to the triage model, and says, when its own files are lost or behind."""

from __future__ import annotations

import json
import shutil
from pathlib import Path

import numpy as np
import onnx
import pytest
from test_agent import make_clinic
from test_agent_rare_classes import Rare, add_cases_of_c2
from test_agent_triage import (
    accuracy,
    learn_a_class_whose_teacher_then_stays_away,
    learn_three_bands,
    make_learner,
    teach,
    triage,
    write_cases,
)

import logitx
from lab import agents, files
from lab.cluster import Cluster
from logitx._agent import cases, stock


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


def test_an_earlier_releases_softmax_is_not_frozen_by_a_class_of_its_own(cluster: Cluster, tmp_path: Path) -> None:
    """Nobody has ever taught anything. The first table has c0 and c1 the wrong way round, and is then corrected."""
    clinic = Rare(cluster, tmp_path, "--single-label")
    clinic.own = {path: 1 - kind for path, kind in clinic.own.items()}
    add_cases_of_c2(clinic, 2, held_out=False)
    clinic.once()
    model = onnx.load(tmp_path / "triage.onnx")
    onnx.helper.set_model_props(model, {p.key: p.value for p in model.metadata_props if p.key != "agent_notes"})
    onnx.save(model, tmp_path / "triage.onnx")
    record = json.loads((file := tmp_path / "clinic.json.agent/record.json").read_text())
    for key in ("borrowed_classes", "judged_classes", "untested_classes", "export_content"):
        record["lesson"].pop(key, None)
    del record["format"]
    file.write_text(json.dumps(record))
    clinic.own = {path: (1, 0, 2)[kind] for path, kind in clinic.own.items()}
    clinic.label()
    agents.confirm_cases(tmp_path)
    for _ in range(2):
        printed = clinic.once()
    assert clinic.flagged(0, among=0) > 0.9, printed


@pytest.mark.parametrize("flags", [(), ("--single-label",)])
def test_a_lost_record_does_not_make_an_old_withdrawal_new(
    cluster: Cluster, tmp_path: Path, flags: tuple[str, ...]
) -> None:
    """The site was withdrawn before the clinic's first round."""
    clinic = Rare(cluster, tmp_path, *flags)
    truth = np.eye(3)[clinic.kinds] * (3 if flags else 6) - 3
    clinic.teach("gone", truth)
    cluster.run("site", "withdraw", "gone", "--exchange", clinic.exchange)
    clinic.teach("hospital", truth)
    clinic.once()
    clinic.teach_again(truth[:, :2], ["c0", "c1"])
    clinic.once()
    assert clinic.flagged(2, among=2) > 0.9
    (tmp_path / "clinic.json.agent/record.json").write_text("")
    printed = clinic.once()
    assert clinic.flagged(2, among=2) > 0.9, printed


def test_an_export_with_damaged_weights_is_mended_while_a_teacher_is_away(cluster: Cluster, tmp_path: Path) -> None:
    clinic, paths = learn_a_class_whose_teacher_then_stays_away(cluster, tmp_path)
    clinic.once()
    earlier = triage(file := tmp_path / "triage.onnx", paths)
    content = file.read_bytes()
    file.write_bytes(content[:8192] + bytes(16384) + content[24576:])  # four blocks of the backbone's weights
    assert np.abs(triage(file, paths) - earlier)[:, 0].max() > 0.3
    for _ in range(2):
        printed = clinic.once()
    np.testing.assert_allclose(triage(file, paths)[:, :2], earlier[:, :2], atol=0.1, err_msg=printed)


@pytest.mark.parametrize("byte", [b"!", b"\xc1"])
def test_one_damaged_byte_in_the_notes_does_not_stop_the_rounds(cluster: Cluster, tmp_path: Path, byte: bytes) -> None:
    """Each is one bit away from a letter."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    content = (file := tmp_path / "triage.onnx").read_bytes()
    at = content.index(b'"heads": "') + 2000
    file.write_bytes(content[:at] + byte + content[at + 1 :])
    clinic.once()
    assert accuracy(file, paths, labels) > 0.95


def test_a_new_model_is_new_though_the_record_was_once_damaged_under_the_learner(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 3)
    own_model = (tmp_path / "site.toml").read_text()
    write_cases(tmp_path)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init()
    clinic.once()
    (tmp_path / "clinic.json.agent/record.json").write_text("")
    clinic.once()
    clinic.pass_generations(5)
    (tmp_path / "site.toml").write_text(own_model)
    clinic.once()


def test_check_counts_missing_and_unreadable_cases_together(cluster: Cluster, tmp_path: Path) -> None:
    paths, _ = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    most = max(n for n in range(55) if not stock.too_many(n, 55))
    for path in paths[60 - most :]:
        path.unlink()
    for path in paths[:most]:
        path.write_bytes(b"no image")
    clinic.once(ok=False)
    agents.command(tmp_path, "check", ok=False)


def test_one_flipped_bit_in_a_nodes_name_does_not_stop_the_rounds(cluster: Cluster, tmp_path: Path) -> None:
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    content = bytearray((file := tmp_path / "triage.onnx").read_bytes())
    content[content.index(b"items")] ^= 0x80
    file.write_bytes(content)
    clinic.once()
    assert accuracy(file, paths, labels) > 0.95
