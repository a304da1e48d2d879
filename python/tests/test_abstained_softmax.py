"""A softmax sums to 1, so the classes that are sent can give away one that is not."""

from pathlib import Path

import numpy as np
import pytest
from steps import drain

import logitx
from lab.cluster import Cluster
from logitx._values import Layout, positives_codes


def test_an_abstained_class_cannot_be_worked_out_from_the_other_probabilities() -> None:
    x = logitx.Exchange("x", ("a", "b", "c"), 1, 8, single_label=True)
    layout = Layout(x, None, positives_codes([9, 9, 0], x.classes))
    secret = np.linspace(0.05, 0.9, 8)
    given = np.stack([(1 - secret) / 2, (1 - secret) / 2, secret], axis=1)
    sent = layout.values("", None, given, items=8, stride=1)
    rest = 1 - (1 / (1 + np.exp(-sent[:2] / 8))).sum(axis=0)
    assert np.abs(rest - secret).max() > 0.1, rest


def test_one_answered_class_is_never_made_certain(cluster: Cluster, tmp_path: Path) -> None:
    logits = np.linspace(-2, 2.75, 20)[:, None]
    with logitx.Site(cluster.enrol(cluster.exchange("--single-label"), tmp_path / "clinic.json")) as site:
        with pytest.raises(logitx.BadInputError, match="certain"):
            site.submit(site.new_model(1, [9, 0, 0]), 0, probabilities=np.full((20, 3), 1 / 3))
        site.submit(site.new_model(1, classes=["c1"]), 0, logits=logits)
        drain(site)
        np.testing.assert_allclose(site.version(0).probabilities[:, [1]], 1 / (1 + np.exp(-logits)), atol=1e-4)
