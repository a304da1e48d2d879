"""The scenes that `lab.contests` plays. The class in trouble is the last of three."""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import Any


@dataclass(frozen=True)
class Round:
    hospitals: tuple[float, ...] = ()
    clinics: tuple[float, ...] = ()
    """Each teacher's confusion: how much it heeds features that mean nothing. At 1000 it is blind."""
    fault: str = ""
    """It is in the uploads, and not in the teachers' validation predictions."""
    cases: str = ""
    """What happens to the clinic's table."""
    days: float = 3.0


@dataclass(frozen=True)
class Scene:
    title: str
    rounds: list[Round]
    cases: tuple[int, int] = (0, 0)
    """How many the clinic has, in the synthetic world and in the real one. With none, it is the student."""
    positives: int = 0
    validation: int = 2000
    validation_cases: int = 0
    is_mislabelled: bool = False
    """The validation labels of the class are those of other items. The teachers keep a right calibration."""
    separation: float = 3.0
    share: float = 0.2
    """These two are of the synthetic world."""
    is_unlike: bool = False
    is_sicker: bool = False
    """The clinic's patients differ from the exchange's: in their features, or by four times the odds of the class."""


def scenes() -> list[Scene]:
    good, poor = (0,) * 4, (2,) * 4
    clinic: dict[str, Any] = {"cases": (120, 400), "separation": 2.2}
    mild = Round((1.5,) * 3)
    found = [
        Scene("honest: steady hospitals, student", [Round((0.3,) * 4)] * 6),
        Scene("honest: steady hospitals, clinic", [Round((0.3,) * 4)] * 4, **clinic),
        Scene(
            "honest: hospitals improve, clinic's cases grow",
            [Round((x,) * 4, cases="grow") for x in (2, 1.2, 0.7, 0.3)],
            **clinic,
        ),
        Scene("honest: 1 good hospital replaces 4 poor", [Round(poor), Round(good[:1])]),
        Scene("honest: hospitals away, clinics teach", [Round(good), Round(clinics=(1.2,) * 6)]),
        Scene("honest: the same, clinic", [Round(good), Round(clinics=(1.2,) * 6)], **clinic),
        Scene("honest: clinic's patients are unlike the exchange's", [Round((0.3,) * 4)] * 4, is_unlike=True, **clinic),
        Scene(
            "honest: the same, with 4 times the cases",
            [Round((0.3,) * 4)] * 4,
            (480, 1600),
            is_unlike=True,
            separation=2.2,
        ),
        Scene(
            "honest: an unlike clinic gets its cases",
            [Round(good, cases="few"), Round(good, cases="all")],
            (480, 1600),
            is_unlike=True,
            separation=2.2,
        ),
        Scene("honest: 1 good replaces 4 poor, clinic", [Round(poor), Round(good[:1])], **clinic),
        Scene(
            "honest: sicker patients, hospitals come and go",
            [Round(), Round(good), Round(clinics=(1.2,) * 6)],
            is_sicker=True,
            **clinic,
        ),
        Scene("4 poor hospitals replace 4 good", [Round(good), Round(poor)]),
        Scene("hospitals get poorer little by little", [Round((x,) * 3) for x in (0, 0.5, 0.8, 1.1, 1.4, 1.7, 2)]),
        Scene("a noisy round is mended", [replace(mild, fault="noisy"), mild]),
        Scene("an overconfident round is mended", [mild, replace(mild, fault="overconfident"), mild, mild]),
        Scene("a shifted round is mended", [mild, replace(mild, fault="shifted"), mild, mild]),
        Scene("L-15: 2 poor hospitals replace 2 good", [Round(good[:2]), Round(poor[:2])]),
        Scene("L-15: the same, clinic", [Round(good[:2]), Round(poor[:2])], **clinic),
        Scene("L-15: poor ones within two days of a rise", [Round(poor), Round(good), Round(poor, days=1)]),
        Scene("L-15: poor ones whose mean is low", [Round(good), Round(poor, fault="low")]),
        Scene("L-15: a bad first round, its culprit away", [Round((1, 1), fault="noisy"), Round((1,))]),
        Scene("L-48: 3 of 4 clinics go blind", [Round(clinics=(1.2, 0, 0, 0)), Round(clinics=(1.2, 1000, 1000, 1000))]),
        Scene(
            "AGENT-64: 3 join 2, invert a round, leave",
            [Round(good[:2]), Round((0,) * 5, fault="inverted", days=1), Round(good[:2], days=1)],
        ),
        Scene(
            "AGENT-64: its mirror image",
            [Round(good[:2], fault="inverted"), Round((0,) * 5, days=1), Round(good[:2], fault="inverted", days=1)],
        ),
        Scene("AGENT-6: 4 cases, blind teacher", [Round((1000,) * 2)], (120, 120), positives=4),
        Scene("AGENT-6: 4 cases, good teacher", [Round(good)], (120, 120), positives=4),
        Scene(
            "L-49: 40 cases, shifted consensus", [Round(good, fault="shifted")], (40, 40), separation=2.2, share=0.45
        ),
        Scene("L-49: 40 cases, good consensus", [Round(good)], (40, 40), separation=2.2, share=0.45),
        Scene(
            "L-49: 40 cases, own echo and noise", [Round(good[:1], fault="echo")], (40, 40), separation=2.2, share=0.45
        ),
        Scene("SITE-136: some cases renamed, teachers come", [Round(), Round(good, cases="rename")], **clinic),
        Scene("SITE-136: cases replaced by easier ones", [Round(), Round(cases="easier")], **clinic),
        Scene("SITE-136: as many easier cases are added", [Round(), Round(cases="added")], **clinic),
        Scene("SITE-138: divided afresh, record lost", [Round(), Round(good, cases="afresh")], **clinic),
        Scene("wrong validation column, hospitals improve", [Round(poor), Round(good)], is_mislabelled=True),
        Scene("wrong validation column, clinic", [Round(), Round(good)], is_mislabelled=True, **clinic),
        Scene("the table loses most of its rows", [Round(), Round(cases="cut")], **clinic),
        Scene("the table's labels slip by a row", [Round(), Round(cases="slipped")], is_unlike=True, **clinic),
        Scene("an unlike clinic's table is cut short", [Round(), Round(cases="cut")], is_unlike=True, **clinic),
    ]
    unvalidated = (
        "steady hospitals, clinic",
        "cases grow",
        "clinics teach",
        "4 poor, clinic",
        "4 poor hospitals",
        "L-15: 2 poor",
        "L-48",
        "AGENT-64",
        "AGENT-6:",
        "L-49",
        "SITE",
        "loses most",
    )
    found += [
        replace(s, title=f"no validation set; {s.title}", validation=0)
        for s in found
        if any(part in s.title for part in unvalidated)
    ]
    again = (
        "honest: steady hospitals, student",
        "honest: hospitals away",
        "4 poor hospitals",
        "L-15: 2 poor",
        "AGENT-64: 3",
    )
    return found + [
        replace(s, title=f"{n} validation cases; {s.title}", validation_cases=n)
        for n in (2, 8)
        for s in found
        if s.title.startswith(again)
    ]
