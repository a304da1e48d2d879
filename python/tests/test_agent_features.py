"""A clinic learns from the features that the operator publishes, and fetches no item."""

from __future__ import annotations

import json
import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import wfdb
from sklearn.metrics import roc_auc_score
from test_agent_holds import status_after_a_turn
from test_agent_predict import CLASSES, IMAGENET, Pilot, columns, predicted

import logitx
from lab import agents, files
from lab.cluster import Cluster, wait_for
from lab.webserver import WebServer
from logitx._agent import export, features, models, stand_ins, stated
from logitx._agent.outputs import Table
from logitx._agent.settings import ModelSettings, Preprocess


class Publisher(Pilot):
    """The operator has the folder `reference`, and the clinic fetches into `held`."""

    def __init__(self, cluster: Cluster, folder: Path, web: WebServer, *, ecg: bool = False) -> None:
        super().__init__(cluster, folder, ecg=ecg)
        self.web = web
        self.set("--archives", web.url)
        self.edit('reference = "reference"', 'reference = "held"')
        self.flags = [] if ecg else ["--site-settings", shutil.copy(folder / "site.toml", folder / "operator.toml")]
        self.pack()
        self.pin()

    def edit(self, old: str, new: str) -> None:
        text = (self.folder / "site.toml").read_text()
        assert old in text
        (self.folder / "site.toml").write_text(text.replace(old, new))

    def pack(self, backbone: str = "backbone.onnx") -> Any:
        flags = "--out", self.folder / "www", "--features", self.folder / backbone, "--agent", agents.PROGRAM, "--json"
        return json.loads(self.cluster.run("manifest", "pack", self.folder / "reference", *flags, *self.flags))

    def pin(self) -> None:
        self.cluster.run("manifest", "pin", self.folder / "reference", "--exchange", self.exchange)

    def append(self) -> None:
        self.patients("reference/more", 40)
        self.cluster.run("manifest", "append", self.folder / "reference")

    def turn(self) -> str:
        return status_after_a_turn(self.folder)

    def fetched_items(self) -> set[str]:
        return {name for name, _ in self.web.requests if name != "index.zip" and len(name) < 64}

    def labels(self, shard: int = 0) -> Any:
        with logitx.Reader(self.folder / "clinic.json") as reader:
            return reader.version(shard).probabilities


@pytest.fixture
def web(tmp_path: Path) -> Iterator[WebServer]:
    with closing(WebServer(tmp_path / "www")) as server:
        yield server


def test_features_teach_what_the_images_do_through_an_append_and_a_new_validation_set(
    cluster: Cluster, tmp_path: Path, web: WebServer
) -> None:
    pilot = Publisher(cluster, tmp_path, web)
    pilot.set("--sensitivity", 0.8)
    assert "features fit" in pilot.command("check")
    assert "The features of 1 of" in pilot.once()
    paths, _ = pilot.patients("new", 3)
    files.write_ecg(tmp_path / "heart.hea", np.ones(3), pilot.rng)
    *rows, heart = predicted(tmp_path, *paths, "heart.hea", ok=False)
    assert columns(rows, *CLASSES) == pytest.approx(pilot.evaluated(paths), abs=1e-4)
    assert {row["flag:c0"] for row in rows} <= {"0", "1"}
    assert "the model is for an image" in heart["error"]

    pilot.append()
    with pytest.raises(RuntimeError, match="features lack the items"):
        pilot.pin()
    np.save(tmp_path / "spring.npy", pilot.patients("reference/spring", 60)[1])
    cluster.run("manifest", "add-validation", tmp_path / "reference", "spring", "--set", "spring")
    made = {file: file.stat().st_mtime_ns for file in features.folder_in(tmp_path / "reference").glob("made-*")}
    pilot.pack()
    assert [file.stat().st_mtime_ns for file in made] == [*made.values()]
    flags = "--set", "spring", "--validation-labels", tmp_path / "spring.npy"
    cluster.run("exchange", "replace-validation", pilot.exchange, *flags)
    pilot.pin()
    assert "receipt for 2 of 2 shards" in pilot.turn()
    assert json.loads(pilot.command("card", "--json"))["model"]["thresholds"][-1]["validation_set"] == "spring"
    assert not pilot.fetched_items()

    for name in ("held", "clinic.json.agent", "triage-models"):
        shutil.rmtree(tmp_path / name)
    from_features = pilot.labels()
    pilot.edit("[learn]", "features = false\n[learn]")
    assert "The items of 2 of" in pilot.turn()
    assert pilot.fetched_items() == {"0000000.zip", "0000001.zip", "validation-spring.zip"}
    assert np.abs(pilot.labels() - from_features).mean() < 0.02


def test_features_of_another_backbone_or_preprocessing_are_refused(
    cluster: Cluster, tmp_path: Path, web: WebServer
) -> None:
    pilot = Publisher(cluster, tmp_path, web)
    pilot.edit("[learn]", "features = true\n[learn]")
    pilot.edit("0.229", "0.3")
    assert "made with std = [0.229, 0.224, 0.225]" in pilot.turn()
    pilot.edit("0.3", "0.229")
    published = export.digest_of(tmp_path / "backbone.onnx")
    files.write_backbone(tmp_path / "backbone.onnx", "colour", seed=1)
    printed, own = pilot.turn(), export.digest_of(tmp_path / "backbone.onnx")
    assert f"of another backbone, whose SHA-256 begins {published[:12]}" in printed
    assert f"backbone.onnx begins {own[:12]}" in printed
    assert "of another backbone" in pilot.command("check", ok=False)
    assert not pilot.fetched_items()
    with pytest.raises(logitx.RefusedError, match="no_version"):
        pilot.labels()
    pilot.edit("features = true\n", "")
    assert "So the agent fetches the items themselves" in pilot.turn()
    assert roc_auc_score(pilot.reference[1], pilot.labels()) > 0.8


def test_an_index_that_is_ahead_of_the_pin_names_that_cause(cluster: Cluster, tmp_path: Path, web: WebServer) -> None:
    """A restore that undoes an append leaves the archives so too."""
    pilot = Publisher(cluster, tmp_path, web)
    pilot.append()
    pilot.pack()
    assert "has to run `logitx manifest pin`" in pilot.turn()
    pilot.pin()
    assert "all is well" in pilot.turn()


def test_a_site_keeps_the_features_that_fit_and_mends_them(cluster: Cluster, tmp_path: Path, web: WebServer) -> None:
    pilot = Publisher(cluster, tmp_path, web)
    web.cut_after_bytes = 100
    assert "still to be fetched" in pilot.turn()
    web.cut_after_bytes = None
    assert "all is well" in pilot.turn()
    first = pilot.labels()
    for file in features.folder_in(tmp_path / "held").iterdir():
        file.write_bytes(file.read_bytes()[:-1] + b"?")
    assert "all is well" in pilot.turn()
    assert np.abs(pilot.labels() - first).mean() < 0.05

    files.write_backbone(tmp_path / "next.onnx", "colour", seed=1)
    pilot.pack("next.onnx")
    pilot.pin()
    printed = pilot.turn()
    assert "goes on with the earlier ones" in printed
    assert "receipt for 1 of 1" in printed
    (tmp_path / "next.onnx").replace(tmp_path / "backbone.onnx")
    assert "earlier ones" not in pilot.turn()
    assert roc_auc_score(pilot.reference[1], pilot.labels()) > 0.8
    assert not pilot.fetched_items()


@pytest.mark.parametrize("ecg", [False, True])
def test_a_site_with_no_cases_gets_a_model_from_a_drive_that_has_only_features(
    cluster: Cluster, tmp_path: Path, web: WebServer, ecg: bool
) -> None:
    pilot = Publisher(cluster, tmp_path, web, ecg=ecg)
    with logitx.Site(cluster.enrol(pilot.exchange, tmp_path / "hospital.json", "site", "--kind", "hospital")) as site:
        model = site.new_model(site.generation(), validation_logits=6.0 * pilot.validation[1] - 3)
        site.submit(model, 0, logits=6.0 * pilot.reference[1] - 3)
        site.flush()
    pilot.set("--archives", "")
    for archive in set((tmp_path / "www").glob("*.zip")) - {tmp_path / "www/index.zip"}:
        archive.unlink()
    if ecg:  # the manifest has come without the items
        shutil.copytree(tmp_path / "reference/logitx-manifest", tmp_path / "held/logitx-manifest")
    pilot.edit('[learn]\ncases = "cases.csv"', 'archives = "www"')
    assert "all is well" in pilot.turn()
    paths, truth = pilot.patients("new", 40)
    given = columns(predicted(tmp_path, "new"), *CLASSES)
    assert given == pytest.approx(pilot.evaluated(paths), abs=1e-4)
    assert roc_auc_score(truth[:, :2], given[:, :2]) > 0.8
    if ecg:
        signal = wfdb.rdsamp(str(paths[0].with_suffix("")))[0]
        odd = {"order": (100, ["II", "I"], 1), "rate": (110, ["I", "II"], 1), "units": (100, ["I", "II"], 20)}
        for name, (rate_hz, leads, gain) in odd.items():
            wfdb.wrsamp(name, rate_hz, ["mV"] * 2, leads, gain * signal, fmt=["16"] * 2, write_dir=str(tmp_path))
        rows = predicted(tmp_path, *(f"{name}.hea" for name in odd), ok=False)
        for row, why in zip(rows, ("the leads II, I", "110 Hz", "other units"), strict=True):
            assert why in row["error"]


def test_a_real_agent_gets_the_features_over_a_slow_link_that_fails(
    cluster: Cluster, tmp_path: Path, web: WebServer
) -> None:
    pilot = Publisher(cluster, tmp_path, web)
    link, url = agents.one_link(tmp_path / "clinic.json", web.url, kbit=256)
    pilot.edit("[learn]", f'archives = "{url}"\nevery = "4s"\n[learn]')

    def cut_once() -> None:
        if len(web.requests) == 2:  # the indexes have come
            web.on_request = lambda: None
            link.do("down")

    web.on_request = cut_once
    with closing(link), agents.running(tmp_path):
        wait_for("the outage", lambda: agents.record(tmp_path / "clinic.json").get("turn_at"))
        assert not agents.record(tmp_path / "clinic.json")["held"]
        link.do("up")
        wait_for("a receipt", lambda: agents.record(tmp_path / "clinic.json")["receipts"])
    assert not pilot.fetched_items()


def test_a_restore_keeps_the_pin_of_appended_features(tmp_path: Path, web: WebServer) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        pilot = Publisher(cluster, tmp_path, web)
        cluster.run("backup", tmp_path / "backup")
        pilot.append()
        pilot.pack()
        pilot.pin()
        cluster.run("revocations", "--out", tmp_path / "list")
        cluster.restore(tmp_path / "backup", "--revocations", tmp_path / "list")
        assert "receipt for 2 of 2 shards" in pilot.turn()
    assert not pilot.fetched_items()


def test_the_operator_is_told_why_there_are_no_features(cluster: Cluster, tmp_path: Path) -> None:
    rng, root = np.random.default_rng(0), tmp_path / "reference"
    paths = [files.write_png(root / f"{n:02}.png", rng.random((8, 8))) for n in range(20)]
    paths[3].write_bytes(b"no image")
    cluster.run("manifest", "build", root, "--items-per-shard", 20)
    files.write_backbone(tmp_path / "images.onnx", "dense")
    files.write_backbone(tmp_path / "records.onnx", "signal")

    def computed(backbone: str, *, ok: bool = False) -> str:
        return agents.command(tmp_path, "features", root, "--backbone", backbone, ok=ok)

    assert "20 of the 20 items" in computed("records.onnx")
    sound = paths[0].read_bytes()
    paths[0].write_bytes(paths[1].read_bytes())
    assert "00.png is not the file" in computed("images.onnx")
    assert not (features.folder_in(root) / "latest").exists()
    paths[0].write_bytes(sound)
    assert "03.png cannot be read" in computed("images.onnx", ok=True)
    published = features.Features(features.folder_in(root), (features.folder_in(root) / "latest").read_text())
    [part] = logitx._reference.parse_part(root, "", (root / logitx._reference.INDEX).read_bytes())
    assert list(published.table(part.files[0], "shard 0").unreadable) == [3]


@pytest.mark.parametrize("items", [1, 500])
def test_a_feature_is_within_half_a_step_of_its_value(items: int) -> None:
    rows = (np.random.default_rng(0).normal(size=(items + 1, 5)) * [1e-30, 1, 1e30, 0, 1] + [0, 0, 0, 7, 1e6]).astype(
        np.float32
    )
    rows[-1] = 0
    table = features.decode(features.encode(Table(rows, {items: "it is damaged"})), "shard 0")
    assert list(table.unreadable) == [items]
    assert (np.abs(table.rows - rows) <= np.ptp(rows[:-1], axis=0) / 509 + 1e-6 * np.abs(rows)).all()


@pytest.mark.parametrize(
    ("theirs", "ours", "step"),
    [
        ({"mean": [0.5] * 3}, {"mean": (0.5,)}, None),
        ({"leads": ["I", "II"]}, {"leads": ("I|ch1", "II|ch2")}, None),
        ({"leads": ["I", "II"]}, {"leads": ("II", "I")}, "leads"),
        ({"leads": ["Fz", "Cz"]}, {"leads": ("Fz", "Pz")}, "leads"),
        ({"leads": ["aVR"]}, {"leads": ("-aVR",)}, "leads"),
        ({"leads": ["I"]}, {"leads": ("I", "II")}, "leads"),
        ({"rate_hz": None}, {"rate_hz": 100}, "rate_hz"),
        ({"standardise": True}, {"standardise": False}, "standardise"),
        ({"fit": "crop"}, {"fit": "pad"}, "fit"),
        ({"a later step": 1}, {}, "a later step"),
    ],
)
def test_only_the_same_preprocessing_fits(theirs: dict[str, Any], ours: dict[str, Any], step: str | None) -> None:
    assert stated.differing_step(theirs, ours) == step


@pytest.mark.parametrize("kind", ["grey", "dim", "dicom", "record", "chosen leads", "array"])
def test_a_stand_in_has_the_shape_and_the_spread_of_its_item(tmp_path: Path, kind: str) -> None:
    rng, design, steps = np.random.default_rng(0), "colour", Preprocess(**IMAGENET)
    if kind in ("record", "chosen leads"):
        path, design = files.write_ecg(tmp_path / "a.hea", np.ones(3), rng, 100 if kind == "record" else 250), "signal"
        steps = Preprocess() if kind == "record" else Preprocess(leads=("III", "I|ch1"), rate_hz=100)
    elif kind == "array":
        np.save(path := tmp_path / "a.npy", rng.normal(50, 9, (24, 24, 3)))
    elif kind == "dicom":
        path = files.write_dicom(tmp_path / "a.dcm", rng.random((40, 30)))
    else:
        path = files.write_png(tmp_path / "a.png", rng.random((40, 30)) * (0.05 if kind == "dim" else 1))
        steps = Preprocess(standardise=True) if kind == "dim" else steps
    backbone = models.load(ModelSettings(tmp_path, files.write_backbone(tmp_path / "b.onnx", design), None), steps, 1)
    assert isinstance(backbone, models.Onnx)
    outline = json.loads(json.dumps(stand_ins.outline_of(path, backbone.preprocess_for(path))))
    real, made = backbone._input_for(path), backbone._input_for(stand_ins.write(outline, tmp_path / "stand-in"))
    assert made.shape == real.shape
    assert made.std() == pytest.approx(real.std(), rel=0.25)
