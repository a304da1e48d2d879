"""Revision numbers that survive a box being re-imaged or restored from an old image.

A revision is a count followed by a six-digit tag, drawn once for each model: 12,480,913 is the site's twelfth.
It is provisional until the cluster, which remembers every life of the box, has numbered the model.
"""

import secrets

_TAGS = 1_000_000
AT_ONCE = 128
"""The most models that one request may ask about."""


def after(revision: int) -> int:
    """A revision with the next count."""
    return (revision // _TAGS + 1) * _TAGS + secrets.randbelow(_TAGS)


def model_id(run: int, provisional: int) -> int:
    """What the cluster knows a model by. Two lives of a box can draw one tag, but hardly in the same run."""
    return (run + provisional) % 2**53
