"""Runs the agent in a folder that an earlier release has left with two triage models.

Usage: run_agent.py FOLDER
"""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnxruntime

AGENT = Path(sys.executable).with_name("logitx-site")
folder = Path(sys.argv[1])
items = np.random.default_rng(0).random((8, 1, 8, 8), np.float32)


def agent(*args: str) -> None:
    subprocess.run([AGENT, *args], cwd=folder, check=True)


def outputs(file: str) -> list[list[float]]:
    session = onnxruntime.InferenceSession(folder / file)
    return [session.run(["probabilities"], {"items": item[None]})[0].tolist() for item in items]


first, second = outputs("triage-models/1.onnx"), outputs("triage.onnx")
assert first != second
for record in sorted(folder.glob("*.history/0*.json")):  # from release 0.4 on
    digest = json.loads(record.read_text())["digest"]
    card = subprocess.check_output([AGENT, "card", "--json", "--model", digest], cwd=folder)
    assert json.loads(card)["model"]["thresholds"], card
agent("rollback")
assert outputs("triage.onnx") == first, "the rollback has not given the first model"
agent("run", "--once")
assert outputs("triage.onnx") == first, "the rollback has not held"
agent("rollback", "--resume")
agent("run", "--once")
