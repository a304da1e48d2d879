"""A file is read rightly, or gets a message that names it and the cause."""

import json
import shutil
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import pytest
import wfdb
from PIL import Image
from test_agent import make_clinic
from test_agent_items import RAMP, STORED, shown, table
from test_agent_triage import teach, triage

import logitx
from lab import agents, files
from lab.cluster import Cluster
from logitx._agent import cases, export, items, models, records, scales
from logitx._agent.outputs import Table
from logitx._agent.problems import ProblemError, UnreadableError
from logitx._agent.settings import ModelSettings, Preprocess

SIGNAL = np.sin(np.arange(200)[:, None] / [9, 13])
needs_unicode = pytest.mark.skipif(wfdb.__version__ < "5", reason="this wfdb drops all but ASCII, and is refused")


def write_image(path: Path, bits: int, **tags: Any) -> Path:
    """The file declares 16 bits."""
    stored = np.rint(RAMP * (2**bits - 1)).astype(np.uint16)
    if path.suffix == ".dcm":
        return files.write_dicom(path, RAMP, BitsStored=16, HighBit=15, PixelData=stored.tobytes(), **tags)
    Image.fromarray(stored).save(path)
    return path


@pytest.mark.parametrize("bits", [10, 12, 14])
@pytest.mark.parametrize(
    ("name", "tags"),
    [
        ("a.png", {}),
        ("a.tif", {}),
        ("a.dcm", {"inverted": False}),
        ("a.dcm", {"inverted": True}),
        ("a.dcm", {"inverted": False, "PixelRepresentation": 1}),
        ("a.dcm", {"inverted": False, "WindowCenter": 32768, "WindowWidth": 65536}),
    ],
)
def test_an_image_with_fewer_bits_than_it_declares_is_refused_until_they_are_stated(
    tmp_path: Path, name: str, tags: dict[str, Any], bits: int
) -> None:
    path = write_image(tmp_path / name, bits, **tags)
    with pytest.raises(UnreadableError, match=rf"{name} .* only {2**bits - 1} of 65535.*bits = "):
        items.load(path, Preprocess())
    wanted = 1 - RAMP if tags.get("inverted") else RAMP
    assert items.load(path, Preprocess(bits=bits))[0] == pytest.approx(wanted, abs=1e-3)
    assert items.load(path, Preprocess(standardise=True)).std() == pytest.approx(1, abs=1e-3)


@pytest.mark.parametrize("name", ["a.png", "a.dcm"])
@pytest.mark.parametrize("side", [1, 8])
def test_a_white_marker_does_not_hide_a_12_bit_image(tmp_path: Path, name: str, side: int) -> None:
    def write(grey: Any, bits: int) -> Path:
        stored = np.rint(grey * (2**bits - 1)).astype(np.uint16)
        stored[grey == 1] = 65535
        if name == "a.png":
            Image.fromarray(stored).save(tmp_path / name)
            return tmp_path / name
        tags = {"BitsStored": 16, "HighBit": 15, "PixelData": stored.tobytes()}
        return files.write_dicom(tmp_path / name, grey, inverted=False, **tags)

    grey = np.linspace(0, 0.9, 64 * 64).reshape(64, 64)
    grey[:side, :side] = 1
    with pytest.raises(UnreadableError, match="bits = 12"):
        items.load(write(grey, 12), Preprocess())
    assert items.load(write(grey, 12), Preprocess(bits=12))[0] == pytest.approx(grey, abs=1e-3)
    grey[:-1] = 0  # a small subject on black is no marker
    assert items.load(write(grey, 16), Preprocess(bits=12))[0] == pytest.approx(grey, abs=1e-3)


def test_stated_bits_leave_other_images_as_they_are(tmp_path: Path) -> None:
    windowed = write_image(tmp_path / "a.dcm", 11, inverted=False, WindowCenter=1024, WindowWidth=2048)
    for path in (write_image(tmp_path / "a.png", 16), files.write_png(tmp_path / "b.png", RAMP), windowed):
        for preprocess in (Preprocess(), Preprocess(bits=12)):
            assert items.load(path, preprocess)[0] == pytest.approx(RAMP, abs=0.01)
    with pytest.raises(UnreadableError, match="only 255 of 4095"):
        items.load(write_image(tmp_path / "c.png", 8), Preprocess(bits=12))
    with pytest.raises(UnreadableError, match="only 15 of 255"):
        items.load(files.write_png(tmp_path / "d.png", RAMP / 17), Preprocess())


@pytest.mark.parametrize("which", ["VOILUTSequence", "ModalityLUTSequence"])
def test_a_table_that_overstates_its_depth_is_read_by_its_entries(tmp_path: Path, which: str) -> None:
    assert shown(tmp_path, **{which: table(0, 16, np.arange(4096))}) == pytest.approx(STORED / 4095, abs=1e-6)


@pytest.mark.parametrize("had_a_model", [False, True])
def test_a_clinic_with_12_bit_cases_is_told_and_then_gets_a_model_that_states_them(
    cluster: Cluster, tmp_path: Path, had_a_model: bool
) -> None:
    clinic, rng = make_clinic(cluster, tmp_path, side=8), np.random.default_rng(0)
    paths, labels = [tmp_path / f"{n}.png" for n in range(40)], np.arange(40)[:, None] % 2
    for path, label in zip(paths, labels, strict=True):
        Image.fromarray(((rng.random((8, 8)) + label) * 2047).astype(np.uint16)).save(path)
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], labels)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init()
    if had_a_model:  # standardising stands in for an earlier release, which read such files without a word
        clinic.edit("site.toml", "[preprocess]", "[preprocess]\nstandardise = true")
        clinic.once()
        clinic.edit("site.toml", "standardise = true", "")
        earlier = onnx.load(tmp_path / "triage.onnx")
        [stated] = (entry for entry in earlier.metadata_props if entry.key == "preprocess")
        stated.value = stated.value.replace('"standardise": true', '"standardise": false')
        onnx.save(earlier, tmp_path / "triage.onnx")
        record = agents.record(clinic.credentials)
        with logitx.Reader(clinic.credentials) as reader:
            record["lesson"]["export_content"] = export.content_of(tmp_path / "triage.onnx", reader.exchange)
        (tmp_path / "clinic.json.agent/record.json").write_text(json.dumps(record))
    teach(cluster, clinic.exchange, tmp_path / "others/hospital.json", -4.0)
    assert "bits = 12" in agents.command(tmp_path, "check", ok=False)
    printed = clinic.once(ok=False)
    assert "bits = 12" in printed
    if not had_a_model:
        assert "from the consensus alone" in printed
        assert triage(tmp_path / "triage.onnx", [tmp_path / "reference/000.png"])[0, 1] == pytest.approx(
            0.018, abs=0.01
        )
        assert len(clinic.version(0).receipts) == 1
    clinic.edit("site.toml", "[preprocess]", "[preprocess]\nbits = 12")
    clinic.once()
    assert '"bits": 12' in {e.key: e.value for e in onnx.load(tmp_path / "triage.onnx").metadata_props}["preprocess"]


def test_cases_on_another_scale_than_the_reference_items_are_reported(cluster: Cluster, tmp_path: Path) -> None:
    """The arrays of a third of the cases run to 255, where the images are read as 0..1."""
    clinic, rng = make_clinic(cluster, tmp_path, side=8), np.random.default_rng(0)
    paths = [tmp_path / f"{n}.npy" for n in range(45)]
    for n, path in enumerate(paths):
        np.save(path, rng.random((1, 8, 8)) * (255 if n >= 30 else 1))
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], np.arange(45)[:, None] % 2)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init()
    for words in (["check"], ["run", "--once"]):
        assert "30.npy vary 2" in agents.command(tmp_path, *words, ok=False)
    assert not (tmp_path / "triage.onnx").exists()


def write_record(path: Path, signal: Any = SIGNAL, leads: str = "I II", units: str = "mV mV", hz: int = 100) -> Path:
    """Its samples are thousandths of the unit."""
    path.parent.mkdir(exist_ok=True)
    np.nan_to_num(np.rint(signal * 1000), nan=-(2**15)).astype("<i2").tofile(path.with_suffix(".dat"))
    signals = zip(leads.split(), units.split(), strict=True)
    lines = [f"{path.stem}.dat 16 1000/{unit} 16 0 0 0 0 {lead}\n" for lead, unit in signals]
    path.write_text("".join([f"{path.stem} {len(lines)} {hz} {len(signal)}\n", *lines]), encoding="utf-8")
    return path


@needs_unicode
@pytest.mark.parametrize(("unit", "millivolts"), [("\u043c\u043a\u0412", 1e-3), ("\u043c\u0412", 1), ("\u0412", 1e3)])
def test_volts_in_cyrillic_are_read(tmp_path: Path, unit: str, millivolts: float) -> None:
    read = items.load(write_record(tmp_path / "a.hea", units=f"{unit} {unit}"), Preprocess())
    assert read / millivolts == pytest.approx(SIGNAL.T, abs=1e-3)


@pytest.mark.parametrize("unit", ["\u5fae\u4f0f", "counts", "mikroV", "10uV", "adu"])
def test_a_lead_in_an_unknown_unit_is_refused(tmp_path: Path, unit: str) -> None:
    path = write_record(tmp_path / "a.hea", units=f"mV {unit}")
    with pytest.raises(UnreadableError, match=r"a\.hea .*(lead II is not known|not ASCII)"):
        items.load(path, Preprocess())
    if unit.isascii():
        assert items.load(path, Preprocess(leads=("I",))) == pytest.approx(SIGNAL.T[:1], abs=1e-3)


def test_a_lead_may_come_off_for_a_moment_but_not_for_good(tmp_path: Path) -> None:
    signal = SIGNAL.copy()
    signal[:9, 1] = np.nan
    assert items.load(write_record(tmp_path / "a.hea", signal), Preprocess())[1, :9].tolist() == [0] * 9
    signal[:, 1] = np.nan
    with pytest.raises(UnreadableError, match="lead II has no valid sample"):
        items.load(write_record(tmp_path / "a.hea", signal), Preprocess())


def test_resampling_puts_no_step_into_a_record_that_drifts(tmp_path: Path) -> None:
    drift = np.arange(720)[:, None] / [720, 360]
    read = items.load(write_record(tmp_path / "a.hea", drift, hz=360), Preprocess(rate_hz=100))
    assert read == pytest.approx((np.arange(200)[:, None] / [200, 100]).T, abs=0.01)


def test_a_record_of_segments_is_read_whole_unless_their_units_differ(tmp_path: Path) -> None:
    write_record(tmp_path / "one.hea", units="uV uV")
    write_record(tmp_path / "two.hea", units="uV uV")
    (path := tmp_path / "both.hea").write_text("both/2 2 100 400\none 200\ntwo 200\n")
    assert items.load(path, Preprocess()) * 1000 == pytest.approx(np.tile(SIGNAL.T, 2), abs=1e-3)
    with pytest.raises(ProblemError, match="Set leads"):
        records.check_alike([path, write_record(tmp_path / "other.hea", leads="II I")], Preprocess())
    write_record(tmp_path / "two.hea")
    with pytest.raises(UnreadableError, match="unit"):
        items.load(path, Preprocess())


@needs_unicode
@pytest.mark.parametrize("name", ["D\u00e9part", "\u042d\u041a\u0413", "\u5fc3\u96fb\u56f3"])
def test_a_case_is_new_when_its_signal_file_is_whatever_that_is_called(tmp_path: Path, name: str) -> None:
    write_record(tmp_path / f"{name}.hea")
    (tmp_path / "cases.csv").write_text(f"file,a\n{name}.hea,1\n", encoding="utf-8")
    [before] = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("a",), 1, 1))
    (tmp_path / f"{name}.dat").write_bytes(bytes(804))
    [after] = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("a",), 1, 1))
    assert before.stamp != after.stamp


@pytest.mark.parametrize("leads", ["MLII V5", "V1 DII"])
def test_other_leads_are_not_taken_for_other_spellings(tmp_path: Path, leads: str) -> None:
    paths = [write_record(tmp_path / "a.hea", leads="II V1"), write_record(tmp_path / "b.hea", leads=leads)]
    with pytest.raises(ProblemError, match="Set leads"):
        records.check_alike(paths, Preprocess())


@pytest.mark.parametrize("setting", ['leads = ["I", "II"]', "rate_hz = 100"])
def test_one_reference_record_that_is_unlike_the_rest_stops_a_finished_model(
    cluster: Cluster, tmp_path: Path, setting: str
) -> None:
    exchange, level = cluster.exchange(shards=3, items=5), np.full((200, 2), [1.0, -2.0])
    for number in range(15):
        write_record(tmp_path / f"reference/{number:02}.hea", level)
    odd = tmp_path / "reference/12.hea"
    write_record(odd, level[:, ::-1], "II I") if "leads" in setting else write_record(odd, level, hz=200)
    cluster.run("manifest", "build", tmp_path / "reference", "--items-per-shard", 5, "--match", "*.hea")
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", exchange)
    file = cluster.enrol(exchange, tmp_path / "clinic.json")
    network = onnx.load(files.write_network(tmp_path / "m.onnx", (2, 200), ("GlobalAveragePool", [], {})))
    network.graph.input[0].type.tensor_type.shape.dim[2].dim_param = "samples"
    onnx.save(network, tmp_path / "m.onnx")
    agents.command(tmp_path, "init", "--fixed", "--classes", "c0,c1")
    for _ in range(2):  # the second turn has saved what it found
        printed = agents.command(tmp_path, "run", "--once", ok=False)
        assert "12.hea has" in printed
        assert f"Set {setting.split()[0]} under" in printed
    with logitx.Reader(file) as reader:
        assert np.isnan(reader.labels()).all()
        with (tmp_path / "site.toml").open("a") as settings:
            print(setting, file=settings)
        agents.command(tmp_path, "run", "--once")
        assert reader.labels()[:, :2] == pytest.approx(np.full((15, 2), 1 / (1 + np.exp([-1, 2]))), abs=0.01)


@pytest.mark.parametrize(("setting", "is_fetched"), [('leads = ["I", "II"]', False), ("rate_hz = 100", True)])
def test_a_site_that_holds_only_the_odd_records_is_told_of_the_others(
    cluster: Cluster, tmp_path: Path, setting: str, is_fetched: bool
) -> None:
    exchange, level, root = cluster.exchange(shards=2, items=5), np.full((200, 2), [1.0, -2.0]), tmp_path / "reference"
    for number in range(5):
        write_record(root / f"0{number}.hea", level)
        odd = root / f"1{number}.hea"
        write_record(odd, level[:, ::-1], "II I") if "leads" in setting else write_record(odd, level, hz=200)
    cluster.run("manifest", "build", root, "--items-per-shard", 5, "--match", "*.hea")
    cluster.run("manifest", "pin", root, "--exchange", exchange)
    file = cluster.enrol(exchange, tmp_path / "clinic.json")
    network = onnx.load(files.write_network(tmp_path / "m.onnx", (2, 200), ("GlobalAveragePool", [], {})))
    network.graph.input[0].type.tensor_type.shape.dim[2].dim_param = "samples"
    onnx.save(network, tmp_path / "m.onnx")
    agents.command(tmp_path, "init", "--fixed", "--classes", "c0,c1")
    settings = tmp_path / "site.toml"
    if is_fetched:
        (root / records.FORMS).unlink()  # as in a manifest of release 0.2
        cluster.run("manifest", "pack", root, "--out", tmp_path / "drive")
        shutil.rmtree(root)
        (tmp_path / "drive/0000000.zip").unlink()
        settings.write_text(f'archives = "drive"\n{settings.read_text()}')
    for path in root.glob("0*"):
        path.unlink()
    assert f"Set {setting.split()[0]} under" in agents.command(tmp_path, "run", "--once", ok=False)
    with logitx.Reader(file) as reader:
        assert np.isnan(reader.labels()).all()
        settings.write_text(f"{settings.read_text()}\n{setting}")
        agents.command(tmp_path, "run", "--once")
        assert reader.labels()[5:, :2] == pytest.approx(np.full((5, 2), 1 / (1 + np.exp([-1, 2]))), abs=0.01)


def test_one_case_on_another_scale_is_named_and_left_out(cluster: Cluster, tmp_path: Path) -> None:
    clinic, rng = make_clinic(cluster, tmp_path, side=8), np.random.default_rng(0)
    paths, labels = [tmp_path / f"{n}.npy" for n in range(60)], np.arange(60)[:, None] % 2
    for n, path in enumerate(paths):
        np.save(path, (rng.random((1, 8, 8)) + labels[n]) * (1000 if n == 31 else 1))
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], labels)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init()
    assert "31.npy varies" in agents.command(tmp_path, "check")
    clinic.once()
    assert "31.npy varies" in agents.command(tmp_path, "status")
    healthy, sick = triage(tmp_path / "triage.onnx", paths[:2])[:, 0]
    assert sick - healthy > 0.5


def test_a_reference_item_on_another_scale_teaches_nothing(tmp_path: Path) -> None:
    file = files.write_network(tmp_path / "backbone.onnx", (32,), ("Flatten", [], {}))
    backbone = models.load(ModelSettings(tmp_path, file, None), Preprocess(), 1)
    rows = np.random.default_rng(0).normal(size=(50, 32)).astype(np.float32)
    rows[7] *= 1000
    rows[9] *= 20
    rows[8] += 30  # its features stand out too, as a rare finding's may
    paths = [tmp_path / f"{n}.npy" for n in range(50)]
    for path, row in zip(paths, rows, strict=True):
        np.save(path, row)
    assert list(scales.without_odd_items(Table(rows, {}), paths, backbone).unreadable) == [7, 9]


def test_a_class_may_explain_small_signals_but_not_large_ones(tmp_path: Path) -> None:
    file = files.write_network(tmp_path / "backbone.onnx", (32,), ("Flatten", [], {}))
    backbone = models.load(ModelSettings(tmp_path, file, None), Preprocess(), 1)
    gains = {1: 0.07, 2: 0, 4: 20, 5: 20, 7: 1000, 8: 20, 10: 0.001}
    rows = np.random.default_rng(0).normal(size=(50, 32)).astype(np.float32)
    own = [cases.Case(tmp_path / f"{n}.npy", (), (n in (1, 2), n in (4, 5, 7)), held_out=False) for n in range(50)]
    for n, case in enumerate(own):
        np.save(case.path, rows[n] * gains.get(n, 1))
    assert list(scales.without_odd_cases(Table(rows, {}), own, backbone).unreadable) == [4, 5, 7, 8, 10]


def test_dark_16_bit_cases_are_read_though_each_patient_has_a_folder(tmp_path: Path) -> None:
    paths, greys = [tmp_path / f"patient-{n}/a.png" for n in range(8)], [RAMP * (0.4, 0.9)[n % 2] for n in range(8)]
    for path, grey in zip(paths, greys, strict=True):
        path.parent.mkdir()
        Image.fromarray(np.rint(grey * 65535).astype(np.uint16)).save(path)
    files.write_cases(tmp_path / "cases.csv", paths, ["a"], np.arange(8)[:, None] % 2)
    for case, grey in zip(cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("a",), 1, 1)), greys, strict=True):
        assert items.load(case.path, Preprocess())[0] == pytest.approx(grey, abs=1e-4)


def test_percentages_are_not_uploaded_as_logits(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text("def predict(paths):\n    return [[5, 95] for _ in paths]\n")
    assert "seems to give percentages" in clinic.once(ok=False)
    assert not clinic.listed()["receipts"]


def test_one_logit_of_several_is_not_taken_for_a_sigmoids(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, "--single-label")
    clinic.edit("site.toml", '["c2", "c0"]', '["", "c0"]')
    assert "one logit of a softmax" in agents.command(tmp_path, "check", ok=False)
    assert "one logit of a softmax" in clinic.once(ok=False)
    assert not clinic.listed()["receipts"]


def test_a_probability_that_rounding_has_put_outside_its_range_is_uploaded(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    rows = "[[{'000': 0.02, '001': 1.0000001, '002': -1e-8}.get(path.stem, 0.5), 0.25] for path in paths]"
    (tmp_path / "triage.py").write_text(f"def predict(paths):\n    return {rows}\n")
    assert "seems to give probabilities" in agents.command(tmp_path, "check")
    clinic.edit("site.toml", "[model]", '[model]\ngives = "probabilities"')
    clinic.once()
    assert clinic.version(0).probabilities[:3, 2] == pytest.approx([0.02, 1, 0], abs=2e-3)
    clinic.edit("triage.py", "1.0000001", "1.5")
    assert "to 1.5, so they are not probabilities" in clinic.once(ok=False)


def test_a_finding_that_is_a_very_large_signal_is_named_and_left_out(tmp_path: Path) -> None:
    """The limit FILE-80. Other units would give the same numbers."""
    file = files.write_network(tmp_path / "backbone.onnx", (32,), ("Flatten", [], {}))
    rows = np.random.default_rng(0).normal(size=(50, 32)).astype(np.float32)
    rows[:6] *= 20
    rows[6:9] *= 5
    paths = [tmp_path / f"{n}.npy" for n in range(50)]
    for path, row in zip(paths, rows, strict=True):
        np.save(path, row)
    files.write_cases(tmp_path / "cases.csv", paths, ["a"], (np.arange(50)[:, None] < 6).astype(int))
    listed = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("a",), 1, 1), print)
    backbone = models.load(ModelSettings(tmp_path, file, None), Preprocess(), 1)
    left_out = scales.without_odd_cases(Table(rows, {}), listed, backbone).unreadable
    assert sorted(left_out) == list(range(6))
    assert all(f"{row}.npy varies" in why for row, why in left_out.items())


def test_a_backbone_that_takes_any_size_is_not_given_two_resolutions(tmp_path: Path) -> None:
    def image(side: int) -> list[Path]:
        Image.fromarray(np.random.default_rng(0).integers(256, size=(8, 8), dtype=np.uint8)).resize((side, side)).save(
            path := tmp_path / f"{side}.png"
        )
        return [path]

    items.check_scale(image(32), image(40), lambda _: Preprocess())
    items.check_scale(image(32), image(256), lambda _: Preprocess(size=(32, 32)))
    with pytest.raises(ProblemError, match=r"256.png is 256 pixels across.* set size"):
        items.check_scale(image(32), image(256), lambda _: Preprocess(channels_last=True))
