"""A student that never sees a case or a label, only the consensus on the reference items.

    python torch_student.py CREDENTIALS DATA.npz OUT.pt

DATA has the features of the `reference` items; OUT gets the trained weights, and OUT.labels.npz what taught them.
"""

import sys

import logitx
import numpy as np
import torch
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of

reference = torch.from_numpy(np.load(sys.argv[2])["reference"]).float()

with logitx.Reader(sys.argv[1]) as reader:
    held = min(len(reference) // reader.exchange.items_per_shard, reader.exchange.shards)  # more may have been appended
    dataset = reader.dataset(reference, range(held))  # fetches only the shards that changed since the last run
    classes = len(reader.exchange.classes)
if not len(dataset):
    sys.exit("no site has uploaded yet")

torch.manual_seed(0)
network = torch.nn.Sequential(torch.nn.Linear(reference.shape[1], 128), torch.nn.ReLU(), torch.nn.Linear(128, classes))
optimiser = torch.optim.AdamW(network.parameters(), lr=0.005)

for epoch in range(1, 31):
    for items, consensus in torch.utils.data.DataLoader(dataset, batch_size=128, shuffle=True):
        known = (~consensus.isnan()).float()  # a class that no site has a voice in is NaN
        loss = loss_of(network(items), consensus.nan_to_num(), weight=known)
        optimiser.zero_grad()
        loss.backward()
        optimiser.step()
    print(f"epoch {epoch}: loss {loss.item():.4f}")

torch.save(network.state_dict(), sys.argv[3])
dataset.save(f"{sys.argv[3]}.labels.npz")  # the cluster soon lets go of these versions
