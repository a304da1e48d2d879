"""What goes wrong, in words for someone who does not program: each names the file, and says what to do."""

import errno
import functools
import importlib
import re
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .._errors import CredentialsError, LogitxError, SpoolError, without_secrets

COORDINATOR_WARNS = "The coordinator warns:"
CLOSED = "The coordinator has been restored, and is closed until the operator opens it."
WITHDRAWN = "The operator has withdrawn this site, so its uploads are refused. Ask the operator why."
_UNPRINTABLE = re.compile("[\0-\x1f\x7f-\x9f\u061c\u200e\u200f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")
"""Controls, separators of lines, marks of direction, and the stand-ins for bytes that are no text."""
_UNDECODED = re.compile("[\udc80-\udcff]+")


class ProblemError(LogitxError):
    """Something that a person has to put right."""


class UnreadableError(ProblemError):
    """One item cannot be read. The others are not affected."""


class TooManyUnreadableError(ProblemError):
    """So many items of one shard or table cannot be read that the rest are of no use."""


def need(module: str, extra: str, purpose: str) -> Any:
    """Imports one of the optional packages."""
    try:
        return importlib.import_module(module)
    except ImportError as error:
        if isinstance(error.__cause__, SystemExit | KeyboardInterrupt):  # a signal came while an extension was loading
            raise error.__cause__ from None
        raise ProblemError(
            f"{purpose} needs the Python package {module.partition('.')[0]}, which is not installed ({error}). "
            f"Install logitx again with [{extra}] after its name, as in: pip install 'logitx[{extra}]'"
        ) from error


def once(set_up: Callable[[Any], None]) -> Callable[[Any], None]:
    """For setting up an optional package. Threads read their first items together, and each must wait for the whole."""
    lock, cached = threading.Lock(), functools.cache(set_up)

    def locked(package: Any) -> None:
        with lock:
            cached(package)

    return locked


def is_disk_full(error: Exception) -> bool:
    cause = error.__cause__ if isinstance(error, SpoolError) else error
    out_of_space = isinstance(cause, OSError) and cause.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
    return out_of_space or "disk is full" in str(cause)


def explain(error: Exception, credentials: Path) -> str:
    if isinstance(error, CredentialsError) and str(credentials) in str(error):
        return f"{error}. Check its name in the settings, or ask the operator for the file again."
    if isinstance(error, CredentialsError):
        return (
            f"The coordinator does not accept the credentials in {credentials} ({error}). Ask the operator for a new "
            "file, and put it in the place of that one. Uploads that are waiting are kept, and will then be sent."
        )
    if is_disk_full(error):
        return f"The disk is full ({error}). Free some space. Uploads that are waiting are kept, and will be sent."
    if isinstance(error, SpoolError):
        return f"{error}. Check that the disk is not full or failing, and that this user may write there."
    if isinstance(error, OSError):
        return f"{error}. Check that the file is there, and that this user may use it."
    if isinstance(error, LogitxError):
        return str(error)
    shown = without_secrets(repr(error))
    return f"The agent has met an error that it did not expect ({shown}). Please send its log to the operator."


def printable(text: str) -> str:
    """A name must not steer a terminal, begin a line, or be impossible to encode."""
    text = _UNDECODED.sub(lambda run: run[0].encode(errors="surrogateescape").decode(errors="surrogateescape"), text)
    return _UNPRINTABLE.sub(lambda letter: ascii(letter[0])[1:-1], text)


def printable_lines(text: str) -> str:
    """For a message that has line breaks of its own."""
    return "\n".join(map(printable, text.split("\n")))


def is_closed(why_offline: str) -> bool:
    """Whether the nodes have answered, but only that the operator has yet to open the cluster."""
    return "the cluster is closed after a restore" in why_offline


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}" + ("" if number == 1 else "s")


def duration(seconds: float) -> str:
    for unit, unit_s in (("day", 86400), ("hour", 3600), ("minute", 60)):
        if seconds >= 2 * unit_s:
            return count(round(seconds / unit_s), unit)
    return count(round(seconds), "second")


def size(size_bytes: float) -> str:
    for unit, unit_bytes in (("GB", 1e9), ("MB", 1e6)):
        if size_bytes >= unit_bytes:
            return f"{size_bytes / unit_bytes:.1f} {unit}"
    return f"{size_bytes / 1e3:.0f} kB"
