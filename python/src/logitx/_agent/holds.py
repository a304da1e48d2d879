"""Applies `strength.judge` to each class of a model. Clinics, the student and a student's command all go by this."""

from __future__ import annotations

import time
from collections.abc import Mapping, Sequence
from itertools import compress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .context import Context
from .head import Head
from .strength import Teaching, Verdict

_UNMARKED_FOR_S = 7 * 86400.0
"""Hospitals that have not taught a class for so long are taken never to have. Some classes only clinics know."""


class Holds:
    def __init__(
        self,
        context: Context,
        teaching: Teaching,
        before: Mapping[str, Any],
        unjudged: NDArray[np.bool_],
        head: Head | None,
        learnt: Head | None,
    ) -> None:
        """`before` has the model's notes. `unjudged` are the classes that it has from the consensus, untested."""
        record, self._classes = context.record, context.exchange.classes
        self._teaching, self._taught = teaching, before.get("taught", {})
        noted_marks = before.get("withdrawals", {})
        # With a lost record, and until labels have been fetched, the marks are not known.
        self.marks: Mapping[str, int] = record.labels_withdrawals if record.labels_generation else noted_marks
        self.orphaned = lost_teachers(self._classes, noted_marks, self.marks)

        self._measured_since = record.lesson.get("measured_since") or (time.time() if teaching.is_measured else None)
        may_wait = not self._measured_since or abs(time.time() - self._measured_since) < _UNMARKED_FOR_S
        self._inherited_marks = record.lesson.get("inherited_marks", record.lesson.get("withdrawals", {}))
        misfits = teaching.misfits(self._taught, head, learnt) if head and learnt else set()
        verdicts = [
            teaching.verdict(
                self._taught,
                name,
                is_orphaned=is_orphaned,
                is_misfit=is_unjudged and name in misfits,
                awaits_hospitals=may_wait and is_unjudged,
                is_inherited=self._inherited_marks.get(name) == self.marks.get(name, 0),
            )
            if is_unjudged or name in self._taught
            else Verdict()
            for name, is_unjudged, is_orphaned in zip(self._classes, unjudged, self.orphaned, strict=True)
        ]
        self.discredited = np.array([verdict.is_discredited for verdict in verdicts])
        self.tainted = np.array(
            [
                (is_unjudged or name in self._taught)
                and teaching.has_lost_teachers(self._taught, name, is_orphaned=is_orphaned)
                for name, is_unjudged, is_orphaned in zip(self._classes, unjudged, self.orphaned, strict=True)
            ]
        )
        """The validation set cannot show a lie on a few items, so no contest may keep these classes in the model."""
        self.held = np.array([bool(verdict.hold) for verdict in verdicts])
        self.reasons = {name: verdict.hold for name, verdict in zip(self._classes, verdicts, strict=True)}
        self._in_doubt = np.array([verdict.is_in_doubt for verdict in verdicts])
        self._contradicted = np.array([verdict.is_contradicted for verdict in verdicts])

    def facts(self, taken: NDArray[np.bool_], renewed: NDArray[np.bool_]) -> dict[str, Any]:
        """What to record once classes are `taken` from this round, the `renewed` ones untested from its labels."""
        is_unguarded = bool(renewed.any()) and not self._teaching.is_measured
        return {
            "is_unguarded": is_unguarded,
            "inherited_marks": self._inherited_marks,
            "borne_out": self._teaching.borne_out(self._taught),
            "measured_since": None if is_unguarded else self._measured_since,
            "doubtful_classes": list(compress(self._classes, self._in_doubt & ~taken)),
            "contradicted_classes": list(compress(self._classes, self._contradicted & ~taken)),
        }


def lost_teachers(classes: Sequence[str], before: Mapping[str, int], now: Mapping[str, int]) -> NDArray[np.bool_]:
    """For each class, whether a site that taught it was withdrawn between these two marks."""
    return np.array([now.get(name, 0) != before.get(name, 0) for name in classes])
