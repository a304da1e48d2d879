"""The operator sees each agent's release, and a code for its problem."""

import json
import re
import shutil
import ssl
from functools import partial
from pathlib import Path

import httpx
import pytest
from test_agent_holds import turn_with_a_cut
from test_agent_weaker_labels import Network

import logitx
from lab.cluster import Cluster, wait_for


def test_the_operator_sees_which_part_of_a_box_is_broken(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)

    def shown() -> tuple[str, str]:
        [site] = json.loads(cluster.run("site", "list", "--exchange", network.exchange, "--json"))["sites"]
        return site["release"], site["problem"]

    def expect(problem: str) -> None:
        turn_with_a_cut(tmp_path)
        wait_for(f"the report {problem!r}", lambda: shown() == (logitx.__version__, problem))

    def has_metrics(problem: str) -> bool:
        admin, of = cluster.credentials, f'exchange="{network.exchange}"'
        trust, token = ssl.create_default_context(cadata=admin["ca"]), {"Authorization": f"Bearer {admin['token']}"}
        lines = httpx.get(f"{admin['addresses'][0]}/metrics", headers=token, verify=trust).text.splitlines()
        return {line for line in lines if re.fullmatch(f"logitx_site_(problems|releases).{of}.* [^0]", line)} == {
            f'logitx_site_problems{{{of},problem="{problem}"}} 1',
            f'logitx_site_releases{{{of},release="{logitx.__version__}"}} 1',
        }

    turn_with_a_cut(tmp_path)
    assert shown() == ("", "")  # it has upload = false
    network.set_up(upload=True)
    for name, problem in (("cases.csv", "cases"), ("backbone.onnx", "model"), ("reference", "items")):
        expect("")
        shutil.move(tmp_path / name, tmp_path / "away")
        expect(problem)
        wait_for("the metrics", partial(has_metrics, problem))
        shutil.rmtree(tmp_path / name, ignore_errors=True)
        shutil.move(tmp_path / "away", tmp_path / name)

    with logitx.Reader(tmp_path / "own.json") as reader:
        with pytest.raises(logitx.RefusedError, match="takes a version"):
            reader._link.call("PUT", "/report", timeout_s=10, json={"release": "<b>1</b>"})
        reader._link.call("PUT", "/report", timeout_s=10, json={"release": "9.0", "problem": "/home/a/patient.png"})
    wait_for("an unknown problem", lambda: shown() == ("9.0", "other"))
    with logitx.Reader(tmp_path / "own.json") as reader, pytest.raises(logitx.RefusedError):
        reader._link.ask("PUT", "/no-such-route", json={})  # as a node of release 0.3 answers a report
