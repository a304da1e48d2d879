"""The package of an earlier release, from the repository's history."""

import shutil
import subprocess
from pathlib import Path

_COMMITS = {"0.1": "14aac4f5", "0.2": "16fe8aef", "0.3": "80eb5a67", "0.4": "e1fc4b99"}


def unpack(release: str, folder: Path) -> str:
    """Returns the `PYTHONPATH` with which a program uses that release."""
    archive, package = folder / f"release-{release}.zip", folder / f"release-{release}"
    source = f"{_COMMITS[release]}:python/src"
    subprocess.run(["git", "archive", "--output", archive, source], cwd=Path(__file__).parents[2], check=True)
    shutil.unpack_archive(archive, package)
    return str(package)
