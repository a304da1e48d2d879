"""A restore with no list, at a site that has the client of release 0.2."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from test_scores_on_the_way import TRUTH, create_exchange

import logitx
from lab import releases
from lab.cluster import Cluster, wait_for
from lab.known_bug import known_bug

VISIT = """
import json, os, sys
import logitx

assert logitx.__file__.startswith(os.environ["PYTHONPATH"])
with logitx.Site(sys.argv[1]) as site:
    site.standing()
    for model in json.load(sys.stdin):
        site.submit(site.new_model(**model), 0, logits=[[1.0, 0.0, -1.0]] * 20)
    site.flush(120)
"""
VISIT_UNTIL_PUT_OFF = """
import logging, os, sys
import logitx

log = logging.getLogger("logitx")
log.setLevel(logging.DEBUG)
log.addFilter(lambda record: "a restore may have undone it" in record.getMessage() and os._exit(0))
with logitx.Site(sys.argv[1]) as site:
    site.standing()
    site.flush(120)
"""


class Scene:
    """An exchange with a validation set, on a cluster of its own, and one such site."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.backup = cluster, folder / "backup"
        self.exchange = create_exchange(cluster, folder, TRUTH)
        self.file = cluster.enrol(self.exchange, folder / "clinic.json")
        self._environment = {**os.environ, "PYTHONPATH": releases.unpack("0.2", folder)}

    def connect(self, *models: dict[str, object], visit: str = VISIT) -> None:
        """The site sends what it has, and shard 0 of each model. They are given as the arguments of `new_model`."""
        program = sys.executable, "-c", visit, self.file
        subprocess.run(program, input=json.dumps(models), text=True, env=self._environment, timeout=300, check=True)

    def uploads(self) -> list[str]:
        """Those that count in shard 0."""
        with logitx.Reader(self.file, spool=self.file.with_name("reader")) as reader:
            try:
                receipts = reader.version(0).receipts
            except logitx.RefusedError as error:
                if error.reason != "no_version":
                    raise
                return []
        return ["scored" if receipt.calibration else "unscored" for receipt in receipts]


@pytest.fixture
def scene(tmp_path: Path) -> Iterator[Scene]:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        yield Scene(cluster, tmp_path)


SHIFTED = {"generation": 1, "validation_logits": (TRUTH + 3).tolist()}


def test_an_earlier_client_keeps_its_score_on_a_validation_set_that_was_undone(scene: Scene, tmp_path: Path) -> None:
    labels = "--set", "spring", "--validation-labels", tmp_path / "labels.npy"
    scene.cluster.run("backup", scene.backup)
    scene.cluster.run("exchange", "replace-validation", scene.exchange, *labels)
    scene.connect({**SHIFTED, "validation_set": "spring"})
    assert scene.uploads() == ["scored"]
    scene.cluster.restore(scene.backup)
    scene.connect(visit=VISIT_UNTIL_PUT_OFF)
    scene.cluster.run("exchange", "replace-validation", scene.exchange, *labels)
    scene.connect()
    assert (uploads := scene.uploads()) == ["scored"], f"it returns as {uploads}"


@known_bug("LEAD-13: an earlier client offers no stale model's score", symptom=r"^it returns as \['unscored'\]")
def test_an_earlier_client_keeps_a_score_that_it_inherited_from_a_stale_model(scene: Scene, tmp_path: Path) -> None:
    scene.cluster.run("exchange", "set", scene.exchange, "--generation", "1ms", "--staleness-bound", 3)
    scene.cluster.run("backup", scene.backup)
    with logitx.Reader(scene.file, spool=tmp_path / "clock") as reader:
        while (generation := reader.generation()) < 5:  # each upload ends one
            scene.connect(SHIFTED if generation == 1 else {"generation": generation})
            wait_for("the next generation", lambda: reader.generation() > generation)
    scene.connect()
    assert scene.uploads() == ["scored"]
    scene.cluster.restore(scene.backup)
    scene.cluster.run("exchange", "set", scene.exchange, "--generation", "1h")
    scene.connect()
    assert (uploads := scene.uploads()) == ["scored"], f"it returns as {uploads}"


def test_an_earlier_clients_erased_upload_stays_out_once_it_is_admitted(scene: Scene) -> None:
    scene.cluster.run("backup", scene.backup)
    scene.connect({"generation": 1})
    assert scene.uploads()
    scene.cluster.restore(scene.backup)
    for flag in ("--erase", "--undo"):
        scene.cluster.run("site", "withdraw", "clinic", "--exchange", scene.exchange, flag)
    assert not scene.uploads()
    scene.connect()
    assert not scene.uploads(), "the erased upload counts"
    scene.connect({"generation": 1})
    assert scene.uploads()
