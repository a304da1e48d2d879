"""The variables of the shell in which the site was set up. A service starts with none of them."""

from __future__ import annotations

import os
import re
from pathlib import Path

from .. import _disk as disk

NAME = "logitx-site.env"

_PROXIES = ("HTTPS_PROXY", "HTTP_PROXY", "ALL_PROXY", "NO_PROXY")
_AUTHORITIES = ("LOGITX_CA_BUNDLE", "SSL_CERT_FILE", "SSL_CERT_DIR")
_OF_THE_LINK = (*_PROXIES, *map(str.lower, _PROXIES), *_AUTHORITIES)
_OF_THE_MODEL = ("PATH", "PYTHONPATH", "LD_LIBRARY_PATH")


def save(folder: Path) -> None:
    """Only its owner can read the file, unlike the unit, since a proxy's address may have a password."""
    lines = [_line(name) for name in (*_OF_THE_LINK, *_OF_THE_MODEL) if os.environ.get(name)]
    heading = "# The variables that the service runs with. Restart it after a change.\n"
    disk.replace(folder / NAME, os.fsencode(heading + "".join(lines)))


def lacking(folder: Path) -> list[str]:
    """The proxies and authorities of this shell that the service would not have."""
    file = folder / NAME
    saved = os.fsdecode(file.read_bytes()) if file.exists() else ""
    return [name for name in _OF_THE_LINK if os.environ.get(name) and not re.search(f"^{name}=", saved, re.MULTILINE)]


def _line(name: str) -> str:
    value = str(Path(os.environ[name]).absolute()) if name in _AUTHORITIES else os.environ[name]
    escaped = re.sub(r'(["\\])', r"\\\1", value)  # systemd expands nothing else in such a file
    return f'{name}="{escaped}"\n'
