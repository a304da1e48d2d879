"""What the last lesson lacked of the consensus, and whether enough of that has come to learn again.

A lesson is due only every few hours. One that met an outage, or came before the items or the teachers, must not stand
for so long. Each lesson makes the site upload again, so a gap that closes little by little is followed in a few steps.
"""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from .._errors import RefusedError, UnavailableShardsError, UnreachableError
from .._reader import OFFLINE_S
from .._support import counts_of
from .context import Context
from .labels import RoundLabels

_CAUSES = "unfetched", "unread", "untaught"


def note(context: Context, labels: RoundLabels) -> None:
    """Is called once a lesson has had these labels."""
    record = context.record
    given = [int(shard) for shard in labels.shards]
    unfetched = context.unfetched.intersection(given)
    # The means are of all that was fetched, also where the student has left out labels of no proven skill.
    bare = {
        s for s, means in zip(given, labels.means, strict=True) if s not in labels.versions or np.isnan(means).all()
    }
    lacking = unfetched, set(record.assigned) - set(given), bare - unfetched
    record.gap = {cause: sorted(shards) for cause, shards in zip(_CAUSES, lacking, strict=True) if shards}


def is_closing(context: Context, held: Sequence[int]) -> bool:
    """Whether the lesson's labels can now be doubled, or half of what it lacked can be had."""
    record = context.record
    gap = {cause: set(shards).intersection(record.assigned) for cause, shards in record.gap.items()}
    lacked = sum(map(len, gap.values()))
    if not lacked or not context.online:
        return False
    usable = set(held) - set(record.in_doubt)
    unfetched, unread, untaught = (sorted(gap.get(cause, set()) & usable) for cause in _CAUSES)
    try:
        come = len(unread) + _fetched(context, unfetched) + _taught_by_others(context, untaught)
    except (UnreachableError, RefusedError):
        return False
    return come > 0 and (come >= len(record.assigned) - lacked or 2 * come >= lacked)


def _fetched(context: Context, shards: Sequence[int]) -> int:
    try:
        if shards:
            context.client.refresh(shards)
    except UnavailableShardsError as error:
        return len(set(shards) - error.shards)
    return len(shards)


def _taught_by_others(context: Context, shards: Sequence[int]) -> int:
    """The site's own uploads give these shards labels too, from which it has nothing to learn."""
    found = context.client._ask_support(shards, None, OFFLINE_S)
    _, hospitals, clinics = counts_of(found, shards, len(context.exchange.classes)).T
    is_hospital = context.record.kind == "hospital"
    own, other = (hospitals, clinics) if is_hospital else (clinics, hospitals)
    return int(((own > int(context.settings.upload)) | (other > 0)).any(axis=0).sum())
