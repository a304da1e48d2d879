"""WFDB records, such as ECGs. The wfdb package reads their headers and their signals."""

from __future__ import annotations

import itertools
import json
import math
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from fractions import Fraction
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

from .. import _disk as disk
from .._errors import ManifestError
from .._reference import FOLDER, File, Item
from .._values import Floats
from . import depth, leads, limbs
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
_NUMBER = r"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?"
_BLOCK_BYTES, _SECTOR_BYTES = 4096, 512
_LEAST_FILLED = 0.9
_GAIN = re.compile(rf"({_NUMBER})(?:\(-?\d*\)[^/]*)?(?:/.*)?")
_NO_FILE = "~"
FORMS = f"{FOLDER}/record-forms.json"
"""Where `manifest build` lists one record of each form, if the reference set has several."""
_MOST_FORMS = 100
_LARGEST_STEP = 1000
"""Of the ratio by which a record is resampled."""
_USUAL_RATES_HZ = 50, 100, 125, 128, 150, 200, 250, 256, 300, 360, 400, 500, 512, 600, 800, 1000, 1024, 2000
_ALIKE_LENGTH = 0.85
_MOST_ZEROS = 1 / 2
_SAY_PAD = 'If the model was made for records that are filled with 0, write fit = "pad" under [preprocess]'
_FILLED = (
    "has fewer samples than the model takes, so it is filled with 0 at its end. Check that rate_hz under [preprocess] "
    'is the rate that the model was made for, and then write fit = "pad" there'
)
_CUT = (
    "has more samples than the model takes, so only its beginning is used. Check that rate_hz under [preprocess] is "
    'the rate that the model was made for, and then write fit = "crop" there'
)
_OF_ANOTHER_NAME = (
    "has been renamed, and has no checksum to show that the signal file which it names is still its own. Write the "
    "new name in its header too"
)
_MAY_BE_UNFINISHED = (
    "ends in a long run of zeros and has no checksum, so it may be a copy that has not finished. If records are meant "
    'to be filled with 0, write fit = "pad" under [preprocess]'
)
_NOTHING_TO_COMPARE = (
    "is a record, and nothing shows which leads and rate it must have. Set leads and rate_hz under [preprocess]"
)
_LONG_RUN = 1 / 10
_TAKEN_IN_ORDER = (
    "has leads whose names do not show their order. They are taken to be in that of the other records. To state it, "
    f'give both names of each under [preprocess], as in leads = ["I{leads.OR}ch1", "II{leads.OR}ch2"]'
)

Form = tuple[tuple[str, ...], float]
"""A record's leads and its rate."""


def is_record(path: Path) -> bool:
    return path.suffix.lower() == ".hea"


def read(path: Path, preprocess: Preprocess) -> Floats:
    """Gives leads x samples, with voltages in millivolts."""
    _check_header(path)
    by_file = _headers(path)
    headers = by_file.values()
    _check_segments(*headers)
    for file, header in by_file.items():
        _check_rate(file, header)
        _check_signal(file, header, preprocess)
    per_frame = _samples_per_frame(headers, None)
    # By default wfdb gives the mean of each frame's samples.
    record = need("wfdb", "wfdb", f"Reading {path}").rdrecord(str(path.with_suffix("")), smooth_frames=per_frame == 1)
    names = _names(record)
    units, plain = _units(path, record), leads.plain(names)

    @cache
    def row(place: int) -> Any:
        stored = record.p_signal[:, place] if per_frame == 1 else record.e_p_signal[place]
        return stored * _millivolts(units[place], names[place], is_of_ecg=leads.is_standard(plain[place]))

    def row_if_known(place: int) -> Any:
        with suppress(ValueError):  # that is reported if the lead is used
            return row(place)

    mixes = limbs.mixes(preprocess.leads or (), names, row_if_known) or [{place: 1} for place in range(len(names))]
    _check_gains(path, [] if preprocess.standardise else [names[place] for mix in mixes for place in mix])
    rate_hz = preprocess.rate_hz or record.fs * _samples_per_frame(headers, preprocess.leads)
    rows = []
    for mix in mixes:
        for place in mix:
            if np.isnan(row(place)).all():
                raise ValueError(f"its lead {names[place] or place + 1} has no valid sample")
        own_hz, *other_hz = {record.fs * (1 if per_frame == 1 else record.samps_per_frame[place]) for place in mix}
        if other_hz:
            raise ValueError(f"it lacks a limb lead, and {' and '.join(names[i] for i in mix)} have different rates")
        rows.append((np.sum([row(place) * factor for place, factor in mix.items()], axis=0), own_hz))
    # A lead that came off for a moment is NaN.
    alike = [_resampled(np.nan_to_num(lead)[None], rate_hz / own_hz) for lead, own_hz in rows]
    length = min(lead.shape[1] for lead in alike)
    signal = np.vstack([lead[:, :length] for lead in alike])
    if preprocess.size:
        samples = preprocess.size[-1]
        _check_length(path, length, rate_hz, samples, preprocess)
        signal = np.pad(signal[:, :samples], ((0, 0), (0, max(0, samples - length))))
    invalid = np.mean([np.isnan(lead).mean() for lead, _ in rows])
    filled = min(1, length / signal.shape[1])
    if invalid and (1 - invalid) * filled <= 1 - _MOST_ZEROS and preprocess.fit != "pad":
        raise ValueError(f"half of its samples or more are invalid or missing, and would be 0. {_SAY_PAD}")
    return np.asarray(signal, np.float32)


def _check_length(path: Path, length: int, rate_hz: float, samples: int, preprocess: Preprocess) -> None:
    """A network states how many samples it takes, and not at which rate. So another length may mean another rate."""
    if _ALIKE_LENGTH < length / samples < 1 / _ALIKE_LENGTH or preprocess.fit == (
        "pad" if length < samples else "crop"
    ):
        return
    lengths = f"it has {length:,} samples at {rate_hz:g} Hz, and the model takes {samples:,}"
    fitting_hz = rate_hz * samples / length
    if not preprocess.rate_hz and any(math.isclose(fitting_hz, hz, rel_tol=0.03) for hz in _USUAL_RATES_HZ):
        raise ValueError(
            f"{lengths}, which it would have at {fitting_hz:.0f} Hz. Set rate_hz under [preprocess] to the rate "
            "that the model was made for"
        )
    if length <= (1 - _MOST_ZEROS) * samples:
        raise ValueError(f"{lengths}, so half or more would be 0. Check rate_hz under [preprocess]. {_SAY_PAD}")
    if not preprocess.rate_hz or preprocess.fit == "stretch":  # a site may have both longer and shorter records
        depth.tell(path, _FILLED if length < samples else _CUT)


def _resampled(signal: Any, ratio: float) -> Any:
    """It goes on along a line at each end. To take the record for periodic would turn a drift into a step."""
    if ratio == 1:
        return signal
    step = Fraction(ratio).limit_denominator(_LARGEST_STEP)
    resample = need("scipy.signal", "wfdb", "Resampling a record").resample_poly
    resampled = resample(signal, step.numerator, step.denominator, axis=1, padtype="line")
    return resampled[:, : round(signal.shape[1] * ratio)]


def _samples_per_frame(headers: Iterable[Any], used: Sequence[str] | None) -> int:
    """Those of the fastest of the `used` leads, or of all."""
    most = 1
    for header in headers:
        per_frame = getattr(header, "samps_per_frame", None) or ()
        for place in _places(used, _names(header)) if per_frame else ():
            most = max(most, per_frame[place] or 1)
    return most


def _names(header: Any) -> list[str]:
    return [name or "" for name in header.sig_name or ()]


def _places(used: Sequence[str] | None, names: Sequence[str]) -> list[int]:
    """Those of the `used` leads that a record has, or of all its leads."""
    with suppress(ValueError):  # that is reported when it is read
        return limbs.places(used, names) if used else [*range(len(names))]
    return []


def _lines(header: Path) -> list[list[str]]:
    """The fields of each that is no comment."""
    lines = (line.split() for line in header.read_text("utf-8-sig", "replace").splitlines())
    return [fields for fields in lines if fields and not fields[0].startswith("#")]


def _check_header(path: Path) -> None:
    """wfdb's own errors for these do not name the cause."""
    if not ((own := path.with_suffix(".hea")).exists() and own.samefile(path)) and path.exists():  # wfdb opens that
        raise ValueError("its name must end in .hea, in small letters")
    if "::" in str(path.absolute()):  # wfdb would open what comes before it
        raise ValueError('its path has "::" in it, which wfdb misreads: rename the file or its folder')
    if json.detect_encoding(path.read_bytes()) != "utf-8":
        raise ValueError("its header is in UTF-16, or begins with a byte order mark: save it as UTF-8 without BOM")
    first, *further = _lines(path) or [[]]
    if len(first) < 2:
        raise ValueError("its header is cut short, or is not that of a WFDB record: copy it again")
    stated = first[0].partition("/")[2] or first[1]  # the segments, or else the signals
    if stated.isdecimal() and len(further) < int(stated):
        raise ValueError(f"its header is cut short after {len(further)} of its {stated} entries: copy it again")


def _check_segments(record: Any, *segments: Any) -> None:
    """wfdb joins them by the places of their leads. If the first is a layout, it drops those that that lacks."""
    for segment in segments[1:]:
        first, own = segments[0].sig_name or [], segment.sig_name or []
        names = _names(segments[0]), _names(segment)
        if leads.differ(*names) if record.seg_len[0] else not set(own) <= set(first):
            raise ValueError(f"its segments have different leads: {' and '.join(map(', '.join, names))}")


def _check_rate(file: Path, header: Any) -> None:
    """Before Python 3.11 wfdb reads only the first digits of a rate, and so takes 5e2 for 5."""
    for field in _lines(file)[0][2:3]:
        rate = re.fullmatch(rf"({_NUMBER})(?:[/(].*)?", field)
        if not rate or not math.isclose(float(rate[1]), header.fs, rel_tol=1e-6):
            raise ValueError(f"its rate {field!r:.40} is not written as in 500 or 128.5")


def _check_signal(file: Path, header: Any, preprocess: Preprocess) -> None:
    """Raises if a signal file is unfinished or another record's. Many sound ones have wrong checksums, so it takes a
    second sign.
    """
    signals = [file.parent / name for name in sorted(set(getattr(header, "file_name", None) or ()) - {_NO_FILE})]
    others = [signal for signal in signals if signal.stem.casefold() != file.stem.casefold()]
    namesakes = [own for signal in others if (own := file.with_suffix(signal.suffix)) not in signals and own.exists()]
    is_renamed = bool(others and (namesakes or header.record_name.casefold() != file.stem.casefold()))
    if not any(getattr(header, "checksum", None) or ()):
        if namesakes:
            raise ValueError(f"its header names {others[0].name}, and not {namesakes[0].name}: correct the header")
        if is_renamed:
            depth.tell(file, _OF_ANOTHER_NAME)
        if preprocess.fit != "pad" and any(map(_ends_in_a_long_run, signals)):
            depth.tell(file, _MAY_BE_UNFINISHED)
        return
    wfdb = need("wfdb", "wfdb", f"Reading {file}")
    stored = wfdb.rdrecord(str(file.with_suffix("")), physical=False, smooth_frames=False, ignore_skew=True).e_d_signal
    sums = [(int(lead.sum()) - own) % 2**16 != 0 for lead, own in zip(stored, header.checksum, strict=True) if own]
    # A constant channel is the same for every patient.
    live = [one for one in zip(stored, header.checksum, header.init_value, strict=True) if np.ptp(one[0])]
    live_sums = [(int(lead.sum()) - own) % 2**16 != 0 for lead, own, _ in live if own]
    firsts = [lead[0] != own for lead, _, own in live if own]
    if any(sums) and any(map(_has_gap, signals)):
        raise ValueError("part of its signal is all zeros, against its checksum: copy it again")
    if any(sums) and (is_renamed or (all(live_sums) and 2 * sum(firsts) >= len(firsts) > 0)):
        raise ValueError(
            f"{(others or signals)[0].name} is not the signal that its header describes, by its checksums, and may be "
            "another patient's: export the record again, under a name of its own"
        )


def _ends_in_a_long_run(signal_file: Path) -> bool:
    content = signal_file.read_bytes()
    return len(content) - len(content.rstrip(b"\0")) >= _LONG_RUN * len(content)


def _has_gap(signal_file: Path) -> bool:
    content = signal_file.read_bytes()
    filled = len(content.rstrip(b"\0"))
    return (
        bytes(_BLOCK_BYTES) in content
        or len(content) - filled >= _SECTOR_BYTES
        or filled < _LEAST_FILLED * len(content)
    )


def _check_gains(path: Path, calibrated: Sequence[str]) -> None:
    """wfdb takes a gain of 0 for 200. Before Python 3.11 it takes the unit for millivolts if a gain is malformed."""
    for file, header in _headers(path).items():
        signals = _lines(file)[1:]
        names = _names(header) if getattr(header, "file_name", None) else []  # a list of segments has none
        for fields, lead, plain in zip(signals, names, leads.plain(names), strict=False):
            if len(fields) < 3 or fields[0] == _NO_FILE:
                continue
            if not (gain := _GAIN.fullmatch(fields[2])):
                raise ValueError(f"its gain {fields[2]!r:.40} is not written as in 200.5(0)/mV")
            if fields[3:] and (fields[2].endswith("/") or _is_unit(fields[3])):
                raise ValueError(f"its gain {' '.join(fields[2:4])!r:.40} is not written as in 200.5(0)/mV")
            if not float(gain[1]) and lead in calibrated and leads.is_standard(plain):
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


def _millivolts(unit: str, lead: str, *, is_of_ecg: bool) -> float:
    """How many there are in a unit. One that is known to be no voltage counts as 1."""
    name = re.sub(r"[-_]?v(olts?)?$", "v", unit.lower())
    if name in _MILLIVOLTS:
        return _MILLIVOLTS[name]
    if _NO_VOLTAGE.fullmatch(name) or (_NO_UNIT.fullmatch(name) and not is_of_ecg):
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
        headers = _headers(path) if path.is_file() else {}  # to read a pipe would wait for ever
    except ProblemError:
        raise
    except Exception:
        return []  # it is reported when it is read
    names = (name for header in headers.values() for name in getattr(header, "file_name", None) or ())
    return [*list(headers)[1:], *(path.parent / name for name in dict.fromkeys(names) if name != _NO_FILE)]


def form_of(path: Path, used: Sequence[str] | None) -> Form | None:
    """It is None if the header cannot be read, which is reported when the record is."""
    try:
        headers = list(_headers(path).values())
        names = next(filter(None, map(_names, headers)))
        return tuple(name.upper() for name in names), float(headers[0].fs) * _samples_per_frame(headers, used)
    except ProblemError:
        raise
    except Exception:
        return None


def check_alike(paths: Iterable[Path], preprocess: Preprocess) -> None:
    """A network cannot tell that a record has other leads than the rest, or another order of them, or another rate."""
    if not (preprocess.leads and preprocess.rate_hz):
        _compare(((form_of(path, preprocess.leads), path) for path in paths if is_record(path)), preprocess)


def first_form(paths: Iterable[Path], used: Sequence[str] | None) -> Form | None:
    return next(filter(None, (form_of(path, used) for path in paths if is_record(path))), None)


def check_patient(path: Path, examples: Sequence[Path], learnt: Form | None, preprocess: Preprocess) -> list[str]:
    """Is `check_alike` for one record, against the form that the model has learnt. Gives the doubts.

    Examples of that form can show that leads with other names are in its order. Any others are for another model.
    """
    if preprocess.leads and preprocess.rate_hz:
        return []
    if not learnt:
        return [_NOTHING_TO_COMPARE]
    alike = [
        (form, example)
        for example in filter(is_record, examples)
        if (form := form_of(example, preprocess.leads))
        and form[1] == learnt[1]
        and not leads.differ(form[0], learnt[0])
    ]
    own = form_of(path, preprocess.leads)
    with depth.doubts() as told:
        _compare([(own, path), *alike, (learnt, Path("the model"))], preprocess)
    return [doubt for file, doubt in told if file == path or all(own != form for form, _ in alike)]


def check_reference(
    parts: Mapping[File, Callable[[], list[Item]]], settings: ExchangeSettings, on_progress: Callable[[], None]
) -> None:
    """Is `check_alike` for every item of these parts of the manifest. Each part's headers are read only once."""
    preprocess, file = settings.preprocess, settings.state / "record-forms.json"
    if preprocess.leads and preprocess.rate_hz:
        return
    try:
        saved = {
            digest: {(tuple(names), hz): name for names, hz, name in forms}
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
    _compare(
        ((form, disk.path_in(settings.reference, name)) for forms in found for form, name in forms.items()), preprocess
    )
    _compare(_listed_forms(settings.reference, preprocess.leads), preprocess)


def _listed_forms(root: Path, used: Sequence[str] | None) -> list[tuple[Form, Path]]:
    """They tell of the shards that the site does not hold. The list is not pinned, so it may hold anything."""
    found = []
    with suppress(OSError, ValueError, TypeError, LookupError, AttributeError, RecursionError, OverflowError):
        for listed in json.loads((root / FORMS).read_bytes())[:_MOST_FORMS]:
            names = tuple(lead.upper() for lead in listed["leads"])
            rates_hz = [float(listed["rates_hz"][place]) for place in _places(used, names)]
            if rates_hz and "".join([*names, listed["item"]]).isprintable():
                found.append(((names, max(rates_hz)), disk.path_in(root, listed["item"])))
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
        if form := form_of(item.path, used):
            forms.setdefault(form, item.files[0].name)
    return forms, is_whole


def _compare(records: Iterable[tuple[Form | None, Path]], preprocess: Preprocess) -> None:
    examples: dict[object, tuple[Form, Path]] = {}
    for form, path in records:
        if form:
            names, rate_hz = form
            examples.setdefault(
                (*leads.plain(names), *map(leads.sign, names), *leads.signs(names), rate_hz), (form, path)
            )
    for ((names, rate_hz), path), ((its_names, its_rate_hz), other) in itertools.combinations(examples.values(), 2):
        if not preprocess.leads and not _are_in_one_order((names, path), (its_names, other)):
            setting, what, its = "leads", f"the leads {', '.join(names)}", ", ".join(its_names)
        elif not preprocess.rate_hz and rate_hz != its_rate_hz:
            setting, what, its = "rate_hz", f"{rate_hz:g} Hz", f"{its_rate_hz:g} Hz"
        else:
            continue
        raise ProblemError(
            f"{path} has {what}, but {other} has {its}. Set {setting} under [preprocess] to what the model was made "
            "for, and the agent brings every record into that form."
            + f' If it does not know the name of a lead, give both, as in "I{leads.OR}ch1".'
            * (setting == "leads")
        )


def _are_in_one_order(*pair: tuple[Sequence[str], Path]) -> bool:
    """Names that leave it open are tested on the signals, since four limb leads follow from the other two."""
    (unknown, path), (known, other) = sorted(pair, key=lambda one: sum(map(leads.is_standard, leads.plain(one[0]))))
    if leads.differ(unknown, known):
        return False
    doubtful = leads.in_doubt(unknown, known)
    if not doubtful and leads.signs(unknown) == leads.signs(known):
        return True
    ours, theirs = (_obeys_limb_laws(one, known) for one in (path, other))
    if ours and theirs is False and None in leads.signs(known):
        return False
    obeys = ours if theirs else None
    if obeys is False or len(doubtful) <= 1:  # a single one has no other place to be in, but it may be inverted
        return obeys is not False
    if not (obeys or leads.are_only_numbered(doubtful)):
        return False
    depth.tell(path, _TAKEN_IN_ORDER)
    return True


def _obeys_limb_laws(path: Path, names: Sequence[str]) -> bool | None:
    try:
        return limbs.obey_laws(read(path, Preprocess()), names)
    except Exception:
        return None  # it is of a shard that is not here, or is reported when it is read
