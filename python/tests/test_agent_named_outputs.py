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
