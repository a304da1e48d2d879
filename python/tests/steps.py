"""What many tests do."""

from collections.abc import Iterable

import numpy as np

import logitx
from lab.clinic import predictions


def submit(site: logitx.Site, seed: int, shards: Iterable[int], model: logitx.Model | None = None) -> logitx.Model:
    """With a new model of generation 1, unless one is given."""
    model = model or site.new_model(1)
    for shard in shards:
        site.submit(model, shard, logits=predictions(site.exchange, seed, shard))
    return model


def drain(site: logitx.Site) -> list[logitx.Answer]:
    answers = site.flush(timeout_s=120)
    assert site.pending == 0
    return answers


def outcomes(answers: Iterable[logitx.Answer]) -> list[tuple[int, int | str]]:
    """Each shard, with the version of its receipt or the reason for its refusal."""
    return [(a.shard, a.version if isinstance(a, logitx.Receipt) else a.reason) for a in answers]


def assert_holds(
    reader: logitx.Reader, shard: int, seed: int, number: int, calibration: logitx.Calibration | None = None
) -> None:
    """The shard's newest version has this number, and only these predictions in it."""
    version = reader.version(shard)
    assert (version.number, len(version.receipts)) == (number, 1)
    logits = predictions(reader.exchange, seed, shard)
    if calibration:  # step 2 of docs/reference/consensus.md, which works in eighths of a logit
        logits = ((8 * logits * calibration.scale + 8) // 16 + calibration.offset) / 8
    expected = 1 / (1 + np.exp(-logits))
    np.testing.assert_allclose(version.probabilities, expected, atol=1e-5)
