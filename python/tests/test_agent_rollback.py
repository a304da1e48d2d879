"""Only a sound model of this exchange comes into use, and a rollback goes back by the order of use."""

import argparse
import errno
import hashlib
import json
import os
import shutil
from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime
import pytest
from test_agent_holds import turn_with_a_cut
from test_agent_weaker_labels import HOSPITALS, WIDTH, Network, without_cases

from lab.cluster import Cluster
from logitx._agent import agent, rollback, settings, status
from logitx._agent.problems import ProblemError
from logitx._agent.room import NoRoomError, Room


class Box(Network):
    """A site with no cases. Its agent runs in this process, which is quick, and lets its writes be failed."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        super().__init__(cluster, folder, validated=False)
        without_cases(self, "own.json")
        self.file, self.kept = folder / "triage.onnx", folder / "triage-models"
        self.settings = settings.load(folder / "site.toml")

    def turn(self) -> bool:
        return agent.run_once(self.settings)

    def learn(self, confusion: float) -> bytes:
        self.teach(HOSPITALS[:1], confusion=confusion)
        assert self.turn(), self.status()
        return self.file.read_bytes()

    def roll_back(self, to: int | None = None, *, resume: bool = False) -> bytes:
        rollback.obey(self.settings, argparse.Namespace(exchange=None, list=False, to=to, resume=resume), print)
        return self.file.read_bytes()

    def status(self) -> str:
        [x] = self.settings.exchanges
        return status.describe(x, status.gather(x, just_ran=True), just_ran=True)

    def damage(self) -> None:
        [head] = (t.raw_data for t in onnx.load(self.file).graph.initializer if t.name == "logitx_bias")
        self.file.write_bytes(self.file.read_bytes().replace(head, bytes(len(head))))

    def as_release_0_2_left_it(self, present: int) -> None:
        (self.kept / "in-use.json").unlink(missing_ok=True)
        (self.kept / f"{present}.onnx").unlink()
        os.link(self.file, self.kept / f"{present}.onnx")


@contextmanager
def full_disk(name: str) -> Iterator[None]:
    """No file whose name ends so can be finished."""
    replace = Path.replace

    def fail(self: Path, target: Any) -> Path:
        if str(target).endswith(name):
            raise OSError(errno.ENOSPC, "No space left on device")
        return replace(self, target)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, "replace", fail)
        yield


@pytest.fixture
def box(cluster: Cluster, tmp_path: Path) -> Box:
    return Box(cluster, tmp_path)


def test_a_rollback_gives_the_model_that_was_in_use_and_not_a_rejected_one(box: Box) -> None:
    good, *_ = (box.learn(confusion) for confusion in (0, 1, 2))
    box.roll_back(1)
    box.roll_back(resume=True)
    box.learn(3)
    assert box.roll_back() == good


def test_a_damaged_file_is_never_gone_back_to_and_a_held_one_is_mended(box: Box) -> None:
    good = box.learn(0)
    box.damage()
    box.learn(1)
    assert box.roll_back() == good
    box.damage()
    assert box.learn(2) == good


def test_a_damaged_model_that_release_0_2_kept_is_refused(box: Box) -> None:
    box.learn(0)
    box.damage()
    damaged = box.file.read_bytes()
    box.learn(1)
    entry = json.loads((box.kept / "1.json").read_text()) | {"digest": hashlib.sha256(damaged).hexdigest()}
    (box.kept / "1.json").write_text(json.dumps(entry))
    (box.kept / "1.onnx").write_bytes(damaged)
    with pytest.raises(ProblemError, match="is damaged"):
        box.roll_back(1)


def test_another_exchanges_model_is_not_gone_back_to(cluster: Cluster, tmp_path: Path) -> None:
    trial, real = Box(cluster, tmp_path / "trial"), Box(cluster, tmp_path / "real")
    trial.learn(0)
    shutil.copytree(trial.kept, real.kept)
    own = real.learn(1)
    with pytest.raises(ProblemError, match=f"of {trial.exchange}, and not"):
        real.roll_back()
    assert real.file.read_bytes() == own


def test_a_rollback_that_fails_holds_nothing(box: Box) -> None:
    box.learn(0)
    bad = box.learn(1)
    with full_disk("triage.onnx"), pytest.raises(OSError, match="No space"):
        box.roll_back()
    assert "rolled back" not in box.status()
    assert box.learn(2) != bad


def test_failed_rounds_leave_no_labels(box: Box) -> None:
    shutil.copy(box.folder / "backbone.onnx", box.file)
    box.teach(HOSPITALS[:1])
    assert not box.turn()
    assert not list(box.kept.glob("*.npz"))


def test_a_folder_of_release_0_2_keeps_its_hold_and_gets_true_copies(box: Box) -> None:
    first, second = box.learn(0), box.learn(1)
    box.as_release_0_2_left_it(2)
    (box.kept / "rolled-back").touch()
    assert box.learn(2) == second
    assert "rolled back" in box.status()
    box.file.write_bytes(first)
    assert box.roll_back(2) == second


def test_a_damaged_item_does_not_stop_a_learner_with_no_cases(box: Box) -> None:
    first = box.learn(0)
    (box.folder / "reference/items/007.npy").write_bytes(b"")
    assert box.learn(1) != first


def test_the_outputs_have_their_names_though_the_backbone_uses_them(box: Box) -> None:
    backbone = onnx.load(box.folder / "backbone.onnx")
    backbone.graph.output[0].name = backbone.graph.node[-1].output[0] = "logits"
    onnx.save(backbone, box.folder / "backbone.onnx")
    [logits] = onnxruntime.InferenceSession(box.learn(0)).run(["logits"], {"items": np.zeros((1, WIDTH), "f")})
    assert logits.shape == (1, 3)


def test_earlier_models_make_room_before_a_new_one_is_written(box: Box, monkeypatch: pytest.MonkeyPatch) -> None:
    box.learn(0)
    last, fsync = box.learn(1), os.fsync

    def fail_while_full(descriptor: int) -> None:
        if (box.kept / "1.onnx").exists() and any(box.folder.glob("triage.onnx.*")):
            raise OSError(errno.ENOSPC, "No space left on device")
        fsync(descriptor)

    usage = shutil.disk_usage(box.folder)._replace(free=60_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(os, "fsync", fail_while_full)
    assert box.learn(2) != last


def test_a_disk_that_has_room_for_items_has_room_for_a_rollback(box: Box, monkeypatch: pytest.MonkeyPatch) -> None:
    usage = shutil.disk_usage(box.folder)._replace(free=60_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    Room(box.settings).take(1_000_000, "a shard", box.folder)
    for confusion in (0, 1, 2):
        box.learn(confusion)
    assert len(list(box.kept.glob("*.onnx"))) > 1, "no earlier model is kept"
    present = box.file.read_bytes()
    assert box.roll_back() != present


def test_a_further_shard_leaves_room_for_earlier_models(box: Box, monkeypatch: pytest.MonkeyPatch) -> None:
    os.truncate(box.folder / "backbone.onnx", 10_000_000)
    usage = shutil.disk_usage(box.folder)._replace(total=10**12, free=100_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    Room(box.settings).take(1_000_000, "the first shard", box.folder)
    with pytest.raises(NoRoomError):
        Room(box.settings).take(1_000_000, "another shard", box.folder, for_rollback=True)


def test_what_a_power_cut_left_of_the_record_is_deleted(box: Box) -> None:
    box.learn(0)
    left = [box.folder / f"own.json.agent/{name}.unfinished-x" for name in ("record.json", "heads.npz")]
    for file in left:
        file.touch()
    assert box.turn()
    assert not any(map(Path.exists, left))


def test_a_restore_that_undoes_a_class_costs_the_model_none_of_the_others(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        box = Box(cluster, tmp_path / "box")
        box.teach(HOSPITALS[:1], away=True)
        cluster.run("backup", tmp_path / "backup")
        box.teach(HOSPITALS[1:2])
        cluster.run("exchange", "set", box.exchange, "--add-class", "undone")
        assert box.turn()
        model, taught = box.file.read_bytes(), box.given()[:, 2]
        cluster.restore(tmp_path / "backup")
        assert not box.turn()
        assert "knows undone" in box.status()
        assert box.file.read_bytes() == model
        cluster.run("exchange", "set", box.exchange, "--add-class", "another")
        assert box.turn(), box.status()
        assert b'"another"' in box.file.read_bytes()
        np.testing.assert_array_equal(box.given()[:, 2], taught)


def test_status_tells_of_a_withdrawn_teacher_of_the_model_that_was_put_back(cluster: Cluster, tmp_path: Path) -> None:
    box, news = Box(cluster, tmp_path), "to the model in use has been withdrawn"
    first = box.learn(0)
    box.learn(0.05)
    assert box.roll_back() == first
    assert box.turn()
    assert news not in box.status()
    cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", box.exchange)
    box.teach(HOSPITALS[1:2])
    assert box.turn()
    assert news in box.status()
    assert box.file.read_bytes() == first
    box.roll_back(resume=True)
    assert box.turn()
    assert news not in box.status()


STEPS = ["teach"] * 3 + ["round"] * 4 + ["back"] * 2 + ["resume", "away", "withdraw", "mute", "append", "damage"]


@pytest.mark.parametrize("seed", range(3))
def test_the_exported_file_follows_a_small_model_of_the_rules(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    """One hospital teaches c2 a constant, which is another each time. So the file shows which lesson it has."""
    monkeypatch.setattr("logitx._agent.earlier._SPANS_S", ())  # or midnight would keep a further model
    box, rng = Box(cluster, tmp_path), np.random.default_rng(seed)
    lessons, published, struck_out, is_held, is_damaged = 0, None, 0, False, False
    in_use: list[tuple[int | None, str]] = []

    def exported() -> tuple[int | None, str]:
        p = float(box.given()[0, 2])
        return None if np.isnan(p) else round(4 * (np.log(p / (1 - p)) + 3)), box.notes()["weights"]

    for n, step in enumerate(["teach", "round", *rng.choice(STEPS, 60)]):
        fault = rng.choice(["", "", "", "", "cut", "triage.onnx", "in-use.json"]) if in_use else ""
        print(step, fault)
        if step == "teach":
            published = lessons = lessons + 1
            box.teach(HOSPITALS[:1], fault=lambda logits: np.full_like(logits, lessons / 4 - 3))  # noqa: B023
        elif step == "away":
            box.teach(HOSPITALS[:1], away=True)
            published = None
        elif step in ("withdraw", "mute"):
            words = ["site", step, HOSPITALS[0], "--exchange", box.exchange, *["--class", "c2"] * (step == "mute")]
            cluster.run(*words)
            cluster.run(*words, "--undo")
            published, struck_out = None, lessons
        elif step == "append":
            cluster.run("exchange", "set", box.exchange, "--add-class", f"new{n}")
        elif step == "damage":
            box.file.write_bytes(box.file.read_bytes()[:300])
            is_damaged = True
        elif step == "resume":
            box.roll_back(resume=True)
            is_held = False
        else:
            before, is_done = box.file.read_bytes() if in_use else b"", False
            with full_disk(fault) if "." in fault else nullcontext(), suppress(OSError, ProblemError):
                if step == "back":
                    is_done = bool(box.roll_back())
                elif fault == "cut":
                    turn_with_a_cut(tmp_path, "refresh")
                else:
                    is_done = box.turn()
            if step == "back" and is_done:
                in_use, is_held = in_use if is_damaged else in_use[:-1], True
            elif step == "round" and not is_held and (is_done or fault == "cut"):
                last = in_use[-1][0] if in_use else None
                assert fault == "cut" or exported()[0] == (published or (last if last and last > struck_out else None))
                in_use = [*(model for model in in_use if model != exported()), exported()][-3:]
            assert is_done or fault or (step == "back" and len(in_use) == 1), box.status()
            is_damaged = is_damaged and box.file.read_bytes() == before and not is_done
        assert is_damaged or not in_use or exported() == in_use[-1]
        assert ("has been rolled back" in box.status()) == is_held
