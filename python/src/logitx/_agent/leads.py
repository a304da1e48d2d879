"""The names of a record's leads, which machines spell in many ways."""

from __future__ import annotations

import re
import unicodedata
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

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
_DASHES = str.maketrans(dict.fromkeys("\u2010\u2011\u2012\u2013\u2014\u2015\u2212\ufe63\uff0d", "-"))
_MINUS = re.compile(
    r"(?i)^\W*-|\w\s*-\s*$|[(\[]-1?[)\]]"
    r"|(?<!no[nt])(?<!no[nt][-_ ])(?:neg(?:ative|ated)?|minus|inv(?:erted|erse)?)(?:(?![a-z])|(?=avr))"
)
_INNER_HYPHEN = re.compile(r"[\W_]-(?=[^\W_])")
_NO_NAME = re.compile(r"(?i)(?:ECG|EKG|EEG|LEAD|[\W_])*")
_MARK = re.compile(r"[^\W\d_]+|(?<![^\W_])-|-(?![^\W_])")
"""A word, or a hyphen that does not join two."""
_NEUTRAL = frozenset(("MDC", "ECG", "EKG", "LEAD", "CH", "MV", "UV", "REF", "A", "VR"))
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
    name = lead.split(OR)[0].translate(_DASHES)
    inner = ((name[: hyphen.start()], name[hyphen.end() :]) for hyphen in _INNER_HYPHEN.finditer(name))
    return -1 if _MINUS.search(name) or any(_name_follows(*sides) for sides in inner) else 1


def _name_follows(before: str, after: str) -> bool:
    """Whether the lead's own name comes only after a hyphen, as in "ECG -aVR"."""
    return bool(_NO_NAME.fullmatch(before)) or (is_standard(_alone(after)) and not is_standard(_alone(before)))


def signs(leads: Sequence[str]) -> list[int | None]:
    """The sign of each of a record's leads, or None if its name leaves that open.

    Only aVR is commonly inverted. So a minus in "ECG -I" may be a style, and any mark that only aVR has may be a minus.
    """
    names = plain(leads)
    others = [lead for lead, name in zip(leads, names, strict=True) if is_standard(name) and name != "AVR"]

    def told(lead: str, name: str) -> int | None:
        if not is_standard(name) or lead.translate(_DASHES).startswith("-"):
            return sign(lead)
        if sign(lead) < 0:
            return -1 if name == "AVR" and all(sign(other) > 0 for other in others) else None
        return None if name == "AVR" and _marks(lead).difference(*map(_marks, others)) else 1

    return [*map(told, leads, names)]


def _marks(lead: str) -> set[str]:
    found = _MARK.findall(unicodedata.normalize("NFKC", lead).upper().translate(_DASHES))
    return {mark for mark in found if not _WORD.fullmatch(mark)} - _NEUTRAL


class Found(NamedTuple):
    place: int
    sign: int | None
    """That with which to take it, by the names alone. It is None if they leave that open."""
    is_alias: bool = False


def find(wanted: str, leads: Sequence[str]) -> Found | None:
    """Where a record has a lead that the settings name. In "aVR|-ch4" the minus says that ch4 is inverted."""
    first, *aliases = (name.strip() for name in wanted.split(OR))
    written = [lead.upper() or str(number) for number, lead in enumerate(leads, 1)]
    names, told = _known(tuple(leads))
    for alias in aliases:
        _check_is_one_lead(wanted, _alone(alias))
    if first.upper() in written:
        return Found(written.index(first.upper()), 1)
    for alias in map(str.upper, aliases):
        for name, stated in ((alias, 1), (alias.removeprefix("-"), -1)):
            if name in written:
                place = written.index(name)
                _check_is_one_lead(wanted, names[place])
                says_itself = is_standard(names[place]) and told[place] == -1
                return Found(place, -sign(first) if says_itself else stated, is_alias=True)
    for name in (first, *aliases):
        places = [place for place, own in enumerate(names) if own == _alone(name)]
        # "II" is rather "ECG II" than "ECG II filtered".
        if places := sorted(places, key=lambda place: (told[place] != sign(first), len(leads[place]))):
            own = told[places[0]]
            return Found(places[0], own and own * sign(first))
    return None


def are_in_place(wanted: Sequence[str], leads: Sequence[str]) -> bool:
    """Whether the settings' leads, by any of their names, take a record with these just as it is."""
    try:
        found = [find(name, leads) for name in wanted]
    except ValueError:  # it is reported when a record is read
        return False
    return [one and (one.place, one.sign) for one in found] == [(place, 1) for place in range(len(leads))]


@lru_cache(maxsize=256)
def _known(leads: tuple[str, ...]) -> tuple[list[str], list[int | None]]:
    return plain(leads), signs(leads)


def _check_is_one_lead(wanted: str, other: str) -> None:
    [name] = plain([wanted])
    if is_standard(name) and is_standard(other) and name != other:
        raise ValueError(
            f'"{wanted}" under leads names two different leads. Write only "{wanted.split(OR)[0]}": a limb lead that '
            "a record lacks is worked out from two others"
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
    return found


def are_only_numbered(names: Mapping[int, str]) -> bool:
    """As ch1, ch2 and ch3 are, in their places. Such names make no claim of their own."""
    counted = {place: re.fullmatch(r"(.*?)(\d+)\D*", name) for place, name in names.items()}
    origins = {name and (name[1], int(name[2]) - place) for place, name in counted.items()}
    is_counted = len(origins) == 1 and None not in origins and not any(map(is_standard, names.values()))
    return is_counted or len(set(names.values())) == 1
