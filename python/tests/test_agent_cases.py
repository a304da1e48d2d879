"""A table of cases is read rightly or refused, and a case is new whenever one of its files is."""

import json
import os
from pathlib import Path

import numpy as np
import pytest

import logitx
from lab import files
from logitx._agent import cases, settings, sheet
from logitx._agent.problems import ProblemError

XRAY = logitx.Exchange("xray", ("nodule", "effusion"), 1, 1)


@pytest.mark.parametrize("header", ["a.hea", "segments.hea"])
def test_a_record_whose_signal_file_alone_changes_is_another_case(file: Path, tmp_path: Path, header: str) -> None:
    files.write_ecg(tmp_path / "a.hea", np.zeros(3), np.random.default_rng(0))
    (tmp_path / "segments.hea").write_text("# two halves\nsegments/2 2 100 800\na 400\na 400\n")
    (tmp_path / "cases.csv").write_text(f"file,label\n{header},c0\n")
    os.utime(tmp_path / "a.dat", (1, 1))
    with logitx.Reader(file) as reader:
        before = cases.read(tmp_path / "cases.csv", reader.exchange)
        assert cases.read(tmp_path / "cases.csv", reader.exchange) == before
        (tmp_path / "a.dat").write_bytes((tmp_path / "a.dat").read_bytes()[::-1])
        assert cases.read(tmp_path / "cases.csv", reader.exchange)[0].stamp != before[0].stamp


def test_files_of_one_size_and_time_that_swap_names_are_other_cases(tmp_path: Path) -> None:
    for name in "ab":
        (tmp_path / name).write_text(name)
        os.utime(tmp_path / name, (1, 1))
    before = read(tmp_path, "file,label\na,nodule\nb,\n")
    for old, new in ("ac", "ba", "cb"):
        (tmp_path / old).rename(tmp_path / new)
    after = cases.read(tmp_path / "cases.csv", XRAY)
    assert all(ours.stamp != theirs.stamp for ours, theirs in zip(before, after, strict=True))


def read(folder: Path, text: str, encoding: str = "utf-8") -> list[cases.Case]:
    (folder / "cases.csv").write_bytes(text.encode(encoding))
    return cases.read(folder / "cases.csv", XRAY)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "utf-16-be", "cp1252"])
@pytest.mark.parametrize(
    "text",
    [
        "file,patient,label\né.png,1,nodule\nb.png,2,\n./é.png,1,effusion\n",
        "file,patient,nodule,effusion\né.png,1,1,\nb.png,2,0,0\né.png,,NA,1\nb.png,2,0,0\n",
        "\n\nfile;patient;label\r\né.png;1;Nodule | effusion\r\nb.png;2;\r\n",
        'sep=;\rOur "best, cases\r;;\rFile name;Patient ID;NODULE;Effusion\ré.png;1;1,0;Y\rb.png;2;0E+00;no\r',
        'file\tpatient\tlabel\tRemarks\né.png\t1\tnodule|effusion\t"seen\ntwice"\nb.png\t2\t\tno nodule\n',
        "file,patient,label\né.png,1,nodule|effusion\nb.png,2,",
        "file,patient,label\né.png,1,nodule|effusion\nb.png,2\nb.png,2",
        "file, patient, label\né.png, 1, nodule|effusion\nfile, patient, label\nb.png, 2\n",
    ],
)
def test_a_table_gives_the_same_cases_however_it_was_saved(tmp_path: Path, text: str, encoding: str) -> None:
    clean = read(tmp_path, "file,patient,nodule,effusion\né.png,1,1,1\nb.png,2,0,0\n")
    assert [case.labels for case in clean] == [(1, 1), (0, 0)]
    assert read(tmp_path, text, encoding) == clean


@pytest.mark.parametrize(
    ("text", "told"),
    [
        ("file,nodule\na,1\nb,0\na,0\n", "Rows 2 and 4 .* denies"),
        ("file,label\na,nodule\na,\n", "Rows 2 and 3 .* denies"),
        ("file,patient,label\na,1,nodule\nb,2,\nc,3", "cut short: its last row, 4,"),
        ("file,nodule,effusion\na,1", "cut short: its last row, 2,"),
        ("file,patient,label\na,1,\na,2,\n", "different patients"),
        ("file,label\na,nodule,effusion\n", "Row 2 .* 'effusion' with no heading"),
        ("file,label,,patient\na,nodule,effusion,1\n", "Row 2 .* 'effusion' outside"),
        ("file,label,label 2\na,nodule,Effusion\n", "Row 2 .* 'Effusion' outside"),
        ("file,label,Label\na,nodule,effusion\n", "could be the column 'label'"),
        ("file,file,label\na,b,\n", "could be the column 'file'"),
        ("file,nodule,Nodule\na,1,0\n", "could be the column 'nodule'"),
        ('file,patient,label\na,1,\nb,"2,\nc,3,\n', "Row 3 .* quote"),
        ('file,patient,label\na,"1,\nb,2",\nc,3,\n', "Row 2 .* quote"),
        ('file,label,remarks\na,,"2 inches\nb,nodule,3"\n', "Row 2 .* quote"),
        ('file,note,nodule,screen,effusion\na,"annex,1,17",0\nb,x,1,y,0\n', "row 2 .* quotes"),
        ("file,nodule,efusion\na,1,\n", "did you mean 'effusion'"),
        ("file,nodule,fluid\na,1,0\n", "names 'fluid'"),
        ("file,patient,label\na,#REF!,\n", "formula"),
        ("file,label\na,?nodule\n", "Row 2 .* names '.nodule'"),
        ("file,label\na,nodule (-)\n", "Row 2 .* names 'nodule ...'"),
        ("PK\x03\x04", "has no column .*CSV"),
    ],
)
def test_a_table_that_could_be_misread_is_refused_with_the_cause(tmp_path: Path, text: str, told: str) -> None:
    with pytest.raises(ProblemError, match=told):
        read(tmp_path, text)


@pytest.mark.parametrize("table", ["TB-,TB+\na,0,1", "TB (-)\na,1", "-tb\na,1", "TB\u2212\na,1", "label\na,TB-"])
def test_a_heading_or_a_label_with_a_minus_does_not_pass_for_its_class(tmp_path: Path, table: str) -> None:
    (tmp_path / "cases.csv").write_text(f"file,{table}\n", encoding="utf-8")
    with pytest.raises(ProblemError, match="Correct the name"):
        cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("tb",), 1, 1))


def test_the_same_cases_are_held_out_however_their_patients_numbers_are_saved(tmp_path: Path) -> None:
    def held_out(form: str) -> list[bool]:
        rows = "".join(f'{n}.png,"{n:{form}}",1\n' for n in range(990, 1030))
        (tmp_path / "cases.csv").write_text(f"file,patient,nodule\n{rows}")
        return [case.held_out for case in cases.read(tmp_path / "cases.csv", XRAY)]

    assert held_out("d") == held_out(".1f") == held_out(",d") == held_out(",.2f")


@pytest.mark.parametrize("mark", [".", " ", "\u202f"])
def test_the_same_patients_are_held_out_however_their_thousands_are_marked(tmp_path: Path, mark: str) -> None:
    def held_out(between: str) -> list[bool]:
        rows = "".join(f"{n}.png;1{between}{n:03};1\n" for n in range(40))
        (tmp_path / "cases.csv").write_text(f"file;patient;nodule\n{rows}", encoding="utf-8")
        return [case.held_out for case in cases.read(tmp_path / "cases.csv", XRAY, print)]

    assert held_out(mark) == held_out("")


@pytest.mark.parametrize("mark", [".", ","])
def test_patients_whom_a_spreadsheet_has_rounded_into_one_are_refused(tmp_path: Path, mark: str) -> None:
    rows = "".join(f"{n}.png;{123_456_789_000 + n:.5E};1\n".replace("1.2", f"1{mark}2") for n in range(40))
    with pytest.raises(ProblemError, match=r"40 of the 40 cases of .*cases\.csv have the patient '1.23457E\+11'"):
        read(tmp_path, f"file;patient;nodule\n{rows}")


@pytest.mark.parametrize(("form", "step"), [(".5E", 7_000_000), (".11E", 1), ("d", 0)])
def test_numbers_that_still_tell_the_patients_apart_stop_no_site(tmp_path: Path, form: str, step: int) -> None:
    """Each patient has two cases. The last table has one patient, whose number is whole."""
    rows = "".join(f"{n}.png,{123_456_789_000 + n // 2 * step:{form}},1\n" for n in range(40))
    assert len(read(tmp_path, f"file,patient,nodule\n{rows}")) == 40


@pytest.mark.parametrize(
    "text",
    [
        'file;label;note\na;nodule;"\nb;;"\n',
        'file,patient,label,note\na,1,nodule,"annex\nb,2,nodule"\n',
        'file,label,"note\na,nodule,17"\nb,,\n',
    ],
)
def test_stray_quotes_that_close_each_other_are_refused(tmp_path: Path, text: str) -> None:
    (tmp_path / "cases.csv").write_text(text)
    with pytest.raises(ProblemError, match="closed only in a later row"):
        cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("nodule",), 1, 1))


def test_a_remark_may_have_several_lines_and_commas(tmp_path: Path) -> None:
    (tmp_path / "cases.csv").write_text('file,label,note\na,nodule,"small, round, left\nsee again, soon"\nb,,\n')
    assert len(cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("nodule",), 1, 1))) == 2


QUOTES = json.loads((Path(__file__).parents[2] / "internal/cli/sheet/testdata/quotes.json").read_text())


@pytest.mark.parametrize("name", QUOTES["stray"])
def test_quotes_around_text_that_looks_like_cells_are_refused(name: str) -> None:
    with pytest.raises(ProblemError, match="quote"):
        sheet.parse(Path("cases.csv"), QUOTES["stray"][name].encode(), ["name"])


@pytest.mark.parametrize("name", QUOTES["sound"])
def test_quotes_around_a_remark_or_a_number_are_taken(name: str) -> None:
    assert len(sheet.parse(Path("cases.csv"), QUOTES["sound"][name].encode(), ["name"]).rows) == 2


def test_rows_of_deleted_files_and_thumbnails_are_left_out_and_named(tmp_path: Path) -> None:
    listed = Path(__file__).parents[2] / "internal/cli/manifest/testdata/litter.txt"
    for name in listed.read_text().splitlines():
        rows = (f"/mnt/.snapshot/monday/{file},1\n" for file in ("d/a.png", name, "thumbs/b.png"))
        (tmp_path / "cases.csv").write_text("".join(["file,nodule\n", *rows]))
        notes: list[str] = []
        found = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("nodule",), 1, 1), notes.append)
        assert [case.path.name for case in found] == ["a.png", "b.png"], name
        assert "in row 3" in notes[0]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_settings_are_read_as_notepad_saves_them(tmp_path: Path, encoding: str) -> None:
    (tmp_path / "site.toml").write_text('credentials = "é.json"\nreference = "r"\nmodel.backbone = "b"\n', encoding)
    assert settings.load(tmp_path / "site.toml").exchanges[0].credentials.name == "é.json"
