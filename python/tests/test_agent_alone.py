"""The operator sees what a clinic gains over training on its own cases."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from sklearn.metrics import roc_auc_score
from test_agent_holds import turn_with_a_cut
from test_agent_weaker_labels import HOSPITALS, Network

from lab.cluster import Cluster
from logitx._link import Link


def test_the_gain_is_against_the_model_that_the_clinic_had_before_any_consensus(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    answers, real = list[Any](), Link.put

    def put(link: Link, path: str, *rest: Any, **more: Any) -> Any:
        response = real(link, path, *rest, **more)
        if path == "/triage/alone":
            answers.append(response.json())
        return response

    def seen() -> Any:
        [triage] = json.loads(cluster.run("exchange", "quality", network.exchange, "--json"))["triage"]
        return triage

    monkeypatch.setattr(Link, "put", put)
    network = Network(cluster, tmp_path, validated=True)
    network.set_up(upload=True)
    cluster.run("exchange", "set", network.exchange, "--sensitivity", "0.9")
    turn_with_a_cut(tmp_path)
    network.test = network.validation, np.load(tmp_path / "labels.npy")
    alone = roc_auc_score(network.test[1][:, 0], network.given()[:, 0])
    assert seen()["alone_class_aurocs"] == [pytest.approx(alone, abs=0.005), None, None]
    assert seen()["gain_over_alone"] == 0

    network.teach(HOSPITALS * 2)
    turn_with_a_cut(tmp_path)
    triage = seen()
    assert triage["class_aurocs"] == pytest.approx(network.aurocs(), abs=0.005)
    assert triage["gain_over_alone"] == pytest.approx(triage["class_aurocs"][0] - triage["alone_class_aurocs"][0])
    assert answers == [{"scored": True}]  # the same head is not sent again, and gets no thresholds
    row = cluster.run("exchange", "quality", network.exchange, "--triage").splitlines()[-1]
    assert row.split()[-2:] == [f"{triage['gain_over_alone']:+.3f}", "2"]

    cluster.run("exchange", "set", network.exchange, "--add-class", "c3")
    assert seen()["alone_class_aurocs"] == [*triage["alone_class_aurocs"], None]
