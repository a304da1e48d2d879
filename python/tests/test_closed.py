"""Sites keep their work while a restored cluster is closed."""

import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from test_agent import make_clinic

from lab import agents, releases
from lab.cluster import Cluster
from logitx._agent import join
from logitx._agent.problems import ProblemError

# It prints what is pending once the cluster has said that it is closed, and the answers once its input has ended.
PROGRAM = """
import logging, sys, threading, logitx, numpy

told = threading.Event()
class Listener(logging.Handler):
    def emit(self, record):
        if "the cluster is closed" in record.getMessage():
            told.set()
logging.getLogger("logitx").addHandler(Listener())
logging.getLogger("logitx").setLevel(logging.DEBUG)

with logitx.Site(sys.argv[1]) as site:
    x = site.exchange
    site.submit(site.new_model(generation=1), 0, logits=numpy.zeros((x.items_per_shard, len(x.classes))))
    assert told.wait(120)
    print(site.flush(0.1), site.pending, flush=True)
    sys.stdin.read()
    print([type(answer).__name__ for answer in site.flush(120)])
"""


@pytest.mark.parametrize("release", [None, "0.3"])
def test_a_site_waits_until_its_enrolment_is_repeated_and_the_cluster_is_opened(
    tmp_path: Path, release: str | None
) -> None:
    environment = os.environ | ({"PYTHONPATH": releases.unpack(release, tmp_path)} if release else {})
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        exchange = cluster.exchange()
        cluster.run("backup", tmp_path / "backup")
        file = cluster.enrol(exchange, tmp_path / "clinic.json")
        cluster.restore(tmp_path / "backup", closed=True)
        command = [sys.executable, "-c", PROGRAM, str(file)]
        with subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as site:
            assert site.stdout
            assert site.stdout.readline() == "[] 1\n"
            cluster.enrol(exchange, file)
            cluster.run("open")
            assert site.communicate()[0] == "['Receipt']\n"


def test_the_agent_says_that_the_coordinator_is_closed_and_not_that_it_is_out_of_reach(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        clinic = make_clinic(cluster, tmp_path)
        clinic.once()
        cluster.run("backup", tmp_path / "backup")
        cluster.restore(tmp_path / "backup", closed=True)
        (tmp_path / "sites.csv").write_text("name,kind,region\nann,clinic,north\n")
        invitation = "--exchange", clinic.exchange, "--out-dir", tmp_path / "codes", "--invite", "1d"
        cluster.run("site", "import", tmp_path / "sites.csv", *invitation)
        monkeypatch.setattr(join, "_TIMEOUT_S", 10.0)
        with pytest.raises(ProblemError) as refusal:
            join.join((tmp_path / "codes/ann.txt").read_text().strip(), tmp_path / "ann.json", print)
        for printed in (str(refusal.value), clinic.once(), agents.command(tmp_path, "check")):
            assert "is closed until the operator opens it" in printed
            assert "cannot be reached" not in printed
        cluster.run("open")
        assert "is closed" not in clinic.once()
