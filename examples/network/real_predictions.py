"""Real models as sites, with three broken ones: is the published consensus better than the best of them?

A receipt's quality weights are fixed against the models scored so far, so the order of arrival matters.
This tries many orders, each on an exchange of its own, and prints the table of journal/audit-weights.md.
"""

from __future__ import annotations

import argparse
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import logitx
import numpy as np

from . import machine
from .cluster import Cluster, local_cluster
from .task import VALIDATION_ITEMS, Array, macro_auroc

ITEMS_PER_SHARD = 500


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help=".npz with logits (model, item, class) and labels (item, class)")
    parser.add_argument("--random", type=int, default=20, help="how many random orders to try")
    parser.add_argument("--order", action="append", default=[], help="a further order, such as 2,0,1,...")
    options = parser.parse_args()
    machine.exit_on_signal()
    with np.load(options.file) as file:
        real, labels = file["logits"].astype(np.float32), file["labels"]
    # Two with their signs inverted, and one with its classes in reverse.
    models = np.concatenate([real, -real[:2], real[2:3, :, ::-1]])
    singles = [macro_auroc(m[VALIDATION_ITEMS:], labels[VALIDATION_ITEMS:]) for m in models]
    ranked, rng = [int(i) for i in np.argsort(singles)], np.random.default_rng(0)
    named = {
        "as in the file, the broken ones last": list(range(len(models))),
        "best first": ranked[::-1],
        "worst first, the broken ones leading": ranked,
        **{order: [int(i) for i in order.split(",")] for order in options.order},
    }
    orders = [*named.values(), *(rng.permutation(len(models)).tolist() for _ in range(options.random))]
    with local_cluster() as cluster, ThreadPoolExecutor(2) as threads:
        unscored = threads.submit(consensus_auroc, cluster, "no-validation", models, labels, ranked, validation=False)
        scores = list(
            threads.map(lambda i: consensus_auroc(cluster, f"x{i}", models, labels, orders[i]), range(len(orders)))
        )

    best, drawn = max(singles), scores[len(named) :]
    rows = {"best single model": best, "median real model": float(np.median(singles[: len(real)]))}
    rows |= {"consensus with no validation set": unscored.result()} | dict(zip(named, scores, strict=False))
    if drawn:
        rows |= {f"{f.__name__} of {len(drawn)} random orders": float(f(drawn)) for f in (np.min, np.median, np.max)}
    print("| | macro AUROC |\n| --- | --- |", *(f"| {name} | {score:.4f} |" for name, score in rows.items()), sep="\n")
    print(f"\n{sum(score > best for score in scores)} of {len(scores)} orders beat the best single model.")
    raise SystemExit(0 if min(scores) > best else 1)


def consensus_auroc(
    cluster: Cluster, name: str, models: Array, labels: Array, order: Sequence[int], validation: bool = True
) -> float:
    """Each model gets all its receipts before the next is scored. The validation items are left out of the result."""
    shards = (len(labels) - VALIDATION_ITEMS) // ITEMS_PER_SHARD
    classes = [f"class-{c}" for c in range(labels.shape[1])]
    validation_labels = labels[:VALIDATION_ITEMS] if validation else None
    cluster.create_exchange(name, classes, validation_labels, shards=shards, items_per_shard=ITEMS_PER_SHARD)
    for i in order:
        with logitx.Site(cluster.enrol(name, "site", f"model-{i}"), progress=lambda _: None) as site:
            model = site.new_model(
                site.generation(), validation_logits=models[i, :VALIDATION_ITEMS] if validation else None
            )
            for shard in map(site.exchange.shard, range(shards)):
                site.submit(model, shard, logits=models[i, VALIDATION_ITEMS:][shard.rows])
            answers = site.flush(timeout_s=120)
            if sum(isinstance(answer, logitx.Receipt) for answer in answers) != shards:
                raise RuntimeError(f"model {i} was not accepted on every shard: {answers}")
    with logitx.Reader(cluster.enrol(name, "reader", "student")) as reader:
        consensus = np.concatenate([reader.version(shard).probabilities for shard in range(shards)])
    return macro_auroc(np.nan_to_num(consensus), labels[VALIDATION_ITEMS:][: len(consensus)])


if __name__ == "__main__":
    main()
