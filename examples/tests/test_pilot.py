"""The pilot's guide, typed word for word."""

import csv
import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

SOURCE = Path(__file__).parents[2]


def test_the_rehearsal_ends_with_a_flagged_patient(tmp_path: Path) -> None:
    build, *steps = re.findall(r"```sh\n(.*?)```", (SOURCE / "docs/guides/pilot.md").read_text(), re.DOTALL)
    assert build.startswith("make build")  # the set-up of the tests has done that
    with (tmp_path / "printed").open("w") as out:
        shell = subprocess.Popen(
            ["bash", "-e", "-c", "".join(steps)],
            cwd=SOURCE,
            env={**os.environ, "HOME": str(tmp_path)},
            stdout=out,
            stderr=out,
            start_new_session=True,
        )
    try:
        status = shell.wait(timeout=900)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
        for file in (tmp_path / "pilot/cluster").glob("node*.json"):
            node = json.loads(file.read_text())
            shutil.rmtree(f"/dev/shm/logitx-{node['cluster']}-{node['name']}", ignore_errors=True)
    printed = (tmp_path / "printed").read_text()
    assert status == 0, printed
    assert printed.count("The present model has a receipt for 4 of 4 shards") == 4
    assert printed.count("The features of 4 of the site's 4 shards") == 4
    assert re.search(r'Where age is "under 18", .* explains: nodule has', printed)
    assert re.search(r"^clinic-7 .* \+0\.\d{3} ", printed, re.MULTILINE)
    [patient] = csv.DictReader(printed.splitlines()[-2:])
    assert (patient["file"], patient["flag:nodule"]) == ("patient.png", "1")
