"""Arrays to bytes, with no cluster."""

from typing import Any

import numpy as np
import pytest

import logitx
from logitx import _frames as frames
from logitx import _values as values


@pytest.mark.parametrize("stride", [1, 2, 4, 8])
def test_values_survive_packing_and_stay_within_half_a_step(stride: int) -> None:
    logits = np.random.default_rng(stride).normal([-14, 0, 14], 4, (200, 3))
    plain = values.from_logits(logits, single_label=False, stride=stride)
    assert np.array_equal(frames.unpack(frames.pack(plain, stride), 3, 200), plain)
    assert not (plain % stride).any()
    assert np.abs(plain.T / 8 - np.clip(logits, -16, 16 - stride / 8)).max() <= stride / 16


def test_extremes_saturate() -> None:
    logits = [[-np.inf, np.inf, 1e300]]
    assert values.from_logits(np.array(logits), single_label=False, stride=1).T.tolist() == [[-128, 127, 127]]
    assert values.from_logits(np.array(logits), single_label=True, stride=1).T.tolist() == [[-128, 0, 0]]
    assert values.from_probabilities("", np.array([[0, 0.5, 1]]), stride=1).T.tolist() == [[-128, 0, 127]]


def test_positives_is_the_nearest_power_of_two_on_a_log_scale() -> None:
    counts = [0, 0.2, 1, 2, 3, 5, 6, 724, 725, 1e9]
    assert list(values.positives_codes(counts, list("abcdefghij"))) == [0, 1, 1, 2, 3, 3, 4, 10, 11, 11]


def test_a_site_that_declares_no_positives_asks_for_its_cap() -> None:
    assert list(values.positives_codes(None, ["a", "b"])) == [11, 11]


def test_a_tensor_needs_no_torch() -> None:
    class Tensor:
        def detach(self) -> Any:
            return self

        cpu = double = detach

        def numpy(self) -> Any:
            return np.ones((1, 2))

    layout = values.Layout(logitx.Exchange("x", ("a", "b"), 1, 1), None, bytes([1, 1]))
    assert layout.values("", Tensor(), None, items=1, stride=1).tolist() == [[8], [8]]


def test_a_shard_is_a_number_with_rows() -> None:
    shard = logitx.Exchange("x", ("a",), shards=5, items_per_shard=10).shard(np.int64(3))
    assert (shard, shard.number, shard.rows) == (3, 3, slice(30, 40))
