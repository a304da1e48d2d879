"""Tells the operator the agent's release, and which part of its work needs a person. It sends only a code."""

from __future__ import annotations

import logging
import time

from .._errors import LogitxError, UnreachableError
from .._reader import OFFLINE_S
from .._release import __version__
from .context import Context

log = logging.getLogger("logitx")

_AGAIN_S = 3600.0
"""The nodes keep reports only in memory, and lose them if all stop together."""
_RETRY_S = 300.0


class Reporter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._last: str | None = None
        self._due_at = 0.0

    def send_if_due(self) -> None:
        """Is called between turns."""
        context, record = self._context, self._context.record
        problem = record.problem_code or ("stale_model" if record.age_problem else "other" if record.problems else "")
        problem = problem or next(iter(record.model_problems.values()), "")
        if not context.online or (problem == self._last and time.monotonic() < self._due_at):
            return
        self._last, self._due_at = problem, time.monotonic() + _AGAIN_S
        present = context.top.present(context.settings)
        if not present or not present.is_scored or context.client._credentials.role != "site":
            return
        try:
            report = {"release": __version__, "problem": problem}
            context.client._link.ask("PUT", "/report", timeout_s=OFFLINE_S, json=report)
        except LogitxError as error:  # a node of release 0.3 refuses it
            log.debug("%s: the operator has not got the agent's report: %s", context.exchange.name, error)
            if isinstance(error, UnreachableError):
                self._due_at = time.monotonic() + _RETRY_S
