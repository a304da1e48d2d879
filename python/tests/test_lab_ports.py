"""A cluster's ports stay its own while its nodes are down, so that no parallel test takes them."""

import json
import socket
from contextlib import closing
from pathlib import Path

import pytest

from lab.cluster import Cluster


def address_of(cluster: Cluster, node: str) -> str:
    nodes = json.loads((cluster.directory / f"{node}.json").read_text())["nodes"]
    return next(str(n["peer"]) for n in nodes if n["name"] == node)


def test_the_ports_stay_reserved_after_a_restore_and_a_replacement(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        cluster.run("backup", tmp_path / "backup")
        cluster.restore(tmp_path / "backup")
        with socket.socket(socket.AF_UNIX) as name, pytest.raises(OSError, match="in use"):
            name.bind(f"\0logitx-kept-port-{address_of(cluster, 'node1')}")

        cluster.replace("node3")
        cluster.kill("node3")
        with socket.socket() as port, pytest.raises(OSError, match="in use"):
            port.bind(("127.0.0.1", int(address_of(cluster, "node3").rpartition(":")[2])))
