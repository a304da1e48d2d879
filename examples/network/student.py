"""The central student as it is really run: the site agent, with a reader's credentials and no cases."""

from __future__ import annotations

import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
from onnx import helper, numpy_helper

from .cluster import BINARY, Cluster
from .scenario import ITEMS_PER_SHARD, Scenario
from .task import FEATURES, Array, Task

PROGRAM = Path(sys.executable).with_name("logitx-site")
EXPORT = "student.onnx"
_WIDTH = 256

_SETTINGS = """\
credentials = "student.json"
reference = "reference"
threads = 1
link = "fast"
every = "{every_s}s"

[model]
backbone = "backbone.onnx"

[learn]
export = "{export}"
"""


def prepare(cluster: Cluster, scenario: Scenario, task: Task, folder: Path) -> None:
    """Writes the items as files, pins the exchange to them, and sets the agent up."""
    reference = folder / "reference"
    items = np.concatenate([task.shard(shard, ITEMS_PER_SHARD).features for shard in range(scenario.shards)])
    for name, rows in (("items", items), ("validation", task.validation.features)):
        (reference / name).mkdir(parents=True)
        for number, row in enumerate(rows):
            np.save(reference / name / f"{number:06}.npy", row)
    build = ["manifest", "build", reference, "--items-per-shard", ITEMS_PER_SHARD, "--validation", "validation"]
    subprocess.run([BINARY, *map(str, build)], check=True, stdout=subprocess.DEVNULL)
    cluster.admin("manifest", "pin", reference, "--exchange", scenario.name)
    _write_backbone(folder / "backbone.onnx")
    (folder / "site.toml").write_text(_SETTINGS.format(every_s=scenario.tick_s, export=EXPORT))


def start(folder: Path) -> subprocess.Popen[bytes]:
    with (folder / "student.log").open("wb") as log:
        return subprocess.Popen([PROGRAM, "run"], cwd=folder, stdout=log, stderr=log)


def logits(folder: Path, features: Array) -> Array:
    """Those of the model that the agent has last exported. A class that it does not know gets a guess."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession((folder / EXPORT).read_bytes(), options)
    return np.asarray(np.nan_to_num(session.run(["logits"], {"items": features})[0]))


def _write_backbone(file: Path) -> None:
    """Nothing has been pretrained on made-up patients, so this is one layer with random weights."""
    rng = np.random.default_rng(0)
    weights = {"weights": rng.normal(size=(FEATURES, _WIDTH)) / FEATURES**0.5, "bias": rng.normal(size=_WIDTH) / 2}
    graph = helper.make_graph(
        [helper.make_node("Gemm", ["items", *weights], ["sums"]), helper.make_node("Softplus", ["sums"], ["features"])],
        "backbone",
        [helper.make_tensor_value_info("items", onnx.TensorProto.FLOAT, [None, FEATURES])],
        [helper.make_tensor_value_info("features", onnx.TensorProto.FLOAT, [None, _WIDTH])],
        [numpy_helper.from_array(values.astype(np.float32), name) for name, values in weights.items()],
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8), file)
