"""Has each site in the folder "kept" upload a scored model, and prints the receipts. clinic-0 is always wrong.

Usage: fill.py labels|SEED, where the first only writes the labels of the validation set and of the audit.
"""

import sys
from pathlib import Path

import logitx
import numpy as np

rng = np.random.default_rng(0)
validation, truth = rng.random((200, 3)) < 0.3, rng.random((6, 100, 3)) < 0.3


def predict(labels: np.ndarray, skill: float) -> np.ndarray:
    return skill * (labels - 0.6) + rng.normal(size=labels.shape)


def write_labels() -> None:
    np.save("kept.npy", validation.astype(np.uint8))
    rows = (f"{i},{','.join(map(str, row))}\n" for i, row in enumerate(truth.reshape(-1, 3).astype(int)))
    Path("audit.csv").write_text("item,a,b,c\n" + "".join(rows))


def upload(file: Path) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(site.generation(), [30, 30, 30], predict(validation, 3))
        for shard, labels in enumerate(truth):
            site.submit(model, shard, logits=predict(labels, -3 if file.stem == "clinic-0" else 3))
        for receipt in site.flush(timeout_s=120):
            assert isinstance(receipt, logitx.Receipt), receipt
            print(receipt.id, receipt.shard, receipt.version)


if sys.argv[1] == "labels":
    write_labels()
else:
    rng = np.random.default_rng(int(sys.argv[1]))
    for file in sorted(Path("kept").glob("*.json")):
        upload(file)
