"""What `logitx-site` uploads comes from the model that its files and its settings name."""

from __future__ import annotations

import fcntl
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import pytest
from test_agent import SHARDS, Clinic, make_clinic

from lab import agents, files
from lab.cluster import Cluster, wait_for

PACKAGED = """
from mynet import BIAS

def predict(paths):
    return [[0.0, BIAS] for _ in paths]
"""


def test_new_weights_that_a_package_loads_are_the_ones_that_predict(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "mynet").mkdir()
    (tmp_path / "mynet/__init__.py").write_text("import numpy\nBIAS = float(numpy.load('w.npy'))")
    (tmp_path / "triage.py").write_text(PACKAGED)
    np.save(tmp_path / "w.npy", 2.0)
    clinic.edit("site.toml", "[model]", '[model]\nfiles = ["w.npy"]')
    process = agents.start(tmp_path)
    try:
        wait_for("the first pass", lambda: clinic.listed()["receipts"] == SHARDS)
        np.save(tmp_path / "new.npy", -3.0)
        (tmp_path / "new.npy").replace(tmp_path / "w.npy")
        wait_for("the second pass", lambda: clinic.listed()["receipts"] == 2 * SHARDS)
    finally:
        process.terminate()
        process.wait()
    while_running = clinic.logit(0)
    printed = clinic.once()
    assert (while_running, clinic.logit(0)) == (-3.0, -3.0), printed


TWO_FUNCTIONS = """
[[exchange]]
credentials = "a/clinic.json"
reference = "a/reference"
model = { python = "a/triage.py:predict", classes = ["c2", "c0"] }

[[exchange]]
credentials = "b/clinic.json"
reference = "b/reference"
model = { python = "b/triage.py:predict", classes = ["c2", "c0"] }
"""


def test_each_exchanges_function_gets_the_helper_that_is_beside_it(cluster: Cluster, tmp_path: Path) -> None:
    clinics = [make_clinic(cluster, tmp_path / name) for name in "ab"]
    for clinic, bias in zip(clinics, (2.0, -3.0), strict=True):
        (clinic.folder / "triage.py").write_text(PACKAGED)
        (clinic.folder / "mynet.py").write_text(f"BIAS = {bias}")
    (tmp_path / "site.toml").write_text(TWO_FUNCTIONS)
    printed = agents.command(tmp_path, "run", "--once")
    assert [clinic.logit(0) for clinic in clinics] == [2.0, -3.0], printed


def test_a_helper_is_noticed_wherever_it_stands_in_an_import(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(
        "import os, mynet\ndef predict(paths):\n    return [[0, mynet.BIAS]] * len(paths)"
    )
    for bias in (2.0, -3.0):
        (tmp_path / "mynet.py").write_text(f"BIAS = {bias}")
        printed = clinic.once()
        assert clinic.logit(0) == bias, printed


def test_a_change_deep_in_a_package_beside_the_function_is_noticed(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "mynet").mkdir()
    (tmp_path / "mynet/__init__.py").write_text("from .layers import BIAS")
    (tmp_path / "triage.py").write_text(PACKAGED)
    for sign, weight, logit in (("+", 2.0, 2.0), ("-", 2.0, -2.0), ("-", 3.0, -3.0)):
        (tmp_path / "mynet/layers.py").write_text(f"import numpy\nBIAS = {sign}numpy.load('w.npy')")
        np.save(tmp_path / "w.npy", weight)
        clinic.once()
        assert clinic.logit(0) == logit


REPLACES_ITS_WEIGHTS = """
import numpy, pathlib

def predict(paths):
    print("what a function prints does no harm")
    if (new := pathlib.Path("new.bin")).exists() and paths[0].stem in ("016", "056", "096"):
        new.replace("w.npy")
    return [[0.0, numpy.load("w.npy")] for _ in paths]
"""


def test_weights_that_are_replaced_during_a_pass_are_not_mixed_with_the_old(cluster: Cluster, tmp_path: Path) -> None:
    """The function reads its weights at every call, and they change in the middle of the first shard."""
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(REPLACES_ITS_WEIGHTS)
    np.save(tmp_path / "w.npy", -3.0)
    (tmp_path / "w.npy").rename(tmp_path / "new.bin")
    np.save(tmp_path / "w.npy", 2.0)
    clinic.once()
    for shard in range(SHARDS):
        assert clinic.version(shard).probabilities[:, 0] == pytest.approx(1 / (1 + np.exp(3)), abs=0.01)


def test_reordering_classes_does_not_swap_a_data_frames_columns(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(
        "import pandas\ndef predict(paths):\n    return pandas.DataFrame({'c0': [2.0] * len(paths), 'c2': -3.0})"
    )
    clinic.once()
    assert (clinic.logit(0), clinic.logit(2)) == (2.0, -3.0)
    clinic.edit("site.toml", '["c2", "c0"]', '["c0", "c2"]')
    clinic.once()
    assert (clinic.logit(0), clinic.logit(2)) == (2.0, -3.0)
    clinic.edit("site.toml", '["c0", "c2"]', '["c2", "c1"]')
    assert "its columns are ['c0', 'c2']" in clinic.once(ok=False)


def test_a_data_frame_with_other_names_is_not_read_by_position(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(
        "import pandas\ndef predict(paths):\n    return pandas.DataFrame({'C0': [2.0] * len(paths), 'C2': -3.0})"
    )
    assert "its columns are ['C0', 'C2']" in clinic.once(ok=False)


def test_sigterm_stops_an_agent_that_is_loading_its_model(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.edit("triage.py", "def predict", "Path('loading').touch()\n__import__('time').sleep(3)\ndef predict")
    process = agents.start(tmp_path)
    try:
        wait_for("the model to load", (tmp_path / "loading").exists)
        process.send_signal(signal.SIGTERM)
        process.wait(15)
    finally:
        process.kill()
        process.wait()
        sys.stdout.write((tmp_path / "agent.log").read_text())


def test_a_model_that_calls_exit_does_not_pass_for_a_finished_turn(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.edit("triage.py", "    return", "    raise SystemExit\n    return")
    clinic.once(ok=False)


def test_a_function_that_crashes_is_reported_and_started_again(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.set('every = "4s"')
    clinic.edit("triage.py", "    return", "    Path('mended').exists() or __import__('os')._exit(7)\n    return")
    assert "triage.py ended with code 7" in clinic.once(ok=False)
    with agents.running(tmp_path):
        wait_for("a crash", lambda: "ended with code 7" in (tmp_path / "agent.log").read_text())
        (tmp_path / "mended").touch()
        wait_for("the receipts", lambda: clinic.listed()["receipts"] == SHARDS)


def test_a_function_ends_with_an_agent_that_is_killed(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.edit(
        "triage.py", "    return", "    print('stuck', flush=True)\n    __import__('time').sleep(600)\n    return"
    )
    line = [agents.PROGRAM, "run"]
    with subprocess.Popen(line, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        assert process.stdout
        assert b"stuck\n" in process.stdout
        process.kill()
        process.communicate(timeout=120)  # the pipe ends once no process has it open


def test_a_function_finds_its_weights_when_the_service_runs_it(cluster: Cluster, tmp_path: Path) -> None:
    """systemd starts a service in /, unless its unit names another folder."""
    clinic = make_clinic(cluster, tmp_path)
    np.save(tmp_path / "w.npy", 2.0)
    clinic.edit("triage.py", "-1.0", "__import__('numpy').load('w.npy')")
    clinic.init("--model", "triage.py:predict", "--classes", "c2,c0")
    assert "All is ready" in agents.command(tmp_path, "check")
    has_folder = "WorkingDirectory=" in (tmp_path / "logitx-site.service").read_text()
    agents.command(tmp_path if has_folder else Path("/"), "run", tmp_path / "site.toml", "--once")


def test_an_onnx_file_cannot_take_another_file_for_its_weights(cluster: Cluster, tmp_path: Path) -> None:
    """Its predictions would show that file to every participant."""
    clinic = make_clinic(cluster, tmp_path)
    layers = ("Flatten", [], {}), ("MatMul", [np.linspace(-3, 3, 32).reshape(16, 2)], {})  # type: ignore[var-annotated]
    file = files.write_network(tmp_path / "vendor.onnx", (1, 4, 4), *layers)
    onnx.save(onnx.load(file), file, save_as_external_data=True, location="secret", size_threshold=0)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "vendor.onnx"')
    assert "wants to read its weights from 'secret'" in clinic.once(ok=False)
    assert clinic.listed()["receipts"] == 0
    clinic.edit("site.toml", "[model]", '[model]\nfiles = ["secret"]')
    clinic.once()


def test_what_a_failed_training_leaves_behind_is_not_uploaded_as_a_new_model(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "train.sh").write_text("exit 0\n")
    clinic.edit("site.toml", "[model]", '[learn]\ncommand = ["sh", "train.sh"]\n[model]')
    clinic.once()
    (tmp_path / "train.sh").write_text("sed -i s/-1.0/9.0/ triage.py; exit 3\n")  # a first checkpoint, and a crash
    assert "ended with error 3" in clinic.once(ok=False)
    assert clinic.logit(0) == -1.0


def test_what_a_training_that_was_cut_short_leaves_behind_is_not_uploaded(cluster: Cluster, tmp_path: Path) -> None:
    """The training kills the agent after its first checkpoint, as a loss of power would."""
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "train.sh").write_text("exit 0\n")
    clinic.edit("site.toml", "[model]", '[learn]\ncommand = ["sh", "train.sh"]\n[model]')
    clinic.once()
    (tmp_path / "train.sh").write_text("sed -i s/-1.0/9.0/ triage.py; kill -9 $PPID\n")
    assert subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path).returncode == -signal.SIGKILL
    (tmp_path / "train.sh").write_text("exit 3\n")
    assert "may be unfinished" in clinic.once(ok=False)
    assert clinic.logit(0) == -1.0
    (tmp_path / "train.sh").write_text("sed -i s/9.0/2.0/ triage.py\n")
    clinic.once()
    assert clinic.logit(0) == 2.0


WRITES_LATE = """
if [ -e training ]; then exit 0; fi
sh -c 'touch training; while [ ! -e go ]; do sleep 0.05; done; sed -i s/-1.0/9.0/ triage.py'
exit 0
"""


def is_training(clinic: Clinic) -> bool:
    with (clinic.folder / "clinic.json.agent/training.lock").open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
def test_a_training_that_outlives_its_agent_has_no_checkpoint_uploaded(
    cluster: Cluster, tmp_path: Path, end: int
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "train.sh").write_text(WRITES_LATE)
    clinic.edit("site.toml", "[model]", '[learn]\ncommand = ["sh", "train.sh"]\n[model]')
    try:
        with agents.running(tmp_path) as process:
            wait_for("the training", (tmp_path / "training").exists)
            process.send_signal(end)
            process.wait()
        if end == signal.SIGTERM:
            wait_for("the training to be ended with its agent", lambda: not is_training(clinic))
            clinic.once()
        else:
            assert "an earlier agent started is still running" in clinic.once(ok=False)
    finally:
        (tmp_path / "go").touch()
    wait_for("the training to end", lambda: not is_training(clinic))
    (tmp_path / "train.sh").write_text("exit 3\n")
    clinic.once(ok=False)
    assert clinic.listed()["receipts"] == (SHARDS if end == signal.SIGTERM else 0)


@pytest.mark.parametrize("inherited", [signal.SIG_DFL, signal.SIG_IGN])
def test_a_closed_terminal_ends_the_training_with_its_agent_except_under_nohup(
    cluster: Cluster, tmp_path: Path, inherited: signal.Handlers
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "train.sh").write_text(WRITES_LATE)
    clinic.edit("site.toml", "[model]", '[learn]\ncommand = ["sh", "train.sh"]\n[model]')
    start = f"import os, signal, sys; signal.signal(signal.SIGHUP, signal.{inherited.name})"
    start += "; os.execv(sys.argv[1], sys.argv[1:])"
    with subprocess.Popen([sys.executable, "-c", start, agents.PROGRAM, "run", "--once"], cwd=tmp_path) as process:
        try:
            wait_for("the training", (tmp_path / "training").exists)
            process.send_signal(signal.SIGHUP)
            if inherited == signal.SIG_DFL:
                wait_for("the training to be ended with its agent", lambda: not is_training(clinic))
        finally:
            (tmp_path / "go").touch()
    assert process.returncode == (128 + signal.SIGHUP if inherited == signal.SIG_DFL else 0)


STOPPED_IN_POPEN = """
import signal, subprocess

start = subprocess.Popen.__init__

def start_and_be_stopped(process, command, **options):
    start(process, command, **options)
    if "train.sh" in command:
        signal.raise_signal(signal.SIGTERM)

subprocess.Popen.__init__ = start_and_be_stopped
"""


def test_an_agent_that_is_stopped_just_as_a_training_starts_ends_it(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "train.sh").write_text(WRITES_LATE)
    clinic.edit("site.toml", "[model]", '[learn]\ncommand = ["sh", "train.sh"]\n[model]')
    (tmp_path / "hook").mkdir()
    (tmp_path / "hook/sitecustomize.py").write_text(STOPPED_IN_POPEN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "hook"))
    try:
        with agents.running(tmp_path) as process:
            assert process.wait(120) == 128 + signal.SIGTERM
        wait_for("the training to be ended with its agent", lambda: not is_training(clinic), 20)
    finally:
        (tmp_path / "go").touch()
