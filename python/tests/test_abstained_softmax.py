"""A softmax sums to 1, so the classes that are sent can give away one that is not."""

import numpy as np

import logitx
from logitx._values import Layout, positives_codes


def test_an_abstained_class_cannot_be_worked_out_from_the_other_probabilities() -> None:
    x = logitx.Exchange("x", ("a", "b", "c"), 1, 8, single_label=True)
    layout = Layout(x, None, positives_codes([9, 9, 0], x.classes))
    secret = np.linspace(0.05, 0.9, 8)
    given = np.stack([(1 - secret) / 2, (1 - secret) / 2, secret], axis=1)
    sent = layout.values("", None, given, items=8, stride=1)
    rest = 1 - (1 / (1 + np.exp(-sent[:2] / 8))).sum(axis=0)
    assert np.abs(rest - secret).max() > 0.1, rest
