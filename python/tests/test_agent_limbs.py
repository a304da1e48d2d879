"""The limb leads' laws give a lead that is missing, and test the signs and the aliases of those that are there."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from test_agent_misread import write_record
from test_agent_records import IN_ORDER, USUAL, heart

from logitx._agent import items, leads, records
from logitx._agent.problems import ProblemError, UnreadableError
from logitx._agent.settings import Preprocess

EIGHT = [0, 1, *range(6, 12)]
CLEAR = ["aVR(-)", "(-)aVR", "ECG:-aVR", "[-aVR]", "'-aVR", "ECG--aVR"]
UNCLEAR = ["aVR*-1", "aVR flipped", "ECG - aVR"]


def record(path: Path, names: list[str], signal: Any) -> Path:
    write_record(path, signal.T, " ".join(f"<{n}>" for n in range(len(names))), "mV " * len(names))
    path.write_text(path.read_text().replace("<", "{").replace(">", "}").format(*names))
    return path


def with_avr_inverted(path: Path, name: str, kept: list[int] = IN_ORDER) -> Path:
    signal = heart()
    signal[3] *= -1
    return record(path, [name if n == 3 else USUAL[n] for n in kept], signal[kept])


def read(path: Path, *wanted: str) -> Any:
    return pytest.approx(items.load(path, Preprocess(leads=wanted or tuple(USUAL), rate_hz=100)), abs=2e-3)


@pytest.mark.parametrize("name", [*CLEAR, *UNCLEAR, "maVR", "aVRi", "ECG-aVR", "aVR"])
@pytest.mark.parametrize("kept", [IN_ORDER, [0, 1, 3], [2, 3, 5]])
def test_the_signal_shows_an_inverted_lead_whatever_it_is_called(tmp_path: Path, name: str, kept: list[int]) -> None:
    path = with_avr_inverted(tmp_path / "a.hea", name, kept)
    assert heart()[:6] == read(path, *USUAL[:6])
    assert heart()[[3, 3]] * [[1], [-1]] == read(path, f"aVR|{name}", f"-aVR|{name}")


@pytest.mark.parametrize("lead", range(6, 12))
def test_an_inverted_chest_lead_is_read_as_it_is_unless_leads_says_so(tmp_path: Path, lead: int) -> None:
    """A limit. No law ties a chest lead to the others, and none of the others is changed."""
    signal = heart()
    signal[lead] *= -1
    assert signal == read(record(tmp_path / "a.hea", USUAL, signal))
    assert heart()[[lead]] == read(tmp_path / "a.hea", f"-{USUAL[lead]}")


@pytest.mark.parametrize("name", CLEAR)
def test_a_clear_minus_needs_no_other_lead(tmp_path: Path, name: str) -> None:
    path = with_avr_inverted(tmp_path / "a.hea", name, [1, 3])
    assert heart()[[3, 3]] == read(path, "aVR", f"aVR|{name}")


@pytest.mark.parametrize("dash", "\u2010\u2011\u2014\uff0d")
def test_every_dash_is_a_minus(dash: str) -> None:
    assert leads.signs(["II", f"{dash}aVR", f"ECG {dash}aVR"]) == [1, -1, -1]


@pytest.mark.parametrize("name", UNCLEAR)
def test_a_sign_that_nothing_shows_must_be_stated(tmp_path: Path, name: str) -> None:
    path = with_avr_inverted(tmp_path / "a.hea", name, [1, 3])
    with pytest.raises(UnreadableError, match="whether it is inverted") as refusal:
        read(path, "aVR")
    assert f'"aVR|-{name}" if it is the opposite' in str(refusal.value)
    assert heart()[[3]] == read(path, f"aVR|-{name}")


@pytest.mark.parametrize("style", ["ECG_-_{}", "{} (-3dB)", "{} non-inverted", "ECG - {}"])
def test_a_style_of_names_inverts_no_lead(tmp_path: Path, style: str) -> None:
    signal = heart(is_lawful=False)
    assert signal == read(record(tmp_path / "a.hea", [*map(style.format, USUAL)], signal))


@pytest.mark.parametrize("style", ["ECG -{}", "{}-"])
def test_a_minus_in_every_name_must_be_explained(tmp_path: Path, style: str) -> None:
    path = record(tmp_path / "a.hea", [*map(style.format, USUAL)], heart())
    for lead in ("I", "aVR", "V1"):
        with pytest.raises(UnreadableError, match=f'"{lead}\\|{style.format(lead)}" if it is {lead}'):
            read(path, lead)
    assert heart() == read(path, *(f"{lead}|{style.format(lead)}" for lead in USUAL))


@pytest.mark.parametrize("name", ["maVR", "aVR flipped", "ECG:-aVR"])
def test_without_leads_an_inverted_lead_is_not_taken_for_the_upright_one(tmp_path: Path, name: str) -> None:
    paths = [record(tmp_path / "a.hea", USUAL, heart()), with_avr_inverted(tmp_path / "b.hea", name)]
    for order in (paths, paths[::-1]):
        with pytest.raises(ProblemError, match="Set leads"):
            records.check_alike(order, Preprocess())


def test_a_record_of_eight_leads_gives_twelve(tmp_path: Path) -> None:
    path = record(tmp_path / "a.hea", [USUAL[n] for n in EIGHT], heart()[EIGHT])
    assert heart() == read(path)
    assert -heart()[[3]] == read(path, "-aVR")
    gappy = heart()[:2]
    gappy[0, :10] = np.nan
    assert np.nan_to_num(gappy[1:] - gappy[0]) == read(record(path, ["I", "II"], gappy), "III")


def test_one_lead_is_never_taken_for_another(tmp_path: Path) -> None:
    path = record(tmp_path / "a.hea", ["I", "C2", "ch3"], heart()[[0, 7, 8]])
    for wanted in ("III|I", "V1|C2", "V1|-I", "I|II"):
        with pytest.raises(UnreadableError, match="two different leads"):
            read(path, wanted)
    with pytest.raises(UnreadableError, match="for both V3 and V4"):
        read(path, "V3|ch3", "V4|ch3")
    with pytest.raises(UnreadableError, match=r"no lead III, only I, C2, ch3\. If one of ch3 is that lead"):
        read(path, "III")
    with pytest.raises(UnreadableError, match=r"no lead III, only I, C2, ch3\. Export"):
        read(path, "V3|ch3", "III")


def test_an_alias_is_refused_if_the_signal_shows_another_lead(tmp_path: Path) -> None:
    path = record(tmp_path / "a.hea", ["I", "II", "ch3", "ch4"], heart()[[0, 1, 6, 2]])
    with pytest.raises(UnreadableError, match='"ch3" for III, but by its leads I and II that is "ch4"'):
        read(path, "III|ch3")
    assert heart()[[2]] == read(path, "III|ch4")
