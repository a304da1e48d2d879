"""A site that uses every kind of answer.

Usage: client.py FOLDER, where FOLDER must have the package unless it is empty.
"""

import sys

import logitx
import numpy as np

assert logitx.__file__.startswith(sys.argv[1]), logitx.__file__
rng = np.random.default_rng()

with logitx.Site("client.json") as site, logitx.Reader("client.json") as reader:
    scored = 4 * np.load("labels.npy") - 2 + rng.normal(size=(20, 3))
    model = site.new_model(site.generation(), [5, 5, 5], scored, validation_set="spring")
    for shard in site.assignments(capacity=2):
        site.submit(model, shard, logits=rng.normal(size=(4, 3)))
    answers = site.flush(timeout_s=60)
    assert len(answers) == 2, answers
    for receipt in answers:
        assert isinstance(receipt, logitx.Receipt), receipt
        assert receipt.id in {listed.id for listed in reader.version(receipt.shard).receipts}
        assert reader.fate(receipt).fate == "live"
    assert np.isfinite(reader.labels()).all()
    site.standing()
