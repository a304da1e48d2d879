"""A file that is in doubt gets no score that looks sure, and a sound one is not refused."""

from __future__ import annotations

import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

import imagecodecs
import numpy as np
import pydicom
import pytest
import wfdb
from PIL import Image
from test_agent import make_clinic
from test_agent_misread import write_record
from test_agent_predict import CLASSES, Pilot, columns, predicted

from lab import files
from lab.cluster import Cluster
from lab.known_bug import known_bug
from logitx._agent import depth, items, models, stand_ins
from logitx._agent.problems import UnreadableError
from logitx._agent.record import Record
from logitx._agent.settings import ModelSettings, Preprocess

FILM = np.random.default_rng(0).integers(60, 200, (96, 80)).astype(np.uint8)
FORMS = ["png", "jpg", "bmp", "tif", "lzw.tif", "rgb.tif", "pgm", "webp", "jp2", "dcm", "rle.dcm", "ls.dcm", "npy"]


def saved(path: Path, film: Any) -> Path:
    if path.suffix == ".npy":
        np.save(path, film / 255)
    elif path.suffix != ".dcm":
        picture = Image.fromarray(film).convert("RGB" if ".rgb" in path.name else "L")
        picture.save(path, **({"compression": "tiff_lzw"} if ".lzw" in path.name else {}))
    elif ".rle" in files.write_dicom(path, film / 255, inverted=False).name:
        dataset = pydicom.dcmread(path)
        dataset.compress(pydicom.uid.RLELossless)
        dataset.save_as(path)
    elif ".ls" in path.name:
        in_jpeg_ls(path, pydicom.dcmread(path).pixel_array)
    return path


def in_jpeg_ls(path: Path, stored: Any) -> None:
    dataset = pydicom.dcmread(path)
    dataset.PixelData = pydicom.encaps.encapsulate([bytes(imagecodecs.jpegls_encode(stored))])
    dataset["PixelData"].is_undefined_length, dataset["PixelData"].VR = True, "OB"
    dataset.file_meta.TransferSyntaxUID = pydicom.uid.JPEGLSLossless
    dataset.save_as(path, enforce_file_format=True, implicit_vr=False, little_endian=True)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("form", FORMS)
def test_a_copy_that_has_its_length_but_not_its_end_is_refused(tmp_path: Path, form: str) -> None:
    content = (path := saved(tmp_path / f"a.{form}", FILM)).read_bytes()
    items.load(path, Preprocess())
    for share in (0.31, 0.5, 0.77, 0.94):
        path.write_bytes(content[: int(share * len(content))].ljust(len(content), b"\0"))
        with pytest.raises(UnreadableError):
            items.load(path, Preprocess())


@pytest.mark.parametrize("form", FORMS)
def test_black_borders_and_markers_are_no_unfinished_copy(tmp_path: Path, form: str) -> None:
    y, x = np.mgrid[-48:48, -40:40]
    marker = (x >= -30) & (y >= 36) & (y < 42) & (x < np.where(y < 41, -20, -27))
    slanted = [(abs(y - slope * x) < 36) & (abs(x + slope * y) < 36) for slope in (0, 0.02, -0.05, 0.3, -1)]
    for shown in (*slanted, abs(y) < 20, np.hypot(x, y) < 38, y < 40, (abs(y) < 30) | marker):
        for film in (FILM, FILM * (FILM % 7 > 0)):
            with depth.doubts() as told:
                items.load(saved(tmp_path / f"a.{form}", film * shown), Preprocess())
            assert not told


def test_a_copy_that_stops_between_two_rows_is_in_doubt(tmp_path: Path) -> None:
    with depth.doubts() as told:
        items.load(saved(tmp_path / "a.dcm", FILM * (np.arange(96)[:, None] < 50)), Preprocess())
    assert "may be a copy that has not finished" in told[0][1]


@pytest.mark.parametrize("form", ["png", "dcm", "bmp", "tif"])
def test_a_copy_with_a_hole_is_refused(tmp_path: Path, form: str) -> None:
    content = (path := saved(tmp_path / f"a.{form}", FILM)).read_bytes()
    path.write_bytes(content[:2048] + bytes(2048) + content[4096:])
    with pytest.raises(UnreadableError, match="copy it again"):
        items.load(path, Preprocess())


@known_bug("AGENT-207: such a copy has the bytes of a film with a black border", symptom="read with no doubt")
def test_a_copy_that_stops_between_two_of_its_last_rows_is_in_doubt(tmp_path: Path) -> None:
    with depth.doubts() as told:
        items.load(saved(tmp_path / "a.dcm", FILM * (np.arange(96)[:, None] < 80)), Preprocess())
    assert told, "read with no doubt"


def test_a_pixel_above_the_stated_depth_is_white(tmp_path: Path) -> None:
    stored = pydicom.dcmread(path := saved(tmp_path / "a.dcm", FILM)).pixel_array
    stored[0, 0] = 4200
    in_jpeg_ls(path, stored)
    assert items.load(path, Preprocess()).max() == 1


@pytest.mark.parametrize("has_checksums", [True, False])
def test_a_record_is_not_read_from_another_patients_signal(tmp_path: Path, has_checksums: bool) -> None:
    rng, smith = np.random.default_rng(0), tmp_path / "smith.hea"

    def export() -> Path:
        path = tmp_path / "ecg.hea"
        return files.write_ecg(path, np.ones(3), rng) if has_checksums else write_record(path, rng.random((400, 2)))

    own = items.load(export(), Preprocess())
    (tmp_path / "ecg.hea").rename(smith)
    with depth.doubts() as told:
        assert (items.load(smith, Preprocess()) == own).all()
    assert bool(told) != has_checksums
    shutil.copy(tmp_path / "ecg.dat", tmp_path / "smith.dat")
    following = export()
    with pytest.raises(UnreadableError, match=r"ecg\.dat"):
        items.load(smith, Preprocess())
    if has_checksums:
        shutil.copy(tmp_path / "smith.dat", tmp_path / "ecg.dat")
        with pytest.raises(UnreadableError, match="another patient's"):
            items.load(following, Preprocess())


def test_flat_items_are_blank_whatever_their_levels_and_their_fitting(tmp_path: Path) -> None:
    lines = np.tile([0.2, -0.1], (360, 1))
    np.save(tmp_path / "a.npy", lines.T)
    Image.new("RGB", (30, 20), (200, 90, 60)).save(tmp_path / "a.png")
    for path, steps in (
        (tmp_path / "a.npy", Preprocess()),
        (tmp_path / "a.png", Preprocess(size=(24, 24), fit="pad", channels_last=True)),
        (write_record(tmp_path / "a.hea", lines), Preprocess(size=(500,), rate_hz=125, standardise=True)),
    ):
        assert items.spreads([path], dict.fromkeys([path], steps).__getitem__) == {path: 0}


def test_a_function_is_given_the_file_that_was_named_and_all_of_its_outputs_count(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for folder, content in (("site", "1"), ("drive", "7")):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "a").write_text(content)
    (file := tmp_path / "site/f.py").write_text(
        "import pandas\n"
        "def rows(paths): return [{'other': 5, 'c0': float(path.read_text())} for path in paths]\n"
        "def frame(paths): return pandas.DataFrame(rows(paths))\n"
    )
    monkeypatch.chdir(tmp_path / "drive")
    for name in ("rows", "frame"):
        network = models.load(ModelSettings(file.parent, file, name, classes=("c0",), unused=(1,)), Preprocess(), 1)
        try:
            assert np.array(network.run([Path("a")])).tolist() == [[7]]
            assert network.run_whole(Path("a")).tolist() == [7, 5]
        finally:
            network.close()


def test_an_unused_output_stays_in_a_patients_softmax(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, "--single-label")
    (tmp_path / "three.py").write_text("def predict(paths): return [[0.0, -3.0, 6.0] for _ in paths]\n")
    (tmp_path / "site.toml").write_text(
        f'credentials = "{clinic.credentials.name}"\nreference = "reference"\n'
        '[model]\npython = "three.py:predict"\nclasses = ["c0", "c1", ""]\n'
    )
    clinic.once()
    odds = np.exp([0, -3, 6])
    given = columns(predicted(tmp_path, "reference/040.png"), "c0", "c1")
    assert given[0] == pytest.approx(odds[:2] / odds.sum(), rel=1e-4)


def test_a_softmax_says_nothing_of_a_class_that_it_does_not_know(cluster: Cluster, tmp_path: Path) -> None:
    clinic, rng = make_clinic(cluster, tmp_path, "--single-label", side=8), np.random.default_rng(0)
    labels = np.eye(3, dtype=int)[np.arange(40) % 2]
    paths = [files.write_png(tmp_path / f"{n}.png", (rng.random((8, 8)) + n % 2) / 2) for n in range(40)]
    files.write_cases(tmp_path / "cases.csv", paths, CLASSES, labels)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init()
    clinic.once()
    [row] = predicted(tmp_path, paths[0])
    assert float(row["c0"]) > 0.5
    assert (row["c2"], row["flag:c2"]) == ("", "")
    assert "c2: the model does not know it" in row["note"]


def state(pilot: Pilot, *lines: str) -> None:
    file = pilot.folder / "site.toml"
    file.write_text("".join(f"preprocess.{line}\n" for line in lines) + file.read_text())


def test_an_image_that_can_be_read_in_two_ways_has_no_flag_until_bits_is_set(cluster: Cluster, tmp_path: Path) -> None:
    """The model stays the same, and each patient is alone in a folder."""
    pilot = Pilot(cluster, tmp_path)
    pilot.set("--sensitivity", 0.7)
    for path in pilot.cases[0]:
        Image.fromarray(np.asarray(Image.open(path)).astype(np.uint16) * 257).save(path)
    pilot.once()
    image, paths = pilot.image(np.ones(3)), [tmp_path / f"{n}/film.{of}" for n, of in enumerate(["png", "png", "dcm"])]
    for path in paths[:2]:
        path.parent.mkdir()
        Image.fromarray((image / image.max() * 32000).astype(np.uint16)).save(path)
    files.write_dicom(paths[2], image, inverted=False, BitsStored=13, HighBit=12, PixelRepresentation=1)
    for row in predicted(tmp_path, *paths):
        assert row["c0"]
        assert not row["flag:c0"] + row["sensitivity"]
        assert "bits = 1" in row["note"]
    Image.fromarray((image * 4095).astype(np.uint16)).save(twelve := tmp_path / "12.png")
    state(pilot, "bits = [12, 16]")
    rows = predicted(tmp_path, *paths, twelve, files.write_png(tmp_path / "8.png", image))
    assert all(row["flag:c0"] and "doubt" not in row["note"] for row in rows)
    assert columns(rows[2:4], *CLASSES) == pytest.approx(columns(rows[4:] * 2, *CLASSES), abs=0.02)


def test_a_record_in_doubt_has_no_flag_and_none_is_scored_unchecked(cluster: Cluster, tmp_path: Path) -> None:
    pilot = Pilot(cluster, tmp_path, ecg=True)
    pilot.set("--sensitivity", 0.7)
    pilot.once()
    [sound], _ = pilot.patients("new", 1)
    signal = wfdb.rdsamp(str(sound.with_suffix("")))[0]
    numbered = write_record(tmp_path / "numbered.hea", signal, "ch1 ch2")
    longer = write_record(tmp_path / "longer.hea", np.tile(signal, (3, 1))[:1130])
    flat = write_record(tmp_path / "flat.hea", signal / 200 + [0.3, -0.3])
    *rows, last = predicted(tmp_path, sound, numbered, longer, flat, ok=False)
    assert [(bool(row["c0"]), bool(row["flag:c0"])) for row in rows] == [(True, True), (True, False), (True, False)]
    assert "both names" in rows[1]["note"]
    assert 'fit = "crop"' in rows[2]["note"]
    assert "times as much" in last["error"]
    state(pilot, 'leads = ["I|ch1", "II|ch2"]', "rate_hz = 100", 'fit = "crop"')
    assert [row["flag:c0"] for row in predicted(tmp_path, numbered, longer)] == [rows[0]["flag:c0"]] * 2
    (tmp_path / "reference").rename(tmp_path / "away")
    scored, refused = predicted(tmp_path, sound, write_record(tmp_path / "volts.hea", signal, units="V V"), ok=False)
    assert scored["flag:c0"] == rows[0]["flag:c0"]
    assert "other units" in refused["error"]


@pytest.mark.parametrize("examples", ["of another rate", "arrays"])
def test_a_record_is_held_to_what_its_model_has_learnt(cluster: Cluster, tmp_path: Path, examples: str) -> None:
    """The stand-ins of the next backbone's features may have another rate."""
    pilot = Pilot(cluster, tmp_path, ecg=True)
    pilot.once()
    signal = items.load(sound := pilot.cases[0][0], Preprocess()).T
    fast = write_record(tmp_path / "reference/fast.hea", signal, hz=110)
    np.save(tmp_path / "reference/a.npy", signal.T)
    record = Record.load(state := tmp_path / "clinic.json.agent")
    record.examples = ["a.npy" if examples == "arrays" else "fast.hea"]
    record.save(state)
    rows = predicted(tmp_path, sound, fast, write_record(tmp_path / "chest.hea", signal, "aVR V1"), ok=False)
    assert rows[0]["c0"]
    assert "110 Hz" in rows[1]["error"]
    assert "the leads AVR, V1" in rows[2]["error"]


def test_a_model_that_states_nothing_scores_only_what_the_reference_items_bear_out(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic, rng = make_clinic(cluster, tmp_path), np.random.default_rng(0)
    layers: Any = ("Flatten", [], {}), ("MatMul", [np.linspace(-1, 0.5, 32).reshape(16, 2)], {})
    files.write_network(tmp_path / "vendor.onnx", (1, 4, 4), *layers)
    (tmp_path / "site.toml").write_text(
        'credentials = "clinic.json"\nreference = "reference"\nmodel = { onnx = "vendor.onnx", classes = ["c0", "c1"] }'
    )
    clinic.once()
    image = files.write_png(tmp_path / "a.png", rng.random((4, 4)))
    record = Record.load(state := tmp_path / "clinic.json.agent")
    record.examples = ["a.npy"]
    record.save(state)
    assert "Mount the reference folder" in predicted(tmp_path, image, ok=False)[0]["error"]
    np.save(tmp_path / "reference/a.npy", 255 * rng.random((1, 4, 4)))
    assert "other units" in predicted(tmp_path, image, ok=False)[0]["error"]
    np.save(tmp_path / "reference/a.npy", rng.normal(size=(1, 4, 4)))
    assert "only arrays" in predicted(tmp_path, image)[0]["note"]


def test_a_header_is_not_read_from_its_namesake_in_small_letters(tmp_path: Path) -> None:
    shutil.copy(write_record(tmp_path / "x.hea"), tmp_path / "x.HEA")
    with pytest.raises(UnreadableError, match="small letters"):
        items.load(tmp_path / "x.HEA", Preprocess())
    with pytest.raises(UnreadableError, match="rename the file or its folder"):
        items.load(write_record(tmp_path / "a::b/x.hea"), Preprocess())


@pytest.mark.parametrize("form", ["png", "gif", "webp"])
def test_a_moving_image_is_not_read_as_its_first_frame(tmp_path: Path, form: str) -> None:
    Image.fromarray(FILM).save(path := tmp_path / f"a.{form}", save_all=True, append_images=[Image.fromarray(~FILM)])
    with pytest.raises(UnreadableError, match="several frames"):
        items.load(path, Preprocess())


def test_an_array_with_its_axes_swapped_is_not_given_to_a_flat_input(tmp_path: Path) -> None:
    np.save(tmp_path / "a.npy", FILM[:2])
    np.save(tmp_path / "b.npy", FILM[:2].T)
    usual = items.usual_of([tmp_path / "a.npy"], lambda _: Preprocess())
    assert usual
    items.check_one(usual, tmp_path / "a.npy", lambda _: Preprocess())
    with pytest.raises(UnreadableError, match="axes in another order"):
        items.check_one(usual, tmp_path / "b.npy", lambda _: Preprocess())


@pytest.mark.parametrize("is_renamed", [True, False])
def test_a_constant_channel_does_not_vouch_for_another_patients_signal(tmp_path: Path, is_renamed: bool) -> None:
    def export(seed: int) -> None:
        signal = np.pad(np.random.default_rng(seed).normal(size=(400, 2)), ((0, 0), (0, 3)))
        scales = {"fmt": ["16"] * 5, "adc_gain": [200] * 5, "baseline": [1024] * 5}
        wfdb.wrsamp("ecg", 100, ["mV"] * 5, ["I", "II", "a", "b", "c"], signal, write_dir=str(tmp_path), **scales)

    export(0)
    header, path = (tmp_path / "ecg.hea").read_bytes(), tmp_path / ("smith.hea" if is_renamed else "ecg.hea")
    path.write_bytes(header)
    items.load(path, Preprocess())
    export(1)
    path.write_bytes(header)
    with pytest.raises(UnreadableError, match="another patient's"):
        items.load(path, Preprocess())


def doubts_beside(case: Path, patient: Path) -> str:
    usual = items.usual_of([case], lambda _: Preprocess())
    assert usual
    with depth.doubts() as told:
        items.check_one(usual, patient, lambda _: Preprocess())
    return " ".join(doubt for _, doubt in told)


@pytest.mark.parametrize("shape", [(400, 2), (2, 400), (1, 800), (800,), (20, 20, 3)])
def test_an_array_that_ends_in_zeros_is_in_doubt_unless_the_cases_do(tmp_path: Path, shape: tuple[int, ...]) -> None:
    values, whole, cut = np.random.default_rng(0).normal(size=shape), tmp_path / "a.npy", tmp_path / "b.npy"
    np.save(whole, values)
    values.flat[300:] = 0
    np.save(cut, values)
    assert "has not finished" in doubts_beside(whole, cut)
    assert not doubts_beside(whole, whole) + doubts_beside(cut, cut)


@pytest.mark.parametrize("level", [0, 0.3])
@pytest.mark.parametrize("form", ["hea", "npy"])
def test_a_flat_lead_is_in_doubt_unless_the_cases_have_it_too(tmp_path: Path, form: str, level: float) -> None:
    signal, sound, off = np.random.default_rng(0).normal(size=(400, 2)), tmp_path / f"a.{form}", tmp_path / f"b.{form}"
    write: Any = write_record if form == "hea" else np.save
    write(sound, signal)
    signal[:, 1] = level
    write(off, signal)
    assert "flat line" in doubts_beside(sound, off)
    assert not doubts_beside(sound, sound) + doubts_beside(off, off)


def padded(path: Path, samples: int, level: float | None = None) -> Path:
    signal = np.random.default_rng(samples).normal(size=(samples, 2))
    if level is not None:
        signal[:, 1] = level
    np.save(path, np.pad(signal, ((0, 512 - samples), (0, 0))))
    return path


def stand_in_for(path: Path) -> Path:
    return stand_ins.write(stand_ins.outline_of(path, Preprocess()), path.with_name("stand-in"))


def test_a_flat_lead_is_in_doubt_though_its_array_is_padded(tmp_path: Path) -> None:
    assert "flat line" in doubts_beside(padded(tmp_path / "a.npy", 400), padded(tmp_path / "b.npy", 400, 0.05))


def test_a_few_short_cases_among_many_show_that_arrays_are_padded(tmp_path: Path) -> None:
    cases = [padded(tmp_path / f"{n}.npy", 300 if n % 10 == 5 else 512) for n in range(120)]
    usual = items.usual_of(cases, lambda _: Preprocess())
    assert usual
    assert usual.zeros_at_end == pytest.approx(212 / 512)


def test_a_stand_in_puts_no_padded_array_in_doubt(tmp_path: Path) -> None:
    sound = padded(tmp_path / "a.npy", 400, 0)
    assert not doubts_beside(stand_in_for(sound), sound)


@known_bug("AGENT-331: an array's outline has neither its padding nor its leads", symptom="is not in doubt")
def test_an_unfinished_array_is_in_doubt_beside_a_stand_in(tmp_path: Path) -> None:
    stand_in = stand_in_for(padded(tmp_path / "a.npy", 512))
    assert doubts_beside(stand_in, padded(tmp_path / "b.npy", 300)), "an unfinished array is not in doubt"


def test_a_shutter_whose_lower_edge_steps_by_a_row_is_no_unfinished_copy(tmp_path: Path) -> None:
    for step in range(10, 70, 7):
        film = np.pad(FILM, 8)
        film[-9, step:] = 0
        with depth.doubts() as told:
            items.load(saved(tmp_path / "a.dcm", film), Preprocess())
        assert not told


def test_a_copy_of_a_framed_film_that_lacks_a_quarter_is_refused_or_in_doubt(tmp_path: Path) -> None:
    content = (path := saved(tmp_path / "a.dcm", np.pad(np.tile(FILM, (3, 3)), 60))).read_bytes()
    for kept in range(4096, len(content) * 73 // 100, 4096)[-20:]:
        path.write_bytes(content[:kept].ljust(len(content), b"\0"))
        with depth.doubts() as told, suppress(UnreadableError):
            items.load(path, Preprocess())
            assert told


@known_bug("AGENT-328: such a film has the bytes of an unfinished copy", symptom="a whole film is in doubt")
def test_a_whole_film_whose_field_lies_high_on_the_plate_is_not_in_doubt(tmp_path: Path) -> None:
    with depth.doubts() as told:
        items.load(saved(tmp_path / "a.dcm", np.pad(FILM, ((6, 48), (6, 6)))), Preprocess())
    assert not told, "a whole film is in doubt"
