"""Time by a clock that is never set. That of a box with no battery stands still while the box is off, and jumps."""

from __future__ import annotations

import secrets
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

_THIS_PROCESS = secrets.token_hex(8)


class Moment(NamedTuple):
    clock: str
    """Only moments of one clock can be compared. It ends when the box is switched off, or else with the process."""
    seconds: float


def now() -> Moment:
    if sys.platform != "linux":
        return Moment(_THIS_PROCESS, time.monotonic())
    clock = _THIS_PROCESS
    with suppress(OSError):
        clock = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return Moment(clock, time.clock_gettime(time.CLOCK_BOOTTIME))  # unlike `monotonic`, it runs while the box sleeps
