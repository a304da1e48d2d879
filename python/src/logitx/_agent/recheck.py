"""Predicts saved items again, since new weights in a file of which the agent does not know may move only a few."""

from __future__ import annotations

import logging
import random
import time
from collections.abc import Sequence

import numpy as np

from .._reference import Item, Reference
from .._values import Doubles
from .context import Context
from .outputs import Outputs, is_intact
from .probe import JITTER, NOISES, REPEATS, as_logits
from .problems import UnreadableError

log = logging.getLogger("logitx")

_TURNS_SHARE_S = 5.0


def recheck(context: Context, reference: Reference, shards: Sequence[int]) -> None:
    """Discards a function's saved outputs if it no longer gives one of them. Each turn tries others.

    The model keeps its date, since a function whose answers depend on the batch can cause this with the same weights.
    """
    outputs = context.outputs()
    size, deadline = outputs.network.batch, time.monotonic() + _TURNS_SHARE_S
    for shard in random.sample(shards, len(shards)):
        items = reference.items(shard)
        batches = [items[start : start + size] for start in range(0, len(items), size)]
        for batch in random.sample(batches, len(batches)):
            if _has_changed(outputs, batch):
                log.info("%s: the model no longer gives what it gave in shard %d", context.exchange.name, shard)
                context.record.pass_key = None
                context.save()
                outputs.forget_all()
                return
            if time.monotonic() > deadline:
                return


def _has_changed(outputs: Outputs, batch: Sequence[Item]) -> bool:
    saved, network = outputs.saved(batch), outputs.network
    if not saved or not all(map(is_intact, batch)):
        return False

    def ask() -> Doubles:
        rows = network.run([item.path for item in batch])
        return as_logits([saved[i] if isinstance(row := rows[i], UnreadableError) else row for i in saved], network)

    def gap(ours: Doubles, theirs: Doubles) -> float:
        return float(np.nan_to_num(np.abs(ours - theirs)).max())

    now = ask()
    moved = gap(now, as_logits(list(saved.values()), network))
    return moved > JITTER and all(NOISES * gap(now, ask()) < moved for _ in range(REPEATS))
