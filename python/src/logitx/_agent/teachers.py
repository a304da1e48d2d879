"""Who teaches the classes of which the site has no case, and whether they are only away when such a class goes.

The site's own cases cannot judge such a class. What an absent site taught must stay in the triage model, and what a
withdrawn one taught must go. A site is not told who was withdrawn, but it can see an upload leave a list too early to
have expired.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .._errors import RefusedError, UnreachableError
from .._reader import OFFLINE_S
from .._version import Version
from .context import Context


def follow(
    context: Context, shards: Sequence[int], labelled: NDArray[np.bool_], has_cases: NDArray[np.bool_]
) -> tuple[dict[str, Any], NDArray[np.bool_]]:
    """Returns what to record of each class's teachers, and which classes have gone with a site that was withdrawn.

    `labelled` is shards x classes. For each class, one shard is followed, with the generation of each site's model.
    """
    versions: dict[int, Version | None] = {}

    def newest(shard: int) -> Version | None:
        if shard not in versions:
            try:
                versions[shard] = context.client.version(shard, timeout_s=OFFLINE_S) if context.online else None
            except (RefusedError, UnreachableError):
                versions[shard] = None
        return versions[shard]

    recorded = dict(context.record.lesson.get("teachers", {}))
    discredited = np.zeros(len(has_cases), bool)
    for column, name in enumerate(context.exchange.classes):
        taught_in = [shard for shard, row in zip(shards, labelled, strict=True) if row[column]]
        if has_cases[column]:
            recorded.pop(name, None)
        elif taught_in:
            version = newest(next((shard for shard in taught_in if shard in versions), taught_in[0]))
            if version and (sites := {r.site: r.generation for r in version.receipts if r.positives[column]}):
                recorded[name] = {"shard": int(version.shard), "sites": sites}
        elif name in recorded and (version := newest(recorded[name]["shard"])):
            listed, oldest = {receipt.site for receipt in version.receipts}, version.generation - context.bound
            sites = recorded.pop(name)["sites"]
            discredited[column] = any(site not in listed and generation >= oldest for site, generation in sites.items())
    return recorded, discredited
