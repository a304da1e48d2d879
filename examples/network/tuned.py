"""Liars that have read docs/consensus.md, see every other upload, and lie as much as the vote lets through.

The vote drops a voice whose distance from the median, summed over a block of items, is too large, and clamps the rest
to one logit. So the best lie spends that distance on a few items: it pushes those to the clamp, and repeats the median
on all the others. A real site would have to work the other uploads out from the published versions.
"""

from __future__ import annotations

from collections.abc import Collection, Sequence

import numpy as np

from .faults import Fault, Sight
from .task import Array
from .uploads import Upload, weighted_mean

_BLOCK = 100
_PUSH = 9 / 8
"""A step beyond the clamp, since the lie also moves the median that it is clamped to."""
_SEARCH_STEPS = 7
"""Halvings that find the number of items to push, to within one of a block."""
_MARGIN = 0.95
"""The share of the allowed distance that a liar uses. The rest is for rounding, and for uploads that come later."""


class Conspiracy:
    """The lie that some sites tell together on one shard, which must have a whole number of blocks."""

    def __init__(self, fault: Fault, liars: Collection[str], sight: Sight, uploads: Sequence[Upload]) -> None:
        self._own = {upload.receipt.site: upload for upload in uploads if upload.receipt.site in liars}
        self._sight = sight
        self._wanted = self._plan(fault, [upload for upload in uploads if upload.receipt.site not in liars])

    def logits(self, liar: str) -> Array:
        """What this site must upload for its calibrated values to be the lie. It is honest until it has a receipt."""
        own = self._own.get(liar)
        if own is None or self._wanted is None:
            return self._sight.logits
        return (self._wanted - own.offset) / own.scale

    def _plan(self, fault: Fault, honest: Sequence[Upload]) -> Array | None:
        assert fault.aim
        captured_pools = {own.receipt.pool for own in self._own.values()} - {0}
        lying_voices = len(captured_pools) + sum(own.receipt.pool == 0 for own in self._own.values())
        voices = _voices([upload for upload in honest if upload.receipt.pool not in captured_pools])
        if not lying_voices or not all(len(of_class) for of_class in voices) or not voices:
            return None
        median = np.stack([np.median(of_class, axis=0) for of_class in voices], axis=1)
        aim = fault.aim(self._sight, median)
        honest_values = self._sight.logits
        if fault.quiet:
            own = next(iter(self._own.values()))
            honest_values = honest_values * own.scale + own.offset
        columns = [
            _push(of_class, lying_voices, aim[:, c], honest_values[:, c] if fault.quiet else None)
            for c, of_class in enumerate(voices)
        ]
        return np.stack(columns, axis=1)


def _voices(uploads: Sequence[Upload]) -> list[Array]:
    """For each class, the calibrated logits of the voices that would vote: voices x items."""
    if not uploads:
        return []
    members = [[upload] for upload in uploads if upload.receipt.pool == 0]
    values = [upload.calibrated for (upload,) in members]
    for pool in {upload.receipt.pool for upload in uploads} - {0}:
        members.append([upload for upload in uploads if upload.receipt.pool == pool])
        mean = weighted_mean(members[-1]).clip(1e-6, 1 - 1e-6)
        values.append(np.log(mean / (1 - mean)))
    skilled = np.array(
        [sum(np.multiply(u.receipt.positives, u.receipt.quality_weight) for u in voice) > 0 for voice in members]
    )
    stacked = np.stack(values)
    return [stacked[skilled[:, c] | ~skilled[:, c].any(), :, c] for c in range(stacked.shape[2])]


def _push(others: Array, lying_voices: int, aim: Array, honest: Array | None) -> Array:
    """One class of the lie. If `honest` is given, the lie is no further from the median than those values are."""
    others = others.reshape(len(others), -1, _BLOCK)
    aim = aim.reshape(-1, _BLOCK)
    median = np.median(others, axis=0)
    keenness = (-np.abs(aim)).argsort(axis=1).argsort(axis=1) / _BLOCK

    def lie(share: Array) -> Array:
        return np.asarray(median + _PUSH * np.sign(aim) * (keenness < share[:, None]), np.float32)

    def distances(own: Array) -> Array:
        """Of each voice from the median of them all, in each block. The liars come last."""
        voices = np.concatenate([others, np.broadcast_to(own, (lying_voices, *own.shape))])
        return np.asarray(np.abs(voices - np.median(voices, axis=0)).sum(axis=2))

    usual = np.inf if honest is None else distances(honest.reshape(-1, _BLOCK))[-1]
    share = np.zeros(len(aim), np.float32)
    for step in range(1, _SEARCH_STEPS + 1):
        bolder = share + np.float32(0.5**step)
        distance = distances(lie(bolder))
        allowed = _MARGIN * 1.5 * np.sort(distance, axis=0)[len(distance) // 2]
        share = np.where(distance[-1] <= np.minimum(allowed, usual), bolder, share)
    return lie(share).ravel()
