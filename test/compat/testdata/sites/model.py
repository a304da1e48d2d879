from pathlib import Path

import numpy as np


def predict(paths: list[Path]) -> np.ndarray:
    seed = int(Path(__file__).with_name("weights").read_text())
    return np.array([np.random.default_rng([seed, int(path.stem)]).normal(size=3) for path in paths])
