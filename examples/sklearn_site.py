"""A site with a scikit-learn model. Run it as often as the site retrains, online or not.

    python sklearn_site.py CREDENTIALS DATA.npz

DATA has the site's own `features` and `labels`, and the features of the `reference` and `validation` items.
"""

import sys

import logitx
import numpy as np
from sklearn.ensemble import ExtraTreesRegressor

data = dict(np.load(sys.argv[2]))
features, targets, reference = data["features"], data["labels"], data["reference"]

with logitx.Site(sys.argv[1]) as site:
    generation = site.generation()  # before training: it dates the model
    shards = site.assignments()

    # Learn from the site's own cases, and from the consensus wherever there is one. A regressor takes soft labels.
    consensus = site.labels(shards)
    known = ~np.isnan(consensus).any(axis=1)
    items = np.concatenate([reference[shard.rows] for shard in shards])
    forest = ExtraTreesRegressor(n_estimators=50, min_samples_leaf=5, max_features=0.5, random_state=0)
    forest.fit(np.concatenate([features, items[known]]), np.concatenate([targets, consensus[known]]))

    def logits(x: np.ndarray) -> np.ndarray:
        p = forest.predict(x).clip(1e-3, 1 - 1e-3)  # a tree's 0 is not certainty
        return np.asarray(np.log(p / (1 - p)))

    validation = logits(data["validation"]) if site.exchange.validation_items else None
    model = site.new_model(generation, positives=targets.sum(axis=0), validation_logits=validation)
    for shard in shards:
        site.submit(model, shard, logits=logits(reference[shard.rows]))

    for answer in site.flush(timeout_s=60):
        print(answer.id if isinstance(answer, logitx.Receipt) else f"shard {answer.shard}: {answer.reason}")
    print(f"{site.pending} uploads wait for the next run")
