"""The tests' own tools, on which the other tests' timing depends."""

import fcntl
import re
import subprocess
import sys
from pathlib import Path

from lab.cluster import kill_and_wait

HOLD_LOCK = """
import fcntl, sys, time
lock = open(sys.argv[1], "w")
fcntl.flock(lock, fcntl.LOCK_EX)
memory = b"x" * 500_000_000  # giving this back makes the process slow to end
print(flush=True)
time.sleep(600)
"""


def test_a_killed_process_has_let_go_of_its_lock(tmp_path: Path) -> None:
    with subprocess.Popen([sys.executable, "-c", HOLD_LOCK, tmp_path / "lock"], stdout=subprocess.PIPE) as holder:
        assert holder.stdout
        holder.stdout.readline()
        kill_and_wait(holder.pid)
        with (tmp_path / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_make_test_installs_everything_before_it_starts_a_test() -> None:
    command = ["make", "--dry-run", "--always-make", "test"]
    plan = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=True).stdout
    before = plan[: plan.index("go run ./test/suite")]
    for step in ("torch>=", "opacus>=", "examples/requirements.txt", "python[dev]", "chromium"):
        assert step in before
    assert before.index("opacus>=") < before.index("\nsync\n")


def test_every_expected_failure_names_its_symptom() -> None:
    root = Path(__file__).parents[2]
    files = [*root.glob("python/tests/**/*.py"), *root.glob("examples/tests/**/*.py")]
    bare = [file.name for file in files if re.search(r"(pytest|mark)\.xfail", file.read_text())]
    assert not bare, "use lab.known_bug"
