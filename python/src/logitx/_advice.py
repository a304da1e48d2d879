"""Passes on what the cluster has to say to a site, through the log, since few programs ever call `standing`."""

from __future__ import annotations

import logging
import re
import threading
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, repeat

from . import _clock
from ._answers import Standing

log = logging.getLogger("logitx")

_REPEAT_S = 3600.0
"""How long an open site keeps quiet about something that it has already logged."""
_FIGURES = re.compile(r"\d+(\.\d+)?")


class Adviser:
    """Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._logged_at: dict[str, float] = {}

    def log_warnings(self, standing: Standing) -> None:
        for warning in standing.warnings:
            self._log(logging.WARNING, f"the coordinator warns about {standing.name}: {warning}")

    def log_weights(self, standing: Standing, positives: Iterable[int]) -> None:
        """Advice is a warning only where a model has earned no weight in a class for which it has `positives`."""
        classes: dict[tuple[int, str], list[str]] = defaultdict(list)
        # The model abstains from the classes that have been appended since.
        for weight, count in zip(standing.weights, chain(positives, repeat(0)), strict=False):
            if weight.why:
                unheard = count > 0 and weight.quality_weight == 0
                classes[logging.WARNING if unheard else logging.INFO, weight.why].append(weight.name)
        for (level, why), names in classes.items():
            where = "every class" if len(names) == len(standing.weights) else ", ".join(names)
            self._log(level, f"the weight of {standing.name} in {where}: {why}")

    def log_inherited(self, revision: int, standing: Standing) -> None:
        earlier = standing.scored_revision
        outcome = "has no score" if earlier is None else f"has the score of revision {earlier}"
        self._log(logging.WARNING, f"revision {revision} {outcome}, since only a few models are scored in a generation")

    def _log(self, level: int, sentence: str) -> None:
        # The figures in a sentence change with every upload, which does not make it news.
        subject = _FIGURES.sub("", sentence)
        now = _clock.now()
        with self._lock:
            self._logged_at = {said: at for said, at in self._logged_at.items() if now - at < _REPEAT_S}
            if subject in self._logged_at:
                return
            self._logged_at[subject] = now
        log.log(level, "%s", sentence)
