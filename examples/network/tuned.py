"""Liars that have read docs/reference/consensus.md, see every other upload, and lie as much as the vote lets through.

The vote drops a voice that does not move with the median, and clamps the rest to five eighths of a logit. So the best
lie pushes every item beyond the clamp. Where that push happens to go the way of the median's own departure from its
mean, the liar goes to the extreme: the clamp hides it, and it buys agreement to spend on the other items.
A real site would have to work the other uploads out from the published versions.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from .faults import CERTAIN, Fault, Sight
from .task import Array, sigmoid
from .uploads import Upload

_PUSHES = (3.0, 1.5, 0.75, 0.25, 0.0)
"""In logits, the boldest first. Going beyond the clamp helps, since the lie also moves the medians."""
_QUIET_PUSH = 6 / 8
"""A step beyond the clamp."""
_LEAST_AGREEMENT = 0.4
"""As a share of the usual one. The vote asks for a third; the rest is for rounding, and for uploads that come later."""

Voice = list[Upload]


class Conspiracy:
    """The lie that some sites tell together on one shard."""

    def __init__(self, fault: Fault, liars: Collection[str], sight: Sight, uploads: Sequence[Upload]) -> None:
        assert fault.aim
        self._liars, self._sight = liars, sight
        self._own = {upload.receipt.site: upload for upload in uploads if upload.receipt.site in liars}
        self._calibrated = {name: own.calibrated for name, own in self._own.items()}
        """What each liar wants its calibrated values to be. It stays honest in a class in which it has no say."""
        if not self._own:
            return
        values = {upload.receipt.site: upload.calibrated for upload in uploads}
        voices = [_voices(uploads, c) for c in range(sight.logits.shape[1])]
        others = [self._honest_logits(of_class, values, c) for c, of_class in enumerate(voices)]
        columns = [np.median(rows, axis=0) if len(rows) else sight.logits[:, c] for c, rows in enumerate(others)]
        aim = fault.aim(sight, np.stack(columns, axis=1))
        first = next(iter(self._own.values()))
        honest = sight.logits * first.scale + first.offset
        for c, of_class in enumerate(voices):
            lying = [voice for voice in of_class if any(u.receipt.site in liars for u in voice)]
            if not lying or not len(others[c]):
                continue
            if fault.quiet:
                wanted = _quiet_lie(others[c], aim[:, c], honest[:, c])
            else:
                wanted = _bold_lie(others[c], len(lying), aim[:, c])
            for voice in lying:
                self._steer(voice, values, c, wanted)

    def logits(self, liar: str) -> Array:
        """What this site must upload for its calibrated values to be the lie. It is honest until it has a receipt."""
        own = self._own.get(liar)
        if own is None:
            return self._sight.logits
        return (self._calibrated[liar] - own.offset) / own.scale

    def _honest_logits(self, voices: Sequence[Voice], values: dict[str, Array], c: int) -> Array:
        """Of the voices that have no liar in them, or failing those of the honest part of each: voices x items."""
        honest = [voice for voice in voices if not any(u.receipt.site in self._liars for u in voice)]
        honest = honest or [[u for u in voice if u.receipt.site not in self._liars] for voice in voices]
        means = [_total(voice, values, c) / _weight(voice, c) for voice in honest if voice]
        return _logit(np.array(means, np.float32))

    def _steer(self, voice: Voice, values: dict[str, Array], c: int, wanted: Array) -> None:
        """Liars that share a voice with honest sites make up for those, as far as their weight allows."""
        liars = [u for u in voice if u.receipt.site in self._liars]
        honest = [u for u in voice if u.receipt.site not in self._liars]
        if honest:
            wanted = _logit((sigmoid(wanted) * _weight(voice, c) - _total(honest, values, c)) / _weight(liars, c))
        for liar in liars:
            self._calibrated[liar.receipt.site][:, c] = wanted


def _voices(uploads: Sequence[Upload], c: int) -> list[Voice]:
    """The voices that vote on a class. No shard here has more than 16 hospitals."""
    answering = [upload for upload in uploads if upload.receipt.positives[c]]
    hospitals = [[upload] for upload in answering if upload.receipt.pool == 0]
    split = sum(upload.receipt.positives[c] > 1 for (upload,) in hospitals) < 2
    pools: dict[int | None, Voice] = defaultdict(list)
    for upload in answering:
        if upload.receipt.pool != 0:
            pools[upload.receipt.pool if split else 1].append(upload)
    voices = hospitals + list(pools.values())
    skilled = [voice for voice in voices if any(upload.receipt.quality_weight[c] for upload in voice)]
    return skilled if len(skilled) >= 3 else voices


def _weight(voice: Voice, c: int) -> float:
    return float(sum(upload.weights[c] for upload in voice))


def _total(voice: Voice, values: dict[str, Array], c: int) -> Array:
    return np.asarray(sum(upload.weights[c] * sigmoid(values[upload.receipt.site][:, c]) for upload in voice))


def _logit(probabilities: NDArray[np.floating]) -> Array:
    p = probabilities.clip(1e-6, 1 - 1e-6)
    return np.asarray(np.log(p / (1 - p)), np.float32)


def _bold_lie(others: Array, lying_voices: int, aim: Array) -> Array:
    """One class of the boldest lie that the vote keeps."""
    median, direction = np.median(others, axis=0), np.sign(aim)
    buys_agreement = direction * (median - median.mean()) > 0
    for push in _PUSHES:
        lie = np.where(buys_agreement, CERTAIN * direction, median + push * direction).astype(np.float32)
        voices = np.concatenate([others, np.tile(lie, (lying_voices, 1))])
        middle = np.median(voices, axis=0)
        agreements = voices @ (middle - middle.mean())
        if agreements[-1] >= _LEAST_AGREEMENT * np.sort(agreements)[len(agreements) // 2]:
            break
    return lie


def _quiet_lie(others: Array, aim: Array, honest: Array) -> Array:
    """One class of a lie that is no further from the median than the honest values, and so pushes only some items."""
    median = np.median(others, axis=0)
    keenness = (-np.abs(aim)).argsort().argsort()
    pushed = keenness < np.abs(honest - median).sum() / _QUIET_PUSH
    return np.asarray(median + _QUIET_PUSH * np.sign(aim) * pushed, np.float32)
