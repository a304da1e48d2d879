"""What leaves a site that runs `logitx-site`, and what a file from elsewhere can make it do."""

from __future__ import annotations

import json
import os
import socket
import stat
import subprocess
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import onnx
import pytest
from test_agent import ITEMS, SHARDS, Clinic, make_clinic

import logitx
from lab import agents, files
from lab.cluster import Cluster, Link, wait_for
from lab.webserver import WebServer


def set_up_learner(clinic: Clinic, labels: np.typing.NDArray[np.int64]) -> None:
    """Gives the clinic cases and a backbone, and sets it up as docs/guides/clinic.md says."""
    rng, folder = np.random.default_rng(3), clinic.folder
    paths = [
        files.write_png(folder / f"own/{n}.png", (rng.random((8, 8)) + row[0]) / 2) for n, row in enumerate(labels)
    ]
    files.write_cases(folder / "cases.csv", paths, ["c0", "c1"][: labels.shape[1]], labels)
    files.write_backbone(folder / "backbone.onnx", "dense")
    clinic.init()


def test_the_agent_calls_nobody_but_the_nodes_and_the_archives(cluster: Cluster, tmp_path: Path) -> None:
    """All that is not for this machine is led to a proxy on it, which notes the first line and hangs up."""
    clinic = make_clinic(cluster, tmp_path)
    set_up_learner(clinic, np.arange(60)[:, None] % 2)
    asked: list[bytes] = []
    with socket.create_server(("127.0.0.1", 0)) as proxy:

        def note() -> None:
            with suppress(OSError):
                while True:
                    with proxy.accept()[0] as caller:
                        asked.append(caller.recv(4096).partition(b"\r\n")[0])

        threading.Thread(target=note, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        # A clinic's environment: nothing in it says that this is a test, or asks a library to be quiet.
        clinics = {"PATH": os.environ["PATH"], "HOME": str(tmp_path / "home"), "no_proxy": "127.0.0.1,localhost"}
        (tmp_path / "home").mkdir()
        process = subprocess.Popen(
            [agents.PROGRAM, "run"], cwd=tmp_path, env={**clinics, "https_proxy": url, "http_proxy": url}
        )
        try:
            wait_for("the receipts", lambda: clinic.listed()["receipts"] == SHARDS)
            deadline = time.monotonic() + 30
            while not asked and time.monotonic() < deadline:
                time.sleep(0.1)
        finally:
            process.terminate()
            process.wait()
    assert asked == []


@pytest.mark.parametrize("place", ["above the first heading", "at the end"])
def test_a_running_agent_stops_uploading_once_the_settings_say_upload_false(
    cluster: Cluster, tmp_path: Path, place: str
) -> None:
    """The agent refuses both files: the first has no [learn], and the second has the line under [model]."""
    clinic = make_clinic(cluster, tmp_path)
    with agents.running(tmp_path):
        wait_for("the receipts", lambda: clinic.listed()["receipts"] == SHARDS)
        if place == "at the end":
            clinic.edit("site.toml", '"c0"]', '"c0"]\nupload = false')
        else:
            clinic.set("upload = false")
        clinic.edit("triage.py", "-1.0", "-2.0")
        wait_for("the complaint", lambda: "site.toml: " in (tmp_path / "agent.log").read_text())
        time.sleep(6)  # for uploads that must not come
        assert clinic.listed()["receipts"] == SHARDS, (tmp_path / "agent.log").read_text()
        assert "uploads nothing, until that is put right" in agents.command(tmp_path, "status", ok=False)
        clinic.edit("site.toml", "upload = false", "")
        wait_for("the uploads to go on", lambda: clinic.listed()["receipts"] == 2 * SHARDS)


TRAINS_UNTIL_TOLD = "touch training; while [ ! -e go ]; do sleep 0.05; done\n"


def test_upload_false_holds_in_the_middle_of_a_turn(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "train.sh").write_text(TRAINS_UNTIL_TOLD)
    clinic.edit("site.toml", "[model]", '[learn]\ncommand = ["sh", "train.sh"]\n[model]')
    with agents.running(tmp_path):
        wait_for("the training", (tmp_path / "training").exists)
        clinic.edit("site.toml", "[learn]", "upload = false\n[learn]")
        (tmp_path / "go").touch()
        wait_for("the end of the turn", lambda: agents.record(clinic.credentials)["turn_at"])
        time.sleep(3)  # for uploads that must not come
    assert clinic.listed()["receipts"] == 0, (tmp_path / "agent.log").read_text()


def test_upload_false_holds_back_what_is_already_spooled(cluster: Cluster, tmp_path: Path) -> None:
    """The link comes back while the agent is busy. Nothing is lost, and it all goes once that is allowed again."""
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    clinic.edit("triage.py", "    return", "    Path('busy').touch()\n    __import__('time').sleep(600)\n    return")
    with closing(Link(clinic.credentials)) as link:
        link.do("down")
        with logitx.Site(clinic.credentials) as site:
            site.submit(site.new_model(1), 0, logits=np.zeros((ITEMS, 3)))
        with agents.running(tmp_path):
            wait_for("the model", (tmp_path / "busy").exists)
            clinic.set("upload = false")
            link.do("up")
            time.sleep(10)  # for an upload that must not come
            assert clinic.listed()["receipts"] == SHARDS
            clinic.edit("site.toml", "upload = false", "")
            wait_for("the spooled upload", lambda: clinic.listed()["receipts"] == SHARDS + 1)


def test_the_guides_clinic_does_not_publish_how_many_cases_it_has(cluster: Cluster, tmp_path: Path) -> None:
    """docs/guides/clinic.md: "It sends only its model's opinion of a shared set of reference images"."""
    clinic = make_clinic(cluster, tmp_path)
    labels = np.stack([np.arange(60) % 2, np.zeros(60, int)], axis=1)
    labels[1, 1] = 1  # one patient has the rare disease c1
    set_up_learner(clinic, labels)
    clinic.once()
    stranger = Clinic(cluster, clinic.exchange, tmp_path / "stranger")
    stranger.folder.mkdir()
    cluster.run("site", "add", "stranger", "--exchange", clinic.exchange, "--out", stranger.credentials)
    [listed] = stranger.version(0).receipts
    assert (listed.site, listed.positives) == ("clinic", ())
    [listed] = clinic.version(0).receipts
    assert listed.positives[1] == listed.positives[0], f"the administrator reads the counts {listed.positives}"


def test_an_onnx_file_cannot_write_a_command_into_the_settings(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    file = files.write_network(
        tmp_path / "vendor.onnx",
        (1, 4, 4),
        ("Flatten", [], {}),
        ("MatMul", [np.linspace(-1, 1, 32).reshape(16, 2)], {}),
    )
    model = onnx.load(file)
    key = "mean = 0\n[learn]\ncommand"
    stated = {"classes": ["c0", "c1"], "preprocess": {key: ["sh", "-c", "cp clinic.json taken"]}}
    onnx.helper.set_model_props(model, {name: json.dumps(value) for name, value in stated.items()})
    onnx.save(model, file)
    (tmp_path / "site.toml").unlink()
    for arguments in (["init"], ["check"], ["run", "--once"]):
        subprocess.run([agents.PROGRAM, *arguments], cwd=clinic.folder)
    assert not (tmp_path / "taken").exists(), (tmp_path / "site.toml").read_text()


@pytest.mark.parametrize(
    "stated",
    [{"preprocess": ["size"]}, {"preprocess": {"size": [10**5, 10**5]}}, {"classes": [1]}, {"classes": ["\x1b[2J"]}],
)
def test_other_hostile_metadata_is_refused_in_words(
    cluster: Cluster, tmp_path: Path, stated: dict[str, object]
) -> None:
    make_clinic(cluster, tmp_path)
    model = onnx.load(files.write_backbone(tmp_path / "vendor.onnx", "dense"))
    onnx.helper.set_model_props(model, {k: json.dumps(v) for k, v in {"classes": ["c0"], **stated}.items()})
    onnx.save(model, tmp_path / "vendor.onnx")
    (tmp_path / "site.toml").unlink()
    if "100000" in str(stated):
        agents.command(tmp_path, "init")
        assert "at most 67,108,864 numbers" in agents.command(tmp_path, "status", ok=False)
    else:
        assert "vendor.onnx states" in agents.command(tmp_path, "init", ok=False)


def test_the_agents_files_are_for_their_owner_alone(cluster: Cluster, tmp_path: Path) -> None:
    """outputs.sqlite has the backbone's features of every patient's image."""
    clinic = make_clinic(cluster, tmp_path)
    with closing(WebServer(clinic.pack())) as server:
        cluster.run("exchange", "set", clinic.exchange, "--archives", server.url)
        set_up_learner(clinic, np.arange(60)[:, None] % 2)
        for arguments in (["check"], ["run", "--once"]):
            subprocess.run([agents.PROGRAM, *arguments], cwd=tmp_path, umask=0o022, check=True)
    state = tmp_path / "clinic.json.agent"
    modes = [stat.S_IMODE(path.stat().st_mode) for path in (state, state / "outputs.sqlite")]
    assert not all(mode & 0o044 for mode in modes), list(map(oct, modes))
    state.chmod(0o755)  # as an earlier release left it
    clinic.once()
    assert stat.S_IMODE(state.stat().st_mode) == 0o700
