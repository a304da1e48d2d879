"""Knows a site's Python function by what it gives for a few reference items.

A function may load its weights from anywhere, and its file may name another model's too. So its files show neither
that it has changed nor that it has not. journal/knowing-a-function.md has the options.
"""

from __future__ import annotations

from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from dataclasses import astuple, dataclass, field
from itertools import islice, tee
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from .._reference import File, Item
from .._values import Doubles
from .models import Network, fingerprint
from .outputs import is_intact
from .problems import ProblemError, UnreadableError

JITTER = 1 / 16
"""In logits. It is half an upload's step, and about what two runs on a GPU may differ by."""
_ROUNDING = 1e-4
"""A function whose files have changed is the same model only if it differs by no more than this."""
_MOST_LOGIT = 30.0
REPEATS = 24
"""A function that flips a batch at random often gives the same a few times in a row."""
_REPEATS_IF_NOISY = 120
_MOST_CHECKPOINTS = 5
"""Up to so many changes during the repeats, none of which comes back, are taken for new weights and not for noise."""
NOISES = 3.0
"""A function that draws random numbers has changed only if it differs by so many times as much as from itself."""
_EDITIONS_KEPT = 30
_FEWEST_SHUFFLED = 8
"""With fewer distinct rows, a function that draws its answers from a few can give the same ones by chance."""
_SAME_VALUE = 0.005
_ANOTHER_ITEMS_VALUE = 0.5


@dataclass
class Probe:
    """It is kept in the record, and is empty until there have been items to try."""

    items: list[list[Sequence[str]]] = field(default_factory=list)
    logits: str = ""
    """What the function gave for them, in hexadecimal."""
    key: str = ""
    files_digest: str = ""
    weights_digest: str = ""
    """Those of the network that gave it."""
    edition: str = ""
    """The name under which the model is dated."""
    noise: float = 0.0
    """The most that it has seemed to differ from itself. That may have been a trainer's work, so it excuses no gap."""
    jitter: float = 0.0
    """The most, up to `JITTER`, that two processes with the same files have differed by."""
    gives_probabilities: bool | None = None
    """What the settings said when `logits` was noted."""
    by_files: dict[str, str] = field(default_factory=dict)
    summaries: dict[str, str] = field(default_factory=dict)
    """The edition of each digest, and the summary of each edition. Weights that are put back are known by these."""

    def __post_init__(self) -> None:
        self._shown_noise = 0.0
        """The noise that the function has shown since it was loaded."""
        self._glance: Doubles = np.zeros(0)

    def edition_of(self, files_digest: str) -> str:
        return self.by_files.get(files_digest, files_digest)

    def renew(
        self,
        network: Network,
        root: Path,
        offered: Sequence[Item],
        dated: Container[str],
        digest_weights: Callable[[], str] = str,
        *,
        is_training: bool = False,
    ) -> bool:
        """Tries a newly loaded function, on the `offered` items if the last ones are gone. Returns whether it could.

        With `is_training`, a training has begun and has not been seen to succeed.
        """
        digest, gives_probabilities = network.files_digest, bool(network.settings.gives_probabilities)
        if self.gives_probabilities not in (None, gives_probabilities):
            convert = _logits if gives_probabilities else _probabilities
            self.logits = convert(np.frombuffer(bytes.fromhex(self.logits))).tobytes().hex()
        self.gives_probabilities = gives_probabilities
        now, edition = self._ask(network, root), self.edition_of(digest)
        if now is None:
            other = Probe([list(map(astuple, item.files)) for item in offered if is_intact(item)])
            if (now := other._ask(network, root)) is None:
                return False
            self.items = other.items
            if is_training:  # the files may have been dated before there were any weights
                edition = fingerprint(now.tobytes())
        else:
            noisy, more_noisy = tee(self._noisy_answers(now, network, root))
            if network.key == self.key:
                if self._is_alike(now, noisy, JITTER):
                    self.jitter = max(self.jitter, min(JITTER, float(self._gaps(now).max())))
                    return True
                edition = self._name_of(now, more_noisy)
            elif digest == self.files_digest:  # only the settings have changed
                edition = edition if self._has_same_columns(now, noisy) else self._name_of(now, more_noisy)
            elif edition not in dated:
                edition = self.edition if self._is_alike(now, noisy, self._rounding) else self._name_of(now, more_noisy)
                if NOISES * self._shown_noise > JITTER and digest_weights() != self.weights_digest:
                    edition = digest  # so much noise can hide a real training
            elif edition in self.summaries and (alike := self._that_gave(now, noisy)) and edition not in alike:
                edition = alike[0]  # these files have loaded several weights
        self.logits = now.tobytes().hex()
        self.key = network.key
        self.files_digest = digest
        self.weights_digest = digest_weights()
        self.noise = self.noise if edition == self.edition else 0.0
        self.edition = edition
        self.by_files = _latest({**self.by_files, digest: edition})
        self.summaries = _latest({**self.summaries, edition: self._summary(now).tobytes().hex()})
        return True

    @property
    def _rounding(self) -> float:
        return min(JITTER, max(_ROUNDING, NOISES * self.jitter))

    def _name_of(self, now: Doubles, noisy: Iterable[Doubles]) -> str:
        """That of an earlier edition which gave the same, or else a new one."""
        return next(iter(self._that_gave(now, noisy)), fingerprint(now.tobytes()))

    def _that_gave(self, now: Doubles, noisy: Iterable[Doubles]) -> list[str]:
        """A summary may be from before the settings said that the function gives probabilities, or logits."""
        found, answers = [], [now, *noisy]
        other_scale = _probabilities if self.gives_probabilities else _logits
        for scale, rounding in ((np.asarray, self._rounding), (other_scale, _ROUNDING)):
            own, *others = (self._summary(scale(answer)) for answer in answers)
            noise = max((_gaps(own, other).mean() for other in others), default=0)
            for edition, summary in self.summaries.items():
                gaps = _gaps(np.frombuffer(bytes.fromhex(summary)), own)
                if gaps.max() <= rounding or gaps.mean() < NOISES * noise:
                    found.append(edition)
        return found

    def _summary(self, logits: Doubles) -> Doubles:
        table = logits.reshape(len(self.items), -1)
        table = np.where(np.isnan(table).all(axis=1, keepdims=True), np.nan, np.nan_to_num(table))
        return np.concatenate([table.mean(axis=0), table.mean(axis=1)])

    def _has_same_columns(self, now: Doubles, noisy: Iterable[Doubles]) -> bool:
        """The settings may put a model's outputs in another order, or use more or fewer of them."""
        both = (logits.reshape(len(self.items), -1).T for logits in (now, np.frombuffer(bytes.fromhex(self.logits))))
        fewer, more = sorted(both, key=len)
        tolerance = max([JITTER, *(NOISES * float(_gaps(now, other).mean()) for other in noisy)])
        return all(any(_gaps(ours, theirs).mean() <= tolerance for theirs in more) for ours in fewer)

    def still_holds(self, network: Network, root: Path) -> bool:
        """A function may read its weights at every call."""
        now = self._ask(network, root)
        return now is not None and self._is_alike(now, self._noisy_answers(now, network, root), JITTER)

    def still_seems_to_hold(self, network: Network, root: Path) -> bool:
        """Is cheap enough for every batch. It tries two items, and the others only if those have moved."""
        items = list(islice(filter(is_intact, self._items(root)), 2))  # some functions cannot take one alone
        last, self._glance = self._glance, _predict(network, items)
        return _gaps(last, self._glance).max() <= max(JITTER, NOISES * self._shown_noise) or self.still_holds(
            network, root
        )

    def has_items(self, root: Path) -> bool:
        return 2 * sum(map(is_intact, self._items(root))) > len(self.items)

    def _items(self, root: Path) -> list[Item]:
        return [Item(root, tuple(File(*file) for file in files)) for files in self.items]

    def _ask(self, network: Network, root: Path) -> Doubles | None:
        """It is flat, and NaN for an item that is damaged or that the function fails on. It is None if of no use."""
        items = [item if is_intact(item) else None for item in self._items(root)]
        if 2 * items.count(None) >= len(items):
            return None
        given = _predict(network, items)
        if None in items and not self.noise:  # the answers may depend on the batch
            fewer = [None if item is next(filter(None, items)) else item for item in items]
            if _gaps(given, _predict(network, fewer)).max() > JITTER / NOISES:
                return None
        return None if np.isnan(given).all() else given

    def _gaps(self, now: Doubles) -> Doubles:
        return _gaps(np.frombuffer(bytes.fromhex(self.logits)), now)

    def _is_alike(self, now: Doubles, noisy: Iterable[Doubles], tolerance: float) -> bool:
        gaps = self._gaps(now)
        if gaps.max() <= tolerance or gaps.mean() < NOISES * self._shown_noise:
            return True
        return any(gaps.mean() < NOISES * self._shown_noise for _ in noisy)

    def _noisy_answers(self, now: Doubles, network: Network, root: Path) -> Iterator[Doubles]:
        """Asks again and again, and gives the other answers once they cannot be those of a few checkpoints."""
        answers, given = [now], 1
        for _ in range(_REPEATS_IF_NOISY if self.noise else REPEATS):
            if (again := self._ask(network, root)) is None or _gaps(answers[-1], again).max() <= _ROUNDING:
                continue
            refuse_shuffled(network, *(logits.reshape(len(self.items), -1) for logits in (now, again)))
            answers.append(again)
            has_come_back = min(_gaps(now, again).max(), self._gaps(again).max()) <= _ROUNDING
            if has_come_back or len(answers) - 1 > _MOST_CHECKPOINTS:
                self._shown_noise = max(self._shown_noise, *(float(_gaps(now, other).mean()) for other in answers))
                self.noise = max(self.noise, self._shown_noise)
                yield from answers[given:]
                given = len(answers)
            if len(answers) > REPEATS:
                return


def refuse_shuffled(network: Network, first: Doubles, second: Doubles) -> None:
    """Takes two tables of logits for the same items. Noise can swap a few rows, but not most of them."""
    if first.shape != second.shape or len(np.unique(np.nan_to_num(first), axis=0)) < _FEWEST_SHUFFLED:
        return
    gaps = np.abs(np.nan_to_num(first)[:, None] - np.nan_to_num(second)).max(axis=2)  # between any two rows
    has_same_rows = max(gaps.min(axis=0).max(), gaps.min(axis=1).max()) <= _SAME_VALUE
    moved = gaps.diagonal()
    if has_same_rows and np.median(moved) > _SAME_VALUE and moved.max() > _ANOTHER_ITEMS_VALUE:
        raise ProblemError(
            f"{network.settings.file} gives its rows in another order each time, so they are not those of the items. "
            "Have it keep the order of the paths. A DataLoader needs shuffle=False."
        )


def _predict(network: Network, items: Sequence[Item | None]) -> Doubles:
    rows, unread = iter(network.run([item.path for item in items if item])), np.full(network.width, np.nan)
    given = [next(rows) if item else unread for item in items]
    return as_logits([unread if isinstance(row, UnreadableError) else row for row in given], network).ravel()


def as_logits(outputs: ArrayLike, network: Network) -> Doubles:
    given = np.array(outputs, np.float64)
    return (_logits(given) if network.settings.gives_probabilities else given).clip(-_MOST_LOGIT, _MOST_LOGIT)


def _logits(probabilities: Doubles) -> Doubles:
    p = probabilities.clip(1e-5, 1 - 1e-5)
    return np.asarray(np.log(p / (1 - p)))


def _probabilities(logits: Doubles) -> Doubles:
    return np.asarray(1 / (1 + np.exp(-logits)))


def _latest(names: dict[str, str]) -> dict[str, str]:
    return dict(list(names.items())[-_EDITIONS_KEPT:])


def _gaps(ours: Doubles, theirs: Doubles) -> Doubles:
    """The distances where both have a number. If there is no such place, they are infinitely far apart."""
    gaps = np.abs(ours - theirs) if len(ours) == len(theirs) else np.array([np.nan])
    return np.array([np.inf]) if np.isnan(gaps).all() else gaps[~np.isnan(gaps)]
