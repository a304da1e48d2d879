"""A DICOM image as a viewer shows it. The sections that are named here are those of the standard's part 3.

Greys and palettes go through the standard's formulas here, because pydicom scales its windows to the stored range,
inverts them after a negative slope, and wraps the index into a table of 8-bit entries.
"""

from __future__ import annotations

import re
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np

from .._values import Doubles, Floats
from . import depth, jpeg, unfinished
from .problems import need
from .settings import Preprocess

SAVE_AS_WFDB = "a signal such as an ECG must be a WFDB record (.hea and .dat) or an array (.npy): convert it"
_UNUSED_SIGN = (
    "has a sign, no window and no value below 0. It is read with 0 as black. If 0 is its middle grey, that is wrong: "
    "export it with a window. Otherwise write bits = {} under [preprocess]"
)
_WORD = 2**16
_SLIGHT = 0.005
_MOST_CLIPPED = 0.95
_FEW_GREYS, _FEW_SHARE = 256, 1 / 4
"""A plain background may be clipped, however large it is."""
_MASK_GREYS, _NOISE = 16, 1 / 16
_SYNTAXES = {
    (True, True): "1.2.840.10008.1.2",
    (False, True): "1.2.840.10008.1.2.1",
    (False, False): "1.2.840.10008.1.2.2",
}
"""By whether the types are implicit, and whether the bytes are little-endian."""


def opened(path: Path) -> Any:
    pydicom = need("pydicom", "dicom", f"Reading {path}")
    jpeg.register(pydicom)
    dataset = pydicom.dcmread(path, force=True)
    if "WaveformSequence" in dataset and "PixelData" not in dataset:
        raise ValueError(f"it is a DICOM waveform, and {SAVE_AS_WFDB}")
    if "PixelData" not in dataset:
        raise ValueError("it is not a DICOM image")
    if "TransferSyntaxUID" not in dataset.file_meta:  # it has no file header, as older archives' files do not
        dataset.file_meta.TransferSyntaxUID = _SYNTAXES[dataset.original_encoding]
    return dataset


def read(path: Path, preprocess: Preprocess) -> Floats:
    """Gives height x width, with an axis more for colours. Black is 0 and white is 1, and bone is white."""
    dataset = opened(path)
    if _first(dataset, "NumberOfFrames", 1) > 1:
        raise ValueError("it has several frames")
    dataset.pop("NumberOfFrames", None)  # pydicom could not read 1,0
    if dataset.file_meta.TransferSyntaxUID in jpeg.CLASSIC and dataset.get("BitsStored") == 8:
        dataset.BitsAllocated = 8  # some machines state 16, and JPEG goes by its own
    stored = dataset.pixel_array
    if stored.ndim > 2 + (dataset.SamplesPerPixel > 1):
        raise ValueError("it has several frames, or more pixels than its Rows and Columns say")
    unfinished.check_pixels(path, stored)
    if dataset.file_meta.TransferSyntaxUID in jpeg.CLASSIC:
        frame = need("pydicom.encaps", "dicom", f"Reading {path}").get_frame(dataset.PixelData, 0, number_of_frames=1)
        if jpeg.may_be_cut(stored, dataset.BitsStored) or jpeg.has_other_depth(frame, dataset.BitsStored):
            jpeg.check_is_whole(frame, need("imagecodecs", "dicom", f"Reading {path}").jpeg8_decode)
    if dataset.get("BitsStored", np.inf) <= (dataset.get("HighBit") or 0) < dataset.BitsAllocated:
        raise ValueError("its HighBit is not BitsStored - 1")  # pydicom would drop the highest bits
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        if "RedPaletteColorLookupTableData" in dataset:
            palettes = (partial(_of_palette, dataset, colour) for colour in ("Red", "Green", "Blue"))
            return np.stack([depth.applied(palette, stored) for palette in palettes], axis=-1)
        pydicom = need("pydicom", "dicom", f"Reading {path}")
        colours = pydicom.pixels.apply_color_lut(stored, dataset)  # a segmented one
        if colours.itemsize == 1 and not 0 < dataset.RedPaletteColorLookupTableDescriptor[0] <= 256:
            raise ValueError("it has a segmented palette of over 256 entries of 8 bits")
        return depth.applied(lambda some: some / np.iinfo(colours.dtype).max, colours)
    if dataset.SamplesPerPixel > 1:
        return depth.applied(partial(depth.scaled, bits=depth.used_by(stored, dataset.BitsStored, preprocess)), stored)
    shown = _of_greys(path, dataset, depth.miniature(stored), preprocess)
    # A MONOCHROME1 image usually says INVERSE as well, and that is the same inversion (C.8.11.3.1.2).
    is_inverse = dataset.PhotometricInterpretation == "MONOCHROME1" or dataset.get("PresentationLUTShape") == "INVERSE"

    def presented(some: Doubles) -> Doubles:
        grey: Doubles = np.clip(shown(some), 0, 1)  # compressed values can exceed BitsStored
        if dataset.get("PresentationLUTSequence"):
            entries, white = _of_presentation(dataset, grey)
            grey = entries / white
        return 1 - grey if is_inverse else grey

    return depth.applied(presented, stored)


def _of_greys(path: Path, dataset: Any, stored: Doubles, preprocess: Preprocess) -> depth.Reading:
    """A window or a table may make up for bits that are not used. It may also have been made for other bits."""

    def windowed(some: Doubles) -> Doubles:
        return _of_interest(dataset, *_rescaled(dataset, some))

    values, lowest, highest = _rescaled(dataset, stored)
    reading: depth.Reading = windowed
    grey = reading(stored)
    plain, span = (values - lowest) / (highest - lowest), np.ptp(grey)
    if 0 < span <= depth.SLIVER and span < np.ptp(plain) / 2 and not preprocess.standardise:
        raise ValueError("its window is so wide that it would be almost blank: correct the window, or remove it")
    is_unchanged = np.allclose(grey, plain, atol=_SLIGHT)
    if dataset.BitsStored == 16 and np.allclose(grey, stored / (_WORD - 1), atol=2 / _WORD):
        return depth.of_16_bits(path, stored, preprocess)
    if dataset.PixelRepresentation and _shows_whole_range(dataset):
        if stored.min() >= 0 and dataset.BitsStored < 16:  # the bit of the sign is not used
            unsigned = dataset.BitsStored - 1
            if not preprocess.standardise and min(preprocess.depths, default=16) > unsigned:
                depth.tell(path, _UNUSED_SIGN.format(unsigned))
            return partial(_without_window, dataset, bits=depth.used_by(stored, unsigned, preprocess))
        if _is_barely_signed(stored) and not preprocess.standardise:
            raise ValueError(
                "it has a sign and no window, and only its padding or its noise is below 0, so black would be read as "
                "grey: export it with a window, or without a sign"
            )
    if (depth.is_flat(grey) and not _makes_up(grey, plain)) or (is_unchanged and stored.min() >= 0):
        bits = depth.used_by(stored, dataset.BitsStored, preprocess)
        if bits < dataset.BitsStored:
            reading = partial(_without_window, dataset, bits=bits)
            grey = reading(stored)
    clipped = stored[(grey == 0) | (grey == 1)]
    few_greys = min(_FEW_GREYS, 2**dataset.BitsStored * _FEW_SHARE) if np.ptp(grey) else 1
    if clipped.size > _MOST_CLIPPED * stored.size and len(np.unique(clipped)) > few_greys:
        raise ValueError("its window leaves nearly all of it white or black: correct the window, or remove it")
    return reading


def _shows_whole_range(dataset: Any) -> bool:
    """Whether no table and no window says which values are black and white."""
    tags = _group(dataset, "FrameVOILUTSequence")
    has_table = tags.get("VOILUTSequence") or _group(dataset, "PixelValueTransformationSequence").get(
        "ModalityLUTSequence"
    )
    return not has_table and not _window(tags)


def _window(tags: Any) -> tuple[float, float] | None:
    """Its centre and its width. Some machines write 0 for no window."""
    centre, width = _first(tags, "WindowCenter", np.nan), _first(tags, "WindowWidth", np.nan)
    return None if np.isnan(centre + width) or width == 0 else (centre, width)


def _is_barely_signed(stored: Doubles) -> bool:
    """The lowest value is left out, since it may be the padding."""
    greys = np.unique(stored)
    return bool(greys[0] < 0 and len(greys) > _MASK_GREYS and -greys[1] < _NOISE * greys[-1])


def _makes_up(grey: Doubles, plain: Doubles) -> bool:
    """Whether a window stretches the values to their range. The image may still be a dark one."""
    inside = (grey > 0) & (grey < 1)
    return bool(np.ptp(grey) > depth.SLIVER and inside.any() and np.ptp(grey[inside]) > 3 * np.ptp(plain[inside]))


def _of_presentation(dataset: Any, grey: Doubles) -> tuple[Doubles, int]:
    """The window's output spans the entries of this table (C.11.6)."""
    table = dataset.PresentationLUTSequence[0]
    return _looked_up(dataset, table, grey * ((table.LUTDescriptor[0] % _WORD or _WORD) - 1), 0)


def _without_window(dataset: Any, stored: Doubles, bits: int) -> Doubles:
    """Shows the whole range of so many bits."""
    if stored.min() < 0:
        raise ValueError(f"it has values below 0, and no window that suits its {bits} bits")
    tags = _group(dataset, "PixelValueTransformationSequence")
    if tags.get("ModalityLUTSequence") or _group(dataset, "FrameVOILUTSequence").get("VOILUTSequence"):
        raise ValueError(f"its table of greys is made for {dataset.BitsStored} bits, and its values have {bits}")
    grey: Doubles = depth.scaled(stored, bits)
    return 1 - grey if _first(tags, "RescaleSlope", 1.0) < 0 else grey


def _of_palette(dataset: Any, colour: str, stored: Doubles) -> Doubles:
    """One colour of each pixel (C.7.6.3.1.5)."""
    descriptor, data = (getattr(dataset, f"{colour}PaletteColorLookupTable{part}") for part in ("Descriptor", "Data"))
    count, first, bits = descriptor
    # Some machines state the wrong depth, and viewers go by the data.
    if len(data) < 2 * (count % _WORD or _WORD):
        bits = 8
    elif any(data[0::2]) and any(data[1::2]):
        bits = 16
    table = SimpleNamespace(LUTDescriptor=(count, first, bits), LUTData=data)
    entries, brightest = _looked_up(dataset, table, stored, -dataset.PixelRepresentation)
    return entries / brightest


def _rescaled(dataset: Any, stored: Doubles) -> tuple[Doubles, float, float]:
    """The modality's values, and the lowest and highest that there could be (C.11.1)."""
    lowest = -(2 ** (dataset.BitsStored - 1)) if dataset.PixelRepresentation else 0
    tags = _group(dataset, "PixelValueTransformationSequence")
    if tags.get("ModalityLUTSequence"):
        values, highest = _looked_up(dataset, tags.ModalityLUTSequence[0], stored, lowest, by_entries=True)
        return values, 0, highest
    slope, intercept = _first(tags, "RescaleSlope", 1.0), _first(tags, "RescaleIntercept", 0.0)
    if not slope:
        raise ValueError("its RescaleSlope is 0")
    ends = [end * slope + intercept for end in (lowest, lowest + 2**dataset.BitsStored - 1)]
    return stored * slope + intercept, min(ends), max(ends)


def _of_interest(dataset: Any, values: Doubles, lowest: float, highest: float) -> Doubles:
    """Applies the first table or the first window, and with neither shows the whole range (C.11.2)."""
    tags = _group(dataset, "FrameVOILUTSequence")
    if tags.get("VOILUTSequence"):
        entries, white = _looked_up(dataset, tags.VOILUTSequence[0], values, lowest, by_entries=True)
        return entries / white
    if not (window := _window(tags)):
        return (values - lowest) / (highest - lowest)
    centre, width = window
    function = str(tags.get("VOILUTFunction") or "LINEAR").upper()
    if function == "LINEAR" and width == 1:
        return (values > centre - 0.5).astype(np.float64)
    if function == "LINEAR" and width > 1:
        return np.clip((values - (centre - 0.5)) / (width - 1) + 0.5, 0, 1)
    if function == "LINEAR_EXACT" and width > 0:
        return np.clip((values - centre) / width + 0.5, 0, 1)
    if function == "SIGMOID" and width > 0:
        return np.asarray((1 + np.tanh(2 * (values - centre) / width)) / 2)  # 1 / (1 + exp(-4 x)) would overflow
    raise ValueError(f"it has a {function} window of width {width:g}")


def _looked_up(
    dataset: Any, table: Any, values: Doubles, lowest: float, *, by_entries: bool = False
) -> tuple[Doubles, int]:
    """The entries for these values, and the highest that an entry can be. No value can be below `lowest`.

    Some machines declare 16 bits for entries of 12. A table spans its range whatever the image has, so `by_entries`
    takes the depth from it where it fills only a sliver of the one that it declares.
    """
    count, first, bits = table.LUTDescriptor
    count = count % _WORD or _WORD
    if lowest < 0 and first >= _WORD // 2:  # it is signed if the values are, whichever way it was read
        first -= _WORD
    if isinstance(table.LUTData, bytes):
        words = np.frombuffer(table.LUTData, ">u2" if dataset.original_encoding[1] is False else "<u2")
    else:
        words = np.ravel(table.LUTData)
    # Entries of 8 bits may each have a word, or be packed two to a word.
    entries = words.astype("<u2").view(np.uint8) if bits == 8 and len(words) < count else words
    if len(entries) == count - 1:  # some machines leave the last one out
        count -= 1
    if len(entries) < count or entries[:count].max() >= 2**bits:
        raise ValueError("its table of greys or colours does not match its description")
    if by_entries and 0 < entries[:count].max() < depth.SLIVER * 2**bits:
        bits = int(entries[:count].max()).bit_length()
    places = np.clip(np.rint(values - first), 0, count - 1).astype(np.intp)
    return entries[places].astype(np.float64), 2**bits - 1


def _group(dataset: Any, name: str) -> Any:
    """An enhanced image keeps in functional groups the tags that any other has at its top (C.7.6.16)."""
    for groups in ("PerFrameFunctionalGroupsSequence", "SharedFunctionalGroupsSequence"):
        if dataset.get(groups) and (found := dataset.get(groups)[0].get(name)):
            return found[0]
    return dataset


def _first(tags: Any, name: str, default: float) -> float:
    """Some machines write numbers with their country's decimal comma. In 2,048 that may group thousands instead."""
    value = tags.get(name)
    text = "" if value is None else str(np.ravel(value)[0]).strip(" \0")
    if re.fullmatch(r"[-+]?[1-9]\d{0,2},\d{3}", text):
        raise ValueError(f"its {name} is {text}, whose comma may be a decimal point or not: export it with points")
    try:
        return float(text.replace(",", ".")) if text else default
    except ValueError:
        raise ValueError(f"its {name} is {text!r:.40}, which is not a number: correct it, or remove it") from None
