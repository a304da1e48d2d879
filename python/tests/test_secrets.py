"""No message has a token or an invitation in it, since people pass messages on to get help."""

import json
import subprocess
import sys
import traceback
from pathlib import Path

import pytest

import logitx
from lab.cluster import BINARY


@pytest.mark.parametrize("after_token", [b'"\xa0', b' "', b'\\n"', '\N{NO-BREAK SPACE}"'.encode(), b""])
def test_damaged_credentials_are_refused_without_their_token(file: Path, after_token: bytes) -> None:
    token = json.loads(file.read_text())["token"]
    file.write_bytes(file.read_bytes().replace(token.encode() + b'"', token.encode() + after_token))
    with pytest.raises(logitx.CredentialsError, match=file.name) as refused, logitx.Reader(file) as reader:
        reader.generation(timeout_s=1)
    assert token not in "".join(traceback.format_exception(refused.value)) + repr(refused.value)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_credentials_work_as_windows_saves_them(file: Path, encoding: str) -> None:
    file.write_text(file.read_text(), encoding=encoding)
    with logitx.Reader(file) as reader:
        assert reader.generation() == 1


@pytest.mark.parametrize(
    "command",
    [
        [sys.executable, "-c", "import sys, logitx; logitx.Site(sys.argv[1])"],
        [sys.executable, "-m", "logitx._agent"],
        [sys.executable, "-m", "logitx._agent", "check"],
        [sys.executable, "-m", "logitx._agent", "init", "--credentials"],
        [BINARY],
        [BINARY, "status", "--credentials"],
    ],
)
def test_secrets_that_are_given_in_place_of_a_name_are_not_repeated(command: list[str], tmp_path: Path) -> None:
    token, code = "lx_" + "A7" * 13, "lxi1_" + "eJ-x_9" * 50
    done = subprocess.run([*command, json.dumps([token, code])], capture_output=True, text=True, cwd=tmp_path)
    said = done.stdout + done.stderr
    assert done.returncode
    assert token not in said
    assert code[:30] not in said
