"""How much of the link the agent has used this month, over all its exchanges, and the limit on that."""

from __future__ import annotations

import json
import math
import time
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from .. import _disk as disk
from .._traffic import TRAFFIC
from .problems import size
from .settings import Settings

USED_UP = "that data allows for this month are used up"
_UNSAVED_BYTES = 100_000
"""The most that a crash forgets, apart from a transfer under way. Each saving is a write to a small box's flash."""
_ITEMS_SHARE = 0.5
"""Items are fetched only with this much of the limit, so that labels and uploads have the rest."""


@dataclass
class Month:
    name: str
    sent_bytes: int = 0
    received_bytes: int = 0

    @property
    def total_bytes(self) -> int:
        return self.sent_bytes + self.received_bytes


def this_month(settings: Settings) -> Month:
    return _saved_months(settings).get(_name_now(), Month(_name_now()))


def _saved_months(settings: Settings) -> dict[str, Month]:
    """Each exchange's folder has a copy, so that none of them has to stay in the settings.

    No month is forgotten, since the clock may be wrong for a while, and then return to one.
    """
    months = []
    for file in _files(settings):
        with suppress(OSError, ValueError, TypeError):
            latest = dict(json.loads(file.read_bytes()))
            earlier = latest.pop("earlier", [])
            months += [Month(**month) for month in (*earlier, latest)]
    return {month.name: month for month in sorted(months, key=lambda month: month.total_bytes)}


def _name_now() -> str:
    return time.strftime("%Y-%m")


def _files(settings: Settings) -> list[Path]:
    return [x.state / "data-used.json" for x in settings.exchanges]


class Usage:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._limit_bytes = math.inf if settings.data_bytes is None else settings.data_bytes
        self._months = _saved_months(settings)
        self._month = self._months.setdefault(_name_now(), Month(_name_now()))
        self._saved_bytes = self._month.total_bytes
        self._counted = TRAFFIC.sent_bytes, TRAFFIC.received_bytes
        TRAFFIC.why_limited = f"the {size(settings.data_bytes or 0)} {USED_UP}"
        self.update()

    def update(self) -> None:
        if self._month.name != (name := _name_now()):
            self._month = self._months.setdefault(name, Month(name))
            self._write()
        sent, received = TRAFFIC.sent_bytes, TRAFFIC.received_bytes
        self._month.sent_bytes += sent - self._counted[0]
        self._month.received_bytes += received - self._counted[1]
        self._counted = sent, received
        TRAFFIC.limit_bytes = sent + received + self._limit_bytes - self._month.total_bytes
        if self._month.total_bytes - self._saved_bytes > _UNSAVED_BYTES:
            self._write()

    def save(self) -> None:
        self.update()
        if self._month.total_bytes != self._saved_bytes:
            self._write()

    def _write(self) -> None:
        self._saved_bytes = self._month.total_bytes
        *earlier, latest = (asdict(self._months[name]) for name in sorted(self._months))
        for file in _files(self._settings):
            with suppress(OSError):  # a full disk is reported by whatever else it stops
                disk.replace(file, json.dumps({**latest, "earlier": earlier}).encode())

    def allows_items(self) -> bool:
        return self._month.total_bytes < _ITEMS_SHARE * self._limit_bytes
