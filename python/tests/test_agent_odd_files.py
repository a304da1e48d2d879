"""Rarer forms of images, records and vendors' models are read rightly, or refused with the cause."""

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
from lab.known_bug import known_bug
from logitx._agent import items, models, records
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


@known_bug("L-46: one image cannot tell 15 bits from a dark one of 16", symptom="it is misread")
def test_15_bits_in_a_file_of_16_are_not_read_as_dark(tmp_path: Path) -> None:
    assert_is_grey(saved(tmp_path / "a.png", GREY * 32767))


@known_bug(
    "L-17: a site has one setting of bits", symptom=r"^the depths that each setting reads: \{12: \[12\], 14: \[14\]\}"
)
def test_images_of_12_and_14_bits_in_files_of_16_can_be_read_at_one_site(tmp_path: Path) -> None:
    paths = {depth: saved(tmp_path / f"{depth}.png", GREY * (2**depth - 1)) for depth in (12, 14)}
    read: dict[int | None, list[int]] = {}
    for bits in (Preprocess().bits, *range(9, 17)):
        for depth, path in paths.items():
            with suppress(UnreadableError):
                if items.load(path, Preprocess(bits=bits))[0] == pytest.approx(GREY, abs=0.003):
                    read.setdefault(bits, []).append(depth)
    assert [12, 14] in read.values(), f"the depths that each setting reads: {read}"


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


@pytest.mark.parametrize(("name", "sign"), [("-aVR", -1), ("ECG_-aVR", -1), ("ECG-aVR", 1)])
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


@pytest.mark.parametrize("gain", ["1(0.0)/uV", "1,0/uV", "0/mV"])
def test_a_gain_that_is_malformed_or_unknown_is_refused(tmp_path: Path, gain: str) -> None:
    path = write_record(tmp_path / "a.hea")
    path.write_text(path.read_text().replace("1000/mV", gain))
    with pytest.raises(UnreadableError, match=r"gain|signal line"):
        items.load(path, Preprocess())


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
