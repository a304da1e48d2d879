"""A site that trains a convolutional network on image files, and predicts the reference images.

    python torch_images_site.py CREDENTIALS REFERENCE_FOLDER CASES.csv

CASES.csv has a column `file`, and a column of 0s and 1s for each class that the site labels, in any order.
The exchange is one in which an item can have any number of classes. A real network and its size go in place of these.
"""

import csv
import sys
from pathlib import Path

import logitx
import numpy as np
import torch
from PIL import Image
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of

SIZE = 16
WHITE_OF_16_BITS = 65535  # or 4095, if the scanner uses only 12 of them


def load(path: Path) -> torch.Tensor:
    with Image.open(path) as image:
        white = WHITE_OF_16_BITS if image.mode.startswith("I") else 255
        grey = np.array(image.convert("F"), np.float32) / white  # "L" would clip 16 bits
    return torch.from_numpy(np.array(Image.fromarray(grey).resize((SIZE, SIZE))))[None]


def load_items(items: list[logitx.Item]) -> tuple[torch.Tensor, list[int]]:
    """Gives the images, and the rows that could not be read. One bad file must not cost the site a shard."""
    images, unreadable = torch.zeros(len(items), 1, SIZE, SIZE), []
    for row, item in enumerate(items):
        try:
            item.verify()
            images[row] = load(item.path)
        except (logitx.ManifestError, OSError) as error:
            print(f"left out: {error}")
            unreadable.append(row)
    return images, unreadable


table = Path(sys.argv[3])
with table.open(newline="") as file:
    rows = list(csv.DictReader(file))
classes = [name for name in rows[0] if name != "file"]
cases = torch.stack([load(table.parent / row["file"]) for row in rows])
labels = torch.tensor([[float(row[name]) for name in classes] for row in rows])
held_out = torch.arange(len(rows)) % 5 == 0  # torch_site.py says why

with logitx.Site(sys.argv[1]) as site:
    reference = site.reference(sys.argv[2])
    generation = site.generation()  # before training: it dates the model
    shards = {shard: load_items(reference.items(shard)) for shard in site.assignments(held=reference.held())}
    columns = [site.exchange.classes.index(name) for name in classes]
    consensus = torch.from_numpy(site.labels(shards)[:, columns]).reshape(len(shards), -1, len(classes))
    for of_shard, (_, unreadable) in zip(consensus, shards.values(), strict=True):
        of_shard[unreadable] = torch.nan
    images, consensus = torch.cat([images for images, _ in shards.values()]), consensus.flatten(0, 1)

    def train(trust: float) -> torch.nn.Module:
        """`trust` is the weight of the consensus beside the site's own cases."""
        torch.manual_seed(0)
        network = torch.nn.Sequential(
            torch.nn.Conv2d(1, 16, 5, stride=2, padding=2),
            torch.nn.ReLU(),
            torch.nn.Flatten(),
            torch.nn.Linear(16 * (SIZE // 2) ** 2, len(classes)),
        )
        optimiser = torch.optim.AdamW(network.parameters(), lr=0.005)
        taught, answers = cases[~held_out], labels[~held_out]
        for _ in range(300):
            own, shared = torch.randint(len(taught), (32,)), torch.randint(len(images), (32,))
            known = (~consensus[shared].isnan()).float()
            loss = loss_of(network(taught[own]), answers[own])
            loss += trust * loss_of(network(images[shared]), consensus[shared].nan_to_num(), weight=known)
            optimiser.zero_grad()
            loss.backward()
            optimiser.step()
        return network.requires_grad_(False)

    network = min(map(train, (0, 1)), key=lambda n: float(loss_of(n(cases[held_out]), labels[held_out])))

    scoring = {}
    if site.exchange.validation_items:
        name, items = site.validation_items(reference)
        validation, unreadable = load_items(items)
        scoring = {
            "validation_set": name,
            "validation_logits": network(validation),
            "validation_unreadable": unreadable,
        }
    model = site.new_model(generation, positives=labels[~held_out].sum(dim=0), classes=classes, **scoring)
    for shard, (of_shard, unreadable) in shards.items():
        site.submit(model, shard, logits=network(of_shard), unreadable=unreadable)

    for answer in site.flush(timeout_s=60):
        print(answer.id if isinstance(answer, logitx.Receipt) else f"shard {answer.shard}: {answer.reason}")
    print(f"{site.pending} uploads wait for the next run")
