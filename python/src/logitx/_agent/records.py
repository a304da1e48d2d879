"""WFDB records, such as ECGs. The wfdb package reads their headers and their signals."""

from __future__ import annotations

import itertools
import json
import math
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from fractions import Fraction
from pathlib import Path
from typing import Any

import numpy as np

from .. import _disk as disk
from .._errors import ManifestError
from .._reference import FOLDER, File, Item
from .._values import Floats
from .problems import ProblemError, need
from .settings import ExchangeSettings, Preprocess

_MILLIVOLTS = {
    **dict.fromkeys(("v", "\u0432"), 1e3),
    **dict.fromkeys(("mv", "milliv", "\u043c\u0432"), 1.0),
    **dict.fromkeys(("uv", "\u00b5v", "\u03bcv", "mcv", "microv", "\u043c\u043a\u0432"), 1e-3),
    **dict.fromkeys(("nv", "nanov"), 1e-6),
}
_NO_VOLTAGE = re.compile(
    r"(mm|cm)_?(hg|h2o)|[hk]?pa|%|percent|b?pm|hz|k?ohms?|°c|deg(rees)?_?c|celsius|m?g|m?l(/min|/s)?"
)
"""Such units are taken as they are."""
_NO_UNIT = re.compile(r"nu|a\.?u\.?|adu|none|n/?a|\?")
"""So are these, except in a lead of an ECG, whose size matters."""
_ECG_LEAD = re.compile(r"(?:ECG|EKG)?(?:LEAD)?(?:D|ML)?(I{1,3}|AV[RLF]|V[1-9]R?)")
_NUMBER = r"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?"
_BLOCK_BYTES = 4096
_LEAST_FILLED = 0.9
_GAIN = re.compile(rf"({_NUMBER})(?:\(-?\d*\)[^/]*)?(?:/.*)?")
_NO_FILE = "~"
FORMS = f"{FOLDER}/record-forms.json"
"""Where `manifest build` lists one record of each form, if the reference set has several."""
_MOST_FORMS = 100
_LARGEST_STEP = 1000
"""Of the ratio by which a record is resampled."""

Form = tuple[tuple[str, ...], float]
"""A record's leads and its rate."""


def is_record(path: Path) -> bool:
    return path.suffix.lower() == ".hea"


def read(path: Path, preprocess: Preprocess) -> Floats:
    """Gives leads x samples, with voltages in millivolts."""
    by_file = _headers(path)
    headers = by_file.values()
    _check_segments(*headers)
    for file, header in by_file.items():
        _check_rate(file, header)
        _check_is_whole(file, header)
    per_frame = _samples_per_frame(headers, None)
    # By default wfdb gives the mean of each frame's samples.
    record = need("wfdb", "wfdb", f"Reading {path}").rdrecord(str(path.with_suffix("")), smooth_frames=per_frame == 1)
    names = [name or "" for name in record.sig_name]
    chosen = [_place_of(lead, names) for lead in preprocess.leads] if preprocess.leads else range(len(names))
    _check_gains(path, [] if preprocess.standardise else [names[i] for i in chosen])
    units, leads = _units(path, record), []
    rate_hz = preprocess.rate_hz or record.fs * _samples_per_frame(headers, preprocess.leads)
    for i, wanted in zip(chosen, preprocess.leads or names, strict=True):
        lead = record.p_signal[:, i] if per_frame == 1 else record.e_p_signal[i]
        lead = lead * _millivolts(units[i], names[i]) * _sign(names[i]) * _sign(wanted)
        if np.isnan(lead).all():
            raise ValueError(f"its lead {names[i] or i + 1} has no valid sample")
        lead = np.nan_to_num(lead)[None]  # a lead that came off for a moment is NaN
        own_hz = record.fs * (1 if per_frame == 1 else record.samps_per_frame[i])
        leads.append(lead if own_hz == rate_hz else _resampled(lead, rate_hz / own_hz))
    length = min(lead.shape[1] for lead in leads)
    signal = np.vstack([lead[:, :length] for lead in leads])
    if preprocess.size:
        samples = preprocess.size[-1]
        signal = np.pad(signal[:, :samples], ((0, 0), (0, max(0, samples - signal.shape[1]))))
    return np.asarray(signal, np.float32)


def _resampled(signal: Any, ratio: float) -> Any:
    """It goes on along a line at each end. To take the record for periodic would turn a drift into a step."""
    step = Fraction(ratio).limit_denominator(_LARGEST_STEP)
    resample = need("scipy.signal", "wfdb", "Resampling a record").resample_poly
    resampled = resample(signal, step.numerator, step.denominator, axis=1, padtype="line")
    return resampled[:, : round(signal.shape[1] * ratio)]


def _place_of(lead: str, names: Sequence[str]) -> int:
    for spelt in (str.upper, _plain):
        if spelt(lead) in (spellings := [spelt(name) for name in names]):
            return spellings.index(spelt(lead))
    raise ValueError(f"it has no lead {lead}, only {', '.join(names)}")


def _plain(lead: str) -> str:
    """Machines spell the leads of an ECG in many ways, such as II, DII, D2, MLII and ECG II."""
    joined = re.sub(r"[-_ \u2212\u2013]", "", lead.upper())
    standard = _ECG_LEAD.fullmatch(re.sub(r"^D([123])$", lambda limb: "I" * int(limb[1]), joined))
    return standard[1] if standard else lead.upper()


def _sign(lead: str) -> int:
    """The Cabrera layout has -aVR, or aVR-. The hyphen of ECG-II is no minus."""
    return -1 if re.search(r"^\s*[-\u2212\u2013]|[ _(][-\u2212\u2013]\w|\w\s*[-\u2212\u2013]\s*$", lead) else 1


def _samples_per_frame(headers: Iterable[Any], used: Sequence[str] | None) -> int:
    """Those of the fastest of the `used` leads, or of all."""
    most = 1
    for header in headers:
        for lead, samples in zip(header.sig_name or (), getattr(header, "samps_per_frame", None) or (), strict=False):
            if not used or _plain(lead or "") in map(_plain, used):
                most = max(most, samples or 1)
    return most


def _lines(header: Path) -> list[list[str]]:
    """The fields of each that is no comment."""
    lines = (line.split() for line in header.read_text("utf-8-sig", "replace").splitlines())
    return [fields for fields in lines if fields and not fields[0].startswith("#")]


def _check_segments(record: Any, *segments: Any) -> None:
    """wfdb joins them by the places of their leads. If the first is a layout, it drops those that that lacks."""
    for segment in segments[1:]:
        first, own = segments[0].sig_name or [], segment.sig_name or []
        names = [[name or "" for name in leads] for leads in (first, own)]
        if leads_differ(*names) if record.seg_len[0] else not set(own) <= set(first):
            raise ValueError(f"its segments have different leads: {' and '.join(map(', '.join, names))}")


def _check_rate(file: Path, header: Any) -> None:
    """Before Python 3.11 wfdb reads only the first digits of a rate, and so takes 5e2 for 5."""
    for field in _lines(file)[0][2:3]:
        rate = re.fullmatch(rf"({_NUMBER})(?:[/(].*)?", field)
        if not rate or not math.isclose(float(rate[1]), header.fs, rel_tol=1e-6):
            raise ValueError(f"its rate {field!r:.40} is not written as in 500 or 128.5")


def _check_is_whole(file: Path, header: Any) -> None:
    """A copy that was cut short can leave zeros. Many sound records have wrong checksums, so it takes both signs."""
    names = set(getattr(header, "file_name", None) or ()) - {_NO_FILE}
    if not any(getattr(header, "checksum", None) or ()) or not any(_has_gap(file.parent / name) for name in names):
        return
    wfdb = need("wfdb", "wfdb", f"Reading {file}")
    stored = wfdb.rdrecord(str(file.with_suffix("")), physical=False, smooth_frames=False, ignore_skew=True).e_d_signal
    if any(stated and (int(lead.sum()) - stated) % 2**16 for lead, stated in zip(stored, header.checksum, strict=True)):
        raise ValueError("part of its signal is all zeros, against its checksum: copy it again")


def _has_gap(signal_file: Path) -> bool:
    content = signal_file.read_bytes()
    return bytes(_BLOCK_BYTES) in content or len(content.rstrip(b"\0")) < _LEAST_FILLED * len(content)


def _check_gains(path: Path, calibrated: Sequence[str]) -> None:
    """wfdb takes a gain of 0 for 200. Before Python 3.11 it takes the unit for millivolts if a gain is malformed."""
    for file, header in _headers(path).items():
        signals = _lines(file)[1:]
        leads = header.sig_name if getattr(header, "file_name", None) else ()  # a list of segments has none
        for fields, lead in zip(signals, leads, strict=False):
            if len(fields) < 3 or fields[0] == _NO_FILE:
                continue
            if not (gain := _GAIN.fullmatch(fields[2])):
                raise ValueError(f"its gain {fields[2]!r:.40} is not written as in 200.5(0)/mV")
            if fields[3:] and (fields[2].endswith("/") or _is_unit(fields[3])):
                raise ValueError(f"its gain {' '.join(fields[2:4])!r:.40} is not written as in 200.5(0)/mV")
            if not float(gain[1]) and lead in calibrated and _ECG_LEAD.fullmatch(_plain(lead)):
                raise ValueError(f"its lead {lead} has a gain of 0, which means that it is not calibrated")


def _is_unit(field: str) -> bool:
    return field.startswith(("/", "(")) or field.lower() in _MILLIVOLTS.keys() - {"v"}  # a lead may be called V


def _units(path: Path, record: Any) -> list[str]:
    """The unit of each lead. wfdb gives those of one segment, and its releases for Python 3.10 drop all but ASCII."""
    headers = _headers(path)
    units_of: dict[str, set[str]] = {}
    for file, header in headers.items():
        units = getattr(header, "units", None) or []
        if f"{vars(header)}".isascii() and not (content := re.sub(rb"#.*", b"", file.read_bytes())).isascii():
            content, micro = re.subn(rb"/(\xc2?\xb5|\xce\xbc)[Vv]", b"", content.removeprefix(b"\xef\xbb\xbf"))
            if not content.isascii():
                raise ValueError("its header is not ASCII, which wfdb misreads before Python 3.11")
            units = [f"u{unit}" if micro and unit.lower().startswith("v") else unit for unit in units]
        if len(headers) == 1:
            return list(units)
        for name, unit, signal_file in zip(
            header.sig_name or [], units, getattr(header, "file_name", []), strict=False
        ):
            if signal_file != _NO_FILE:
                units_of.setdefault(name, set()).add(unit)
    for name, found in units_of.items():
        if len(found) > 1:
            raise ValueError(f"its segments have the lead {name} in different units, {' and '.join(sorted(found))}")
    return [min(units_of.get(name, {"mV"})) for name in record.sig_name]


def _millivolts(unit: str, lead: str) -> float:
    """How many there are in a unit. One that is known to be no voltage counts as 1."""
    name = re.sub(r"[-_]?v(olts?)?$", "v", unit.lower())
    if name in _MILLIVOLTS:
        return _MILLIVOLTS[name]
    if _NO_VOLTAGE.fullmatch(name) or (_NO_UNIT.fullmatch(name) and not _ECG_LEAD.fullmatch(_plain(lead))):
        return 1.0
    raise ValueError(
        f"the unit {unit} of its lead {lead} is not known: write V, mV or uV, or leave it out of leads in the settings"
    )


def _headers(path: Path) -> dict[Path, Any]:
    """The record's own header, and then those of its segments."""
    read_header = need("wfdb", "wfdb", f"Reading {path}").rdheader
    header = read_header(str(path.with_suffix("")))
    names = dict.fromkeys(name for name in getattr(header, "seg_name", None) or () if name != _NO_FILE)
    return {path: header} | {path.parent / f"{name}.hea": read_header(str(path.parent / name)) for name in names}


def further_files(path: Path) -> list[Path]:
    """Those that an item consists of beside its first. Only a record has any."""
    if not is_record(path):
        return []
    try:
        headers = _headers(path)
    except ProblemError:
        raise
    except Exception:
        return []  # it is reported when it is read
    names = (name for header in headers.values() for name in getattr(header, "file_name", None) or ())
    return [*list(headers)[1:], *(path.parent / name for name in dict.fromkeys(names) if name != _NO_FILE)]


def _form_of(path: Path, used: Sequence[str] | None) -> Form | None:
    """It is None if the header cannot be read, which is reported when the record is."""
    try:
        headers = list(_headers(path).values())
        leads = next(header.sig_name for header in headers if header.sig_name)
        return tuple((name or "").upper() for name in leads), float(headers[0].fs) * _samples_per_frame(headers, used)
    except ProblemError:
        raise
    except Exception:
        return None


def check_alike(paths: Iterable[Path], preprocess: Preprocess) -> None:
    """A network cannot tell that a record has other leads than the rest, or another order of them, or another rate."""
    if not (preprocess.leads and preprocess.rate_hz):
        _compare(((_form_of(path, preprocess.leads), path) for path in paths if is_record(path)), preprocess)


def check_reference(
    parts: Mapping[File, Callable[[], list[Item]]], settings: ExchangeSettings, on_progress: Callable[[], None]
) -> None:
    """Is `check_alike` for every item of these parts of the manifest. Each part's headers are read only once."""
    preprocess, file = settings.preprocess, settings.state / "record-forms.json"
    if preprocess.leads and preprocess.rate_hz:
        return
    try:
        saved = {
            digest: {(tuple(leads), hz): name for leads, hz, name in forms}
            for digest, forms in json.loads(file.read_bytes()).get(str(preprocess.leads), {}).items()
        }
    except (OSError, ValueError, TypeError, AttributeError):
        saved = {}
    whole = {part.digest: saved[part.digest] for part in parts if part.digest in saved}
    found = list(whole.values())
    for part, list_items in parts.items():
        if part.digest not in whole:
            forms, is_whole = _forms_of(list_items(), preprocess.leads)
            found.append(forms)
            if is_whole:
                whole[part.digest] = forms
            on_progress()
    if whole != saved:
        listed = {digest: [[*form, name] for form, name in forms.items()] for digest, forms in whole.items()}
        with suppress(OSError):  # a full disk costs only time
            disk.replace(file, json.dumps({str(preprocess.leads): listed}).encode())
    _compare(((form, settings.reference / name) for forms in found for form, name in forms.items()), preprocess)
    _compare(_listed_forms(settings.reference, preprocess.leads), preprocess)


def _listed_forms(root: Path, used: Sequence[str] | None) -> list[tuple[Form, Path]]:
    """They tell of the shards that the site does not hold. The list is not pinned, so it may hold anything."""
    found = []
    with suppress(OSError, ValueError, TypeError, LookupError, AttributeError, RecursionError, OverflowError):
        for listed in json.loads((root / FORMS).read_bytes())[:_MOST_FORMS]:
            leads = tuple(lead.upper() for lead in listed["leads"])
            rates = zip(leads, listed["rates_hz"], strict=True)
            rates_hz = [float(hz) for lead, hz in rates if not used or _plain(lead) in map(_plain, used)]
            if rates_hz and "".join([*leads, listed["item"]]).isprintable():
                found.append(((leads, max(rates_hz)), root / listed["item"]))
    return found


def _forms_of(items: Iterable[Item], used: Sequence[str] | None) -> tuple[dict[Form, str], bool]:
    """A record of each form, and whether every header was the manifest's. One that is not may yet be fetched again."""
    forms: dict[Form, str] = {}
    is_whole = True
    for item in (item for item in items if is_record(item.path)):
        try:
            for header in (file for file in item.files if is_record(Path(file.name))):
                header.read(item.root)
        except ManifestError:
            is_whole = False
            continue
        if form := _form_of(item.path, used):
            forms.setdefault(form, item.files[0].name)
    return forms, is_whole


def _compare(records: Iterable[tuple[Form | None, Path]], preprocess: Preprocess) -> None:
    examples: dict[Form, Path] = {}
    for form, path in records:
        if form:
            examples.setdefault(form, path)
    for ((leads, rate_hz), path), ((its_leads, its_rate_hz), other) in itertools.combinations(examples.items(), 2):
        if not preprocess.leads and leads_differ(leads, its_leads):
            setting, what, its = "leads", f"the leads {', '.join(leads)}", ", ".join(its_leads)
        elif not preprocess.rate_hz and rate_hz != its_rate_hz:
            setting, what, its = "rate_hz", f"{rate_hz:g} Hz", f"{its_rate_hz:g} Hz"
        else:
            continue
        raise ProblemError(
            f"{path} has {what}, but {other} has {its}. Set {setting} under [preprocess] to what the model was made "
            "for, and the agent brings every record into that form."
        )


def leads_differ(leads: Sequence[str], others: Sequence[str]) -> bool:
    """Two names may be spellings of one lead, unless both are standard or one has another place in the other record."""
    ours, theirs = [*map(_plain, leads)], [*map(_plain, others)]
    return [*map(_sign, leads)] != [*map(_sign, others)] or any(
        our != their and (our in theirs or their in ours or all(map(_ECG_LEAD.fullmatch, (our, their))))
        for our, their in zip(ours, theirs, strict=True)
    )
