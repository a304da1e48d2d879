"""A site with a PyTorch model; the arguments are those of sklearn_site.py."""

import sys

import logitx
import numpy as np
import torch
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of

data = {name: torch.from_numpy(array).float() for name, array in np.load(sys.argv[2]).items()}
reference = data["reference"]
# A consensus of weaker sites would make this one worse, so some cases are kept to judge by. They must be the same in
# every run, and no uploaded model may see them: the consensus would carry their labels back.
held_out = torch.arange(len(data["labels"])) % 5 == 0
features, labels = data["features"][~held_out], data["labels"][~held_out]

with logitx.Site(sys.argv[1]) as site:
    generation = site.generation()  # before training: it dates the model
    held = min(len(reference) // site.exchange.items_per_shard, site.exchange.shards)  # more may have been appended
    shards = site.assignments(held=range(held))
    items = torch.cat([reference[shard.rows] for shard in shards])
    # It is NaN where there is none yet. The site abstains from classes that are appended.
    consensus = torch.from_numpy(site.labels(shards)[:, : labels.shape[1]])

    def train(trust: float) -> torch.nn.Module:
        """`trust` is the weight of the consensus beside the site's own cases."""
        torch.manual_seed(0)
        network = torch.nn.Sequential(
            torch.nn.Linear(features.shape[1], 64), torch.nn.ReLU(), torch.nn.Linear(64, labels.shape[1])
        )
        optimiser = torch.optim.AdamW(network.parameters(), lr=0.005, weight_decay=0.1)
        for _ in range(400):
            own, shared = torch.randint(len(features), (128,)), torch.randint(len(items), (128,))
            known = (~consensus[shared].isnan()).float()
            loss = loss_of(network(features[own]), labels[own])
            loss += trust * loss_of(network(items[shared]), consensus[shared].nan_to_num(), weight=known)
            optimiser.zero_grad()
            loss.backward()
            optimiser.step()
        return network.requires_grad_(False)

    networks = map(train, (0, 0.25, 1, 4))
    network = min(networks, key=lambda n: float(loss_of(n(data["features"][held_out]), data["labels"][held_out])))

    validation = network(data["validation"]) if site.exchange.validation_items else None
    model = site.new_model(generation, positives=labels.sum(dim=0), validation_logits=validation)
    for shard in shards:
        site.submit(model, shard, logits=network(reference[shard.rows]))

    for answer in site.flush(timeout_s=60):
        print(answer.id if isinstance(answer, logitx.Receipt) else f"shard {answer.shard}: {answer.reason}")
    print(f"{site.pending} uploads wait for the next run")
