"""Only the site's own account may change its files. Another's would be closed to the agent and to `predict`."""

from __future__ import annotations

import os
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from .problems import ProblemError
from .settings import Settings


def refuse_another(settings: Settings) -> None:
    if sys.platform == "win32":
        return
    import pwd

    for state in (x.state for x in settings.exchanges if x.state.exists()):
        if (owner := state.stat().st_uid) != os.geteuid() and not _gives_files_to(state, owner):
            name = f"'#{owner}'"
            with suppress(KeyError):
                name = pwd.getpwuid(owner).pw_name
            raise ProblemError(
                f"{state} belongs to the account {name}, which could not use the files that this one writes. So "
                f"nothing was done. Type the command again after: sudo -u {name}"
            )


def _gives_files_to(folder: Path, owner: int) -> bool:
    """Some file systems have one owner for everything."""
    with suppress(OSError), tempfile.TemporaryFile(dir=folder) as trial:
        return os.fstat(trial.fileno()).st_uid == owner
    return False
