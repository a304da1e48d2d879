"""`logitx-site predict`, with real agents on a real cluster."""

from __future__ import annotations

import csv
import io
import json
import math
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime
import pytest
import wfdb
from numpy.typing import NDArray
from test_agent import make_clinic

import logitx
from lab import agents, files
from lab.cluster import Cluster, wait_for
from logitx._agent import export, items, models, normalising, table
from logitx._agent.head import Head
from logitx._agent.patients import Score
from logitx._agent.settings import ModelSettings, Preprocess

IMAGENET: dict[str, Any] = {"mean": (0.485, 0.456, 0.406), "std": (0.229, 0.224, 0.225)}
CLASSES = ["c0", "c1", "c2"]


class Pilot:
    """Each finding brightens one band of an image, a little. The validation set has too few cases of c2."""

    def __init__(self, cluster: Cluster, folder: Path, *, ecg: bool = False, learn: str = "") -> None:
        self.cluster, self.folder, self.ecg, self.rng = cluster, folder, ecg, np.random.default_rng(0)
        self.reference = self.patients("reference/items", 40)
        self.validation = self.patients("reference/validation", 120 if ecg else 300, shares=(0.4, 0.4, 0.04))
        np.save(folder / "labels.npy", self.validation[1])
        self.exchange = cluster.exchange("--validation-labels", folder / "labels.npy", shards=1, items=40)
        cluster.run("manifest", "build", folder / "reference", "--items-per-shard", 40, "--validation", "validation")
        cluster.run("manifest", "pin", folder / "reference", "--exchange", self.exchange)
        cluster.enrol(self.exchange, folder / "clinic.json")
        self.cases: tuple[list[Path], list[Any]] = [], []
        self.add_cases(80)
        files.write_backbone(folder / "backbone.onnx", "signal" if ecg else "colour")
        steps = "" if ecg else "".join(f"preprocess.{key} = {list(value)}\n" for key, value in IMAGENET.items())
        top = 'credentials = "clinic.json"\nreference = "reference"\nmodel.backbone = "backbone.onnx"\n'
        (folder / "site.toml").write_text(f'{top}{steps}[learn]\ncases = "cases.csv"\n{learn}')

    def image(self, labels: NDArray[Any]) -> NDArray[Any]:
        bands = np.repeat(labels + self.rng.normal(0, 0.45, 3), 8)[:, None]
        return np.asarray((0.25 + 0.15 * bands + 0.3 * self.rng.random((24, 24))).clip(0, 1))

    def patients(self, name: str, count: int, shares: Any = 0.4) -> tuple[list[Path], NDArray[Any]]:
        truth = (self.rng.random((count, 3)) < shares).astype(np.uint8)
        stems = [self.folder / name / f"{n:04}" for n in range(count)]
        if self.ecg:
            pairs = zip(stems, truth, strict=True)
            return [files.write_ecg(stem.with_suffix(".hea"), row, self.rng) for stem, row in pairs], truth
        pairs = zip(stems, truth, strict=True)
        return [files.write_png(stem.with_suffix(".png"), self.image(row)) for stem, row in pairs], truth

    def add_cases(self, count: int) -> None:
        paths, truth = self.patients(f"own{len(self.cases[0])}", count)
        self.cases = [*self.cases[0], *paths], [*self.cases[1], *truth]
        files.write_cases(self.folder / "cases.csv", self.cases[0], CLASSES, np.array(self.cases[1]))

    def set(self, *flags: object) -> None:
        self.cluster.run("exchange", "set", self.exchange, *flags)

    def command(self, *words: object, ok: bool = True) -> str:
        return agents.command(self.folder, *words, ok=ok)

    def once(self) -> str:
        return self.command("run", "--once")

    def evaluated(self, paths: list[Path]) -> NDArray[Any]:
        """As triage software would, by the metadata."""
        session = onnxruntime.InferenceSession(self.folder / "triage.onnx")
        stated = Preprocess(**json.loads(session.get_modelmeta().custom_metadata_map["preprocess"]))
        return np.asarray(session.run(["probabilities"], {"items": [items.load(path, stated) for path in paths]})[0])


def predicted(folder: Path, *named: object, ok: bool = True) -> list[dict[str, str]]:
    done = subprocess.run([agents.PROGRAM, "predict", *map(str, named)], cwd=folder, capture_output=True, text=True)
    assert done.returncode == (0 if ok else 1), done.stderr
    assert "Traceback" not in done.stderr, done.stderr
    return list(csv.DictReader(io.StringIO(done.stdout)))


def columns(rows: list[dict[str, str]], *names: str) -> NDArray[Any]:
    return np.array([[float(row[name]) for name in names] for row in rows])


def test_flags_reach_the_operators_sensitivity_on_new_patients(cluster: Cluster, tmp_path: Path) -> None:
    pilot = Pilot(cluster, tmp_path)
    paths, truth = pilot.patients("new", 1000)
    assert "There is no triage model" in pilot.command("predict", paths[0], ok=False)
    pilot.once()
    [row] = predicted(tmp_path, paths[0])
    assert list(row)[:4] == ["file", *CLASSES]
    assert (row["flag:c0"], row["note"]) == ("", "No flag for c0, c1, c2: the operator has set no sensitivity.")
    flagged = []
    for sensitivity in (0.9, 0.7):
        pilot.set("--sensitivity", sensitivity)
        pilot.once()
        rows = predicted(tmp_path, "new")
        assert columns(rows, *CLASSES) == pytest.approx(pilot.evaluated(paths), abs=1e-4)
        flags = columns(rows, "flag:c0", "flag:c1")
        reached = (flags * truth[:, :2]).sum(axis=0) / truth[:, :2].sum(axis=0)
        # The new patients are a sample too. internal/consensus/scoring tests the thresholds' own risk.
        assert (sensitivity - np.sqrt(sensitivity * (1 - sensitivity) / truth[:, :2].sum(axis=0)) <= reached).all()
        known, has = predicted(tmp_path, "reference/validation"), pilot.validation[1][:, 0] == 1
        missed = has.sum() - columns(known, "flag:c0")[has].sum()
        n = int(has.sum())
        chances = [math.comb(n, k) * (1 - sensitivity) ** k * sensitivity ** (n - k) for k in range(n)]
        most = (np.cumsum(chances) <= 0.05).sum() - 1
        assert most - 3 <= missed <= most  # some may have the threshold's very value
        assert rows[0]["sensitivity"] == str(sensitivity)
        assert rows[0]["model"] == export.digest_of(tmp_path / "triage.onnx")
        flagged.append(flags.mean())
        if sensitivity == 0.9:
            assert rows[0]["flag:c2"] == ""
            assert (
                f"c2: the validation set has {pilot.validation[1][:, 2].sum()} cases, and 90% takes 29"
                in rows[0]["note"]
            )
    assert flagged[1] < flagged[0] < 0.75
    for wrong in ("1", "100%", "0.905", "-5", "NaN", "high"):
        with pytest.raises(Exception, match="whole percentage"):
            pilot.set(f"--sensitivity={wrong}")


def test_a_file_gets_a_score_or_an_error_and_its_name_stays_text(cluster: Cluster, tmp_path: Path) -> None:
    pilot = Pilot(cluster, tmp_path)
    pilot.once()
    image = np.rint(pilot.image(np.ones(3)) * 255) / 255
    png, dicom = files.write_png(tmp_path / "a.png", image), files.write_dicom(tmp_path / "a.dcm", image)
    names = ["=1+1.png", "a;=1.png", 'a,"b".png', "a\n\x1b[2J.png", os.fsdecode(b"\xff.png")]
    for name in names:
        shutil.copy(png, tmp_path / name)
    rows = predicted(tmp_path, png, dicom, *names)
    assert columns(rows, *CLASSES) == pytest.approx(np.repeat(pilot.evaluated([png]), len(rows), axis=0), abs=0.005)
    assert [row["file"] for row in rows[2:]] == [
        "./=1+1.png",
        "a;'=1.png",
        'a,"b".png',
        r"a\n\x1b[2J.png",
        r"\udcff.png",
    ]

    (tmp_path / "cut.png").write_bytes(png.read_bytes()[:200])
    files.write_png(tmp_path / "blank.png", np.full((24, 24), 0.5))
    files.write_ecg(tmp_path / "heart.hea", np.ones(3), pilot.rng)
    *bad, good = predicted(tmp_path, "cut.png", "blank.png", "heart.hea", "=none.png", png, ok=False)
    for row, why in zip(bad, ("cannot be read", "blank", "is a WFDB record", "'=none.png"), strict=True):
        assert why in row["error"]
        assert not any(row[name] + row[f"flag:{name}"] for name in CLASSES)
    assert good["c0"]

    model = onnx.load(tmp_path / "triage.onnx")
    weights = next(tensor for tensor in model.graph.initializer if tensor.name == "logitx_weights")
    weights.raw_data = weights.raw_data[4:] + weights.raw_data[:4]
    onnx.save(model, tmp_path / "triage.onnx")
    assert "may be damaged" in pilot.command("predict", png, ok=False)


def test_records_are_scored_only_in_the_form_that_the_model_has_learnt(cluster: Cluster, tmp_path: Path) -> None:
    pilot = Pilot(cluster, tmp_path, ecg=True)
    pilot.once()
    paths, _ = pilot.patients("new", 3)
    assert columns(predicted(tmp_path, "new"), *CLASSES) == pytest.approx(pilot.evaluated(paths), abs=1e-4)
    signal = wfdb.rdsamp(str(paths[0].with_suffix("")))[0]
    odd = {"order": (100, ["II", "I"], 1), "rate": (110, ["I", "II"], 1), "units": (100, ["I", "II"], 20)}
    for name, (rate_hz, leads, gain) in odd.items():
        wfdb.wrsamp(name, rate_hz, ["mV"] * 2, leads, gain * signal, fmt=["16"] * 2, write_dir=str(tmp_path))
    rows = predicted(tmp_path, *(f"{name}.hea" for name in odd), ok=False)
    for row, why in zip(rows, ("the leads II, I", "110 Hz", "other units"), strict=True):
        assert why in row["error"]


def test_a_sites_own_model_gives_probabilities_and_no_flags(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    assert "has not accepted" in agents.command(tmp_path, "predict", "reference/040.png", ok=False)
    clinic.once()
    [row] = predicted(tmp_path, "reference/040.png")
    assert [float(value) for value in list(row.values())[1:3]] == pytest.approx([1 / (1 + np.e)] * 2, abs=1e-5)
    assert "only the built-in learner" in row["note"]


def test_a_vendors_model_scores_nobody_until_the_agent_has_accepted_that_very_one(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Its second edition gives probabilities, which would be taken for logits."""
    clinic, patient = make_clinic(cluster, tmp_path), "reference/040.png"
    layers: Any = ("Flatten", [], {}), ("MatMul", [np.linspace(-1, 0.5, 32).reshape(16, 2)], {})
    files.write_network(tmp_path / "vendor.onnx", (1, 4, 4), *layers)
    (tmp_path / "site.toml").write_text(
        'credentials = "CREDENTIALS"\nreference = "reference"\n[model]\nonnx = "vendor.onnx"\nclasses = ["c0", "c1"]\n'
    )
    clinic.edit("site.toml", "CREDENTIALS", clinic.credentials.name)
    clinic.once()
    right = columns(predicted(tmp_path, patient), "c0", "c1")
    files.write_network(tmp_path / "vendor.onnx", (1, 4, 4), *layers, ("Sigmoid", [], {}))
    assert "has not accepted" in agents.command(tmp_path, "predict", patient, ok=False)
    assert "seems to give probabilities" in clinic.once(ok=False)
    assert "has not accepted" in agents.command(tmp_path, "predict", patient, ok=False)
    clinic.edit("site.toml", "[model]", '[model]\ngives = "probabilities"')
    clinic.once()
    assert columns(predicted(tmp_path, patient), "c0", "c1") == pytest.approx(right, abs=1e-5)
    files.write_network(tmp_path / "vendor.onnx", (1, 4, 4), *layers)  # an earlier one needs no further turn
    clinic.edit("site.toml", 'gives = "probabilities"', "")
    assert columns(predicted(tmp_path, patient), "c0", "c1") == pytest.approx(right)


def test_a_commands_model_meets_the_same_checks_at_a_site_that_uploads_nothing(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic, patient = make_clinic(cluster, tmp_path), "reference/040.png"
    layers: Any = ("Flatten", [], {}), ("MatMul", [np.linspace(-1, 0.5, 32).reshape(16, 2)], {})
    files.write_network(tmp_path / "trained.onnx", (1, 4, 4), *layers, ("Sigmoid", [], {}))
    (tmp_path / "site.toml").write_text(
        f'credentials = "{clinic.credentials.name}"\nreference = "reference"\nupload = false\n'
        'learn.command = ["cp", "trained.onnx", "model.onnx"]\n[model]\nonnx = "model.onnx"\nclasses = ["c0", "c1"]\n'
    )
    printed = clinic.once()
    assert "has not accepted" in agents.command(tmp_path, "predict", patient, ok=False)
    assert "seems to give probabilities" in printed
    clinic.edit("site.toml", "[model]", '[model]\ngives = "probabilities"')
    clinic.once()
    given = onnxruntime.InferenceSession(tmp_path / "model.onnx").run(
        None, {"items": [items.load(tmp_path / patient, Preprocess())]}
    )
    assert columns(predicted(tmp_path, patient), "c0", "c1") == pytest.approx(given[0], abs=1e-5)


@pytest.mark.parametrize("fault", ["swapped columns", "no table"])
def test_new_thresholds_come_while_the_table_is_refused(cluster: Cluster, tmp_path: Path, fault: str) -> None:
    pilot = Pilot(cluster, tmp_path)
    pilot.set("--generation", "1ms", "--sensitivity", 0.7)
    pilot.once()
    pilot.add_cases(160)
    pilot.once()
    files.write_cases(tmp_path / "cases.csv", pilot.cases[0], CLASSES, np.array(pilot.cases[1])[:, [1, 0, 2]])
    if fault == "no table":
        (tmp_path / "cases.csv").unlink()
    pilot.set("--sensitivity", 0.9)
    for has_rollback in (False, True):
        if has_rollback:
            pilot.command("rollback")
        assert "cases.csv" in pilot.command("run", "--once", ok=False)
        assert predicted(tmp_path, pilot.cases[0][0])[0]["sensitivity"] == "0.9"


def test_a_watched_folder_has_each_file_once_through_kills_and_a_new_model(cluster: Cluster, tmp_path: Path) -> None:
    pilot, out = Pilot(cluster, tmp_path), tmp_path / "predictions.csv"
    pilot.once()
    paths, _ = pilot.patients("inbox", 200)
    (tmp_path / "inbox/Thumbs.db").touch()

    def rows() -> list[dict[str, str]]:
        lines = out.read_text("utf-8-sig").split("\n")[:-1] if out.exists() else []
        return list(csv.DictReader(lines))

    def watching() -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [agents.PROGRAM, "predict", "--watch", "inbox"], cwd=tmp_path, stdout=subprocess.DEVNULL
        )

    with watching() as watcher:
        try:
            wait_for("a row", rows)
        finally:
            watcher.kill()
    out.write_bytes(out.read_bytes()[:-30])  # as a power cut may leave it
    with watching() as watcher:
        try:
            wait_for("every row", lambda: len(rows()) == len(paths))
            assert "already writing" in pilot.command("predict", "--watch", "inbox", ok=False)
            pilot.add_cases(160)
            pilot.once()
            Path(shutil.copy(paths[1], tmp_path / "copy")).replace(paths[0])
            wait_for("the changed file", lambda: len(rows()) > len(paths))
        finally:
            watcher.kill()
    assert [row["file"] for row in rows()] == [str(path.resolve()) for path in (*paths, paths[0])]
    assert rows()[0]["model"] != rows()[-1]["model"] == export.digest_of(tmp_path / "triage.onnx")
    assert "not a table of predictions" in pilot.command("predict", "--watch", "inbox", "--out", "cases.csv", ok=False)


def test_a_table_with_other_classes_is_set_aside_and_still_counts(tmp_path: Path) -> None:
    for name, classes in (("a.png", ["c0"]), ("b.png", ["c0", "c1"])):
        cells = table.cells(Path(name), classes, Score(), "digest", "stamp")
        table.Table(tmp_path / "p.csv").add(table.headings(classes), cells)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["p-1.csv", "p.csv"]
    assert all(table.Table(tmp_path / "p.csv").has(Path(name), "stamp") for name in ("a.png", "b.png"))


@pytest.mark.parametrize("opset", [11, 18])
@pytest.mark.parametrize(
    ("design", "steps", "least", "way"),
    [
        ("colour", IMAGENET, 0.0, normalising.RANGE),
        ("colour", IMAGENET, 0.5, normalising.RANGE),
        ("dense", {"scale": 2048, "mean": (1024,)}, 0.0, normalising.RANGE),
        ("dense", {"mean": (0.5,), "std": (0.5,)}, 0.0, normalising.RANGE),
        ("dense", {"mean": (0.5,), "std": (0.5,)}, 0.5, None),
        ("dense", {"standardise": True, "scale": 2}, 0.0, normalising.REPEATING),
        ("dense", {}, 0.0, None),
    ],
)
def test_software_that_omits_the_normalisation_gets_the_same_as_software_that_does_not(
    tmp_path: Path, design: str, steps: dict[str, Any], least: float, way: str | None, opset: int
) -> None:
    """Images from 0.5 up lie within 0..1 even when they are normalised."""
    rng, file = np.random.default_rng(0), files.write_backbone(tmp_path / "backbone.onnx", design)
    model = onnx.load(file)
    model.opset_import[0].version = opset
    onnx.save(model, file)
    span = 0.12 if least else 1
    paths = [files.write_png(tmp_path / f"{n}.png", least + span * rng.random((24, 24))) for n in range(4)]
    backbone = models.load(ModelSettings(tmp_path, file, None), Preprocess(**steps), 1)
    features = np.array(backbone.run(paths))
    head = Head(rng.normal(size=(features.shape[1] + 1, 2)) / np.abs(features).sum(axis=1).mean())
    exchange = logitx.Exchange("x", ("a", "b"), 1, 1)
    before, now = (onnxruntime.InferenceSession(export.joined(backbone, head, exchange, {}, of)) for of in ([], paths))
    assert json.loads(now.get_modelmeta().custom_metadata_map.get(normalising.STATED, "null")) == way

    def logits(session: Any, preprocess: Preprocess) -> Any:
        return session.run(["logits"], {"items": [items.load(path, preprocess) for path in paths]})[0]

    right, plain = logits(before, backbone.preprocess), normalising.without(backbone.preprocess)
    assert logits(now, backbone.preprocess) == pytest.approx(right, abs=1e-6)
    if way:
        assert logits(before, plain) != pytest.approx(right, abs=1e-3)
        assert logits(now, plain) == pytest.approx(right, abs=1e-5)
