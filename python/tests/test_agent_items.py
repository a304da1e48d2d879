"""Files become the input that a viewer shows. DICOM is held to the formulas of the standard's part 3."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pydicom
import pytest
import wfdb
from PIL import Image

from lab import agents, files
from lab.cluster import Cluster
from logitx._agent import items, jpeg, records
from logitx._agent.problems import UnreadableError
from logitx._agent.settings import Preprocess

RAMP = np.linspace(0, 1, 48).reshape(6, 8)
STORED = np.rint(RAMP * 4095)


def window(x: float, c: float, w: float, function: str) -> float:
    """C.11.2.1.2.1 and C.11.2.1.3, word for word, with outputs from 0 to 1."""
    if function == "SIGMOID":
        return float(1 / (1 + np.exp(-4 * (x - c) / w)))
    if function == "LINEAR_EXACT":
        return 0 if x <= c - w / 2 else 1 if x > c + w / 2 else (x - c) / w + 0.5
    return 0 if x <= c - 0.5 - (w - 1) / 2 else 1 if x > c - 0.5 + (w - 1) / 2 else (x - (c - 0.5)) / (w - 1) + 0.5


def shown(folder: Path, **tags: Any) -> Any:
    """The file stores `STORED`."""
    return items.load(files.write_dicom(folder / "a.dcm", RAMP, inverted=False, **tags), Preprocess())[0]


def dataset(**tags: object) -> pydicom.Dataset:
    made = pydicom.Dataset()
    made.update(tags)  # type: ignore[arg-type]
    return made


def table(first: int, bits: int, entries: Any, form: str = "US") -> list[pydicom.Dataset]:
    made = pydicom.Dataset()
    made.add_new("LUTDescriptor", "US", [len(entries) % 2**16, first % 2**16, bits])
    if form == "US":
        made.add_new("LUTData", "US", list(map(int, entries)))
    else:
        made.add_new("LUTData", "OW", np.asarray(entries, form).tobytes())
    return [made]


@pytest.mark.parametrize("function", ["LINEAR", "LINEAR_EXACT", "SIGMOID"])
@pytest.mark.parametrize(("centre", "width"), [(3000, 4000), (2048, 8192), (1000, 300)])
@pytest.mark.parametrize(("slope", "intercept"), [(1, 0), (2.5, -1024), (-1, 4095)])
def test_a_window_that_reaches_beyond_the_stored_values_is_as_a_viewer_shows_it(
    tmp_path: Path, function: str, centre: int, width: int, slope: float, intercept: int
) -> None:
    tags = {
        "WindowCenter": [centre, 7],
        "WindowWidth": [width, 7],
        "RescaleSlope": slope,
        "RescaleIntercept": intercept,
    }
    wanted = np.vectorize(window, [float])(STORED * slope + intercept, centre, width, function)
    assert shown(tmp_path, VOILUTFunction=function, **tags) == pytest.approx(wanted, abs=1e-6)


def test_a_window_of_width_one_is_a_threshold_and_a_narrower_one_is_refused(tmp_path: Path) -> None:
    assert shown(tmp_path, WindowCenter=2048, WindowWidth=1) == pytest.approx(np.where(STORED > 2047.5, 1, 0))
    with pytest.raises(UnreadableError, match=r"window of width 0\.5"):
        shown(tmp_path, WindowCenter=2048, WindowWidth=0.5)


def test_a_negative_slope_with_a_window_is_not_inverted(tmp_path: Path) -> None:
    tags = {"RescaleSlope": -1, "RescaleIntercept": 4095, "WindowCenter": 2048, "WindowWidth": 4096}
    path = files.write_dicom(tmp_path / "a.dcm", 1 - RAMP, inverted=False, **tags)
    assert np.abs(items.load(path, Preprocess())[0] - RAMP).max() < 0.01


@pytest.mark.parametrize("form", ["US", "<u2", "u1"])
def test_a_table_of_8_bit_greys_does_not_scramble_an_image_of_12_bits(tmp_path: Path, form: str) -> None:
    greys = table(0, 8, np.arange(4096) // 16, form)
    assert shown(tmp_path, VOILUTSequence=greys) == pytest.approx(STORED // 16 / 255, abs=1e-6)


def test_a_table_spans_its_bits_and_gives_its_ends_to_values_beyond_it(tmp_path: Path) -> None:
    """C.11.2.1.1. The first value that it maps is negative, because the rescaled values can be."""
    greys = table(-500, 16, 10_000 + 20 * np.arange(2000))
    wanted = (10_000 + 20 * np.clip(STORED - 1024 + 500, 0, 1999)) / 65535
    assert shown(tmp_path, RescaleSlope=1, RescaleIntercept=-1024, VOILUTSequence=greys) == pytest.approx(
        wanted, abs=1e-6
    )


def test_a_modalitys_table_comes_before_the_window(tmp_path: Path) -> None:
    """C.11.1.1.1. A count of 0 means 65,536 entries."""
    values = table(0, 16, np.arange(2**16) ** 2 // 400 % 2**16, "<u2")
    assert shown(tmp_path, ModalityLUTSequence=values) == pytest.approx(STORED**2 // 400 / 65535, abs=1e-6)
    wanted = np.vectorize(window, [float])(STORED**2 // 400, 9000, 20_000, "LINEAR")
    assert shown(tmp_path, ModalityLUTSequence=values, WindowCenter=9000, WindowWidth=20_000) == pytest.approx(
        wanted, abs=1e-6
    )


def test_an_enhanced_image_has_its_window_in_a_functional_group(tmp_path: Path) -> None:
    groups = dataset(
        PixelValueTransformationSequence=[dataset(RescaleSlope=1, RescaleIntercept=-1024)],
        FrameVOILUTSequence=[dataset(WindowCenter=40, WindowWidth=1500)],
    )
    wanted = np.vectorize(window, [float])(STORED - 1024, 40, 1500, "LINEAR")
    assert shown(tmp_path, SharedFunctionalGroupsSequence=[groups]) == pytest.approx(wanted, abs=1e-6)


@pytest.mark.parametrize("photometric", ["MONOCHROME1", "MONOCHROME2"])
def test_an_inverse_presentation_shape_inverts_an_image_once(tmp_path: Path, photometric: str) -> None:
    tags = {"PhotometricInterpretation": photometric, "PresentationLUTShape": "INVERSE"}
    assert shown(tmp_path, **tags) == pytest.approx(1 - STORED / 4095, abs=1e-6)


def test_no_pydicom_is_allowed_that_downloads_files_when_it_is_imported() -> None:
    assert '"pydicom>=3.0.1"' in (Path(__file__).parents[1] / "pyproject.toml").read_text()


def test_threads_that_read_their_first_dicom_files_together_add_the_decoder_once() -> None:
    """pydicom refuses a second one, so the other thread's files would all count as unreadable."""
    both = threading.Barrier(2)

    def wait_for_the_other(*_: object) -> None:
        with suppress(threading.BrokenBarrierError):  # it has been kept out
            both.wait(timeout=0.2)

    package = Mock()
    add_plugin = package.pixels.get_decoder.return_value.add_plugin
    add_plugin.side_effect = wait_for_the_other
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(jpeg.register, [package, package]))
    assert add_plugin.call_count == len(jpeg.DECODER_DEPENDENCIES)


def test_a_photograph_is_turned_upright(tmp_path: Path) -> None:
    """A telephone that is held upright stores the picture on its side, and says so in the orientation tag."""
    upright = Image.fromarray(np.rint(np.linspace(0, 1, 64)[:, None].repeat(64, axis=1) * 255).astype(np.uint8))
    tags = Image.Exif()
    tags[0x0112] = 6
    upright.transpose(Image.Transpose.ROTATE_90).save(tmp_path / "film.jpg", exif=tags, quality=100)
    assert np.abs(items.load(tmp_path / "film.jpg", Preprocess())[0] - np.asarray(upright) / 255).max() < 0.02


def test_an_image_whose_bits_are_not_the_lowest_of_their_words_is_refused(tmp_path: Path) -> None:
    with pytest.raises(UnreadableError, match="HighBit"):
        shown(tmp_path, HighBit=15, PixelData=(STORED.astype("<u2") << 4).tobytes())


def test_a_picture_of_floats_is_refused(tmp_path: Path) -> None:
    Image.fromarray(np.linspace(0, 1, 16, dtype=np.float32).reshape(4, 4)).save(tmp_path / "film.tif")
    with pytest.raises(UnreadableError, match="floating"):
        items.load(tmp_path / "film.tif", Preprocess())


def test_a_voltage_of_unknown_size_is_refused_and_another_unit_is_taken_as_it_is(tmp_path: Path) -> None:
    for name, unit in (("a", "mmHg"), ("b", "mikroVolt")):
        wfdb.wrsamp(name, 100, [unit], ["I"], RAMP.reshape(-1, 1), fmt=["16"], write_dir=str(tmp_path))
    assert items.load(tmp_path / "a.hea", Preprocess())[0] == pytest.approx(RAMP.ravel(), abs=0.01)
    with pytest.raises(UnreadableError, match="mikroVolt"):
        items.load(tmp_path / "b.hea", Preprocess())


@pytest.mark.parametrize(
    ("unit", "factor"),
    [
        *((unit, 1000) for unit in ("uV", "\u00b5V", "\u03bcV", "microV", "microvolt", "mcV", "\u00b5Volt")),
        ("millivolts", 1),
        ("V", 0.001),
        ("Volts", 0.001),
    ],
)
def test_one_heart_gives_one_input_whatever_the_units_of_its_record(tmp_path: Path, unit: str, factor: float) -> None:
    signal = np.sin(np.arange(400)[:, None] / [9, 13])
    wfdb.wrsamp("a", 100, ["mV"] * 2, ["I", "II"], signal * [factor, 1], fmt=["16"] * 2, write_dir=str(tmp_path))
    header = tmp_path / "a.hea"
    header.write_text(header.read_text().replace("/mV", f"/{unit}", 1), encoding="utf-8")
    assert items.load(header, Preprocess()) == pytest.approx(signal.T, abs=0.01)


@pytest.mark.parametrize(("setting", "rate_hz"), [('leads = ["I", "II"]', 100), ("rate_hz = 100", 250)])
def test_cases_that_are_recorded_otherwise_than_the_reference_items_are_reported(
    cluster: Cluster, tmp_path: Path, setting: str, rate_hz: int
) -> None:
    rng, exchange = np.random.default_rng(0), cluster.exchange(shards=1, items=4)
    for number in range(4):
        files.write_ecg(tmp_path / f"reference/{number}.hea", np.zeros(3), rng)
    cluster.run("manifest", "build", tmp_path / "reference", "--items-per-shard", 4, "--match", "*.hea")
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", exchange)
    cluster.enrol(exchange, tmp_path / "clinic.json")
    paths = [files.write_ecg(tmp_path / f"own/{number}.hea", np.zeros(3), rng, rate_hz) for number in range(40)]
    if setting.startswith("leads"):
        for path in paths:
            path.write_text(path.read_text().replace(" I\n", " X\n").replace(" II\n", " I\n").replace(" X\n", " II\n"))
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], np.arange(40)[:, None] % 2)
    files.write_backbone(tmp_path / "backbone.onnx", "signal")
    agents.command(tmp_path, "init")
    for arguments in (["check"], ["run", "--once"]):
        assert f"Set {setting.split()[0]} under [preprocess]" in agents.command(tmp_path, *arguments, ok=False)
    with (tmp_path / "site.toml").open("a") as file:
        print(setting, file=file)
    agents.command(tmp_path, "run", "--once")


def test_leads_that_are_only_spelt_otherwise_are_accepted(tmp_path: Path) -> None:
    paths = [files.write_ecg(tmp_path / f"{name}.hea", np.zeros(3), np.random.default_rng(0)) for name in "ab"]
    paths[1].write_text(paths[1].read_text().replace(" I\n", " DI\n").replace(" II\n", " DII\n"))
    records.check_alike(paths, Preprocess())
