"""The order of a record's leads and its length are the model's, or the site is told."""

from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from test_agent_misread import write_record

from logitx._agent import depth, items, leads, records
from logitx._agent.problems import ProblemError, UnreadableError
from logitx._agent.settings import Preprocess

USUAL = ["I", "II", "III", "aVR", "aVL", "aVF", "V1", "V2", "V3", "V4", "V5", "V6"]
IN_ORDER, DERIVED_LAST = list(range(12)), [0, 1, 6, 7, 8, 9, 10, 11, 2, 3, 4, 5]
CODES = 1, 2, 61, 62, 63, 64, 3, 4, 5, 6, 7, 8
STYLES = [
    *(
        [style.format(lead) for lead in USUAL]
        for style in (
            "MDC_ECG_LEAD_{}",
            "MDC_ECG_ELEC_POTL_{}",
            "Lead {} (Einthoven)",
            "{}, augmented voltage",
            "{}[uV]",
            "{}-Ref",
            "EKG.{}",
            "ECGLead{}",
            "Ableitung {}",
            "ch1_{}",
        )
    ),
    [f"5.6.3-9-{code}" for code in CODES],
    [f"2:{code}" for code in CODES],
    ["L1", "L2", "L3", "VR", "VL", "VF", *(f"C{n}" for n in range(1, 7))],
    ["l", "ll", "lll", "a VR", "a-VL", "A_VF", *(f"V0{n}" for n in range(1, 7))],
    ["Lead 1", "Lead 2", "Lead 3", *USUAL[3:6], *(f"V {n}" for n in range(1, 7))],
]


@pytest.fixture(autouse=True)
def nothing_told(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(depth, "_first_in_doubt", {})


def heart(*, is_lawful: bool = True) -> Any:
    signal = np.random.default_rng(0).normal(size=(12, 200))
    if is_lawful:
        signal[2:6] = np.array([[-1, 1], [-0.5, -0.5], [1, -0.5], [-0.5, 1]]) @ signal[:2]
    return signal


def record(path: Path, names: list[str], order: list[int] = IN_ORDER, *, is_lawful: bool = True) -> Path:
    write_record(path, heart(is_lawful=is_lawful)[order].T, " ".join(f"<{n}>" for n in order), "mV " * 12)
    path.write_text(path.read_text().replace("<", "{").replace(">", "}").format(*names))
    return path


@pytest.mark.parametrize("names", STYLES, ids=lambda names: names[1])
def test_leads_are_known_however_they_are_spelt(tmp_path: Path, names: list[str]) -> None:
    usual = record(tmp_path / "a.hea", USUAL, is_lawful=False)
    records.check_alike([usual, record(tmp_path / "b.hea", names)], Preprocess())
    other = record(tmp_path / "c.hea", names, DERIVED_LAST)
    with pytest.raises(ProblemError, match="Set leads"):
        records.check_alike([usual, other], Preprocess())
    assert items.load(other, Preprocess(leads=tuple(USUAL))) == pytest.approx(heart(), abs=1e-3)


def test_names_in_other_scripts_are_known_and_other_signals_are_not_taken_for_leads() -> None:
    foreign = "\u2161\u5bfc\u8054", "\uff56\uff11", "\u043e\u0442\u0432. \u0406\u0406\u0406", "Derivaci\u00f3n D1"
    assert leads.plain(foreign) == ["II", "V1", "III", "I"]
    assert not any(map(leads.is_standard, leads.plain(["V1-V2", "EMG II", "C3", "MCL1", "Lead 3"])))
    assert leads.find("aVR", ["I", "MDC_ECG_LEAD_AVRNEG"]) == leads.Found(1, -1)
    assert leads.find("I", ["ECG I filtered", "ECG I"]) == leads.Found(1, 1)


@pytest.mark.parametrize(
    ("sign", "names"),
    [
        (1, ["V1 -Ref", "ECG V1_-WCT", "V1 (-Ref)", "aVL (-30\u00b0)", "V1 -V2", "EEG Fz -Ref", "C1 -Ref", "ECG-II"]),
        (-1, ["-V1 -Ref", "ECG -aVR -Ref", "ch4 -aVR", "Lead (-aVR)", "ECG -X", "aVR-", "aVR (-)", "aVR (-1)"]),
    ],
)
def test_a_hyphen_that_joins_a_leads_name_to_a_later_word_is_no_minus(sign: int, names: list[str]) -> None:
    assert {name: leads.sign(name) for name in names} == dict.fromkeys(names, sign)


def test_leads_that_name_their_reference_are_read_upright(tmp_path: Path) -> None:
    path = record(tmp_path / "a.hea", [f"{lead} -Ref" for lead in USUAL])
    assert items.load(path, Preprocess(leads=tuple(USUAL))) == pytest.approx(heart(), abs=1e-3)


@pytest.mark.parametrize("style", ["ch{}", "ECG {}", "record 7, signal {}", ""])
def test_leads_that_are_only_numbered_are_tested_on_the_signal(
    tmp_path: Path, style: str, caplog: pytest.LogCaptureFixture
) -> None:
    usual, names = record(tmp_path / "a.hea", USUAL), [style.format(n) for n in range(1, 13)]
    records.check_alike([usual, record(tmp_path / "b.hea", names)], Preprocess())
    assert "b.hea has leads whose names do not show their order" in caplog.text
    renumbered = [names[DERIVED_LAST.index(n)] for n in IN_ORDER]
    other = record(tmp_path / "c.hea", renumbered, DERIVED_LAST)
    with pytest.raises(ProblemError, match="Set leads"):
        records.check_alike([usual, other], Preprocess())
    both = tuple(f"{lead}|{renumbered[n] or DERIVED_LAST.index(n) + 1}" for n, lead in enumerate(USUAL))
    for path in (usual, other):
        assert items.load(path, Preprocess(leads=both)) == pytest.approx(heart(), abs=1e-3)


def test_unknown_names_need_the_signals_word_or_the_sites(tmp_path: Path) -> None:
    other = record(tmp_path / "b.hea", [f"trace-{letter}" for letter in "abcefghjkmno"])
    records.check_alike([record(tmp_path / "a.hea", USUAL), other], Preprocess())
    with pytest.raises(ProblemError, match="give both"):
        records.check_alike([record(tmp_path / "a.hea", USUAL, is_lawful=False), other], Preprocess())


@pytest.mark.parametrize(
    ("ours", "theirs", "is_alike"),
    [
        ("Fz Cz Pz", "EEG_Fz-Ref EEG_Cz-Ref EEG_Pz-Ref", True),
        ("Fz Cz Pz", "EEG_Cz-Ref EEG_Fz-Ref EEG_Pz-Ref", False),
        ("II V1 Resp", "ECG1 ECG2 RESP", True),
        ("II V1 Resp", "ECG2 ECG1 RESP", False),
        ("II V1 Pleth", "II V1 SpO2", True),
    ],
)
def test_other_signals_may_be_spelt_in_several_ways(tmp_path: Path, ours: str, theirs: str, is_alike: bool) -> None:
    paths = [write_record(tmp_path / f"{n}.hea", heart()[:3].T, of, "mV " * 3) for n, of in enumerate((ours, theirs))]
    with nullcontext() if is_alike else pytest.raises(ProblemError, match="Set leads"):
        records.check_alike(paths, Preprocess())


def of_length(tmp_path: Path, seconds: float, hz: int) -> Path:
    return write_record(tmp_path / "a.hea", np.ones((round(seconds * hz), 2)), hz=hz)


@pytest.mark.parametrize("hz", [100, 250, 360, 400, 1000, 2000])
def test_a_record_of_another_rate_is_refused_until_the_models_is_stated(tmp_path: Path, hz: int) -> None:
    path = of_length(tmp_path, 10, hz)
    with pytest.raises(UnreadableError, match=r"at 500 Hz\. Set rate_hz"):
        items.load(path, Preprocess(size=(5000,)))
    assert items.load(path, Preprocess(size=(5000,), rate_hz=500)) == pytest.approx(np.ones((2, 5000)), abs=0.01)


def test_a_record_that_would_be_mostly_zeros_is_refused_unless_that_is_meant(tmp_path: Path) -> None:
    gappy = np.where(np.arange(5000)[:, None] < 1250, [1.0, 1.0], np.nan)
    for path in (of_length(tmp_path, 2.5, 500), write_record(tmp_path / "b.hea", gappy, hz=500)):
        with pytest.raises(UnreadableError, match='fit = "pad"'):
            items.load(path, Preprocess(size=(5000,), rate_hz=500))
        assert items.load(path, Preprocess(size=(5000,), fit="pad")).mean() == 0.25


@pytest.mark.parametrize(("samples", "valid"), [(5000, [5000, 1250, 1250, 1250]), (3500, [2100] * 4)])
def test_invalid_samples_count_over_all_leads_and_beside_the_filling(
    tmp_path: Path, samples: int, valid: list[int]
) -> None:
    """The first is a digitised printout, in which only the rhythm strip is whole."""
    signal = np.where(np.arange(samples)[:, None] < valid, 1.0, np.nan)
    path = write_record(tmp_path / "a.hea", signal, hz=500, leads="II V1 V2 V3", units="mV mV mV mV")
    with pytest.raises(UnreadableError, match='fit = "pad"'):
        items.load(path, Preprocess(size=(5000,), rate_hz=500))


@pytest.mark.parametrize(
    ("seconds", "fit", "note"),
    [(9.5, "stretch", ""), (7.3, "stretch", "filled with 0"), (30, "stretch", "its beginning"), (20, "crop", "")],
)
def test_other_lengths_are_fitted_and_named(
    tmp_path: Path, seconds: float, fit: str, note: str, caplog: pytest.LogCaptureFixture
) -> None:
    assert items.load(of_length(tmp_path, seconds, 500), Preprocess(size=(5000,), fit=fit)).shape == (2, 5000)
    assert note in caplog.text if note else not caplog.text
