"""The folder in which an earlier release's agent holds a class back. test/compat has that of release 0.1."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from test_agent_weaker_labels import CLINICS, HOSPITALS, Network

from lab import releases
from lab.cluster import Cluster

# A finalized cluster refuses release 0.2 by the name that it gives, so here it gives another.
EARLIER_AGENT = """
import sys, logitx._link
logitx._link.__version__ = "0.3.0"
from logitx._agent.cli import main
sys.exit(main())
"""


@pytest.mark.parametrize("release", ["0.2", "0.3"])
def test_an_earlier_releases_folder_keeps_its_model_and_its_holds(
    cluster: Cluster, tmp_path: Path, release: str
) -> None:
    environment = os.environ | {"PYTHONPATH": releases.unpack(release, tmp_path)}

    def earlier_turn() -> str:
        command = [sys.executable, "-c", EARLIER_AGENT, "run", "--once"]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    network = Network(cluster, tmp_path, validated=False)
    network.teach(HOSPITALS)
    earlier_turn()
    network.teach(HOSPITALS, away=True)
    network.teach(CLINICS, confusion=1.2)
    assert "holds back" in earlier_turn()
    before, taught = network.given(), network.notes()["taught"]["c2"]["labels"]

    network.teach(CLINICS[:1], confusion=1.5)  # so that a lesson is due
    assert "c2 (0 hospitals and 6 clinics now, and 4 hospitals and 0 clinics before)" in network.once()
    np.testing.assert_allclose(network.given()[:, 2], before[:, 2], atol=1e-5)

    network.teach(HOSPITALS)
    assert "all is well" in network.once()
    assert network.notes()["taught"]["c2"]["labels"] != taught
