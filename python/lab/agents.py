"""`logitx-site`, driven as its users drive it."""

from __future__ import annotations

import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from logitx._agent import misplaced, settings

from .cluster import Link

PROGRAM = str(Path(sys.executable).with_name("logitx-site"))


def command(folder: Path, *arguments: object, ok: bool = True) -> str:
    """Runs it in the site's folder, and gives all that it printed."""
    done = subprocess.run([PROGRAM, *map(str, arguments)], cwd=folder, capture_output=True, text=True, timeout=300)
    printed = done.stderr + done.stdout
    assert done.returncode == (0 if ok else 1), printed
    assert "Traceback" not in printed, printed
    return printed


def confirm_cases(folder: Path) -> None:
    """As `confirm-cases` does, but before the agent has doubted the table, which saves a turn."""
    [x] = settings.load(folder / "site.toml").exchanges
    misplaced.confirmation_of(x).write_bytes(misplaced._digest(x))


def start(folder: Path) -> subprocess.Popen[bytes]:
    with (folder / "agent.log").open("ab") as log:
        return subprocess.Popen([PROGRAM, "run"], cwd=folder, stdout=log, stderr=log)


@contextmanager
def running(folder: Path) -> Iterator[subprocess.Popen[bytes]]:
    process = start(folder)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def record(credentials: Path) -> dict[str, Any]:
    """What `status --json` would give, without the time that a process takes to start."""
    file = credentials.with_name(credentials.name + ".agent") / "record.json"
    return dict(json.loads(file.read_text())) if file.exists() else {}


def one_link(credentials: Path, archives_url: str, **spec: Any) -> tuple[Link, str]:
    """Puts the nodes and the archives' web server behind one link, and gives the server's URL from the far side."""
    file = json.loads(credentials.read_text())
    file["addresses"].append(archives_url.replace("http:", "https:"))
    credentials.write_text(json.dumps(file))
    link = Link(credentials, **spec)
    file = json.loads(credentials.read_text())
    url = file["addresses"].pop().replace("https:", "http:")
    credentials.write_text(json.dumps(file))
    return link, url
