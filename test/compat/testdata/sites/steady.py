"""A site that uploads and reads until the file "stop" appears, and then checks that all that it was told still holds.

Usage: steady.py CREDENTIALS FOLDER, where FOLDER must have the package unless it is empty.
"""

import sys
import time
from pathlib import Path

import logitx
import numpy as np

assert logitx.__file__.startswith(sys.argv[2]), logitx.__file__
rng = np.random.default_rng()
told = []

with logitx.Site(sys.argv[1]) as site, logitx.Reader(sys.argv[1]) as reader:
    while not Path("stop").exists():
        model = site.new_model(site.generation(), [5, 5, 5], 4.0 * np.load("kept.npy") - 2 + rng.normal(size=(200, 3)))
        for shard in range(2):
            site.submit(model, shard, logits=rng.normal(size=(400, 1)) + rng.normal(0, 0.2, (400, 3)))
        answers = site.flush(timeout_s=120)
        assert len(answers) == 2, answers
        for receipt in answers:
            assert isinstance(receipt, logitx.Receipt), receipt
            version = reader.version(receipt.shard)
            assert receipt.id in {listed.id for listed in version.receipts}, receipt
            told.append((receipt, version.number, [listed.id for listed in version.receipts], version.probabilities))
        time.sleep(0.5)

    for receipt, number, listed_then, labels in told:
        assert reader.fate(receipt).fate in ("live", "replaced"), receipt
        version = reader.version(receipt.shard, number)
        assert [listed.id for listed in version.receipts] == listed_then, receipt
        np.testing.assert_array_equal(version.probabilities, labels)
    assert site.standing().receipts == len(told), (site.standing(), len(told))
print(len(told), "receipts")
