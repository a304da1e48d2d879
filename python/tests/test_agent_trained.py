"""A site's own training command has holds and a rollback, as the built-in learner does."""

import argparse
import json
import os
import shutil
import sys
import zipfile
from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from test_agent import Clinic, make_clinic
from test_agent_probe import AGEING, AT_IMPORT, TRAINING, with_function
from test_agent_rollback import full_disk
from test_agent_stated import load
from test_agent_weaker_labels import CLINICS, HOSPITALS, Network, without_cases

import logitx
from lab import agents
from lab.cluster import Cluster
from logitx._agent import agent, rollback, settings, status
from logitx._agent.problems import ProblemError
from logitx._agent.record import Record

MODEL = "def predict(paths): return [[float(open('c2').read() or 9)] for _ in paths]"
TRAIN = "sed -n 2p $LOGITX_CONSENSUS | cut -d, -f4 | tr -d '\\r\\n' >c2 && test ! -e fail && cp c2 twin"


class Trainer(Network):
    """Its model is the first item's label of c2, in two files. It uploads only c0."""

    def __init__(self, cluster: Cluster, folder: Path, files: tuple[str, ...] = ("c2", "twin")) -> None:
        super().__init__(cluster, folder, validated=False)
        (folder / "model.py").write_text(MODEL)
        model = f'python = "model.py:predict", classes = ["c0"], gives = "logits", files = {json.dumps(files)}'
        without_cases(self, "own.json", f"model = {{ {model} }}\nlearn.command = {json.dumps(['sh', '-c', TRAIN])}")
        self.settings = settings.load(folder / "site.toml")

    def publish(self, lesson: int, teacher: str = HOSPITALS[0]) -> None:
        self.teach([teacher], fault=lambda logits: np.full_like(logits, lesson / 4 - 3))

    def learn(self, lesson: int, teacher: str = HOSPITALS[0]) -> int | None:
        self.publish(lesson, teacher)
        assert agent.run_once(self.settings), self.status()
        return self.lesson()

    def lesson(self) -> int | None:
        p = (self.folder / "c2").read_text()
        assert p == (self.folder / "twin").read_text(), "the files are of two models"
        return round(4 * (np.log(float(p) / (1 - float(p))) + 3)) if p else None

    def roll_back(self, to: int | None = None, *, resume: bool = False) -> None:
        rollback.obey(self.settings, argparse.Namespace(exchange=None, list=False, to=to, resume=resume), print)

    def status(self) -> str:
        [x] = self.settings.exchanges
        return status.describe(x, status.gather(x, just_ran=True), just_ran=True)


@pytest.fixture
def trainer(cluster: Cluster, tmp_path: Path) -> Trainer:
    return Trainer(cluster, tmp_path)


def test_a_sites_command_is_given_the_hospitals_labels_until_that_is_withdrawn(trainer: Trainer) -> None:
    trainer.learn(1)
    trainer.teach(HOSPITALS[:1], away=True)
    assert [trainer.learn(lesson, CLINICS[0]) for lesson in (2, 3)] == [1, 1]
    assert "holds back" in trainer.status()
    trainer.cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", trainer.exchange)
    assert trainer.learn(4, CLINICS[0]) == 4
    assert "rollback --list" in trainer.status()


def test_a_rollback_that_would_mix_two_models_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    trainer = Trainer(cluster, tmp_path, files=("twin",))
    trainer.learn(1)
    trainer.learn(12)
    with pytest.raises(ProblemError, match="Add that to files"):
        trainer.roll_back()
    assert trainer.lesson() == 12
    assert trainer.learn(3) == 3


def test_a_rollback_that_was_killed_is_finished_and_no_source_is_lost(trainer: Trainer) -> None:
    trainer.learn(1)
    trainer.learn(2)
    (trainer.folder / "model.py").write_text(f"{MODEL} # edited")
    replace = Path.replace

    def die(self: Path, target: Any) -> Path:
        if Path(target).name == "twin":
            raise KeyboardInterrupt
        return replace(self, target)

    with pytest.MonkeyPatch.context() as patch, suppress(KeyboardInterrupt):
        patch.setattr(Path, "replace", die)
        trainer.roll_back(1)
    assert (trainer.folder / "twin").read_text() != (trainer.folder / "c2").read_text()
    assert trainer.learn(3) == 1
    assert [file.read_text() for file in trainer.folder.glob("*rollback*")] == [f"{MODEL} # edited"]


@pytest.mark.parametrize("damage", ["changed", "lost", "no list"])
def test_a_damaged_archive_is_not_put_back(trainer: Trainer, damage: str) -> None:
    trainer.learn(1)
    weights, folder = (trainer.folder / "c2").read_bytes(), trainer.folder / "own.json.models"
    trainer.learn(2)
    [copy] = (file for file in folder.glob("file-*") if file.read_bytes() == weights)
    if damage == "lost":
        copy.unlink()
    else:
        (copy if damage == "changed" else folder / "1.zip").write_bytes(weights[::-1])
    with pytest.raises(ProblemError, match="is damaged"):
        trainer.roll_back()
    assert trainer.lesson() == 2


@pytest.mark.parametrize("bound", [8, 1000])
def test_a_model_that_is_put_back_is_as_old_as_it_was(cluster: Cluster, tmp_path: Path, bound: int) -> None:
    clinic = with_function(cluster, tmp_path, AT_IMPORT, "--generation", "1ms", "--staleness-bound", bound)
    clinic.set(f"learn.command = {json.dumps([sys.executable, '-c', TRAINING])}")
    clinic.edit("site.toml", "[model]", '[model]\nfiles = ["checkpoints/best weights.bin"]')
    clinic.once()
    clinic.pass_generations(10)
    (tmp_path / "trained").write_text("-3")
    clinic.once()
    agents.command(tmp_path, "rollback")
    if bound < 10:
        clinic.edit("triage.py", "import pathlib", "import pathlib  # edited")
        shutil.rmtree(next(tmp_path.glob("*.agent")))
        assert "is stale" in clinic.once(ok=False)
    else:
        clinic.once()
        assert clinic.version(1).probabilities[0, 0] == pytest.approx(1 / (1 + np.exp(-2)), abs=0.01)


def with_training(cluster: Cluster, folder: Path, source: str, training: str) -> Clinic:
    clinic = with_function(cluster, folder, source, *AGEING)
    clinic.set(f"learn.command = {json.dumps([sys.executable, '-c', training])}")
    return clinic


def test_a_last_checkpoint_does_not_renew_the_best_one(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_training(cluster, tmp_path, AT_IMPORT + "LAST = 'last.npy'", "open('last.npy', 'a').write('more')")
    clinic.once()
    clinic.pass_generations(10)
    assert "is stale" in clinic.once(ok=False)


def test_the_checkpoint_of_a_failed_first_training_is_not_uploaded(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_training(cluster, tmp_path, AT_IMPORT, TRAINING)
    (tmp_path / "checkpoints/best weights.bin").rename(tmp_path / "trained")
    (tmp_path / "fail").touch()
    for _ in range(2):
        assert "may be unfinished" in clinic.once(ok=False)
    assert not clinic.listed()["receipts"]
    (tmp_path / "fail").unlink()
    clinic.once()


def test_no_other_exchange_uploads_a_failed_trainings_checkpoint(cluster: Cluster, tmp_path: Path) -> None:
    first, second = (with_function(cluster, tmp_path / name, AT_IMPORT) for name in "ab")
    model = 'model = { python = "triage.py:predict", classes = ["c2", "c0"] }'
    (first.folder / "site.toml").write_text(
        f'[[exchange]]\ncredentials = "clinic.json"\nreference = "reference"\n{model}\n'
        f"learn.command = {json.dumps([sys.executable, '-c', TRAINING])}\n"
        f'[[exchange]]\ncredentials = "../b/clinic.json"\nreference = "../b/reference"\n{model}\n'
    )
    first.once()
    (first.folder / "trained").write_text("-3")
    (first.folder / "fail").touch()
    first.once(ok=False)
    assert (first.logit(0), second.logit(0)) == (2, 2)
    (first.folder / "fail").unlink()
    first.once()
    assert (first.logit(0), second.logit(0)) == (-3, -3)


def test_two_students_with_one_source_file_keep_their_notes_apart(cluster: Cluster, tmp_path: Path) -> None:
    networks, text = [Network(cluster, tmp_path / name, validated=False) for name in "ab"], ""
    (tmp_path / "model.py").write_text("def predict(paths): return [[0.0] for _ in paths]")
    for network, teachers in zip(networks, (HOSPITALS, HOSPITALS[:1]), strict=True):
        network.teach(teachers)
        name = cluster.enrol(network.exchange, network.folder / "student.json", "reader").parent.name
        text += f'[[exchange]]\ncredentials = "{name}/student.json"\nreference = "{name}/reference"\n'
        text += (
            f'model = {{ python = "model.py:predict", classes = ["c0"] }}\nlearn.command = ["touch", "{name}/ran"]\n'
        )
    (tmp_path / "site.toml").write_text(text)
    assert "holds back" not in agents.command(tmp_path, "run", "--once")
    assert len(list(tmp_path.glob("*/ran"))) == 2


def test_a_rollback_leaves_the_sites_data_alone_and_follows_links(trainer: Trainer) -> None:
    data, link = trainer.folder / "cases.npz", trainer.folder / "c2"
    (trainer.folder / "model.py").write_text(f"{MODEL}\nCASES = 'cases.npz'")
    link.symlink_to("final")
    for lesson in (1, 2, 3):
        data.write_text("case" * lesson)
        trainer.learn(lesson)
    data.write_text("all the cases")
    for lesson in (2, 1):
        trainer.roll_back()
        assert (trainer.lesson(), data.read_text(), link.is_symlink()) == (lesson, "all the cases", True)


def test_a_command_that_gives_the_same_for_held_labels_stays_fresh(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(cluster, "exchange", partial(cluster.exchange, *AGEING))
    trainer = Trainer(cluster, tmp_path)
    trainer.learn(1)
    with logitx.Site(tmp_path / f"others/{HOSPITALS[0]}.json") as site:
        while (generation := site.generation()) < 20:
            site.submit(site.new_model(generation, classes=["c1"]), 0, logits=trainer.reference[:, :1])
            site.flush()
    assert trainer.learn(2, CLINICS[0]) == 1


def test_a_hold_of_another_class_keeps_no_model_fresh(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(cluster, "exchange", partial(cluster.exchange, *AGEING))
    trainer = Trainer(cluster, tmp_path)
    trainer.learn(1)
    with logitx.Site(tmp_path / f"others/{HOSPITALS[0]}.json") as site:
        while (generation := site.generation()) < 20:
            site.submit(site.new_model(generation, classes=["c0"]), 0, logits=trainer.reference[:, :1])
            site.flush()
    assert not agent.run_once(trainer.settings)
    assert "is stale" in trainer.status()


def labels_given(network: Network) -> Any:
    """Takes a turn with a site's command."""
    (network.folder / "model.py").write_text("def predict(paths): return [[2, -2] for _ in paths]")
    model = 'model = { python = "model.py:predict", classes = ["c0", "c1"] }'
    without_cases(network, "own.json", f'{model}\nlearn.command = ["sh", "-c", "cp $LOGITX_CONSENSUS given"]')
    network.once()
    return np.genfromtxt(network.folder / "given", delimiter=",", skip_header=1)[:, 1:]


@pytest.mark.parametrize("change", ["none", "items", "damage"])
def test_a_command_is_given_held_labels_only_for_their_own_items(cluster: Cluster, tmp_path: Path, change: str) -> None:
    network, root = Network(cluster, tmp_path, validated=False), tmp_path / "reference"
    network.teach(HOSPITALS[:3])
    held = labels_given(network)
    cluster.run("exchange", "delete", network.exchange, "--confirm")
    shape = "--shards", 1, "--items-per-shard", len(held)
    cluster.run("exchange", "create", network.exchange, "--classes", "c0,c1,c2", *shape)
    if change == "items":
        np.save(root / "items/000.npy", -network.reference[0])
        shutil.rmtree(root / "logitx-manifest")
        cluster.run("manifest", "build", root, *shape[2:])
    for file in tmp_path.glob("own.json.models/labels/*.npz") if change == "damage" else ():
        file.write_bytes(b"")
    cluster.run("manifest", "pin", root, "--exchange", network.exchange)
    (tmp_path / "own.json").unlink()
    cluster.enrol(network.exchange, tmp_path / "own.json")
    network.teach(HOSPITALS[3:], fault=np.negative)
    assert labels_given(network) == pytest.approx(held if change == "none" else 1 - held, abs=0.02)


@pytest.mark.parametrize("left", [["c0", "c2"], ["c0", "c1"]])
def test_a_command_is_given_a_held_softmax_whole(cluster: Cluster, tmp_path: Path, left: list[str]) -> None:
    """Its model lacks c2, so nothing is held for that."""
    network = Network(cluster, tmp_path, validated=False, single_label=True)
    network.teach(HOSPITALS[:1])
    held = labels_given(network)
    with logitx.Site(tmp_path / f"others/{HOSPITALS[0]}.json") as site:
        site.submit(site.new_model(site.generation(), classes=left), 0, logits=network.reference[:, :2])
        site.flush()
    given = labels_given(network)
    assert np.nansum(given, axis=1) == pytest.approx(1, abs=0.01)
    assert np.array_equal(given, held) == ("c1" not in left)


def test_a_model_that_is_put_back_while_the_site_is_refused_keeps_its_date(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> None:
        raise logitx.SetupError("the token is revoked")

    monkeypatch.setattr("logitx._agent.trainers._DATES_KEPT", 1)
    clinic = make_clinic(cluster, tmp_path, *AGEING)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "m.onnx"\ngives = "logits"')
    clinic.set('learn.command = ["cp", "a.onnx", "m.onnx"]')
    top = settings.load(tmp_path / "site.toml")
    for number in range(2):
        clinic.pass_generations(12)
        load(tmp_path, {"round": number}, settings.Preprocess())
        assert agent.run_once(top)
    agents.command(tmp_path, "rollback")
    with monkeypatch.context() as patch:
        patch.setattr(logitx.Reader, "_describe", refuse)
        assert not agent.run_once(top)
    assert "is stale" in clinic.once(ok=False)


def test_the_data_that_a_function_names_is_kept_once(trainer: Trainer) -> None:
    (trainer.folder / "model.py").write_text(f"{MODEL}\nCASES = 'cases.npz'")
    (trainer.folder / "cases.npz").write_text("patients")

    def copies() -> int:
        kept = filter(Path.is_file, trainer.folder.glob("own.json.models/*"))
        return sum(b"patients" in file.read_bytes() for file in kept)

    for lesson in (1, 2, 3):
        trainer.learn(lesson)
    trainer.roll_back(1)
    assert (copies(), trainer.lesson()) == (1, 1)
    trainer.roll_back(resume=True)
    (trainer.folder / "cases.npz").write_text("others")
    for lesson in (4, 5, 6, 7):
        trainer.learn(lesson)
    assert copies() == 0


def test_an_archive_of_release_0_3_is_put_back(trainer: Trainer) -> None:
    trainer.learn(1)
    (trainer.folder / "c2").chmod(0o640)
    file = trainer.folder / "own.json.models/1.zip"
    with zipfile.ZipFile(file) as archive:
        contents = json.loads(archive.read("contents.json"))
    del contents["modes"]
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr("contents.json", json.dumps(contents))
        for n, name in enumerate(contents["files"]):
            archive.write(trainer.folder / name, f"{n}/{Path(name).name}")
    for copy in file.parent.glob("file-*"):
        copy.unlink()
    trainer.learn(2)
    (trainer.folder / "c2").chmod(0o600)
    trainer.roll_back()
    assert (trainer.lesson(), (trainer.folder / "c2").stat().st_mode & 0o777) == (1, 0o640)


@pytest.mark.parametrize("last", ["echo new >cases.npz", ": >clinic.json.models/written.json"])
def test_shedding_data_costs_no_earlier_model(cluster: Cluster, tmp_path: Path, last: str) -> None:
    source = "CASES = 'cases.npz'\ndef predict(paths): return [[0, float(open('weights.npy').read())] for _ in paths]"
    clinic = with_function(cluster, tmp_path, source)
    clinic.set('learn.command = ["sh", "train.sh"]')
    (tmp_path / "cases.npz").write_text("patients")
    (tmp_path / "weights.npy").write_text("2")
    for step in ("echo 3 >weights.npy", f"echo 4 >weights.npy; {last}"):
        (tmp_path / "train.sh").write_text(step)
        clinic.once()
    (tmp_path / "train.sh").write_text("echo 4 >weights.npy; false")
    clinic.once(ok=False)
    agents.command(tmp_path, "rollback", "--to", 1)
    assert (tmp_path / "weights.npy").read_text() == "2"


def test_a_rollback_puts_back_weights_that_only_a_late_training_wrote(cluster: Cluster, tmp_path: Path) -> None:
    source = "def predict(paths): return [[float(open(f).read()) for f in ('body.npy', 'head.npy')] for _ in paths]"
    clinic = with_function(cluster, tmp_path, source)
    clinic.set('learn.command = ["sh", "train.sh"]')
    for name in ("body.npy", "head.npy"):
        (tmp_path / name).write_text("2")
    for step in ("echo 3 >head.npy", "echo 5 >body.npy"):
        (tmp_path / "train.sh").write_text(step)
        clinic.once()
    agents.command(tmp_path, "rollback", "--to", 1)
    assert (tmp_path / "body.npy").read_text() == "2"


def test_copies_leave_room_for_the_training(trainer: Trainer, monkeypatch: pytest.MonkeyPatch) -> None:
    trainer.learn(1)
    folder, usage = trainer.folder / "own.json.models", shutil.disk_usage
    free = (folder / "1.zip").stat().st_size
    monkeypatch.setattr(shutil, "disk_usage", lambda at: usage(at)._replace(free=free) if at == folder else usage(at))
    assert trainer.learn(2) == 2
    assert not [*folder.glob("*.zip"), *folder.glob("file-*")]


def test_a_failed_training_blocks_no_exchange_that_shares_only_a_helper(cluster: Cluster, tmp_path: Path) -> None:
    first, second = (with_function(cluster, tmp_path / name, f"import common{AT_IMPORT}") for name in "ab")
    (first.folder / "common.py").touch()
    (first.folder / "other.py").write_text("import common\ndef predict(paths): return [[0, 4] for _ in paths]")
    model = 'model = { python = "triage.py:predict", classes = ["c2", "c0"] }'
    (first.folder / "site.toml").write_text(
        f'[[exchange]]\ncredentials = "clinic.json"\nreference = "reference"\n{model}\nlearn.command = ["false"]\n'
        f'[[exchange]]\ncredentials = "../b/clinic.json"\nreference = "../b/reference"\n'
        + model.replace("triage", "other")
    )
    first.once(ok=False)
    assert second.logit(0) == 4


def test_a_rollback_through_a_linked_folder_loses_no_file(cluster: Cluster, tmp_path: Path) -> None:
    trainer = Trainer(cluster, tmp_path, files=("c2", "latest/twin"))
    (tmp_path / "latest").symlink_to(".")
    trainer.learn(1)
    trainer.learn(2)
    second = (tmp_path / "twin").read_text()
    trainer.roll_back()
    assert [file.read_text() for file in tmp_path.glob("twin.before-rollback-*")] == [second]


def test_a_first_training_that_was_killed_can_be_rolled_back(cluster: Cluster, tmp_path: Path) -> None:
    source = "def predict(paths): return [[0, float(open('weights.npy').read())] for _ in paths]"
    training = "import os, pathlib; pathlib.Path('weights.npy').write_text('-3'); os.kill(os.getppid(), 9)"
    with_training(cluster, tmp_path, source, training)
    (tmp_path / "weights.npy").write_text("2")
    with agents.running(tmp_path) as process:
        assert process.wait(120) == -9
    agents.command(tmp_path, "rollback")
    assert (tmp_path / "weights.npy").read_text() == "2"


def test_a_training_counts_as_finished_only_once_its_files_are_on_the_disk(
    trainer: Trainer, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A command need not sync what it writes, and the savers of PyTorch, ONNX and NumPy do not."""
    (trainer.folder / "weights").mkdir()
    (trainer.folder / "c2").symlink_to("weights/final")
    [x], sync, synced = trainer.settings.exchanges, os.fsync, set()

    def note(descriptor: Any) -> None:
        if Record.load(x.state).training_from is not None:
            synced.add(os.fstat(descriptor).st_ino)
        sync(descriptor)

    monkeypatch.setattr(os, "fsync", note)
    trainer.learn(1)
    assert not [
        name for name in ("twin", "weights/final", "weights") if (x.model.folder / name).stat().st_ino not in synced
    ]


STEPS = ["teach"] * 3 + ["round"] * 4 + ["back"] * 2 + ["resume"] * 2 + ["fail", "away", "withdraw", "append"]


@pytest.mark.parametrize("seed", range(2))
def test_a_commands_files_follow_a_small_model_of_the_rules(
    trainer: Trainer, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr("logitx._agent.earlier._SPANS_S", ())  # or midnight would keep a further model
    rng, cluster = np.random.default_rng(seed), trainer.cluster
    in_use = [trainer.learn(1)]
    published: int | None = 1
    lessons, struck_out, is_held, is_unfinished = 1, 0, False, False
    for n, step in enumerate(rng.choice(STEPS, 40)):
        print(step)
        if step == "teach":
            published = lessons = lessons + 1
            trainer.publish(lessons)
        elif step == "away":
            trainer.teach(HOSPITALS[:1], away=True)
            published = None
        elif step == "withdraw":
            for undo in ([], ["--undo"]):
                cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", trainer.exchange, *undo)
            published, struck_out = None, lessons
        elif step == "append":
            cluster.run("exchange", "set", trainer.exchange, "--add-class", f"new{n}")
        elif step == "resume":
            trainer.roll_back(resume=True)
            is_held = False
        elif step == "fail":
            (trainer.folder / "fail").touch()
            assert agent.run_once(trainer.settings) == is_held
            (trainer.folder / "fail").unlink()
            is_unfinished = (trainer.folder / "c2").read_text() != (trainer.folder / "twin").read_text()
        elif step == "round":
            assert agent.run_once(trainer.settings), trainer.status()
            if not is_held:
                wanted = published or (last if (last := in_use[-1]) and last > struck_out else None)
                in_use, is_unfinished = [*(model for model in in_use if model != wanted), wanted][-3:], False
                assert ("holds back" in trainer.status()) == bool(wanted and not published)
        else:
            fault, is_done = rng.choice(["", "", "", "twin", "in-use.json"]), False
            with full_disk(fault) if fault else nullcontext(), suppress(OSError, ProblemError):
                trainer.roll_back()
                in_use, is_held, is_unfinished, is_done = in_use if is_unfinished else in_use[:-1], True, False, True
            assert is_done or fault or len(in_use) == 1
        assert is_unfinished or trainer.lesson() == in_use[-1]
        assert ("has been rolled back" in trainer.status()) == is_held
