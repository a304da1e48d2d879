"""A case is new to the agent whenever one of its files is."""

import os
from pathlib import Path

import numpy as np
import pytest

import logitx
from lab import files
from logitx._agent import cases


@pytest.mark.parametrize("header", ["a.hea", "segments.hea"])
def test_a_record_whose_signal_file_alone_changes_is_another_case(file: Path, tmp_path: Path, header: str) -> None:
    files.write_ecg(tmp_path / "a.hea", np.zeros(3), np.random.default_rng(0))
    (tmp_path / "segments.hea").write_text("# two halves\nsegments/2 2 100 800\na 400\na 400\n")
    (tmp_path / "cases.csv").write_text(f"file,label\n{header},c0\n")
    os.utime(tmp_path / "a.dat", (1, 1))
    with logitx.Reader(file) as reader:
        before = cases.read(tmp_path / "cases.csv", reader.exchange)
        assert cases.read(tmp_path / "cases.csv", reader.exchange) == before
        (tmp_path / "a.dat").write_bytes((tmp_path / "a.dat").read_bytes()[::-1])
        assert cases.read(tmp_path / "cases.csv", reader.exchange)[0].stamp != before[0].stamp
