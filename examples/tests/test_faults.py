"""The studies take hours, so what would stop them midway is looked for here."""

import numpy as np
from logitx._values import looks_like_probabilities

from network.faults import FAULTS, Sight


def test_no_fault_gives_validation_logits_that_the_client_refuses() -> None:
    logits = np.random.default_rng(1).normal(-2, 2, (200, 14)).astype(np.float32)
    labels = (logits > 0).astype(np.float32)
    sight = Sight(logits, labels, labels.mean(axis=0))
    given = {name: np.asarray(fault.validation(sight), np.float64) for name, fault in FAULTS.items()}
    assert not [name for name, values in given.items() if looks_like_probabilities(values)]
