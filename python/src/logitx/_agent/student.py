"""Learning from the consensus alone, as the central student does, and a site that has no cases.

Such a model only repeats the consensus. Uploaded, it would pass for a further opinion, and keep alive what a withdrawn
site taught. So nothing here gives a model to upload, and the exported file says what it is.

With no case to judge by, the best model is the one that the strongest labels taught: see `strength`.
"""

from __future__ import annotations

import json
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from itertools import compress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .. import _disk as disk
from .._reference import Reference
from .._version import parse_version
from . import export, keeper, learner
from .context import Context
from .earlier import EarlierModels
from .head import Consensus, Head
from .labels import RoundLabels
from .models import fingerprint
from .outputs import Outputs, Table
from .settings import LearnerSettings
from .strength import Teaching, withdrawn_from

ShardTable = Callable[[Outputs, int], Table | None]
"""Gives a network's outputs for a shard, or None after it has reported why it cannot."""

_SHARDS_AT_ONCE = 64


@contextmanager
def read_labels(context: Context, shards: Sequence[int], *, skilled_only: bool) -> Iterator[Teaching]:
    """Copies them from the cache, so that they stay the very ones whose versions are noted.

    With `skilled_only`, a class that has a skilled voice in some shards is left out of the others.
    """
    x, described = context.exchange, context.described
    with closing(RoundLabels(x, shards, context.settings.state)) as labels:
        for start in range(0, len(shards), _SHARDS_AT_ONCE):
            some = shards[start : start + _SHARDS_AT_ONCE]
            cached = context.client._cached(some)
            for index, shard in enumerate(some, start):
                if shard in cached:
                    version = parse_version(cached[shard], x)
                    labels.add(index, version.number, version.probabilities)
        support = context.support(shards, labels.versions)
        if skilled_only and support is not None:
            is_skilled = support[:, :, 0] > 0
            labels.keep_only(
                is_skilled | ~is_skilled.any(axis=0) | (x.single_label & is_skilled.any(axis=1, keepdims=True))
            )
        yield Teaching(
            labels,
            support,
            is_calibrated=bool(described["validation_items"]),
            muted=described.get("audit_mutes", ()),
            withdrawn=withdrawn_from(described, context.record.labels_withdrawals, x.classes),
        )


def sum_up(labels: RoundLabels, outputs: Outputs, shard_table: ShardTable, width: int) -> Consensus:
    consensus = Consensus(labels.labelled, width, single_label=labels.exchange.single_label)
    for index, probabilities in labels:
        if (table := shard_table(outputs, labels.shards[index])) is not None:
            readable = table.readable
            consensus.add(index, table.rows[readable], probabilities[readable])
    return consensus


def learn_if_due(
    context: Context,
    settings: LearnerSettings,
    reference: Reference,
    shards: Sequence[int],
    shard_table: ShardTable,
    *,
    renew: bool,
) -> None:
    record, outputs = context.record, context.outputs()

    def inputs() -> str:
        stamp = settings.export.exists() and keeper.export_stamp(settings.export)
        is_held = EarlierModels(context.settings, settings).is_held()
        # While the items are still arriving, it learns again whenever they have doubled.
        return fingerprint(outputs.network.key, context.exchange.classes, stamp, is_held, len(shards).bit_length())

    is_due = context.online and (renew or context.is_due() or keeper.has_orphaned_class(context))
    if not is_due and record.lesson.get("inputs") == inputs():
        return
    began = time.time()
    if facts := learn(context, settings, outputs, reference, shards, shard_table):
        record.trained_at = began
        record.training_s = time.time() - began
        record.lesson = {**facts, "inputs": inputs(), "export": keeper.export_stamp(settings.export)}
    else:
        record.lesson = {}
    context.save()


def learn(
    context: Context,
    settings: LearnerSettings,
    outputs: Outputs,
    reference: Reference,
    shards: Sequence[int],
    shard_table: ShardTable,
) -> dict[str, Any]:
    """Exports the model, and returns what to record of it. That is empty if there is nothing to learn from yet."""
    x, backbone = context.exchange, outputs.network
    context.do("reading the reference items")
    shards = [shard for shard in shards if shard_table(outputs, shard) is not None]
    if not shards or (table := shard_table(outputs, shards[0])) is None:
        return {}
    listed = reference.items(shards[0])
    features, paths = table.rows[table.readable], [listed[row].path for row in table.readable]
    context.refresh_labels(shards)
    context.do("learning from the consensus")
    with read_labels(context, shards, skilled_only=True) as teaching:
        consensus = sum_up(teaching.labels, outputs, shard_table, features.shape[1])
        if not consensus.known.any() and not settings.export.exists():
            return {}
        learnt = learner.from_consensus_alone(features, consensus, x)

        def choose() -> tuple[dict[str, Head], dict[str, Any]]:
            key, before = keeper.heads_key(context, backbone), export.own_notes(settings.export, x)
            old = keeper.unpacked(before.get("heads", ""), key).get("triage")
            notes, taken = _renewal(context, teaching, before, by_class=old is not None and not x.single_label)
            if taken.any():
                head = Head(np.where(taken, learnt.weights, old.weights)) if old else learnt
                whole = {**notes, export.ECHO: True, "heads": keeper.packed({"kept": head, "triage": head}, key)}
                export.write(settings.export, backbone, head, x, context.top.threads, paths, features, whole)
            return {}, notes

        _, facts = keeper.replace_export(context, EarlierModels(context.settings, settings), teaching.labels, choose)
        facts.pop("versions", None)  # the file has them, and the record is saved every few seconds
        return {**facts, "reference_items": len(teaching.labels), "withdrawals": context.record.labels_withdrawals}


def _renewal(
    context: Context, teaching: Teaching, before: Mapping[str, Any], *, by_class: bool
) -> tuple[dict[str, Any], NDArray[np.bool_]]:
    """Given a model's notes, returns its next ones and the classes that it is to take from this round."""
    classes, marks, taught = context.exchange.classes, context.record.labels_withdrawals, before.get("taught", {})
    labelled = np.asarray(teaching.labels.labelled.any(axis=0))
    was_known = np.isin(classes, before.get("known_classes", []))
    orphaned = was_known & keeper.lost_teachers(classes, before.get("withdrawals", {}), marks)
    discredited = orphaned & ~teaching.outlast_withdrawals(taught)
    held = was_known & (teaching.are_weaker(taught) | ~labelled) & ~discredited
    taken = ~held if by_class else np.full(len(classes), discredited.any() or not held.any())
    known = list(compress(classes, np.where(taken, labelled, was_known)))
    notes = {
        "known_classes": known,
        "borrowed_classes": known,
        "unknown_classes": [name for name in classes if name not in known],
        "is_softmax": context.exchange.single_label,
        "is_unguarded": bool(taken.any()) and not teaching.is_measured,
        "held_back": {
            c: teaching.shortfall(taught, c) or "it has no labels now" for c in compress(classes, held & ~taken)
        },
        "withdrawals": marks,
        **teaching.notes(before, taken, labelled),
    }
    return notes, taken


class CommandNotes:
    """What taught the model of a student's own training command. It lies beside the model, with the labels."""

    def __init__(self, context: Context, teaching: Teaching) -> None:
        model = context.settings.model
        self._context, self._labels = context, teaching.labels
        self._folder = model.file.with_name(f"{model.file.stem}-labels")
        before = _read_notes(self._folder / "notes.json") if model.exists() else {}
        self._notes, taken = _renewal(context, teaching, before, by_class=False)
        self.may_train = bool(taken.all()) and len(teaching.labels) > 0
        context.record.lesson["held_back"] = self._notes["held_back"]
        if self._notes["held_back"]:  # it has outlasted these, so they call for no further round
            context.record.lesson["withdrawals"] = self._notes["withdrawals"]

    def save(self) -> None:
        """Is called once the command has succeeded."""
        kept = self._folder / f"labels-{self._labels.digest}.npz"
        self._labels.save(kept)
        disk.replace(self._folder / "notes.json", json.dumps(self._notes).encode())
        for file in set(self._folder.glob("labels-*.npz")) - {kept}:
            file.unlink()
        self._context.record.lesson = {name: fact for name, fact in self._notes.items() if name != "versions"}


def _read_notes(file: Path) -> dict[str, Any]:
    try:
        return dict(json.loads(file.read_bytes()))
    except (FileNotFoundError, ValueError, TypeError):
        return {}
