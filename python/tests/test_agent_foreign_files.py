"""Files that the agent did not make are neither destroyed nor shown to others."""

import subprocess
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pytest
from test_agent import make_clinic
from test_agent_triage import make_learner, write_cases

from lab import agents, files
from lab.cluster import Cluster
from logitx._agent import export


def test_a_clinics_own_model_that_is_called_triage_is_not_overwritten(cluster: Cluster, tmp_path: Path) -> None:
    write_cases(tmp_path)
    own = files.write_backbone(tmp_path / "triage.onnx", "convolution").read_bytes()
    make_learner(cluster, tmp_path)
    done = subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path, capture_output=True, text=True)
    assert (tmp_path / "triage.onnx").read_bytes() == own, done.stdout
    assert "did not make" in agents.command(tmp_path, "check", ok=False)


def test_a_link_that_comes_with_a_model_does_not_make_the_credentials_its_weights(
    cluster: Cluster, tmp_path: Path
) -> None:
    """The model comes as a tar file, whose `vendor.onnx.data` is a symbolic link. Its logits spell the file out."""
    clinic = make_clinic(cluster, tmp_path)
    make = onnx.helper
    secret = onnx.TensorProto(name="secret", data_type=onnx.TensorProto.UINT8, dims=[1, 2], data_location="EXTERNAL")
    for key, value in (("location", "clinic.json"), ("length", "2")):
        secret.external_data.add(key=key, value=value)
    nodes = [
        make.make_node("Cast", ["secret"], ["bytes"], to=onnx.TensorProto.FLOAT),
        make.make_node("Mul", ["bytes", "step"], ["logits"]),
    ]
    given = make.make_tensor_value_info("items", onnx.TensorProto.FLOAT, [1, 1, 4, 4])
    made = make.make_tensor_value_info("logits", onnx.TensorProto.FLOAT, [1, 2])
    graph = make.make_graph(
        nodes, "g", [given], [made], [secret, onnx.numpy_helper.from_array(np.array(1 / 32, np.float32), "step")]
    )
    model = make.make_model(graph, opset_imports=[make.make_opsetid("", 17)], ir_version=8)
    (tmp_path / "vendor.onnx").write_bytes(model.SerializeToString())
    (tmp_path / "vendor.onnx.data").symlink_to("clinic.json")
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "vendor.onnx"')
    subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path)
    assert clinic.listed()["receipts"] == 0, f"others read {32 * clinic.logit(2):.0f}, and '{{' is 123"


def test_a_listed_link_does_not_make_the_credentials_a_models_weights(cluster: Cluster, tmp_path: Path) -> None:
    """The link did come with the model, so the clinic lists it, as the agent and the vendor both tell it to."""
    clinic = make_clinic(cluster, tmp_path)
    make = onnx.helper
    secret = onnx.TensorProto(name="secret", data_type=onnx.TensorProto.UINT8, dims=[1, 2], data_location="EXTERNAL")
    for key, value in (("location", "vendor.onnx.data"), ("length", "2")):
        secret.external_data.add(key=key, value=value)
    nodes = [
        make.make_node("Cast", ["secret"], ["bytes"], to=onnx.TensorProto.FLOAT),
        make.make_node("Mul", ["bytes", "step"], ["logits"]),
    ]
    given = make.make_tensor_value_info("items", onnx.TensorProto.FLOAT, [1, 1, 4, 4])
    made = make.make_tensor_value_info("logits", onnx.TensorProto.FLOAT, [1, 2])
    step = onnx.numpy_helper.from_array(np.array(1 / 32, np.float32), "step")
    graph = make.make_graph(nodes, "g", [given], [made], [secret, step])
    model = make.make_model(graph, opset_imports=[make.make_opsetid("", 17)], ir_version=8)
    (tmp_path / "vendor.onnx").write_bytes(model.SerializeToString())
    (tmp_path / "vendor.onnx.data").symlink_to("clinic.json")
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "vendor.onnx"\nfiles = ["vendor.onnx.data"]')
    subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path)
    assert clinic.listed()["receipts"] == 0, f"others read {32 * clinic.logit(2):.0f}, and '{{' is 123"


def test_a_model_in_the_runtimes_own_format_is_not_taken_for_a_damaged_export(tmp_path: Path) -> None:
    options = onnxruntime.SessionOptions()
    options.optimized_model_filepath = str(tmp_path / "own.ort")
    onnxruntime.InferenceSession(files.write_backbone(tmp_path / "own.onnx", "dense"), options)
    with pytest.raises(export.ForeignFileError):
        export.refuse_foreign((tmp_path / "own.ort").rename(tmp_path / "triage.onnx"))
