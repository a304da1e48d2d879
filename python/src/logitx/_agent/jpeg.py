"""A decoder for pydicom, for the kinds of JPEG that Pillow lacks. pydicom's own for 12 bits is under the GPL."""

from __future__ import annotations

import re
from collections.abc import Callable
from typing import Any

import numpy as np

from .problems import need, once

_LOSSLESS = ("1.2.840.10008.1.2.4.57", "1.2.840.10008.1.2.4.70")
_LS = ("1.2.840.10008.1.2.4.80", "1.2.840.10008.1.2.4.81")
_EXTENDED = "1.2.840.10008.1.2.4.51"
CLASSIC = ("1.2.840.10008.1.2.4.50", _EXTENDED, *_LOSSLESS)
_MARKER = re.compile(b"\xff[\xc0-\xfe]")
_FRAME_MARKERS = (b"\xff\xc0", b"\xff\xc1", b"\xff\xc2", b"\xff\xc3")
_SCAN_MARKER = b"\xff\xda"
_END_MARKER = b"\xff\xd9"
_MORE_DATA = b"".join(bytes([*range(90, 122), 0xFF, restart]) for restart in [*range(0xD0, 0xD8), 0xD0])
"""It has every restart marker, since the data may have been cut where one was due."""

DECODER_DEPENDENCIES = dict.fromkeys((*_LOSSLESS, *_LS, _EXTENDED), ("imagecodecs",))
"""pydicom asks for this, and for `is_available`."""


def is_available(syntax: str) -> bool:
    return syntax in DECODER_DEPENDENCIES


@once
def register(pydicom: Any) -> None:
    """pydicom tries it after any decoder of its own that is installed."""
    for syntax in DECODER_DEPENDENCIES:
        pydicom.pixels.get_decoder(syntax).add_plugin("imagecodecs", (__name__, "decode_frame"))


def may_be_cut(pixels: Any, bits: int) -> bool:
    """If the data stops early but has its end marker, libjpeg makes the rest middle grey."""
    return bool((np.abs(pixels[-1, -1].astype(int)) == 2 ** (bits - 1)).any())


def _segments(stream: bytes) -> dict[bytes, int]:
    """Where each marker is, up to the first scan. A preview's markers, in a segment or after the end, do not count."""
    found: dict[bytes, int] = {}
    at = 2
    while _SCAN_MARKER not in found and (marker := _MARKER.search(stream, at)):
        found[marker[0]] = marker.end()
        at = marker.end() + int.from_bytes(stream[marker.end() : marker.end() + 2], "big")
    return found


def has_other_depth(stream: bytes, bits: int) -> bool:
    """Its middle grey is then not the one that `may_be_cut` looks for."""
    return any(stream[at + 2] != bits for marker, at in _segments(stream).items() if marker in _FRAME_MARKERS)


def has_end(stream: bytes) -> bool:
    return _end_of(stream) >= 0


def _end_of(stream: bytes) -> int:
    return stream.find(_END_MARKER, _segments(stream).get(_SCAN_MARKER, len(stream)))


def check_is_whole(stream: bytes, decode: Callable[[bytes], Any]) -> None:
    """A decoder passes over data that follows a whole image, and takes it for the rest of one that is cut."""
    if (end := _end_of(stream)) < 0:
        return
    if not np.array_equal(decode(stream), decode(stream[:end].rstrip(b"\xff") + _MORE_DATA + _END_MARKER)):
        raise ValueError("its JPEG data is cut short")


def decode_frame(frame: bytes, runner: Any) -> bytes:
    if runner.samples_per_pixel != 1:  # its colour space would have to be guessed
        raise ValueError("only grey images are read in this form")
    if _END_MARKER not in frame[frame.rfind(_SCAN_MARKER) :]:  # the decoder would make up the rest
        raise ValueError("its JPEG data is cut short")
    codecs = need("imagecodecs", "dicom", "Reading this kind of JPEG")
    pixels = (codecs.jpegls_decode if runner.transfer_syntax in _LS else codecs.jpeg8_decode)(frame)
    if pixels.shape != (runner.rows, runner.columns) or 8 * pixels.itemsize > runner.bits_allocated:
        raise ValueError("its pixels are not as its tags say")
    return bytes(pixels.astype(f"<u{runner.bits_allocated // 8}").tobytes())
