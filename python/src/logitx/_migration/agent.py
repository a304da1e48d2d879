"""The agent's record. One of format 1 lacks whatever the release that last learnt did not note."""

from __future__ import annotations

from contextlib import suppress

from .._agent import export, keeper
from .._agent.record import Record
from .._agent.settings import LearnerSettings
from .._exchange import Exchange
from . import FORMAT


def upgrade_record(record: Record, learner: LearnerSettings | None, exchange: Exchange) -> None:
    if record.format >= FORMAT:
        return
    if record.lesson:
        # Just the classes of which the site had no case were taken from the consensus unjudged.
        record.lesson.setdefault("borrowed_classes", keeper.without_cases(record.lesson, exchange.classes))
    if learner:
        _note_content(record, learner, exchange)
    record.format = FORMAT


def _note_content(record: Record, learner: LearnerSettings, exchange: Exchange) -> None:
    """The exported file was known only by its stamp."""
    with suppress(OSError):
        size_and_time = keeper.export_stamp(learner.export)[:2]
        if "export_content" not in record.lesson and record.lesson.get("export") == size_and_time:
            record.lesson["export_content"] = export.content_of(learner.export, exchange)
