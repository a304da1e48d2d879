"""Rarer forms of images, records and vendors' models are read rightly, or refused with the cause."""

import logging
import re
from contextlib import suppress
from pathlib import Path
from typing import Any

import imagecodecs
import numpy as np
import onnx
import pydicom
import pytest
from PIL import Image
from test_agent_items import STORED, shown, table
from test_agent_misread import SIGNAL, write_record

from lab import files
from logitx._agent import items, models, records, settings
from logitx._agent.leads import differ
from logitx._agent.problems import ProblemError, UnreadableError
from logitx._agent.settings import ModelSettings, Preprocess

GREY = np.linspace(0, 1, 40 * 32).reshape(40, 32)


def saved(path: Path, values: Any, kind: type = np.uint16, **options: Any) -> Path:
    Image.fromarray(np.rint(values).astype(kind)).save(path, **options)
    return path


def assert_is_grey(path: Path, **steps: Any) -> None:
    assert np.abs(items.load(path, Preprocess(**steps))[0] - GREY).max() < 0.003, "it is misread"


def test_a_tiff_is_read_as_its_tags_say(tmp_path: Path) -> None:
    path = tmp_path / "a.tif"
    assert_is_grey(saved(path, np.rot90(GREY) * 65535, tiffinfo={274: 6}))
    assert_is_grey(saved(path, (1 - GREY) * 65535, tiffinfo={262: 0}))
    page = Image.fromarray(np.rint(GREY * 255).astype(np.uint8))
    assert_is_grey(saved(path, np.eye(4), np.uint8, save_all=True, append_images=[page]))
    with pytest.raises(UnreadableError, match="several pages"):
        items.load(saved(path, GREY, np.uint8, save_all=True, append_images=[page]), Preprocess())
    with pytest.raises(UnreadableError, match="signed bytes"):
        items.load(saved(path, GREY * 255, np.uint8, tiffinfo={339: 2}), Preprocess())


def test_an_image_that_would_be_read_as_nearly_blank_is_refused(tmp_path: Path) -> None:
    negative = saved(tmp_path / "negative.png", 65535 - (1 - GREY) * 4095)
    for path, told in (
        (negative, "bits = 12"),
        (saved(tmp_path / "ink.png", GREY[..., None] * [0, 0, 0, 255], np.uint8), "transparent"),
        (files.write_dicom(tmp_path / "a.dcm", 0.9 * GREY, WindowCenter=128, WindowWidth=256), "window"),
    ):
        with pytest.raises(UnreadableError, match=told):
            items.load(path, Preprocess())
    assert_is_grey(negative, bits=12)
    dull = 0.4 + GREY / 5
    assert items.load(saved(tmp_path / "dull.png", dull * 65535), Preprocess())[0] == pytest.approx(dull, abs=1e-4)
    sound, blank = (files.write_png(tmp_path / f"{n}.png", GREY * n) for n in (1, 0))
    with pytest.raises(ProblemError, match="read as blank"):
        items.check_scale([sound], [blank], lambda _: Preprocess())


def test_15_bits_in_a_file_of_16_are_not_read_as_dark(tmp_path: Path) -> None:
    assert_is_grey(saved(tmp_path / "a.png", GREY * 32767))


def test_images_of_12_and_14_bits_in_files_of_16_can_be_read_at_one_site(tmp_path: Path) -> None:
    paths = {depth: saved(tmp_path / f"{depth}.png", GREY * (2**depth - 1)) for depth in (12, 14)}
    read: dict[object, list[int]] = {}
    for bits in (Preprocess().bits, *range(9, 17)):
        for depth, path in paths.items():
            with suppress(UnreadableError):
                if items.load(path, Preprocess(bits=bits))[0] == pytest.approx(GREY, abs=0.003):
                    read.setdefault(bits, []).append(depth)
    assert [12, 14] in read.values(), f"the depths that each setting reads: {read}"


DIM = 0.05 + 0.85 * GREY
"""It has no pixel that is white, which would show its depth."""


def declaring_16(path: Path, values: Any, **tags: Any) -> Path:
    if path.suffix != ".dcm":
        return saved(path, values)
    stored = np.rint(values).astype(int).astype(np.uint16).tobytes()
    return files.write_dicom(path, 0 * values, inverted=False, BitsStored=16, HighBit=15, PixelData=stored, **tags)


@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize("name", ["a.png", "a.tif", "a.dcm"])
def test_an_image_that_may_have_15_bits_is_refused_until_the_site_says(
    tmp_path: Path, name: str, is_marked: bool
) -> None:
    stored = DIM * 32767
    stored[0, :4] = 65535 * is_marked
    path = declaring_16(tmp_path / name, stored)
    for steps, told in ((Preprocess(), "bits = 15 or bits = 16"), (Preprocess(bits=12), r"\[12, 15\] or")):
        with pytest.raises(UnreadableError, match=told):
            items.load(path, steps)
    assert items.load(path, Preprocess(bits=15))[0, 1:] == pytest.approx(DIM[1:], abs=1e-4)
    assert items.load(path, Preprocess(bits=(12, 16)))[0, 1:] == pytest.approx(DIM[1:] / 2, abs=1e-4)


@pytest.mark.parametrize("suffix", [".png", ".dcm"])
def test_the_other_images_of_its_folder_tell_a_dark_image_from_one_of_15_bits(tmp_path: Path, suffix: str) -> None:
    for n in range(6):
        declaring_16(tmp_path / f"{n}{suffix}", DIM * 32767)
    files.write_png(tmp_path / "of 8 bits.png", GREY)
    with pytest.raises(UnreadableError, match="bits = 15"):
        items.load(tmp_path / f"0{suffix}", Preprocess())
    declaring_16(tmp_path / f"bright{suffix}", DIM * 65535)
    for stored in (DIM * 32767, GREY * 32767, 65535 - DIM * 32767):
        read = items.load(declaring_16(tmp_path / f"0{suffix}", stored), Preprocess())
        assert read[0] == pytest.approx(stored / 65535, abs=1e-4)


@pytest.mark.parametrize("name", ["a.png", "a.dcm"])
def test_a_site_may_state_the_depths_of_several_scanners(tmp_path: Path, name: str) -> None:
    lines = 'credentials = "a"', 'reference = "b"', 'model.backbone = "c"', "preprocess.bits = [14, 10, 12]"
    (tmp_path / "site.toml").write_text("\n".join(lines))
    steps = settings.load(tmp_path / "site.toml").exchanges[0].preprocess
    for bits in (10, 12, 14, 16):
        assert items.load(declaring_16(tmp_path / name, DIM * (2**bits - 1)), steps)[0] == pytest.approx(DIM, abs=1e-3)


@pytest.mark.parametrize("rows", [2, 24])
@pytest.mark.parametrize("name", ["a.png", "a.dcm"])
def test_a_white_border_does_not_hide_a_12_bit_image(tmp_path: Path, name: str, rows: int) -> None:
    stored, wanted = DIM * 4095, DIM.copy()
    stored[:rows], wanted[:rows] = 65535, 1
    path = declaring_16(tmp_path / name, stored)
    for steps in (Preprocess(), Preprocess(standardise=True)):
        with pytest.raises(UnreadableError, match="bits = 12"):
            items.load(path, steps)
    assert items.load(path, Preprocess(bits=12))[0] == pytest.approx(wanted, abs=1e-3)


@pytest.mark.parametrize("bits", [12, 14, 15])
@pytest.mark.parametrize("name", ["a.png", "a.dcm"])
def test_few_bits_higher_up_in_the_range_are_not_read_as_flat(tmp_path: Path, name: str, bits: int) -> None:
    negative = declaring_16(tmp_path / name, 65535 - (1 - GREY) * (2**bits - 1))
    with pytest.raises(UnreadableError, match="negative"):
        items.load(negative, Preprocess())
    assert_is_grey(negative, bits=bits)
    for steps in (Preprocess(), Preprocess(bits=min(bits, 14))):
        with pytest.raises(UnreadableError, match="32768"):
            items.load(declaring_16(tmp_path / name, 32768 + DIM * (2**bits - 1)), steps)


def test_a_window_that_was_made_for_other_bits_is_refused(tmp_path: Path) -> None:
    of_8 = {"BitsAllocated": 8, "BitsStored": 8, "HighBit": 7, "PixelData": (GREY * 255).astype(np.uint8).tobytes()}
    for tags, centre, width in ((of_8, 2048, 3000), (of_8, 2048, 4096), ({}, 32768, 65536)):
        window: dict[str, Any] = {"WindowCenter": centre, "WindowWidth": width, **tags}
        with pytest.raises(UnreadableError, match="its window"):
            items.load(files.write_dicom(tmp_path / "a.dcm", GREY, **window), Preprocess())


@pytest.mark.parametrize("name", ["a.png", "a.dcm"])
def test_sound_images_of_16_bits_need_no_setting(tmp_path: Path, name: str) -> None:
    paper = 0.8 + GREY / 5
    paper[20] = 0
    dark_with_a_bright_tail = np.minimum(np.random.default_rng(0).exponential(0.12, GREY.shape), 1)
    for grey in (paper, dark_with_a_bright_tail, np.minimum(GREY * 2, 1), 1.0 * (GREY > 0.9), DIM * 0.6):
        read = items.load(declaring_16(tmp_path / name, grey * 65535), Preprocess())
        assert read[0] == pytest.approx(grey, abs=1e-4)


def signed(path: Path, stored: Any, bits: int, **tags: Any) -> Path:
    tags = {"BitsStored": bits, "HighBit": bits - 1, "PixelRepresentation": 1, "inverted": False, **tags}
    return files.write_dicom(path, GREY, PixelData=np.rint(stored).astype("<i2").tobytes(), **tags)


@pytest.mark.parametrize("bits", [10, 12, 13, 15])
def test_a_signed_image_with_no_value_below_0_is_read_as_its_unsigned_twin(tmp_path: Path, bits: int) -> None:
    white = 2 ** (bits - 1) - 1
    assert_is_grey(signed(tmp_path / "a.dcm", GREY * white, bits))
    assert_is_grey(signed(tmp_path / "a.dcm", (1 - GREY) * white, bits, inverted=True))
    assert_is_grey(signed(tmp_path / "a.dcm", GREY * (2 * white + 1) - white - 1, bits))
    with pytest.raises(UnreadableError, match=f"of {white}, .*bits = "):
        items.load(signed(tmp_path / "a.dcm", GREY * white / 8, bits), Preprocess())


def test_a_signed_image_that_is_brighter_than_mid_grey_all_over_is_stretched(tmp_path: Path) -> None:
    """The limit of FILE-124. It has the bytes of an image that does not use its sign, and a window tells them apart."""
    bright = 0.5 + GREY / 2
    stored = GREY * 4095
    assert_is_grey(signed(tmp_path / "a.dcm", stored, 13))
    read = items.load(signed(tmp_path / "a.dcm", stored, 13, WindowCenter=0, WindowWidth=8192), Preprocess())
    assert read[0] == pytest.approx(bright, abs=1e-3)


@pytest.mark.parametrize("stored", [GREY * 4000 - 20, np.where(GREY < 0.1, -2000, GREY * 4095)])
def test_a_signed_image_with_only_noise_or_padding_below_0_needs_a_window(tmp_path: Path, stored: Any) -> None:
    with pytest.raises(UnreadableError, match="export it with a window"):
        items.load(signed(tmp_path / "a.dcm", stored, 13), Preprocess())
    read = items.load(signed(tmp_path / "a.dcm", stored, 13, WindowCenter=2048, WindowWidth=4096), Preprocess())
    assert read[0] == pytest.approx(stored.clip(0) / 4095, abs=1e-3)


def test_a_signed_image_that_ends_at_its_white_spans_its_range(tmp_path: Path) -> None:
    for lowest in (0, -32768):
        assert_is_grey(declaring_16(tmp_path / "a.dcm", lowest + GREY * (32767 - lowest), PixelRepresentation=1))


@pytest.mark.parametrize("bits", [None, 14])
@pytest.mark.parametrize("brightest", [0.2, 0.9])
def test_a_sound_window_is_used_beside_a_marker(tmp_path: Path, bits: int | None, brightest: float) -> None:
    stored = GREY * brightest * 8000
    stored[0, 1:4] = 65535
    path = declaring_16(tmp_path / "a.dcm", stored, WindowCenter=4000, WindowWidth=8000)
    assert items.load(path, Preprocess(bits=bits))[0, 1:] == pytest.approx(GREY[1:] * brightest, abs=1e-3)


@pytest.mark.parametrize("name", ["grey.jpg", "colour.jpg", "a.dcm"])
def test_a_cut_jpeg_is_refused_though_it_has_its_end_marker(tmp_path: Path, name: str) -> None:
    def load(stream: bytes) -> Any:
        (path := tmp_path / name).write_bytes(stream)
        if name == "a.dcm":
            dataset = pydicom.dcmread(files.write_dicom(path, pixels / 255, BitsAllocated=8, BitsStored=8, HighBit=7))
            dataset.file_meta.TransferSyntaxUID = pydicom.uid.JPEGBaseline8Bit
            dataset.PixelData = pydicom.encaps.encapsulate([stream])
            dataset["PixelData"].VR = "OB"
            dataset.save_as(path)
        return items.load(path, Preprocess())

    pixels = np.random.default_rng(0).integers(256, size=(128, 128, 3)[: 2 + (name == "colour.jpg")], dtype=np.uint8)
    pixels[96:] = 128  # padding
    whole = bytes(imagecodecs.jpeg8_encode(pixels))
    assert load(whole).shape[1:] == (128, 128)
    with pytest.raises(UnreadableError, match="cut short"):
        load(whole[: len(whole) * 45 // 100] + b"\xff\xd9")


@pytest.mark.parametrize("options", [{}, {"progressive": True}, {"restart_marker_rows": 1}])
def test_a_jpeg_is_refused_wherever_it_is_cut(tmp_path: Path, options: dict[str, Any]) -> None:
    """Each row has one block, so each cut is in the last block of a row."""
    pixels = np.random.default_rng(0).integers(256, size=(256, 8))
    pixels[-16:] = 128
    path = saved(tmp_path / "a.jpg", pixels, np.uint8, **options)
    items.load(path, Preprocess())
    whole = path.read_bytes()
    for end in range(whole.rindex(b"\xff\xda") + 20, len(whole) - 60):
        path.write_bytes(whole[:end] + b"\xff\xd9")
        with pytest.raises(UnreadableError, match="cut short"):
            items.load(path, Preprocess())


@pytest.mark.parametrize(("bits", "in_stream"), [(8, 8), (12, 12), (12, 16), (16, 16)])
def test_a_cut_lossless_jpeg_is_refused(tmp_path: Path, bits: int, in_stream: int) -> None:
    pixels = np.random.default_rng(0).integers(2**bits, size=(64, 64)).astype(np.uint8 if bits == 8 else np.uint16)
    pixels[-8:] = 2 ** (bits - 1)
    path, whole = tmp_path / "a.dcm", bytes(imagecodecs.jpeg8_encode(pixels, lossless=True, bitspersample=in_stream))

    def load(stream: bytes) -> Any:
        tags: Any = {"BitsAllocated": 8 * pixels.itemsize, "BitsStored": bits, "HighBit": bits - 1}
        dataset = pydicom.dcmread(files.write_dicom(path, pixels / 2**bits, **tags))
        dataset.file_meta.TransferSyntaxUID = pydicom.uid.JPEGLosslessSV1
        dataset.PixelData = pydicom.encaps.encapsulate([stream], fragments_per_frame=2)
        dataset["PixelData"].VR = "OB"
        dataset.save_as(path)
        return items.load(path, Preprocess())

    load(whole)
    with pytest.raises(UnreadableError, match="cut short"):
        load(whole[: len(whole) // 2] + b"\xff\xd9")


def test_a_preview_does_not_hide_that_a_jpeg_is_cut(tmp_path: Path) -> None:
    preview = saved(tmp_path / "preview.jpg", GREY * 255, np.uint8).read_bytes()
    pixels = np.random.default_rng(0).integers(256, size=(128, 128))
    pixels[-16:] = 128
    path = saved(tmp_path / "a.jpg", pixels, np.uint8, comment=preview)
    whole = path.read_bytes()
    path.write_bytes(whole + preview)
    items.load(path, Preprocess())
    path.write_bytes(whole[: len(whole) // 2] + b"\xff\xd9" + preview)
    with pytest.raises(UnreadableError, match="cut short"):
        items.load(path, Preprocess())


def assert_is_right_or_refused(path: Path, grey: Any, **steps: Any) -> None:
    with suppress(UnreadableError):
        error = np.abs(items.load(path, Preprocess(**steps))[0] - grey).max()
        assert error < 0.003, f"it is off by {error:.2f}"


def error_of(path: Path, grey: Any, **steps: Any) -> float:
    return float(np.abs(items.load(path, Preprocess(**steps))[0] - grey).max())


def test_15_bits_beside_16_have_the_bytes_of_a_dark_image_and_are_read_as_one(tmp_path: Path) -> None:
    """The limit L-46."""
    saved(tmp_path / "16.png", GREY * 65535)
    path = saved(tmp_path / "15.png", 0.9 * GREY * 32767)
    assert error_of(path, 0.9 * GREY * 32767 / 65535) < 0.003
    assert error_of(path, 0.9 * GREY) <= 0.5
    assert error_of(path, 0.9 * GREY, bits=15) < 0.003


def test_a_negative_of_14_bits_with_a_black_marker_is_not_misread(tmp_path: Path) -> None:
    values = 65535 - (1 - GREY) * 16383
    values[0, :3] = 0
    assert_is_right_or_refused(saved(tmp_path / "a.png", values), GREY)
    values[-3:, -3:] = 0
    with pytest.raises(UnreadableError, match="bits = 14"):
        items.load(saved(tmp_path / "a.png", values), Preprocess())
    assert error_of(tmp_path / "a.png", values / 65535, bits=16) < 0.003


def test_a_negative_of_14_bits_with_a_black_line_across_it_is_read_as_paper(tmp_path: Path) -> None:
    """The limit FILE-44."""
    values = 65535 - (1 - GREY) * 16383
    values[0] = 0
    assert error_of(path := saved(tmp_path / "a.png", values), values / 65535) < 0.003
    assert np.abs(items.load(path, Preprocess())[0] - GREY)[1:].max() < 0.751
    assert np.abs(items.load(path, Preprocess(bits=14))[0] - GREY)[1:].max() < 0.003


def test_an_image_that_can_be_read_in_two_ways_is_named_until_the_site_says(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    monkeypatch.setattr("logitx._agent.depth._first_in_doubt", {})
    monkeypatch.setattr("logitx._agent.depth.log", logging.getLogger(__name__))  # the agent's may not propagate
    marked = 65535 - (1 - GREY) * 16383
    marked[0] = 0
    sound = saved(tmp_path / "16.png", GREY * 65535)
    doubtful = [saved(tmp_path / "15.png", 0.9 * GREY * 32767), saved(tmp_path / "negative.png", marked)]
    items.load(sound, Preprocess())
    for path in doubtful:
        items.load(path, Preprocess(bits=16))
    assert not caplog.messages
    for path in 2 * doubtful:
        items.load(path, Preprocess())
    of_15, of_negative = caplog.messages
    assert re.search(r"15\.png .* scanner of 15 bits", of_15)
    assert re.search(r"negative\.png .* negative of an image of 14 bits", of_negative)
    assert np.abs(items.load(doubtful[1], Preprocess(bits=14))[0] - GREY)[3:].max() < 0.003


def test_a_dark_image_of_14_bits_has_the_bytes_of_one_of_12_and_is_read_as_that(tmp_path: Path) -> None:
    """The limit L-17. It takes a site that has stated both depths."""
    path = saved(tmp_path / "a.png", 0.2 * GREY * 16383)
    assert error_of(path, 0.2 * GREY * 16383 / 4095, bits=(12, 14)) < 0.003
    for steps in (Preprocess(), Preprocess(bits=14)):
        with pytest.raises(UnreadableError, match="its values reach only"):
            items.load(path, steps)


def test_a_colour_negative_of_12_bits_is_refused(tmp_path: Path) -> None:
    colours = (65535 - np.dstack([GREY] * 3) * 4095).astype(np.uint16)
    (tmp_path / "a.png").write_bytes(imagecodecs.png_encode(colours))
    with pytest.raises(UnreadableError, match="part of its 16 bits"):
        items.load(tmp_path / "a.png", Preprocess())


def test_a_tiff_that_an_older_pillow_misreads_is_refused_there(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    Image.fromarray(np.rint(GREY * 255).astype(np.uint8)).convert("YCbCr").save(path := tmp_path / "a.tif")
    monkeypatch.setattr("PIL.__version__", "12.3.0")
    with pytest.raises(UnreadableError, match="Pillow misreads"):
        items.load(path, Preprocess())
    assert_is_grey(saved(path, GREY * 65535))


@pytest.mark.parametrize(("has_layout", "leads"), [(False, "II I"), (True, "I MLII")])
def test_segments_with_other_leads_are_not_joined(tmp_path: Path, has_layout: bool, leads: str) -> None:
    write_record(tmp_path / "one.hea")
    write_record(tmp_path / "two.hea")
    (tmp_path / "plan.hea").write_text("plan 2 100 0\n~ 0 1000/mV 16 0 0 0 0 I\n~ 0 1000/mV 16 0 0 0 0 II\n")
    segments = "plan 0\n" * has_layout + "one 200\ntwo 200\n"
    (path := tmp_path / "both.hea").write_text(f"both/{2 + has_layout} 2 100 400\n{segments}")
    assert items.load(path, Preprocess()) == pytest.approx(np.tile(SIGNAL.T, 2), abs=1e-3)
    write_record(tmp_path / "two.hea", leads=leads)
    with pytest.raises(UnreadableError, match="different leads"):
        items.load(path, Preprocess())


@pytest.mark.parametrize("swapped", [("ECG Lead II", "ECG Lead I"), ("D2", "D1")])
def test_further_spellings_of_leads_show_their_order(swapped: tuple[str, str]) -> None:
    assert differ(swapped, ("I", "II"))
    assert not differ(swapped, ("II", "I"))


def test_a_presentation_table_is_applied(tmp_path: Path) -> None:
    read = shown(tmp_path, PresentationLUTSequence=table(0, 12, np.arange(4096)[::-1]))
    assert read == pytest.approx(1 - STORED / 4095, abs=1e-6)


def test_a_lossless_jpeg_that_stops_halfway_is_refused(tmp_path: Path) -> None:
    dataset = pydicom.dcmread(path := files.write_dicom(tmp_path / "a.dcm", GREY))
    stream = bytes(imagecodecs.jpeg8_encode(dataset.pixel_array, lossless=True, bitspersample=12))
    dataset.file_meta.TransferSyntaxUID = pydicom.uid.JPEGLosslessSV1
    dataset.PixelData = pydicom.encaps.encapsulate([stream[: len(stream) // 2]])
    dataset["PixelData"].VR = "OB"
    dataset.save_as(path)
    with pytest.raises(UnreadableError, match="cut short"):
        items.load(path, Preprocess())


@pytest.mark.parametrize(("name", "sign"), [("-aVR", -1), ("ECG_-aVR", -1), ("ECG-aVR", 1), ("aVR-", -1)])
def test_an_inverted_lead_gets_the_sign_that_is_asked_for(tmp_path: Path, name: str, sign: int) -> None:
    path = write_record(tmp_path / "a.hea", leads=f"II {name}")
    read = items.load(path, Preprocess(leads=("aVR", "-aVR")))
    assert read == pytest.approx(np.outer([sign, -sign], SIGNAL[:, 1]), abs=1e-3)
    if sign < 0:
        with pytest.raises(ProblemError, match="Set leads"):
            records.check_alike([path, write_record(tmp_path / "b.hea", leads="II aVR")], Preprocess())


def test_each_sample_of_a_frame_is_read(tmp_path: Path) -> None:
    plain, framed = (write_record(tmp_path / f"{name}.hea", SIGNAL[:, :1], "II", "mV") for name in "ab")
    framed.write_text(framed.read_text().replace("100 200", "5 10").replace(".dat 16", ".dat 16x20"))
    records.check_alike([plain, framed], Preprocess())
    for steps in (Preprocess(), Preprocess(rate_hz=50)):
        assert items.load(framed, steps) == pytest.approx(items.load(plain, steps))


@pytest.mark.parametrize("gain", ["1(0.0)/uV", "1,0/uV", "0/mV", "1 uV", "1 /uV", "1/ uV"])
def test_a_gain_that_is_malformed_or_unknown_is_refused(tmp_path: Path, gain: str) -> None:
    path = write_record(tmp_path / "a.hea")
    path.write_text(path.read_text().replace("1000/mV", gain))
    with pytest.raises(UnreadableError, match=r"gain|signal line"):
        items.load(path, Preprocess())


@pytest.mark.parametrize("rate", ["1.000000e+02", "1,00"])
def test_a_rate_is_never_read_in_part(tmp_path: Path, rate: str, monkeypatch: pytest.MonkeyPatch) -> None:
    path = write_record(tmp_path / "a.hea", hz=1)
    as_on_python_3_10 = records._headers(path)
    monkeypatch.setattr(records, "_headers", lambda _: as_on_python_3_10)
    path.write_text(path.read_text().replace("2 1 200", f"2 {rate} 200"))
    with pytest.raises(UnreadableError, match="its rate"):
        items.load(path, Preprocess(rate_hz=100))


def test_a_signal_may_end_in_zeros_or_have_a_wrong_checksum_but_not_both(tmp_path: Path) -> None:
    def load(signal: Any, summed: Any) -> Any:
        path = write_record(tmp_path / "a.hea", signal, "II", "mV")
        path.write_text(path.read_text().replace("0 0 II", f"{int(np.rint(summed * 1000).sum())} 0 II"))
        return items.load(path, Preprocess())

    whole, cut = SIGNAL[:, :1], SIGNAL[:, :1] * (np.arange(200)[:, None] < 120)
    assert load(cut, cut) == pytest.approx(cut.T, abs=1e-3)
    assert load(whole, cut) == pytest.approx(whole.T, abs=1e-3)
    with pytest.raises(UnreadableError, match="checksum"):
        load(cut, whole)


def test_a_long_signal_that_ends_in_one_sector_of_zeros_is_held_to_its_checksum(tmp_path: Path) -> None:
    path = write_record(tmp_path / "a.hea", np.ones((5000, 1)) * (np.arange(5000)[:, None] < 4744), "II", "mV")
    path.write_text(path.read_text().replace("0 0 II", f"{5000 * 1000 % 2**16} 0 II"))
    with pytest.raises(UnreadableError, match="checksum"):
        items.load(path, Preprocess())


def test_a_header_that_is_cut_or_saved_otherwise_is_named(tmp_path: Path) -> None:
    path = write_record(tmp_path / "a.hea")
    text = path.read_text()
    for content, told in (
        (b"", "cut short"),
        ("".join(text.splitlines(keepends=True)[:2]).encode(), "cut short after 1 of its 2"),
        (text.encode("utf-8-sig"), "without BOM"),
        (text.encode("utf-16"), "UTF-16"),
    ):
        path.write_bytes(content)
        with pytest.raises(UnreadableError, match=told):
            items.load(path, Preprocess())


@pytest.mark.filterwarnings("ignore:The number of bytes of pixel data")
def test_frames_that_the_file_does_not_count_are_refused(tmp_path: Path) -> None:
    path = files.write_dicom(tmp_path / "a.dcm", GREY, PixelData=np.rint(GREY * 4095).astype("<u2").tobytes() * 3)
    with pytest.raises(UnreadableError, match="several frames"):
        items.load(path, Preprocess(size=GREY.shape, channels=1))


def test_a_jpeg_of_8_bits_may_state_that_it_has_words_of_16(tmp_path: Path) -> None:
    path = files.write_dicom(tmp_path / "a.dcm", GREY, inverted=False, BitsStored=8, HighBit=7)
    dataset = pydicom.dcmread(path)
    stream = imagecodecs.jpeg8_encode(np.rint(GREY * 255).astype(np.uint8), level=100)
    dataset.PixelData = pydicom.encaps.encapsulate([bytes(stream)])
    dataset["PixelData"].VR = "OB"
    dataset.file_meta.TransferSyntaxUID = pydicom.uid.JPEGBaseline8Bit
    dataset.save_as(path)
    assert items.load(path, Preprocess())[0] == pytest.approx(GREY, abs=0.02)


def test_a_models_yes_or_no_answers_are_not_taken_for_probabilities(tmp_path: Path) -> None:
    model = onnx.load(file := files.write_network(tmp_path / "a.onnx", (2,), ("Sigmoid", [], {})))
    real, integers = model.graph.output[0].name, onnx.TensorProto.INT64
    model.graph.node.append(onnx.helper.make_node("Cast", [real], ["label"], to=integers))
    model.graph.output.insert(0, onnx.helper.make_tensor_value_info("label", integers, [None, 2]))
    onnx.save(model, file)
    with pytest.raises(ProblemError, match=f"set output to one of: {real}"):
        models.load(ModelSettings(tmp_path, file, None, classes=("a", "b")), Preprocess(), 1)


def test_a_faster_channel_that_is_not_used_changes_nothing(tmp_path: Path) -> None:
    plain, steps = write_record(tmp_path / "a.hea", leads="II sound"), Preprocess(leads=("II",))
    mixed = write_record(tmp_path / "b.hea", SIGNAL[:, [0, 1, 1]], "II sound")
    mixed.write_text(mixed.read_text().replace("16 1000/mV 16 0 0 0 0 sound", "16x2 1000/mV 16 0 0 0 0 sound"))
    records.check_alike([plain, mixed], steps)
    assert items.load(mixed, steps) == pytest.approx(items.load(plain, steps))
