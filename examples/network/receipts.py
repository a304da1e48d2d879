"""Holds what the sites were told against what the cluster publishes."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import logitx


@dataclass(frozen=True)
class Tally:
    receipts: int
    lost: int
    """Receipts that a site holds and that their own version does not list."""
    doubled: int
    """Counts of an upload beyond the first: a second receipt for it, or a second voice of its site in a version."""


def tally(reader: logitx.Reader, held: Mapping[str, Sequence[logitx.Receipt]]) -> Tally:
    """`held` has every receipt that each site got. Each is looked for in a published version."""
    unseen: dict[int, set[tuple[int, str, int]]] = defaultdict(set)
    ids: dict[tuple[int, str, int], set[str]] = defaultdict(set)
    for site, receipts in held.items():
        for r in receipts:
            unseen[r.shard].add((r.version, site, r.revision))
            ids[r.shard, site, r.revision].add(r.id)
    total, lost, voices = sum(map(len, unseen.values())), 0, 0
    for shard, wanted in unseen.items():
        while wanted:  # a version lists many receipts, so few versions need be read
            newest = max(wanted)
            listed = _listed(reader, shard, newest[0])
            found = {(r.version, r.site, r.revision) for r in listed}
            lost += newest not in found
            wanted -= found | {newest}
            voices += sum(n - 1 for n in Counter(r.site for r in listed).values())
            for entry in listed:
                ids[shard, entry.site, entry.revision].add(entry.id)
    return Tally(total, lost, voices + sum(len(same) - 1 for same in ids.values()))


def _listed(reader: logitx.Reader, shard: int, number: int) -> Sequence[logitx.Listed]:
    try:
        return reader.version(shard, number).receipts
    except logitx.RefusedError as refused:
        if refused.reason != "no_version":
            raise
        return []
