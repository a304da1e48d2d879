"""Every file in a folder gets one row, and nothing keeps the later patients waiting."""

from __future__ import annotations

import csv
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from test_agent import make_clinic
from test_agent_predict import Pilot, predicted

from lab import agents, files
from lab.cluster import Cluster, wait_for
from logitx._agent.models import fingerprint

FUNCTION = """
import os, pathlib
def predict(paths):
    pathlib.Path("pid").write_text(str(os.getpid()))
    if paths[0].name == "fatal.png":
        os._exit(9)
    return [[-2.0, 3.0] for _ in paths]
"""


class Watch:
    def __init__(self, folder: Path, out: str) -> None:
        self.inbox, self.out = folder / "inbox", folder / out

    def rows(self) -> list[dict[str, str]]:
        return list(csv.DictReader(self.out.read_text("utf-8-sig").split("\n")[:-1])) if self.out.exists() else []

    def names(self) -> list[str]:
        return [os.path.relpath(row["file"], self.inbox.resolve()) for row in self.rows()]

    def add(self, name: str) -> Path:
        """The file comes whole, however long this process is held up."""
        (path := self.inbox / name).parent.mkdir(parents=True, exist_ok=True)
        return files.write_png(self.inbox.parent / "coming.png", np.random.default_rng(0).random((24, 24))).rename(path)

    def row_of(self, name: str) -> dict[str, str]:
        wait_for(f"a row for {name}", lambda: name in self.names())
        return self.rows()[self.names().index(name)]

    def score(self, name: str) -> dict[str, str]:
        self.add(name)
        return self.row_of(name)


@contextmanager
def watching(folder: Path, *words: str, out: str = "predictions.csv") -> Iterator[Watch]:
    (folder / "inbox").mkdir(exist_ok=True)
    line = [agents.PROGRAM, "predict", "--watch", "inbox", *words]
    with subprocess.Popen(line, cwd=folder, stdout=subprocess.DEVNULL) as process:
        try:
            yield Watch(folder, out)
            assert process.poll() is None
        finally:
            process.kill()


def with_function(cluster: Cluster, folder: Path) -> Any:
    clinic = make_clinic(cluster, folder)
    (folder / "own.py").write_text(FUNCTION)
    (folder / "site.toml").write_text(
        f'credentials = "{clinic.credentials.name}"\nreference = "reference"\n'
        'model.python = "own.py:predict"\nmodel.classes = ["c0", "c1"]\n'
    )
    clinic.once()
    return clinic


def test_each_file_of_a_folder_has_a_row_or_is_named(cluster: Cluster, tmp_path: Path) -> None:
    Pilot(cluster, tmp_path).once()
    watch = Watch(tmp_path, "")
    sound = ["a (conflicted copy).png", "a\u3000b\u200c.png", "linked/a.png", "z/a.png"]
    (tmp_path / "share").mkdir()
    watch.inbox.mkdir()
    for link, target in {"linked": "share", "latest": "inbox/z", "up": ".", "linked/loop": "share"}.items():
        (watch.inbox / link).symlink_to(tmp_path / target)
    for name in [*sound, "closed/a.png", "b.png.part"]:
        watch.add(name)
    np.save(watch.inbox / "0.npy", 0.1)
    os.mkfifo(watch.inbox / "pipe.hea")
    (watch.inbox / "closed").chmod(0)
    unprivileged = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.getuid() == 0)
    line = [*unprivileged, agents.PROGRAM, "predict", "inbox"]
    done = subprocess.run(line, cwd=tmp_path, capture_output=True, encoding="utf-8", timeout=120)
    (watch.inbox / "closed").chmod(0o700)
    rows = sorted((row["file"][len("inbox/") :], bool(row["c0"])) for row in csv.DictReader(done.stdout.splitlines()))
    failed = ["0.npy", "closed", "pipe.hea"]
    assert rows == sorted((name, name in sound) for name in (*sound, *failed)), done.stderr
    assert done.returncode == 1
    assert all(f"{name} is passed over" in done.stderr for name in ("b.png.part", "latest", "up", "loop"))


def test_a_watch_outlasts_its_function(cluster: Cluster, tmp_path: Path) -> None:
    with_function(cluster, tmp_path)
    with watching(tmp_path) as watch:
        first = watch.score("first.png")
        os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
        watch.add("fatal.png")
        assert watch.score("second.png")["c0"] == first["c0"]
        assert "ended with code 9" in watch.row_of("fatal.png")["error"]


def test_a_watch_follows_its_settings(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_function(cluster, tmp_path)
    with watching(tmp_path) as watch:
        first = watch.score("first.png")
        clinic.edit("site.toml", '["c0", "c1"]', '["c1", "c0"]')
        watch.add("second.png")
        clinic.once()
        assert watch.row_of("second.png")["c0"] == first["c1"]


def test_only_a_written_file_or_a_deleted_table_brings_a_further_row(cluster: Cluster, tmp_path: Path) -> None:
    with_function(cluster, tmp_path)
    with watching(tmp_path) as watch:
        watch.score("a.png")
    os.link(watch.inbox / "a.png", tmp_path / "backup")
    status = (old := watch.add("old\u3000.png")).stat()
    stamp = "s" + fingerprint([(status.st_size, status.st_mtime_ns, status.st_ctime_ns)])[:15]
    with watch.out.open("a") as out:  # as release 0.4 wrote it
        out.write(",".join([str(old.resolve()).replace("\u3000", r"\u3000"), *[""] * 7, stamp, "", "\n"]))
    with watching(tmp_path) as watch:
        watch.score("b.png")
        (watch.inbox / "b.png").chmod(0o640)
        watch.score("c.png")
        before = (watch.inbox / "c.png").stat()
        (watch.inbox / "c.png").write_bytes(bytes(before.st_size))
        os.utime(watch.inbox / "c.png", ns=(before.st_atime_ns, before.st_mtime_ns))
        wait_for("the written file", lambda: watch.names().count("c.png") >= 2)
        assert [name for name in watch.names() if name != "c.png"] == ["a.png", r"old\u3000.png", "b.png"]
        watch.out.unlink()
        wait_for("every file", lambda: sorted(watch.names()) == ["a.png", "b.png", "c.png", old.name])


def test_each_exchange_has_a_table_of_its_own(cluster: Cluster, tmp_path: Path) -> None:
    first = with_function(cluster, tmp_path)
    (tmp_path / "other").mkdir()
    second = make_clinic(cluster, tmp_path / "other")
    (tmp_path / "other.py").write_text(FUNCTION.replace("-2.0", "-1.0"))
    with watching(tmp_path) as watch:
        watch.score("a.png")
    own = (tmp_path / "site.toml").read_text()
    other = own.replace(first.credentials.name, f"other/{second.credentials.name}").replace("own.py", "other.py")
    other = other.replace('"reference"', '"other/reference"')
    (tmp_path / "site.toml").write_text(f"[[exchange]]\n{other}[[exchange]]\n{own}")
    first.once()
    with watching(tmp_path, "--exchange", second.exchange, out=f"{second.exchange}-predictions.csv") as its:
        assert its.row_of("a.png")["c0"] != watch.row_of("a.png")["c0"]
    words = "predict", "--watch", "inbox", "--exchange", second.exchange, "--out", "predictions.csv"
    assert "another exchange" in agents.command(tmp_path, *words, ok=False)
    (tmp_path / "ecg.csv").write_text("file,af,flag:af,sensitivity,model,time,stamp,note,error\na,,,,m,,s,,\n")
    assert "another exchange" in agents.command(tmp_path, *words[:-1], "ecg.csv", ok=False)
    with watching(tmp_path, "--exchange", first.exchange) as watch:
        watch.score("b.png")
    assert watch.names() == ["a.png", "b.png"]


def test_a_look_lists_only_the_folders_that_have_changed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    from logitx._agent.folders import Tree

    watch, listed, scandir = Watch(tmp_path, ""), list[Any](), os.scandir
    old = [watch.add(f"{day}/a.png") for day in range(5)]
    tree = Tree(watch.inbox, print)
    assert tree.new() == old

    def counted(folder: str) -> Any:
        listed.append(folder)
        return scandir(folder)

    monkeypatch.setattr(os, "scandir", counted)
    assert (tree.new(), listed) == ([], [])
    new = watch.add("3/b.png")
    os.utime(new.parent, (0, 0))  # the file system's clock may not have moved on
    assert (tree.new(), listed) == ([new], [str(new.parent)])


def test_a_failed_training_leaves_an_unchanged_model_in_use(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    layers: Any = ("Flatten", [], {}), ("MatMul", [np.linspace(-1, 0.5, 32).reshape(16, 2)], {})
    files.write_network(tmp_path / "trained.onnx", (1, 4, 4), *layers)
    (tmp_path / "site.toml").write_text(
        f'credentials = "{clinic.credentials.name}"\nreference = "reference"\n'
        'learn.command = ["cp", "trained.onnx", "model.onnx"]\n[model]\nonnx = "model.onnx"\nclasses = ["c0", "c1"]\n'
    )
    clinic.once()
    shutil.move(tmp_path / "trained.onnx", tmp_path / "gone.onnx")
    clinic.once(ok=False)
    assert agents.record(clinic.credentials)["training_from"]
    assert predicted(tmp_path, "reference/040.png")[0]["c0"]
