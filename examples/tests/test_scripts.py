"""The short examples, run as their users would run them."""

import os
import subprocess
import sys
from pathlib import Path

import logitx
import numpy as np
import pytest

from network.cluster import Cluster
from network.task import Task, macro_auroc

EXAMPLES = Path(__file__).parents[1]
TORCH_PYTHON = os.environ.get("TORCH_PYTHON", sys.executable)
SHARDS, ITEMS = 6, 200

TASK = Task("ecg", 0)
REFERENCE = TASK.shard(0, SHARDS * ITEMS)


def python(interpreter: str, *arguments: object) -> str:
    env = {**os.environ, "PYTHONPATH": str(EXAMPLES.parent / "python" / "src")}
    done = subprocess.run([interpreter, *map(str, arguments)], capture_output=True, text=True, env=env, timeout=300)
    assert done.returncode == 0, done.stderr
    return done.stdout


def exchange_with_data(cluster: Cluster, name: str) -> Path:
    folder = cluster.create_exchange(
        name, TASK.classes, TASK.validation.labels[0], shards=SHARDS, items_per_shard=ITEMS
    )
    cases = TASK.hospital(0)
    np.savez(
        folder / "data.npz",
        features=cases.features, labels=cases.labels[0], reference=REFERENCE.features,
        validation=TASK.validation.features,
    )  # fmt: skip
    return folder / "data.npz"


@pytest.mark.parametrize("script", ["sklearn_site", "torch_site"])
def test_site(cluster: Cluster, script: str) -> None:
    interpreter = TORCH_PYTHON if script == "torch_site" else sys.executable
    data, credentials = exchange_with_data(cluster, script), cluster.enrol(script, "site", "a")
    for _ in range(2):  # the second run has a consensus to learn from
        printed = python(interpreter, EXAMPLES / f"{script}.py", credentials, data)
    with logitx.Reader(cluster.enrol(script, "reader", "r")) as reader:
        versions = [reader.version(shard) for shard in range(SHARDS)]
    assert [v.number for v in versions] == [2] * SHARDS
    assert all(v.receipts[0].id in printed for v in versions)
    assert macro_auroc(np.concatenate([v.probabilities for v in versions]), REFERENCE.labels[0]) > 0.7


def test_student(cluster: Cluster, tmp_path: Path) -> None:
    data = exchange_with_data(cluster, "student")
    python(sys.executable, EXAMPLES / "sklearn_site.py", cluster.enrol("student", "site", "a"), data)
    python(
        TORCH_PYTHON, EXAMPLES / "torch_student.py", cluster.enrol("student", "reader", "r"), data, tmp_path / "out.pt"
    )

    export = "import sys, numpy, torch; numpy.savez(sys.argv[2], **torch.load(sys.argv[1]))"
    python(TORCH_PYTHON, "-c", export, tmp_path / "out.pt", tmp_path / "out.npz")
    w = np.load(tmp_path / "out.npz")
    hidden = np.maximum(TASK.test_features(0) @ w["0.weight"].T + w["0.bias"], 0)
    assert np.mean(TASK.test_auroc(hidden @ w["2.weight"].T, 0)) > 0.7
