"""A site whose uploads are differentially private. It reads its patients' records once, with Opacus, and never again.

    python private_site.py CREDENTIALS DATA.npz TEACHER.pt

DATA is as for sklearn_site.py. The first run trains a teacher by DP-SGD and saves it. Every run then trains a student
on the teacher's answers and the consensus, and uploads the student's. The student sees no record, so that is free.

The guarantee: all that this site ever uploads, taken together, is (8, 0.00001)-differentially private for adding or
removing one row of DATA, against everyone including the operator. It holds only on these terms:

- One teacher is ever used. Each further one spends the same again, so do not delete TEACHER.pt to "retrain".
- The number of rows is taken to be public, since the sampling rate and the noise follow from it.
- A patient with k rows is protected less: epsilon is k times as large, and delta grows faster still.
- Nothing else that leaves the site depends on the records. So no counts of positives are declared, no held-out cases
  choose a model, and the settings here were not tuned on the records.
- The noise comes from PyTorch's ordinary generator, in floating point. Opacus's `secure_mode` guards against attacks
  on those, and needs the package torchcsprng.
"""

import os
import secrets
import sys
from pathlib import Path

import logitx
import numpy as np
import opacus
import torch
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of

EPSILON, DELTA, EPOCHS = 8.0, 1e-5, 15

data, saved = np.load(sys.argv[2]), Path(sys.argv[3])
reference = torch.from_numpy(data["reference"]).float()


def new_network(classes: int) -> torch.nn.Module:
    return torch.nn.Sequential(torch.nn.Linear(reference.shape[1], 32), torch.nn.Tanh(), torch.nn.Linear(32, classes))


def make_noise_secret() -> None:
    """Whoever found the generator's state could take the noise out, and `manual_seed` uses only 32 bits of a seed."""
    header_bytes, twister_bytes = 24, 624 * 8  # as PyTorch saves the state
    state = torch.get_rng_state()
    state[header_bytes : header_bytes + twister_bytes] = torch.tensor(list(secrets.token_bytes(twister_bytes)))
    torch.set_rng_state(state)


def train_privately(teacher: torch.nn.Module) -> None:
    make_noise_secret()
    records = torch.utils.data.TensorDataset(*(torch.from_numpy(data[name]).float() for name in ("features", "labels")))
    engine = opacus.PrivacyEngine(accountant="rdp")
    private, optimiser, batches = engine.make_private_with_epsilon(
        module=teacher,
        optimizer=torch.optim.Adam(teacher.parameters(), lr=0.02),
        data_loader=torch.utils.data.DataLoader(records, batch_size=256),
        target_epsilon=EPSILON,
        target_delta=DELTA,
        epochs=EPOCHS,
        max_grad_norm=1.0,
    )
    for _ in range(EPOCHS):
        for features, labels in batches:
            optimiser.zero_grad()
            loss_of(private(features), labels, reduction="none").sum(dim=1).mean().backward()
            optimiser.step()
    epsilon = engine.get_epsilon(DELTA)
    if epsilon > EPSILON:
        sys.exit(f"training spent an epsilon of {epsilon}, so nothing is saved or uploaded")
    # The teacher is safe on disk before anything is uploaded, or a crash could lead to a second.
    with saved.with_suffix(".new").open("wb") as file:
        torch.save(teacher.state_dict(), file)
        file.flush()
        os.fsync(file.fileno())
    saved.with_suffix(".new").replace(saved)
    os.sync()
    print(f"trained once: epsilon {epsilon:.3f}, delta {DELTA}")


with logitx.Site(sys.argv[1]) as site:
    if not saved.exists():
        if site.last_model() is not None:
            sys.exit(f"this site has uploaded before, and {saved} is missing; a new teacher would break the guarantee")
        train_privately(new_network(data["labels"].shape[1]))
    weights = torch.load(saved)
    classes = len(weights["2.bias"])  # it abstains from any that the operator has appended since
    teacher = new_network(classes).requires_grad_(False)
    teacher.load_state_dict(weights)

    generation = site.generation()  # before training: it dates the student
    held = min(len(reference) // site.exchange.items_per_shard, site.exchange.shards)  # more may have been appended
    shards = site.assignments(held=range(held))
    items = torch.cat([reference[shard.rows] for shard in shards])
    own, consensus = teacher(items).sigmoid(), torch.from_numpy(site.labels(shards)[:, :classes])
    targets = torch.where(consensus.isnan(), own, (own + consensus) / 2)
    student = new_network(classes)
    student.load_state_dict(teacher.state_dict())
    optimiser = torch.optim.Adam(student.parameters(), lr=0.005)
    for _ in range(300):
        some = torch.randint(len(items), (128,))
        optimiser.zero_grad()
        loss_of(student(items[some]), targets[some]).backward()
        optimiser.step()

    validation = student(torch.from_numpy(data["validation"]).float()) if site.exchange.validation_items else None
    model = site.new_model(generation, validation_logits=validation)
    for shard in shards:
        site.submit(model, shard, logits=student(reference[shard.rows]))
    for answer in site.flush(timeout_s=60):
        print(answer.id if isinstance(answer, logitx.Receipt) else f"shard {answer.shard}: {answer.reason}")
