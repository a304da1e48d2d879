"""A decoder for pydicom, for the kinds of JPEG that Pillow lacks. pydicom's own for 12 bits is under the GPL."""

from __future__ import annotations

import functools
from typing import Any

import numpy as np

from .problems import need

_LOSSLESS = ("1.2.840.10008.1.2.4.57", "1.2.840.10008.1.2.4.70")
_LS = ("1.2.840.10008.1.2.4.80", "1.2.840.10008.1.2.4.81")
_EXTENDED = "1.2.840.10008.1.2.4.51"
CLASSIC = ("1.2.840.10008.1.2.4.50", _EXTENDED, *_LOSSLESS)
_FEWEST_ROWS = 4
_SCAN_MARKER = b"\xff\xda"
_END_MARKER = b"\xff\xd9"

DECODER_DEPENDENCIES = dict.fromkeys((*_LOSSLESS, *_LS, _EXTENDED), ("imagecodecs",))
"""pydicom asks for this, and for `is_available`."""


def is_available(syntax: str) -> bool:
    return syntax in DECODER_DEPENDENCIES


@functools.cache
def register(pydicom: Any) -> None:
    """pydicom tries it after any decoder of its own that is installed."""
    for syntax in DECODER_DEPENDENCIES:
        pydicom.pixels.get_decoder(syntax).add_plugin("imagecodecs", (__name__, "decode_frame"))


def check_is_whole(pixels: Any, bits: int) -> None:
    """If the data stops early but has its end marker, libjpeg makes the rest middle grey, from within some row on.

    A sound image may be padded with that grey, but in whole rows, or from its top.
    """
    is_grey = (pixels == 2 ** (bits - 1)).reshape(*pixels.shape[:2], -1).all(axis=-1)
    left, right = np.cumprod(is_grey[::-1, [0, -1]], axis=0).sum(axis=0)
    if is_grey[-_FEWEST_ROWS:].all() and left < right < len(is_grey):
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
