"""Writes a reference set of two shards, and a validation set."""

from pathlib import Path

import numpy as np

np.save("labels.npy", np.arange(60).reshape(20, 3) % 2)
for folder, items in ((Path("reference"), 8), (Path("reference/validation"), 20)):
    folder.mkdir()
    for i in range(items):
        (folder / f"{i:02}.png").write_text(f"{folder} {i}")
