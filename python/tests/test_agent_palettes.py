"""A DICOM image with a palette is shown as a viewer shows it."""

from pathlib import Path

import numpy as np
import pydicom
import pytest

from logitx._agent import items
from logitx._agent.problems import UnreadableError
from logitx._agent.settings import Preprocess


@pytest.mark.parametrize(("bits", "form"), [(8, "u1"), (8, "<u2"), (12, "u1")])
def test_a_palette_of_8_bit_entries_is_neither_black_nor_scrambled(tmp_path: Path, bits: int, form: str) -> None:
    """C.7.6.3.1.5 notes that some machines give each such entry a word."""
    ramp = np.linspace(0, 1, 48).reshape(6, 8)
    dataset = pydicom.Dataset()
    dataset.SOPClassUID = pydicom.uid.SecondaryCaptureImageStorage
    stored = np.rint(ramp * (2**bits - 1)).astype(np.uint8 if bits == 8 else np.uint16)
    dataset.set_pixel_data(stored, "PALETTE COLOR", bits)
    entries = (np.arange(2**bits) >> (bits - 8)).astype(form)
    for colour in ("Red", "Green", "Blue"):
        dataset.add_new(f"{colour}PaletteColorLookupTableDescriptor", "US", [2**bits, 0, 8])
        dataset.add_new(f"{colour}PaletteColorLookupTableData", "OW", entries.tobytes())
    dataset.save_as(tmp_path / "a.dcm", enforce_file_format=True)
    assert np.abs(items.load(tmp_path / "a.dcm", Preprocess()) - ramp).max() < 0.01


STEPS = np.arange(256)
PALETTES = {
    "says 8 and has 16": ("", [256, 0, 8], (STEPS * 257).astype("<u2")),
    "says 16 and has 8": ("", [256, 0, 16], STEPS.astype("u1")),
    "segmented": ("Segmented", [511, 0, 8], np.array([0, 1, 0, 1, 255, 127, 1, 255, 255, 0], "u1")),
}


@pytest.mark.parametrize("name", PALETTES)
def test_a_palette_is_read_by_its_data_or_refused(tmp_path: Path, name: str) -> None:
    kind, descriptor, data = PALETTES[name]
    ramp = np.linspace(0, 1, 48).reshape(6, 8)
    dataset = pydicom.Dataset()
    dataset.SOPClassUID = pydicom.uid.SecondaryCaptureImageStorage
    stored = np.rint(ramp * (descriptor[0] - 1)).astype(np.uint16 if kind else np.uint8)
    dataset.set_pixel_data(stored, "PALETTE COLOR", 12 if kind else 8)
    for colour in ("Red", "Green", "Blue"):
        dataset.add_new(f"{colour}PaletteColorLookupTableDescriptor", "US", descriptor)
        dataset.add_new(f"{kind}{colour}PaletteColorLookupTableData", "OW", data.tobytes())
    dataset.save_as(tmp_path / "a.dcm", enforce_file_format=True)
    if kind:
        with pytest.raises(UnreadableError, match="segmented"):
            items.load(tmp_path / "a.dcm", Preprocess())
    else:
        assert np.abs(items.load(tmp_path / "a.dcm", Preprocess()) - ramp).max() < 0.01
