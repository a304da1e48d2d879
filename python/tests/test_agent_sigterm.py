import subprocess
import sys

PROGRAM = """
import signal, time
from logitx._agent import cli

class Finalized:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)

cli._exit_on_sigterm()
Finalized()
for _ in range(600):
    time.sleep(0.1)
"""


def test_a_sigterm_that_comes_during_a_finalizer_still_ends_the_agent() -> None:
    assert subprocess.run([sys.executable, "-c", PROGRAM], check=False).returncode == 143
