"""The agent's bundle, as far as it can be tested with no download. `make check-release` installs a real one."""

import platform
import re
import shutil
import subprocess
import sys
from importlib import metadata
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

BUNDLE = Path(__file__).parents[2] / "deploy/bundle"


def test_each_lock_has_a_fitting_version_of_all_that_the_agent_needs() -> None:
    offered = re.findall(r"BUNDLE_PYTHONS \?= (.*)", (BUNDLE.parents[1] / "Makefile").read_text())[0].split()
    assert sorted(file.name for file in BUNDLE.glob("python*.txt")) == [f"python{python}.txt" for python in offered]
    needs = [Requirement(line) for line in ["pip", *(metadata.requires("logitx") or ())]]
    for python in offered:
        lines = (BUNDLE / f"python{python}.txt").read_text().splitlines()[1:]
        assert all(re.fullmatch(r"[\w-]+==\S+( --hash=sha256:[0-9a-f]{64})+", line) for line in lines)
        locked = dict(line.split()[0].split("==") for line in lines)
        for need in needs:
            if need.name != "logitx" and (
                not need.marker or need.marker.evaluate({"extra": "site", "python_version": python})
            ):
                assert locked[canonicalize_name(need.name)] in need.specifier, "run: make lock-bundle"


@pytest.mark.parametrize(
    ("fault", "told"),
    [("python", "this bundle is for 3.0"), ("machine", "is for riscv64"), ("folder", "has other files in it")],
)
def test_the_installer_says_why_it_changes_nothing(tmp_path: Path, fault: str, told: str) -> None:
    bundle = tmp_path / "a bundle"
    bundle.mkdir()
    shutil.copy(BUNDLE / "install.sh", bundle)
    (bundle / "architecture").write_text("riscv64")
    (bundle / f"python{'3.0' if fault == 'python' else '.'.join(platform.python_version_tuple()[:2])}.txt").touch()
    line = ["env", f"PYTHON={sys.executable}", "sh", "a bundle/install.sh", "." if fault == "folder" else "program"]
    done = subprocess.run(line, cwd=tmp_path, capture_output=True, text=True)
    assert (done.returncode, [*tmp_path.iterdir()]) == (1, [bundle])
    assert told in done.stderr
