"""A site with a scikit-learn model. Run it as often as the site retrains, online or not.

    python sklearn_site.py CREDENTIALS DATA.npz

DATA has the site's own `features` and `labels`, and the features of the `reference` and `validation` items.
"""

import sys

import logitx
import numpy as np
from sklearn.ensemble import ExtraTreesRegressor

data = dict(np.load(sys.argv[2]))
reference = data["reference"]
# A consensus of weaker sites would make this one worse, so some cases are kept to judge by. They must be the same in
# every run, and no uploaded model may see them: the consensus would carry their labels back.
held_out = np.arange(len(data["labels"])) % 5 == 0
features, targets = data["features"][~held_out], data["labels"][~held_out]


def held_out_error(forest: ExtraTreesRegressor) -> float:
    return float(np.mean((forest.predict(data["features"][held_out]) - data["labels"][held_out]) ** 2))


with logitx.Site(sys.argv[1]) as site:
    generation = site.generation()  # before training: it dates the model
    held = min(len(reference) // site.exchange.items_per_shard, site.exchange.shards)  # more may have been appended
    shards = site.assignments(held=range(held))
    consensus = site.labels(shards)[:, : targets.shape[1]]  # it abstains from classes that are appended
    known = ~np.isnan(consensus).any(axis=1)
    items = np.concatenate([reference[shard.rows] for shard in shards])

    def train(trust: float) -> ExtraTreesRegressor:
        """`trust` is the weight of a reference item beside a case of the site's own. A regressor takes soft labels."""
        used = known & (trust > 0)
        weights = np.concatenate([np.ones(len(features)), np.full(used.sum(), trust)])
        forest = ExtraTreesRegressor(n_estimators=50, min_samples_leaf=5, max_features=0.5, random_state=0)
        return forest.fit(np.concatenate([features, items[used]]), np.concatenate([targets, consensus[used]]), weights)

    forest = min(map(train, (0, 0.1, 1)), key=held_out_error)

    def predict(x: np.ndarray) -> np.ndarray:
        return np.asarray(forest.predict(x).clip(1e-3, 1 - 1e-3))  # a tree's 0 is not certainty

    validation = predict(data["validation"]) if site.exchange.validation_items else None
    model = site.new_model(generation, positives=targets.sum(axis=0), validation_probabilities=validation)
    for shard in shards:
        site.submit(model, shard, probabilities=predict(reference[shard.rows]))

    for answer in site.flush(timeout_s=60):
        print(answer.id if isinstance(answer, logitx.Receipt) else f"shard {answer.shard}: {answer.reason}")
    print(f"{site.pending} uploads wait for the next run")
