"""The agent does not run an ONNX model with settings that the model's own metadata contradicts."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import pytest
from test_agent import SHARDS, make_clinic

from lab import agents, files
from lab.cluster import Cluster
from logitx import Reader, SetupError
from logitx._agent import agent, models, settings
from logitx._agent.problems import ProblemError
from logitx._agent.settings import ModelSettings, Preprocess
from logitx._agent.stated import check, check_names


def load(folder: Path, stated: dict[str, Any], preprocess: Preprocess) -> None:
    file = files.write_network(folder / "a.onnx", (3, 4, 4), ("Flatten", [], {}), ("MatMul", [np.zeros((48, 2))], {}))
    model = onnx.load(file)
    onnx.helper.set_model_props(model, {k: v if isinstance(v, str) else json.dumps(v) for k, v in stated.items()})
    onnx.save(model, file)
    models.load(ModelSettings(folder, file, None, classes=("nodule", "effusion")), preprocess, 1).close()


@pytest.mark.parametrize(
    ("stated", "line"),
    [
        ({"classes": ["effusion", "nodule"]}, 'classes = ["effusion", "nodule"]'),
        ({"classes": ["mass", "Nodule"]}, 'classes = ["mass", "Nodule"]'),
        ({"preprocess": {"channels_last": True}}, "channels_last = true"),
        ({"preprocess": {"channels": 1}}, "channels = 1"),
        ({"preprocess": {"mean": 0.4}}, "mean = 0.4"),
        ({"preprocess": {"standardise": True}}, "standardise = true"),
        ({"preprocess": {"fit": "crop"}}, 'fit = "crop"'),
        ({"preprocess": {"rate_hz": 250}}, "rate_hz = 250"),
        ({"preprocess": {"leads": ["II", "I"]}}, 'leads = ["II", "I"]'),
    ],
)
def test_a_model_that_contradicts_its_settings_is_refused(tmp_path: Path, stated: dict[str, Any], line: str) -> None:
    with pytest.raises(ProblemError) as refusal:
        load(tmp_path, stated, Preprocess(mean=(0.5,), leads=("I", "II")))
    assert line in str(refusal.value)


@pytest.mark.parametrize(
    "stated",
    [
        {"classes": ["nodule", "effusion"], "preprocess": vars(Preprocess(mean=(0.5,)))},
        {"classes": ["Lung nodule", "Effusion"], "preprocess": {"leads": ["MLI", "ii"]}},
        {"preprocess": {"mean": [0.5, 0.5, 0.5], "std": 1, "size": 4}},
        {"classes": "of another tool", "preprocess": [1]},
        {"classes": [0, 1], "preprocess": {"other": 1, "mean": {"red": 1}, "leads": 12}},
    ],
)
def test_a_model_that_says_the_same_in_other_words_or_nothing_is_run(tmp_path: Path, stated: dict[str, Any]) -> None:
    load(tmp_path, stated, Preprocess(mean=(0.5,), leads=("I", "II")))


def test_another_standard_lead_is_no_spelling(tmp_path: Path) -> None:
    with pytest.raises(ProblemError, match="states leads"):
        load(tmp_path, {"preprocess": {"leads": ["I", "V1"]}}, Preprocess(leads=("I", "II")))


def test_a_file_that_states_another_class_or_another_name_than_the_last_is_refused(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "a.onnx"\ngives = "logits"')

    def state(*classes: str) -> None:
        load(tmp_path, {"classes": classes}, Preprocess())

    state("C1", "c0")
    assert "is 'C1', and the settings take that for c2" in clinic.once(ok=False)
    state("Lung nodule", "c0")
    clinic.once()
    state("Fracture", "c0")
    assert "'Fracture'" in agents.command(tmp_path, "check", ok=False)
    line = 'stated_classes = ["Fracture", "c0"]'
    assert line in clinic.once(ok=False)
    assert clinic.listed()["receipts"] == SHARDS
    clinic.edit("site.toml", "[model]", f"[model]\n{line}")
    clinic.once()


@pytest.mark.parametrize(
    "denial", ["nodule-", "Nodule (\u2212)", "no_nodule", "NonNodule", "nodule negative", "-nodule"]
)
def test_an_output_that_denies_a_class_does_not_pass_for_it(tmp_path: Path, denial: str) -> None:
    def take(names: list[str], *outputs: str) -> None:
        stated = {"classes": json.dumps(names)}
        check(stated, ModelSettings(tmp_path, tmp_path, None, classes=outputs), Preprocess())
        used = ModelSettings(tmp_path, tmp_path, None, classes=(max(outputs),), unused=(outputs.index(""),))
        check_names(stated, used, [max(outputs)], {})

    take([denial, "nodule+"], "", "nodule")
    take(["other", "No Finding"], "", "nofinding")
    with pytest.raises(ProblemError, match="the settings take that for nodule"):
        take([denial, "nodule+"], "nodule", "")


def test_a_step_that_a_later_file_leaves_out_is_not_applied(cluster: Cluster, tmp_path: Path) -> None:
    """No file states the scale, so that is the site's own."""
    clinic = make_clinic(cluster, tmp_path)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "a.onnx"\ngives = "logits"')
    clinic.edit("site.toml", "[model]", "[preprocess]\nscale = 2\nmean = 0.5\n[model]")
    load(tmp_path, {"preprocess": {"size": 4, "mean": 0.5}}, Preprocess(mean=(0.5,)))
    clinic.once()
    load(tmp_path, {"preprocess": {"size": 4}}, Preprocess())
    assert "no longer states mean" in agents.command(tmp_path, "check", ok=False)
    load(tmp_path, {"preprocess": {"size": 4, "mean": None}}, Preprocess())
    assert "no longer states mean" in clinic.once(ok=False)
    clinic.edit("site.toml", "mean = 0.5", "")
    clinic.once()


def test_a_model_grows_older_while_the_agent_refuses_it(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 8)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "a.onnx"\ngives = "logits"')
    load(tmp_path, {"preprocess": {"mean": 0.5}}, Preprocess(mean=(0.5,)))
    assert "states mean" in clinic.once(ok=False)
    clinic.pass_generations(12)
    clinic.edit("site.toml", "[model]", "[preprocess]\nmean = 0.5\n[model]")
    assert "is stale" in clinic.once(ok=False)


def test_a_model_grows_older_while_it_cannot_be_loaded(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 8)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "a.onnx"\ngives = "logits"\noutput = "none"')
    load(tmp_path, {}, Preprocess())
    assert "has no output" in clinic.once(ok=False)
    clinic.pass_generations(12)
    clinic.edit("site.toml", 'output = "none"', "")
    assert "is stale" in clinic.once(ok=False)


def test_an_emptied_model_and_a_lost_record_do_not_renew_its_copy(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 8)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "a.onnx"\ngives = "logits"')
    load(tmp_path, {}, Preprocess())
    clinic.once()
    clinic.pass_generations(12)
    whole = (tmp_path / "a.onnx").read_bytes()
    for file in (tmp_path / "a.onnx", *tmp_path.glob("*.agent/record.json")):
        file.write_bytes(b"")
    clinic.once(ok=False)
    (tmp_path / "a.onnx").write_bytes(whole)
    assert "is stale" in clinic.once(ok=False)


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_file_that_is_being_copied_pushes_no_date_out(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_refused: bool
) -> None:
    def refuse(*_: object) -> None:
        raise SetupError("the token is revoked")

    monkeypatch.setattr("logitx._agent.trainers._DATES_KEPT", 1)
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 8)
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "a.onnx"\ngives = "logits"')
    load(tmp_path, {}, Preprocess())
    clinic.once()
    clinic.pass_generations(12)
    whole = (tmp_path / "a.onnx").read_bytes()
    (tmp_path / "a.onnx").write_bytes(whole[:100])
    with monkeypatch.context() as patch:
        if is_refused:
            patch.setattr(Reader, "_describe", refuse)
        assert not agent.run_once(settings.load(tmp_path / "site.toml"))
    (tmp_path / "a.onnx").write_bytes(whole)
    assert "is stale" in clinic.once(ok=False)
