"""Runs the agent in a folder whose model holds b, which nobody teaches now, and c, which only a poor clinic does.

Usage: run_holding_agent.py FOLDER held|rolled-back|withdrawn
"""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime

folder, wanted = Path(sys.argv[1]), sys.argv[2]
items = np.random.default_rng(0).normal(size=(8, 4)).astype(np.float32)


def agent(*args: str) -> str:
    return subprocess.check_output([Path(sys.executable).with_name("logitx-site"), *args], cwd=folder, text=True)


def outputs() -> Any:
    return onnxruntime.InferenceSession(folder / "triage.onnx").run(["probabilities"], {"items": items})[0]


before, model = outputs(), (folder / "triage.onnx").read_bytes()
assert np.isfinite(before).all()
for _ in range(2):
    printed = agent("run", "--once")
    if wanted == "withdrawn":
        assert np.isnan(outputs()[:, 1]).all(), printed
        assert (outputs()[:, 2] != before[:, 2]).all(), printed
    else:
        np.testing.assert_array_equal(outputs()[:, 1:3], before[:, 1:3], printed)
        assert "holding the triage model back" in printed, printed
if wanted == "rolled-back":
    agent("rollback", "--to", "1")
    assert (folder / "triage.onnx").read_bytes() == model, "the earlier release's model has not been kept"
    agent("rollback", "--resume")
