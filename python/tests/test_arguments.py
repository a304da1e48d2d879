"""An argument is read as its caller means it, or refused."""

import random
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from steps import drain, submit

import logitx
from lab.cluster import Cluster
from logitx._values import Layout

LOGITS = np.arange(8.0).reshape(4, 2) - 4


def sent(logits: Any, unreadable: Any = ()) -> Any:
    layout = Layout(logitx.Exchange("x", ("a", "b"), 1, 4), None, b"\1\1")
    return layout.values("", logits, None, items=4, stride=1, unreadable=unreadable).tolist()


@pytest.mark.parametrize("mask", [np.array([0, 0, 0, 1], np.uint8), [0, 0, 0, 0], np.array([0.0, 0, 1, 0])])
def test_a_mask_of_numbers_is_not_taken_for_rows(mask: Any) -> None:
    with pytest.raises(logitx.BadInputError, match="not a mask"):
        sent(LOGITS, mask)


def test_what_a_masked_array_hides_is_not_sent() -> None:
    masked = np.ma.masked_greater(LOGITS, 1)
    with pytest.raises(logitx.BadInputError, match="NaN"):
        sent(masked)
    assert sent(masked, [3]) == sent(LOGITS, [3])


def test_a_table_may_have_the_numbers_of_pandas() -> None:
    assert sent(pd.DataFrame(LOGITS, dtype="Float64")) == sent(LOGITS)


def test_bad_values_are_refused_without_a_request(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(logitx.Site, "_catch_up", lambda _: pytest.fail("it has asked the cluster"))
    with logitx.Site(file) as site, pytest.raises(logitx.BadInputError, match="NaN"):
        site.submit(site.new_model(1), 0, logits=np.full((20, 3), np.nan))


def test_the_programs_own_random_numbers_are_left_alone(file: Path) -> None:
    before = random.getstate()
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    assert random.getstate() == before


@pytest.mark.parametrize("classes", [{"c0": 1, "c1": 0}, {"c0": "2", "c1": "1"}, {"c0", "c1"}])
def test_classes_with_no_order_or_another_are_refused(cluster: Cluster, tmp_path: Path, classes: Any) -> None:
    in_order: Any = {"c1": 0, "c0": 1}
    with logitx.Site(cluster.enrol(cluster.exchange(), tmp_path / "site.json")) as site:
        site.new_model(1, classes=in_order)
        with pytest.raises(logitx.BadInputError, match="in the order of the model's outputs"):
            site.new_model(1, classes=classes)
