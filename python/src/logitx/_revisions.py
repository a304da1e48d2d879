"""Revision numbers that survive a box being re-imaged or restored from an old image.

A revision is a count followed by a six-digit tag, drawn once for each model: 12,480,913 is the site's twelfth.
The count is provisional until the cluster has been asked, and is never changed once anything was sent under it.
The tag lets a restored spool recognise a model that it sent in the life that it has forgotten.
"""

import secrets
from collections.abc import Collection, Sequence

_TAGS = 1_000_000
_SEARCHED = 100_000
"""A model that this many later ones have followed is taken to be stale, so that it cannot count again.

At the default bound that takes three models a second. Each costs one small request, once after a re-image or restore.
"""


def after(revision: int, like: int | None = None) -> int:
    """The revision with the next count, and the tag of `like` or a new one."""
    tag = secrets.randbelow(_TAGS) if like is None else like % _TAGS
    return (revision // _TAGS + 1) * _TAGS + tag


def candidates(provisional: int, highest: int) -> list[int]:
    """The revisions under which a forgotten life may have sent a model, if the site's highest is now `highest`."""
    possible = range(provisional, highest + 1, _TAGS)
    return [*possible[:1], *possible[1:][-_SEARCHED:]]


def fix(provisional: Sequence[int], highest: int, used: Collection[int]) -> list[int]:
    """The final revisions of models, oldest first. `used` are the candidates that turned out to have receipts."""
    found = [next((c for c in candidates(p, highest) if c in used), None) for p in provisional]
    last_found = max((i for i, revision in enumerate(found) if revision), default=-1)
    fixed = []
    for i, revision in enumerate(provisional):
        if i <= last_found:
            # It is no newer than a model that was sent, so it must not overtake what came after that one.
            revision = found[i] or revision
        elif revision <= highest:
            revision = after(highest, like=revision)
        highest = max(highest, revision)
        fixed.append(revision)
    return fixed
