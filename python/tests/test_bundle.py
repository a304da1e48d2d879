"""The agent's bundle, as far as it can be tested with no download. `make check-release` installs a real one."""

import hashlib
import platform
import re
import shutil
import subprocess
import sys
import zipfile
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


def write_wheel(folder: Path, name: str, version: str, contents: dict[str, bytes], entry_points: str = "") -> str:
    """Gives its line in a lock."""
    about, wheel = f"{name}-{version}.dist-info", folder / f"{name}-{version}-py3-none-any.whl"
    with zipfile.ZipFile(wheel, "w") as archive:
        for file, content in contents.items():
            archive.writestr(file, content)
        archive.writestr(f"{about}/METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
        archive.writestr(f"{about}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        archive.writestr(f"{about}/entry_points.txt", entry_points)
        archive.writestr(f"{about}/RECORD", "")
    return f"{name}=={version} --hash=sha256:{hashlib.sha256(wheel.read_bytes()).hexdigest()}\n"


@pytest.mark.parametrize(("broken", "told"), [("numpy", "needs a processor"), ("logitx", "does not start"), ("", "")])
def test_the_installer_succeeds_only_if_the_agent_starts(tmp_path: Path, broken: str, told: str) -> None:
    """A module that ends its process stands in for one with instructions that the processor lacks."""
    (wheels := tmp_path / "bundle/wheels").mkdir(parents=True)
    shutil.copy(BUNDLE / "install.sh", wheels.parent)
    (wheels.parent / "architecture").write_text({"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()])
    pip = metadata.distribution("pip")
    sources = {str(f): f.read_binary() for f in pip.files or () if f.parts[0] == "pip" and f.suffix != ".pyc"}
    lock = write_wheel(wheels, "pip", pip.version, sources)
    for name, scripts in (("numpy", ""), ("logitx", "[console_scripts]\nlogitx-site = logitx:main\n")):
        source = b"import os; os._exit(132)" if name == broken else b"def main(): print('logitx-site 1')"
        lock += write_wheel(wheels, name, "1", {f"{name}.py": source}, scripts)
    (wheels.parent / f"python{'.'.join(platform.python_version_tuple()[:2])}.txt").write_text(lock)
    line = ["env", f"PYTHON={sys.executable}", "sh", "bundle/install.sh"]
    done = subprocess.run(line, cwd=tmp_path, capture_output=True, text=True)
    assert (done.returncode, "is installed in" in done.stdout) == ((1, False) if broken else (0, True)), done.stderr
    assert told in done.stderr
    assert (tmp_path / "program").exists() == (broken != "numpy")
