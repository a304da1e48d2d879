"""Names stay text in the terminal, and stay themselves."""

from __future__ import annotations

from pathlib import Path

from test_agent_predict import Pilot

from lab.cluster import Cluster
from logitx._agent.problems import printable


def test_only_what_steers_or_is_no_text_is_escaped() -> None:
    assert printable(name := "a\u3000b\u200c\u200d\u202f\u00a0") == name
    assert printable("\udcc3\udcbc \udcff \x1b\x9b\u202e\u2028") == "\u00fc " + r"\udcff \x1b\x9b\u202e\u2028"


def test_a_cases_name_does_not_steer_the_terminal(cluster: Cluster, tmp_path: Path) -> None:
    pilot = Pilot(cluster, tmp_path)
    with (tmp_path / "cases.csv").open("a") as cases:
        cases.write("\x1b[35mgone.png,1,0,0\n")
    for words in (["check"], ["run", "--once"], ["status"]):
        printed = pilot.command(*words)
        assert r"\x1b[35mgone.png" in printed
        assert "\x1b" not in printed
