"""The names of a record's leads, which machines spell in many ways."""

from __future__ import annotations

import re
import unicodedata
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

_STANDARD = re.compile(r"I{1,3}|AV[RLF]|V[1-9]R?")
_WORD = re.compile(
    rf"(?:ECG|EKG)?(?:LEAD|DERIVATION|ABLEITUNG|ABL|CH)?(?:D|ML|L)?({_STANDARD.pattern})(?:NEG)?(?:[MU]V)?"
)
_OTHER_SIGNAL = re.compile(r"\b(?:E[EMO]G|RESP\w*|PLETH|PPG|ABP|ACC\w*|ST)\b")
_LOOK_ALIKES = str.maketrans("\u0406\u0410\u0399\u0391", "IAIA")
"""Cyrillic and Greek capitals."""
_CODES = {1: "I", 2: "II", 61: "III", 62: "AVR", 63: "AVL", 64: "AVF", **{n + 2: f"V{n}" for n in range(1, 7)}}
"""Those of SCP-ECG and of ISO 11073, which DICOM uses."""
_CODE = re.compile(r"(?:5\.6\.3-9-|2:)(\d{1,2})|(131[01]\d\d)")
_FIRST_CODE_OF_11073 = 2 << 16
_LIMB = re.compile(r"(?:ECG|EKG)?(?:L|LEAD)([123])|L{1,3}")
_CHEST = re.compile(r"(?:ECG|EKG)?(?:LEAD)?C([1-9]R?)")
_MINUS = re.compile(
    r"(?i)^\s*[-\u2212\u2013]|\w\s*[-\u2212\u2013]\s*$|\([-\u2212\u2013]1?\)"
    r"|(?:neg(?:ative|ated)?|minus|inv(?:erted|erse)?)(?:(?![a-z])|(?=avr))"
)
_INNER_HYPHEN = re.compile(r"[ _(][-\u2212\u2013](?=\w)")
_NO_NAME = re.compile(r"(?i)(?:ECG|EKG|EEG|LEAD|[\W_])*")
_OF_I_AND_II = {"III": (-1, 1), "AVR": (-0.5, -0.5), "AVL": (1, -0.5), "AVF": (-0.5, 1)}
"""By the laws of Einthoven and Goldberger."""
_MOST_ERROR = 0.2
OR = "|"
"""In the settings it stands between the names of one lead."""


def is_standard(name: str) -> bool:
    """Of a name that `plain` has given."""
    return bool(_STANDARD.fullmatch(name))


def plain(leads: Sequence[str]) -> list[str]:
    """Each lead's standard name, or else its own in capitals. A lead with no name has its number."""
    names = [_alone(lead.split(OR)[0]) or str(number) for number, lead in enumerate(leads, 1)]
    if not any(map(is_standard, names)):  # C3 is then of an EEG, and "lead 3" only the third
        return names
    for place, name in enumerate(names):
        joined = re.sub(r"[-_ ]", "", name)
        if limb := _LIMB.fullmatch(joined):
            names[place] = "I" * (int(limb[1]) if limb[1] else len(joined))
        elif chest := _CHEST.fullmatch(joined):
            names[place] = f"V{chest[1]}"
    return names


@lru_cache(maxsize=1024)
def _alone(lead: str) -> str:
    """II, DII, D2, "Lead II (mV)" and MDC_ECG_LEAD_II are one lead. V1-V2 is neither of those two."""
    text = unicodedata.normalize("NFKC", lead).upper().translate(_LOOK_ALIKES).strip()
    if nameless := re.fullmatch(r"RECORD .*, (SIGNAL \d+)", text):  # as WFDB's own tools call a lead with no name
        return nameless[1]
    if code := _CODE.fullmatch(text):
        return _CODES.get(int(code[1] or int(code[2]) - _FIRST_CODE_OF_11073), text)
    words = re.sub(r"[^A-Z0-9]+", " ", unicodedata.normalize("NFKD", text).replace("\u0301", ""))
    for pattern, spelling in (
        (r"\bA (?=V)", "A"),
        (r"V 0?(?=\d\b|\dR\b)|V0(?=\d)|V (?=[RLF]\b)", "V"),
        (r"\bV(?=[RLF]\b)", "AV"),
        (r"(?<=V\d) R\b", "R"),
    ):
        words = re.sub(pattern, spelling, words)
    words = re.sub(r"\bD ?([123])\b", lambda limb: "I" * int(limb[1]), words)
    found = {standard[1] for word in words.split() if (standard := _WORD.fullmatch(word))}
    return found.pop() if len(found) == 1 and not _OTHER_SIGNAL.search(words) else lead.upper()


def sign(lead: str) -> int:
    """The Cabrera layout has -aVR, or aVR-, or aVRneg. The hyphens of ECG-II and of "V1 -Ref" are no minus."""
    name = lead.split(OR)[0]
    inner = ((name[: hyphen.start()], name[hyphen.end() :]) for hyphen in _INNER_HYPHEN.finditer(name))
    return -1 if _MINUS.search(name) or any(_name_follows(*sides) for sides in inner) else 1


def _name_follows(before: str, after: str) -> bool:
    """Whether the lead's own name comes only after a hyphen, as in "ECG -aVR"."""
    return bool(_NO_NAME.fullmatch(before)) or (is_standard(_alone(after)) and not is_standard(_alone(before)))


def find(wanted: str, leads: Sequence[str]) -> tuple[int, int]:
    """The place of a lead that the settings name, and the sign with which to take it."""
    spellings = [name.strip() for name in wanted.split(OR)]
    written = [lead.upper() or str(number) for number, lead in enumerate(leads, 1)]
    for name in spellings:
        if name.upper() in written:
            return written.index(name.upper()), 1
    names = plain(leads)
    for name in spellings:
        places = [place for place, own in enumerate(names) if own == _alone(name)]
        # "II" is rather "ECG II" than "ECG II filtered".
        if places := sorted(places, key=lambda place: (sign(leads[place]) != sign(name), len(leads[place]))):
            return places[0], sign(leads[places[0]]) * sign(name)
    raise ValueError(
        f"it has no lead {wanted}, only {', '.join(leads)}. If one of those is that lead, give both names under "
        f'leads, as in "{spellings[0]}{OR}{written[0]}"'
    )


def differ(leads: Sequence[str], others: Sequence[str]) -> bool:
    """Two names may be spellings of one lead, unless both are standard or one has another place in the other record."""
    ours, theirs = plain(leads), plain(others)
    return [*map(sign, leads)] != [*map(sign, others)] or any(
        our != their and (our in theirs or their in ours or (is_standard(our) and is_standard(their)))
        for our, their in zip(ours, theirs, strict=True)
    )


def in_doubt(leads: Sequence[str], others: Sequence[str]) -> dict[int, str]:
    """Those of `leads`, by their places, whose names do not show whether they are the others' leads."""
    found = {}
    for place, (our, their) in enumerate(zip(plain(leads), plain(others), strict=True)):
        fewer, more = sorted((set(re.findall(r"[^\W_]+", name)) for name in (our, their)), key=len)
        if not fewer or not fewer <= more:  # "Fz" is "EEG Fz-Ref"
            found[place] = our
    return found if len(found) > 1 else {}  # a single one has no other place to be in


def are_only_numbered(names: Mapping[int, str]) -> bool:
    """As ch1, ch2 and ch3 are, in their places. Such names make no claim of their own."""
    counted = {place: re.fullmatch(r"(.*?)(\d+)\D*", name) for place, name in names.items()}
    origins = {name and (name[1], int(name[2]) - place) for place, name in counted.items()}
    is_counted = len(origins) == 1 and None not in origins and not any(map(is_standard, names.values()))
    return is_counted or len(set(names.values())) == 1


def obeys_limb_laws(signal: Any, leads: Sequence[str]) -> bool | None:
    """Whether the rows of a signal can be these leads. It is None if no limb lead follows from two others."""
    rows = {name: sign(lead) * (row - row.mean()) for name, lead, row in zip(plain(leads), leads, signal, strict=True)}
    derived = rows.keys() & _OF_I_AND_II.keys()
    if not derived or not {"I", "II"} <= rows.keys():
        return None
    limbs = np.array([rows["I"], rows["II"]])
    return all((rows[name] - _OF_I_AND_II[name] @ limbs).std() <= _MOST_ERROR * limbs.std() for name in derived)
