"""Only the site's own account may change its files. Another's would be closed to the agent and to `predict`."""

from __future__ import annotations

import os
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from .problems import ProblemError
from .record import Record
from .settings import Settings


def refuse_another(settings: Settings) -> None:
    if sys.platform == "win32":
        return
    import pwd

    for state in (x.state for x in settings.exchanges if x.state.exists()):
        if (owner := Record.owner(state)) != os.geteuid() and not _gives_files_to(state, owner):
            name = f"'#{owner}'"
            with suppress(KeyError):
                name = pwd.getpwuid(owner).pw_name
            raise ProblemError(
                f"The files in {state} belong to the account {name}, which could not use those that this one writes. "
                f"So nothing was done. Type the command again after: sudo -u {name}\n"
                "If this account is to run the agent from now on, give it the site's folder with `chown -R`."
            )


def _gives_files_to(folder: Path, owner: int) -> bool:
    """Some file systems have one owner for everything."""
    with suppress(OSError), tempfile.TemporaryFile(dir=folder) as trial:
        return os.fstat(trial.fileno()).st_uid == owner
    return False
