"""Outputs that carry the names of their classes are never read by position."""

import subprocess
from pathlib import Path

import pytest
from test_agent import make_clinic

from lab import agents
from lab.cluster import Cluster

TABLES = {
    "pivot": "pandas.DataFrame([(p, c, v) for p in paths for c, v in ROW.items()]).pivot(index=0, columns=1)",
    "series": "[pandas.Series(ROW) for _ in paths]",
    "enum": "pandas.DataFrame([{Finding[c]: v for c, v in ROW.items()} for _ in paths])",
}


@pytest.mark.parametrize("table", TABLES)
def test_names_that_are_not_plain_columns_do_not_swap_the_classes(cluster: Cluster, tmp_path: Path, table: str) -> None:
    """The settings have the classes as c2, c0. The agent may refuse, or go by the names."""
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(
        "import enum, pandas\nFinding = enum.Enum('Finding', 'c0 c2')\nROW = {'c0': 2.0, 'c2': -3.0}\n"
        f"def predict(paths):\n    return {TABLES[table]}"
    )
    subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path)
    assert not clinic.listed()["receipts"] or (clinic.logit(0), clinic.logit(2)) == (2.0, -3.0)


TUPLES = {
    "namedtuple": "[collections.namedtuple('Scores', ROW)(**ROW) for _ in paths]",
    "itertuples": "list(pandas.DataFrame([ROW] * len(paths)).itertuples(index=False))",
}


@pytest.mark.parametrize("table", TUPLES)
def test_named_tuples_do_not_swap_the_classes(cluster: Cluster, tmp_path: Path, table: str) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(
        f"import collections, pandas\nROW = {{'c0': 2.0, 'c2': -3.0}}\ndef predict(paths):\n    return {TUPLES[table]}"
    )
    subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path)
    assert not clinic.listed()["receipts"] or (clinic.logit(0), clinic.logit(2)) == (2.0, -3.0)


def test_a_table_whose_rows_are_named_does_not_swap_the_items(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(
        "import pandas\ndef predict(paths):\n"
        "    rows = [[int(p.stem) / 20 - 3, -1.0] for p in paths]\n"
        "    return pandas.DataFrame(rows, index=paths, columns=['c2', 'c0']).sort_values('c2', ascending=False)"
    )
    subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path)
    assert not clinic.listed()["receipts"] or clinic.logit(2) == -3.0
