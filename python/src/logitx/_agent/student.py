"""Learning from the consensus alone, as the central student does, and a site that has no cases.

Such a model only repeats the consensus. Uploaded, it would pass for a further opinion, and keep alive what a withdrawn
site taught. So nothing here gives a model to upload, and the exported file says what it is.

It has no case to judge by. So the validation set chooses between the old model and the new one: see `contest`. Failing
that, the best model is the one that the strongest labels taught: see `strength`.
"""

from __future__ import annotations

import json
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from functools import partial
from itertools import compress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .. import _disk as disk
from .._made_for import MadeFor
from .._values import Floats
from .._version import parse_version
from . import export, gap, keeper, learner
from .contest import EXPORTED, LEARNER, Contest, Terms
from .context import Context
from .earlier import EarlierModels, Entry
from .head import Consensus, Head
from .holds import Holds
from .labels import RoundLabels, file_of_labels
from .likeness import Sample
from .models import digest_files, fingerprint
from .outputs import Outputs, Table, is_intact
from .problems import UnreadableError
from .settings import LearnerSettings
from .strength import NO_LABELS, Teaching, withdrawn_from
from .supply import Supply
from .trained import TRAINED, read_notes

ShardTable = Callable[[Outputs, int], Table | None]
"""Gives a network's outputs for a shard, or None after it has reported why it cannot."""

_SHARDS_AT_ONCE = 64
_FACTS_OF_A_HOLD = (
    "measured_since",
    "inherited_marks",
    "borne_out",
    "doubtful_classes",
    "contradicted_classes",
)


@contextmanager
def read_labels(context: Context, shards: Sequence[int], *, skilled_only: bool) -> Iterator[Teaching]:
    """Copies them from the cache, so that they stay the very ones whose versions are noted.

    With `skilled_only`, a class that has a skilled voice in some shards is left out of the others.
    """
    x, record = context.exchange, context.record
    counts = record.labels_counts or context.described
    with closing(RoundLabels(x, shards, context.settings.state, MadeFor.of(context.client._credentials))) as labels:
        for start in range(0, len(shards), _SHARDS_AT_ONCE):
            some = shards[start : start + _SHARDS_AT_ONCE]
            cached = context.client._cached(some)
            for index, shard in enumerate(some, start):
                # Labels that the last refresh left out may be of any age, and have a withdrawn site in them.
                if shard in cached and (str(shard) in record.labels_behind or not record.labels_behind):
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
            is_calibrated=bool(context.described["validation_items"]),
            muted=counts.get("audit_mutes", ()),
            withdrawn=withdrawn_from(counts, record.labels_withdrawals, x.classes),
            shards_wanted=context.shards_wanted,
            kept=context.settings.labels_folder,
            borne_out=record.lesson.get("borne_out"),
        )
        gap.note(context, labels)


def sum_up(teaching: Teaching, outputs: Outputs, shard_table: ShardTable, width: int) -> Consensus:
    labels = teaching.labels
    consensus = Consensus(labels.labelled, width, single_label=labels.exchange.single_label)
    for index, probabilities in labels:
        if (table := shard_table(outputs, labels.shards[index])) is not None:
            readable = table.readable
            consensus.add(index, table.rows[readable], probabilities[readable])
            teaching.sample = teaching.sample or Sample(labels.shards[index], readable, table.rows[readable])
    return consensus


def learn_if_due(
    context: Context,
    settings: LearnerSettings,
    supply: Supply,
    shard_table: ShardTable,
    *,
    renew: bool,
) -> None:
    record, outputs = context.record, context.outputs()

    def inputs() -> str:
        stamp = settings.export.exists() and keeper.export_stamp(settings.export)
        models = EarlierModels(context.settings, settings)
        return fingerprint(outputs.key, context.exchange.classes, stamp, models.is_held(), models.is_sound())

    is_due = context.online and (renew or context.is_due() or keeper.has_orphaned_class(context))
    if not is_due and record.lesson.get("inputs") == inputs() and not gap.is_closing(context, supply.held):
        return
    began = time.time()
    if facts := learn(context, settings, outputs, supply, shard_table):
        record.trained_at = began
        record.training_s = time.time() - began
        record.lesson = {**facts, "inputs": inputs(), "export": keeper.export_stamp(settings.export)}
    elif settings.export.exists():
        record.lesson.pop("inputs", None)  # the rest stands in for the file's notes, should that be damaged
    else:
        record.lesson = {}
    context.save()


def learn(
    context: Context,
    settings: LearnerSettings,
    outputs: Outputs,
    supply: Supply,
    shard_table: ShardTable,
) -> dict[str, Any]:
    """Exports the model, and returns what to record of it. That is empty if there is nothing to learn from yet."""
    x, backbone = context.exchange, outputs.network
    context.do("reading the reference items")
    shards = [shard for shard in supply.held if shard_table(outputs, shard) is not None]
    for shard in shards:
        # The model is tried on these very files, so their saved features must not hide damage to them.
        listed = supply.items(shard)
        outputs.forget([item for item in listed if not is_intact(item)])
        if table := shard_table(outputs, shard):
            break
    else:
        return {}
    features = table.rows[table.readable]
    if listed:
        paths, of_paths = [listed[row].path for row in table.readable], features
    else:
        paths = supply.examples(shard)
        of_paths = np.array(list(map(_readable, backbone.run(paths))))
    context.refresh_labels(shards)
    context.do("learning from the consensus")
    with read_labels(context, shards, skilled_only=True) as teaching:
        consensus = sum_up(teaching, outputs, shard_table, features.shape[1])
        if not consensus.known.any() and not settings.export.exists():
            return {}
        choose = partial(choose_head, context, teaching, learner.from_consensus_alone(features, consensus, x))
        heads, facts = keeper.replace_export(
            context, settings, backbone, teaching.labels, paths, of_paths, choose, typical=features
        )
        packed = learner.pack_heads(keeper.heads_key(context, backbone), heads)
        disk.replace(context.settings.state / "heads.npz", packed)
        facts.pop("versions", None)  # the file has them, and the record is saved every few seconds
        return {**facts, "reference_items": len(teaching.labels)}


def _readable(row: Floats | UnreadableError) -> Floats:
    if isinstance(row, UnreadableError):
        raise row
    return row


def choose_head(
    context: Context, teaching: Teaching, head: Head, old: keeper.Exported, contest: Contest
) -> keeper.Choice:
    before = {} if old.logits is None else {**context.record.lesson, **old.notes}
    by_class = bool(old.heads) and not context.exchange.single_label
    renewal = _Renewal(context, teaching, before, old.heads.get("triage"), head, contest, by_class=by_class)
    learnt = dict.fromkeys(("kept", "triage"), head)
    heads = learnt if renewal.taken.all() else keeper.with_classes(old.heads, learnt, renewal.taken)
    notes = {**renewal.notes, export.ECHO: True} if renewal.taken.any() or old.has_failed else None
    return keeper.Choice(heads, notes, renewal.notes | renewal.facts)


class _Renewal:
    """Given a model's notes, has its next `notes` and the classes that are `taken` from this round."""

    def __init__(
        self,
        context: Context,
        teaching: Teaching,
        before: Mapping[str, Any],
        head: Head | None = None,
        learnt: Head | None = None,
        contest: Contest | None = None,
        *,
        by_class: bool,
        never_held: Sequence[str] = (),
    ) -> None:
        classes = context.exchange.classes
        labelled = np.asarray(teaching.labels.labelled.any(axis=0))
        was_known = np.isin(classes, before.get("known_classes", []))
        was_borrowed, from_cases = keeper.are_borrowed(before, classes), keeper.from_cases(before, classes)
        holds = Holds(context, teaching, before, was_borrowed | was_known & ~from_cases, head, learnt)
        discredited = holds.discredited
        # With the cases gone, nothing can show that the consensus alone teaches a class as well as they did.
        held = was_known & (holds.held | ~labelled | from_cases) & ~discredited & ~np.isin(classes, never_held)
        taken = ~held if by_class else np.full(len(classes), discredited.any() or not held.any())
        is_named = np.zeros(len(classes), bool)
        if contest and head and learnt:
            allowed = {
                LEARNER: taken | ~was_known | labelled & ~from_cases,
                EXPORTED: ~taken | ~discredited & ~holds.tainted & (was_known | ~labelled),
            }
            terms = Terms(has_cases=np.zeros(len(classes), bool), is_held=~taken)
            winners, is_named = contest.decide({LEARNER: learnt, EXPORTED: head}, allowed, taken, terms)
            taken = winners == LEARNER
        known = list(compress(classes, np.where(taken, labelled, was_known)))
        weaker = compress(classes, held & ~taken & ~from_cases)
        self.taken: NDArray[np.bool_] = taken
        self.discredited = list(compress(classes, discredited))
        self.facts = holds.facts(taken, taken) | {
            "dropped_classes": self.discredited,
            "new_winners": list(compress(classes, is_named & taken)),
            "old_winners": list(compress(classes, is_named & ~taken)),
        }
        self.notes: dict[str, Any] = {
            "known_classes": known,
            "borrowed_classes": list(compress(classes, np.where(taken, labelled, was_borrowed))),
            "case_classes": list(compress(classes, from_cases & ~taken)),
            "unknown_classes": [name for name in classes if name not in known],
            "is_softmax": context.exchange.single_label,
            "held_back": {name: holds.reasons[name] or NO_LABELS for name in weaker},
            "withdrawals": holds.marks,
            **teaching.notes(before, taken, labelled, is_named),
        }


class CommandNotes:
    """What taught the model of a training command. It lies with the labels.

    A reader's command waits while a class is held. A site's must go on, or sites that held for each other would all go
    stale and never return. So for a held class it is given the labels that taught it again, as long as there are any.
    """

    def __init__(self, context: Context, teaching: Teaching, edition: str) -> None:
        """`edition` names the model as it is before the training."""
        settings = context.settings
        self._context, self._labels = context, teaching.labels
        before = read_notes(settings.notes_file) if settings.model.exists() else {}
        if before is None:
            before = context.record.lesson
        by_class = not settings.command_may_wait and not context.exchange.single_label
        never_held = [] if settings.command_may_wait else teaching.unrepeatable(before.get("taught", {}))
        if context.exchange.single_label and not settings.command_may_wait:  # these must not hold the model's own back
            never_held += [name for name in context.exchange.classes if name not in settings.model.classes]
        self._renewal = _Renewal(context, teaching, before, by_class=by_class, never_held=never_held)
        self._edition = edition
        # A command that changes nothing has not made the model, unless it has accepted an earlier training's work.
        self._made = None if context.record.training_from is not None else before.get(TRAINED)
        still = before.get("discredited_classes", []) if before.get("discredited_edition") == edition else []
        self._discredited = list(dict.fromkeys([*still, *self._renewal.discredited]))
        self._notes = self._renewal.notes
        is_waiting = settings.command_may_wait and not self._renewal.taken.all()
        # Any but the student may have cases of its own, to train on while there are no labels.
        self.may_train = not is_waiting and (len(teaching.labels) > 0 or not settings.is_student)
        context.record.lesson |= {
            "held_back": self._notes["held_back"],
            "discredited_classes": self._discredited,
            **{name: self._renewal.facts[name] for name in _FACTS_OF_A_HOLD},
        }
        if self._notes["held_back"] and is_waiting:  # it has outlasted these, so they call for no further round
            context.record.lesson["withdrawals"] = self._notes["withdrawals"]

    def labels(self) -> AbstractContextManager[RoundLabels]:
        """Those that the command is to be given."""
        folder, taught = self._context.settings.labels_folder, self._notes["taught"]
        held = {
            name: file_of_labels(folder, taught[name]["labels"]) for name in taught.keys() & self._notes["held_back"]
        }
        if held and self._context.exchange.single_label:  # each row must be of one round
            held = dict.fromkeys(self._context.exchange.classes, min(held.values()))
        return closing(self._labels.with_saved(held)) if held else nullcontext(self._labels)

    @property
    def holds_whole_model(self) -> bool:
        """Whether a hold leaves the command with no new labels for any of its model's classes."""
        own = [name for name in self._context.settings.model.classes if name in self._notes["taught"]]
        return bool(own) and not self._renewal.taken[np.isin(self._context.exchange.classes, own)].any()

    def save(self, earlier: Sequence[Entry], edition: str) -> None:
        """Is called once the command has succeeded, and has left the model of this edition."""
        context, settings = self._context, self._context.settings
        if is_unmended := bool(self._discredited) and edition == self._edition:
            self._notes |= {"discredited_classes": self._discredited, "discredited_edition": edition}
        is_same = edition == self._edition and self._made is not None
        self._notes[TRAINED] = self._made if is_same else digest_files(settings.model)
        folder, digests = settings.labels_folder, {self._labels.digest, *self._notes["versions"]}
        digests.update(digest for entry in earlier for digest in entry.labels)  # a rollback needs these again
        self._labels.save(file_of_labels(folder, self._labels.digest))
        disk.replace(settings.notes_file, json.dumps(self._notes).encode())
        for file in set(folder.glob("labels-*.npz")) - {file_of_labels(folder, digest) for digest in digests}:
            file.unlink()
        context.record.lesson = {name: fact for name, fact in self._notes.items() if name != "versions"}
        context.record.lesson |= self._renewal.facts
        if self._renewal.discredited and not is_unmended:
            keeper.warn_of_withdrawal(context, settings.model.file, context.record.lesson)
            context.warn(
                "If the training command goes on from its last model, some of what that site taught may remain. "
                "`logitx-site rollback --list` has the earlier models."
            )
