"""The triage model that `logitx-site` exports is the one that was judged, and that `status` says it is."""

from __future__ import annotations

import json
import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pytest
from numpy.typing import NDArray
from test_agent import ITEMS, SHARDS, Clinic, make_clinic

import logitx
from lab import agents, files
from lab.cluster import Cluster, wait_for
from logitx._agent import cases, export, items, learner, models, settings
from logitx._agent.earlier import EarlierModels
from logitx._agent.head import Head
from logitx._agent.problems import ProblemError
from logitx._agent.settings import Preprocess


def write_cases(folder: Path, table: str = "cases.csv") -> tuple[list[Path], NDArray[np.int64]]:
    """60 cases of c0, whose images are brighter."""
    rng = np.random.default_rng(3)
    labels = rng.integers(2, size=(60, 1))
    paths = [files.write_png(folder / f"own/{n}.png", (rng.random((8, 8)) + labels[n]) / 2) for n in range(60)]
    files.write_cases(folder / table, paths, ["c0"], labels)
    return paths, labels


def triage(file: Path, paths: list[Path]) -> NDArray[np.float32]:
    """Like a triage program, it has only the ONNX file to go by."""
    session = onnxruntime.InferenceSession(file)
    stated = Preprocess(**json.loads(session.get_modelmeta().custom_metadata_map["preprocess"]))
    return np.concatenate([session.run(["probabilities"], {"items": items.load(p, stated)[None]})[0] for p in paths])


def write_patients(folder: Path, name: str, *, wrong: bool, prefix: str = "") -> tuple[list[Path], NDArray[np.int64]]:
    """Each patient has a folder. If `wrong`, the table has 1 for no and 0 for yes. If not, a tenth are misread."""
    rng = np.random.default_rng(3)
    truth = rng.integers(2, size=80)
    paths = [
        files.write_png(folder / f"own/{n}/{name.format(n)}", (rng.random((8, 8)) + truth[n]) / 2) for n in range(80)
    ]
    written = 1 - truth if wrong else truth ^ (np.arange(80) % 10 == 0)
    rows = (f"{path.relative_to(folder)},{prefix}{n},{written[n]}\n" for n, path in enumerate(paths))
    (folder / "cases.csv").write_text("file,patient,c0\n" + "".join(rows))
    return paths, truth


def accuracy(file: Path, paths: list[Path], truth: NDArray[np.int64]) -> float:
    return float(((triage(file, paths)[:, 0] > 0.5) == truth.ravel()).mean())


def make_learner(cluster: Cluster, folder: Path, *flags: object) -> Clinic:
    """It only receives. Its cases must have been written."""
    clinic = make_clinic(cluster, folder, *flags)
    files.write_backbone(folder / "backbone.onnx", "dense")
    clinic.init("--receive-only")
    return clinic


@pytest.mark.parametrize("name", ["{}.png", "frontal.png"])
def test_corrected_labels_reach_the_triage_model_whatever_the_files_are_called(
    cluster: Cluster, tmp_path: Path, name: str
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    write_patients(tmp_path, name, wrong=True)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init("--receive-only")
    clinic.once()
    paths, truth = write_patients(tmp_path, name, wrong=False)
    agents.confirm_cases(tmp_path)
    printed = clinic.once()
    assert ((triage(tmp_path / "triage.onnx", paths)[:, 0] > 0.5) == truth).mean() > 0.9, printed
    assert "kept back for testing" in printed


def test_files_of_one_name_fall_on_both_sides_without_a_column_of_patients(tmp_path: Path) -> None:
    (tmp_path / "cases.csv").write_text("file,a\n" + "".join(f"{n}/IM0001,1\n" for n in range(80)))
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("a",), 1, 1))
    assert 10 < sum(case.held_out for case in read) < 30


def test_a_model_that_is_wrong_on_the_cases_goes_whatever_its_recorded_loss(cluster: Cluster, tmp_path: Path) -> None:
    """The patients get new codes as the labels are corrected, so the kept head cannot be tested fairly."""
    write_patients(tmp_path, "{}.png", wrong=True)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    paths, truth = write_patients(tmp_path, "{}.png", wrong=False, prefix="new")
    agents.confirm_cases(tmp_path)
    clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, truth) > 0.9


@pytest.mark.parametrize(("renamed", "is_retested"), [(80, False), (0, True), (24, False)])
def test_a_kept_head_is_not_tested_on_its_own_cases_under_new_names(
    cluster: Cluster, tmp_path: Path, renamed: int, is_retested: bool
) -> None:
    """Each later table has wrong labels outside the held-out cases, so that the new head does not take its place."""
    paths, truth = write_patients(tmp_path, "{}.png", wrong=False)
    table = tmp_path / "cases.csv"
    files.write_cases(table, paths, ["c0"], truth[:, None])
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    paths[:renamed] = [path.rename(path.with_name(f"xray-{path.name}")) for path in paths[:renamed]]
    files.write_cases(table, paths, ["c0"], truth[:, None])
    held_out = [case.held_out for case in cases.read(table, logitx.Exchange("x", ("c0",), 1, 1))]
    files.write_cases(table, paths, ["c0"], np.where(held_out, truth, 1 - truth)[:, None])
    agents.confirm_cases(tmp_path)
    printed = clinic.once()
    assert "an earlier one stays" in printed
    assert ("cannot be tested again" not in printed) == is_retested, "is_retested is wrong"


@pytest.mark.parametrize("is_divided_afresh", [False, True])
@pytest.mark.parametrize("event", ["rollback", "lost record"])
def test_a_head_whose_cases_are_not_noted_is_tested_again_only_on_the_same_ones(
    cluster: Cluster, tmp_path: Path, event: str, is_divided_afresh: bool
) -> None:
    """The last table has wrong labels outside the held-out cases, so that the new head does not take its place."""
    paths, truth = write_patients(tmp_path, "{}.png", wrong=False)
    table = tmp_path / "cases.csv"

    def write(prefix: str, *, wrong: bool = False) -> None:
        for is_second in (False, True):
            held_out = [case.held_out for case in cases.read(table, logitx.Exchange("x", ("c0",), 1, 1))]
            labels = np.where(held_out, truth, 1 - truth) if wrong and is_second else truth
            rows = (f"{path.relative_to(tmp_path)},{prefix}{n},{labels[n]}\n" for n, path in enumerate(paths))
            table.write_text("file,patient,c0\n" + "".join(rows))

    write("first")
    clinic, prefix = make_learner(cluster, tmp_path), "second" if is_divided_afresh else "first"
    clinic.once()
    if event == "rollback":
        write(prefix, wrong=True)
        agents.confirm_cases(tmp_path)
        (tmp_path / "triage.onnx").unlink()
        clinic.once()
        for flags in (["--to", "1"], ["--resume"]):
            agents.command(tmp_path, "rollback", *flags)
    else:
        (tmp_path / "clinic.json.agent/record.json").unlink()
    write(prefix, wrong=True)
    agents.confirm_cases(tmp_path)
    printed = clinic.once()
    assert "an earlier one stays" in printed
    assert ("cannot be tested again" in printed) == is_divided_afresh, "it is tested on its own cases"


@pytest.mark.parametrize("later", [range(40, 120), range(104, 120)], ids=["rolling", "replaced by few"])
def test_a_worse_head_does_not_replace_the_kept_one_on_other_patients(
    cluster: Cluster, tmp_path: Path, later: range
) -> None:
    """The later table has wrong labels outside the held-out cases."""
    rng, table = np.random.default_rng(3), tmp_path / "cases.csv"
    truth = rng.integers(2, size=(120, 1))
    paths = [files.write_png(tmp_path / f"own/{n}.png", (rng.random((8, 8)) + truth[n]) / 2) for n in range(120)]
    files.write_cases(table, paths, ["c0"], truth)
    held_out = np.array([[case.held_out] for case in cases.read(table, logitx.Exchange("x", ("c0",), 1, 1))])
    files.write_cases(table, paths[:80], ["c0"], truth[:80])
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    files.write_cases(table, [paths[n] for n in later], ["c0"], np.where(held_out, truth, 1 - truth)[later])
    agents.confirm_cases(tmp_path)
    assert "an earlier one stays" in clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, truth) > 0.95


def test_init_can_be_repeated_after_a_full_disk(cluster: Cluster, tmp_path: Path) -> None:
    write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    (tmp_path / "site.toml").unlink()
    limited = ["sh", "-c", 'ulimit -f 0; exec "$@"', "sh", sys.executable, "-B", "-m", "logitx._agent", "init"]
    assert (
        b"too large" in subprocess.run(limited, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    )
    agents.command(tmp_path, "init", "--receive-only")
    clinic.once()


def test_deleting_the_exported_file_makes_a_running_agent_take_the_new_head(cluster: Cluster, tmp_path: Path) -> None:
    """The new head is fitted to a table that has lost most of its rows, and is worse."""
    write_patients(tmp_path, "{}.png", wrong=False)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    earlier = (tmp_path / "triage.onnx").read_bytes()
    table = tmp_path / "cases.csv"
    heading, *rows = table.read_text().splitlines()
    read = cases.read(table, logitx.Exchange("x", ("c0",), 1, 1))
    left = (row for n, row in enumerate(rows) if read[n].held_out or n % 10 < 2)
    table.write_text("\n".join([heading, *left]))
    assert "an earlier one stays" in clinic.once()
    (tmp_path / "triage.onnx").unlink()
    with agents.running(tmp_path):
        wait_for("a triage model", (tmp_path / "triage.onnx").exists)
    assert (tmp_path / "triage.onnx").read_bytes() != earlier


def test_the_triage_model_keeps_a_class_while_the_only_site_that_knows_it_is_away(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 3)
    paths, labels = write_cases(tmp_path)
    files.write_backbone(tmp_path / "backbone.onnx", "dense")
    clinic.init("--receive-only")
    hospital = cluster.enrol(clinic.exchange, tmp_path / "hospital/hospital.json", "site", "--kind", "hospital")
    with logitx.Site(hospital) as site:
        model = site.new_model(site.generation(), classes=["c1"])
        site.submit(model, 1, logits=np.linspace(-4, 1, ITEMS)[:, None])
        [receipt] = site.flush()
        assert isinstance(receipt, logitx.Receipt)
    clinic.once()
    assert np.isfinite(triage(tmp_path / "triage.onnx", paths)[:, 1]).all()

    clinic.pass_generations(5)  # the hospital is away for longer than the bound
    with logitx.Site(tmp_path / "other.json") as other:
        for shard in (0, 1):
            other.submit(other.new_model(other.generation(), classes=["c2"]), shard, logits=np.zeros((ITEMS, 1)))
            other.flush()
    with logitx.Reader(hospital) as reader:
        assert reader.fate(receipt).fate == "expired"
    printed = clinic.once()
    assert np.isfinite(triage(tmp_path / "triage.onnx", paths)[:, 1]).all(), printed

    # With a new backbone the class cannot be carried over, so the file stays, however well the new head does.
    files.write_backbone(tmp_path / "backbone.onnx", "dense", seed=6)
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], 1 - labels)
    agents.confirm_cases(tmp_path)
    assert "lacks c1, so an earlier one stays" in clinic.once()
    assert np.isfinite(triage(tmp_path / "triage.onnx", paths)[:, 1]).all()


class Bands:
    """The three classes are images that are bright in one of three bands. The clinic has a few cases of two."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.folder, self.kinds, self.own = folder, np.arange(300) % 3, np.arange(40) % 2
        rng = np.random.default_rng(0)

        def write(name: str, kinds: NDArray[np.int64]) -> list[Path]:
            bands = (np.arange(8)[:, None] // 3 == kind for kind in kinds)
            return [
                files.write_png(folder / f"{name}/{n:03}.png", (rng.random((8, 8)) + band) / 2)
                for n, band in enumerate(bands)
            ]

        exchange = cluster.exchange("--single-label", shards=1, items=300)
        self.reference = write("reference", self.kinds)
        cluster.run("manifest", "build", folder / "reference", "--items-per-shard", 300, "--match", "*.png")
        cluster.run("manifest", "pin", folder / "reference", "--exchange", exchange)
        cluster.enrol(exchange, folder / "clinic.json")
        files.write_backbone(folder / "backbone.onnx", "dense")
        self.paths = write("own", self.own)
        self.label(misread=False)
        agents.command(folder, "init", "--receive-only")
        self.hospital = cluster.enrol(exchange, folder / "h/hospital.json", "site", "--kind", "hospital")

    def label(self, *, misread: bool) -> None:
        read = self.own ^ (misread & (np.arange(40) % 3 == 0))
        files.write_cases(self.folder / "cases.csv", self.paths, ["c0", "c1", "c2"], np.eye(3, dtype=int)[read])

    def teach(self, strength: float, positives: list[int] | None = None) -> None:
        with logitx.Site(self.hospital) as site:
            site.submit(site.new_model(1, positives=positives), 0, logits=np.eye(3)[self.kinds] * strength)
            site.flush()

    def once(self) -> str:
        return agents.command(self.folder, "run", "--once")

    def accuracy(self) -> float:
        return float((triage(self.folder / "triage.onnx", self.reference).argmax(axis=1) == self.kinds).mean())


def learn_three_bands(cluster: Cluster, folder: Path) -> Bands:
    """Some cases are misread at first, so that the consensus is worth having and the next head is better."""
    clinic = Bands(cluster, folder)
    clinic.label(misread=True)
    clinic.teach(3)
    clinic.once()
    assert clinic.accuracy() > 0.9
    clinic.label(misread=False)
    return clinic


def test_a_softmax_keeps_a_class_while_the_consensus_lacks_it(cluster: Cluster, tmp_path: Path) -> None:
    clinic = learn_three_bands(cluster, tmp_path)
    clinic.teach(9, positives=[9, 9, 0])
    assert "lacks c2, so an earlier one stays" in clinic.once()
    assert clinic.accuracy() > 0.9


def test_a_softmax_keeps_a_class_that_the_consensus_still_teaches(cluster: Cluster, tmp_path: Path) -> None:
    clinic = learn_three_bands(cluster, tmp_path)
    printed = clinic.once()
    assert clinic.accuracy() > 0.9, printed


def test_a_softmax_learns_a_class_that_the_consensus_begins_to_teach(cluster: Cluster, tmp_path: Path) -> None:
    clinic = Bands(cluster, tmp_path)
    assert "knows nothing yet of c2" in clinic.once()
    clinic.teach(3)
    printed = clinic.once()
    assert clinic.accuracy() > 0.9, printed


TWO_LEARNERS = """
[[exchange]]
credentials = "a/clinic.json"
reference = "a/reference"
model.backbone = "a/backbone.onnx"
learn.cases = "a/cases.csv"

[[exchange]]
credentials = "b/clinic.json"
reference = "b/reference"
model.backbone = "b/backbone.onnx"
learn.cases = "b/cases.csv"
"""


def test_two_exchanges_do_not_export_to_one_file(cluster: Cluster, tmp_path: Path) -> None:
    for name, design in (("a", "dense"), ("b", "convolution")):
        make_clinic(cluster, tmp_path / name)
        write_cases(tmp_path / name)
        files.write_backbone(tmp_path / name / "backbone.onnx", design)
    (tmp_path / "site.toml").write_text(TWO_LEARNERS)
    done = subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode or done.stdout.count(f"That model is in {tmp_path / 'triage.onnx'}.") < 2, done.stdout
    assert "would overwrite" in done.stderr
    (tmp_path / "site.toml").write_text(TWO_LEARNERS.replace("b/reference", "a/reference"))
    assert "one reference folder twice" in agents.command(tmp_path, "check", ok=False)

    # Two agents, each with settings of its own, do no better.
    _, first, second = TWO_LEARNERS.split("[[exchange]]")
    (tmp_path / "site.toml").write_text(first)
    agents.command(tmp_path, "run", "--once")
    exported = (tmp_path / "triage.onnx").read_bytes()
    (tmp_path / "site.toml").write_text(second)
    assert "is the triage model of the exchange" in agents.command(tmp_path, "run", "--once", ok=False)
    assert (tmp_path / "triage.onnx").read_bytes() == exported


def test_a_backbone_that_is_replaced_during_a_turn_is_not_exported_with_the_old_ones_head(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    paths, labels = write_cases(tmp_path)
    files.write_backbone(tmp_path / "backbone.onnx", "dense", seed=6)
    clinic.init("--receive-only")
    # The next release of the backbone has the same shape, and is a little worse on these cases.
    files.write_backbone(tmp_path / "next/backbone.onnx", "dense", seed=0)

    # The first reading of the items takes an hour at a clinic. Here one case is a pipe, which holds the agent there.
    content = paths[0].read_bytes()
    paths[0].unlink()
    os.mkfifo(paths[0])
    process = subprocess.Popen([agents.PROGRAM, "run", "--once"], cwd=tmp_path)
    with paths[0].open("wb"):
        (tmp_path / "next/backbone.onnx").replace(tmp_path / "backbone.onnx")
        (tmp_path / "whole.png").write_bytes(content)
        (tmp_path / "whole.png").replace(paths[0])
    process.wait()

    for _ in range(2):
        printed = clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.95, printed


def test_a_triage_model_that_status_announces_can_be_run(cluster: Cluster, tmp_path: Path) -> None:
    """The backbone ends as PyTorch exports `features.squeeze()` for one item."""
    clinic = make_clinic(cluster, tmp_path)
    paths, _ = write_cases(tmp_path)
    weights = np.random.default_rng(0).normal(size=(64, 200)) / 8
    layers = ("Flatten", [], {}), ("MatMul", [weights], {}), ("Relu", [], {}), ("Squeeze", [], {})  # type: ignore[var-annotated]
    model = onnx.load(files.write_network(tmp_path / "backbone.onnx", (1, 8, 8), *layers))
    model.graph.input[0].type.tensor_type.shape.dim[0].dim_value = 1
    onnx.save(model, tmp_path / "backbone.onnx")
    clinic.init()
    clinic.once()
    assert triage(tmp_path / "triage.onnx", paths).shape == (len(paths), 3)


def test_an_export_that_differs_from_its_head_does_not_replace_the_last(cluster: Cluster, tmp_path: Path) -> None:
    paths, _ = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    file = tmp_path / "triage.onnx"
    earlier = file.read_bytes()
    [x] = settings.load(tmp_path / "site.toml").exchanges
    backbone = models.load(x.model, x.preprocess, 1)
    other_features = np.array(backbone.run(paths[::-1]))
    exchange = logitx.Exchange(clinic.exchange, ("c0", "c1", "c2"), 1, 1)
    head = Head(np.ones((201, 3)))
    assert x.learner
    with pytest.raises(ProblemError, match="fails its trial"):
        EarlierModels(x, x.learner).install(
            export.joined(backbone, head, exchange, {}),
            lambda new: export.try_new(new, file, backbone, head, exchange, 1, paths, other_features),
        )
    assert [path.read_bytes() for path in tmp_path.glob("triage.onnx*")] == [earlier]


@pytest.mark.parametrize("fault", ["cannot be loaded", "has another backbone"])
def test_an_exported_file_that_is_not_the_kept_model_is_mended(cluster: Cluster, tmp_path: Path, fault: str) -> None:
    """Earlier releases wrote such files. The labels get worse meanwhile, so that no new head beats the kept one."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    file = tmp_path / "triage.onnx"
    model = onnx.load(file)
    if fault == "cannot be loaded":
        del model.graph.initializer[0]
    else:
        other = onnx.load(files.write_backbone(tmp_path / "other/backbone.onnx", "dense", seed=1))
        model.graph.initializer[0].CopyFrom(other.graph.initializer[0])
    onnx.save(model, file)
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    misread = np.array([[not case.held_out and n % 15 == 0] for n, case in enumerate(read)])
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], labels ^ misread)
    clinic.once()
    assert accuracy(file, paths, labels) > 0.9


def test_outputs_that_an_earlier_release_saved_are_discarded_and_its_heads_kept(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Such a release kept both under what is now the network's identity, and may have decoded the files wrongly."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    [x] = settings.load(tmp_path / "site.toml").exchanges
    earlier_key = models.fingerprint(models.digest_files(x.model), None, None, x.preprocess)
    with closing(sqlite3.connect(x.state / "outputs.sqlite")) as db, db:
        db.execute("UPDATE notes SET value = ? WHERE name = 'network'", (json.dumps(earlier_key),))
        db.execute("UPDATE outputs SET output = zeroblob(length(output))")
    assert "triage" in learner.load_heads(x.state / "heads.npz", models.fingerprint(earlier_key, ("c0", "c1", "c2")))
    clinic.once()
    assert agents.record(clinic.credentials)["lesson"]["alone"]["auroc"] > 0.95
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.95


def learn_from_a_liar(cluster: Cluster, folder: Path, *, withdraw: bool = True) -> tuple[Clinic, list[Path]]:
    """The liar alone teaches c1."""
    paths, _ = write_cases(folder)
    clinic = make_learner(cluster, folder, "--generation", "1ms", "--staleness-bound", 3)
    with logitx.Site(cluster.enrol(clinic.exchange, folder / "liar/liar.json", "site", "--kind", "hospital")) as site:
        site.submit(site.new_model(site.generation(), classes=["c1"]), 1, logits=np.full((ITEMS, 1), 6.0))
        site.flush()
    clinic.once()
    assert triage(folder / "triage.onnx", paths)[:, 1].mean() > 0.9
    if withdraw:
        withdraw_site(clinic, "liar")
    return clinic, paths


def withdraw_site(clinic: Clinic, name: str, *flags: str) -> None:
    clinic.cluster.run("site", "withdraw", name, "--exchange", clinic.exchange, *flags)


def let_the_bound_pass_on_the_liars_shard(clinic: Clinic) -> None:
    with logitx.Site(clinic.cluster.enrol(clinic.exchange, clinic.folder / "other/other.json")) as other:
        while (generation := other.generation()) < 8:
            other.submit(other.new_model(generation, classes=["c2"]), 1, logits=np.zeros((ITEMS, 1)))
            other.flush()


def test_what_a_withdrawn_site_taught_leaves_the_triage_model(cluster: Cluster, tmp_path: Path) -> None:
    clinic, paths = learn_from_a_liar(cluster, tmp_path)
    clinic.once()
    assert np.isnan(triage(tmp_path / "triage.onnx", paths)[:, 1]).all()


def test_what_a_withdrawn_site_taught_leaves_though_the_clinic_was_away(cluster: Cluster, tmp_path: Path) -> None:
    clinic, paths = learn_from_a_liar(cluster, tmp_path)
    let_the_bound_pass_on_the_liars_shard(clinic)
    clinic.once()
    assert np.isnan(triage(tmp_path / "triage.onnx", paths)[:, 1]).all()


def test_what_a_withdrawn_site_taught_does_not_stay_without_a_word(cluster: Cluster, tmp_path: Path) -> None:
    """Until the site is withdrawn, the agent can only say that the class has no teacher now."""
    clinic, paths = learn_from_a_liar(cluster, tmp_path, withdraw=False)
    let_the_bound_pass_on_the_liars_shard(clinic)
    assert f"if you delete {tmp_path / 'triage.onnx'}" in clinic.once()
    (tmp_path / "triage.onnx").unlink()
    clinic.once()
    assert np.isnan(triage(tmp_path / "triage.onnx", paths)[:, 1]).all()


def test_a_class_stays_until_its_own_teacher_is_withdrawn_however_late(cluster: Cluster, tmp_path: Path) -> None:
    """By then the liar's slot has no trace of the class, and the liar is admitted again before the clinic looks."""
    clinic, paths = learn_from_a_liar(cluster, tmp_path, withdraw=False)
    let_the_bound_pass_on_the_liars_shard(clinic)
    withdraw_site(clinic, "other")
    with logitx.Site(tmp_path / "liar/liar.json") as site:
        site.submit(site.new_model(site.generation(), classes=["c2"]), 1, logits=np.zeros((ITEMS, 1)))
        site.flush()
    clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() > 0.9
    withdraw_site(clinic, "liar")
    withdraw_site(clinic, "liar", "--undo")
    clinic.once()
    assert np.isnan(triage(tmp_path / "triage.onnx", paths)[:, 1]).all()


def test_what_a_withdrawn_site_taught_leaves_though_another_teaches_the_class(cluster: Cluster, tmp_path: Path) -> None:
    """The labels get worse meanwhile, so that no new head beats the kept one."""
    clinic, paths = learn_from_a_liar(cluster, tmp_path)
    with logitx.Site(cluster.enrol(clinic.exchange, tmp_path / "honest/honest.json")) as site:
        site.submit(site.new_model(site.generation(), classes=["c1"]), 1, logits=np.full((ITEMS, 1), -6.0))
        site.flush()
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    misread = np.array([[not case.held_out and n % 15 == 0] for n, case in enumerate(read)])
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], cases.labels_of(read).astype(bool) ^ misread)
    clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() < 0.5


def teach(cluster: Cluster, exchange: str, file: Path, logit: float) -> None:
    with logitx.Site(cluster.enrol(exchange, file, "site", "--kind", "hospital")) as site:
        model = site.new_model(site.generation(), classes=["c1"])
        for shard in range(SHARDS):
            site.submit(model, shard, logits=np.full((ITEMS, 1), logit))
        site.flush()


def test_a_liars_class_is_learnt_afresh_once_an_honest_site_teaches_it(cluster: Cluster, tmp_path: Path) -> None:
    """The clinic has no case of c1. It goes on labelling c0, and three of its new cases are misread."""
    paths, _ = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    teach(cluster, clinic.exchange, tmp_path / "liar/liar.json", 6.0)
    clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() > 0.9
    cluster.run("site", "withdraw", "liar", "--exchange", clinic.exchange)
    teach(cluster, clinic.exchange, tmp_path / "honest/honest.json", -4.0)
    rng = np.random.default_rng(5)
    with (tmp_path / "cases.csv").open("a") as table:
        for n in range(3):
            files.write_png(tmp_path / f"own/new{n}.png", (rng.random((8, 8)) + n % 2) / 2)
            table.write(f"own/new{n}.png,{1 - n % 2}\n")
    for _ in range(2):
        printed = clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() < 0.5, printed


def test_a_class_that_the_consensus_begins_to_teach_reaches_the_triage_model(cluster: Cluster, tmp_path: Path) -> None:
    paths, _ = write_patients(tmp_path, "{}.png", wrong=False)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    teach(cluster, clinic.exchange, tmp_path / "honest/honest.json", -4.0)
    for _ in range(2):
        printed = clinic.once()
    assert np.isfinite(triage(tmp_path / "triage.onnx", paths)[:, 1]).all(), printed


def test_an_exported_file_that_is_damaged_is_mended_before_a_round_is_due(cluster: Cluster, tmp_path: Path) -> None:
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    (tmp_path / "triage.onnx").write_bytes(b"junk")
    with agents.running(tmp_path):
        wait_for("a triage model", lambda: (tmp_path / "triage.onnx").read_bytes() != b"junk")
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.95


def test_another_sites_withdrawal_does_not_make_the_clinics_own_class_worse(cluster: Cluster, tmp_path: Path) -> None:
    """The table is damaged, which the held-out cases show. Then one of two honest teachers of c1 leaves."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    teach(cluster, clinic.exchange, tmp_path / "stays/stays.json", -4.0)
    teach(cluster, clinic.exchange, tmp_path / "leaves/leaves.json", -4.0)
    clinic.once()
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    misread = np.array([[not case.held_out] for case in read])
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], labels.astype(bool) ^ misread)
    assert "an earlier one stays" in clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.95
    withdraw_site(clinic, "leaves")
    printed = clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.95, printed


def test_a_renewed_class_is_judged_as_it_is_in_the_file(cluster: Cluster, tmp_path: Path) -> None:
    """A liar's c1 is taken into a file whose twin has the honest c1. Then the clinic gets its first case of c1."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    teach(cluster, clinic.exchange, tmp_path / "honest/honest.json", -4.0)
    clinic.once()
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    misread = np.array([[not case.held_out and n % 3 == 0] for n, case in enumerate(read)])
    c0 = labels.astype(bool) ^ misread
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], c0)
    for liar in ("liar", "fibber"):
        teach(cluster, clinic.exchange, tmp_path / f"{liar}/{liar}.json", 6.0)
    assert "an earlier one stays" in clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() > 0.7
    c1 = np.arange(60)[:, None] == next(n for n, case in enumerate(read) if not case.held_out)
    files.write_cases(tmp_path / "cases.csv", paths, ["c0", "c1"], np.hstack([c0, c1]))
    clinic.once()
    for liar in ("liar", "fibber"):
        withdraw_site(clinic, liar)
    for _ in range(2):
        printed = clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() < 0.5, printed


@pytest.mark.parametrize("lie", ["all c2", "swapped"])
def test_a_further_class_does_not_let_a_useless_softmax_in(cluster: Cluster, tmp_path: Path, lie: str) -> None:
    clinic = Bands(cluster, tmp_path)
    clinic.once()

    def own_accuracy() -> float:
        """On new patients of the clinic's own two classes."""
        is_right = triage(tmp_path / "triage.onnx", clinic.reference).argmax(axis=1) == clinic.kinds
        return float(is_right[clinic.kinds < 2].mean())

    assert own_accuracy() > 0.95
    said = np.full(300, 2) if lie == "all c2" else (clinic.kinds + 1) % 3
    with logitx.Site(clinic.hospital) as site:
        site.submit(site.new_model(1), 0, logits=np.eye(3)[said] * 9)
        site.flush()
    printed = clinic.once()
    assert own_accuracy() > 0.9, printed


_SHORT_OF_MEMORY = {
    "loaded": """
import onnx
def load(file, real=onnx.load, **options):
    if str(file).endswith("triage.onnx"):
        raise MemoryError
    return real(file, **options)
onnx.load = load
""",
    "run": """
from logitx._agent import models
def run_one(self, path, real=models.Onnx.run_one):
    if self.settings.file.name == "triage.onnx":
        self._session = None
    return real(self, path)
models.Onnx.run_one = run_one
""",
}


def once_while_the_export_cannot_be(step: str, clinic: Clinic, *, ok: bool = True) -> str:
    """Only the file that is there fails. A new one passes its trial, since the shortage is over by then."""
    (folder := clinic.folder / "shortage").mkdir()
    (folder / "sitecustomize.py").write_text(_SHORT_OF_MEMORY[step])
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        return clinic.once(ok=ok)


def learn_a_class_whose_teacher_then_stays_away(cluster: Cluster, folder: Path) -> tuple[Clinic, list[Path]]:
    clinic, paths = learn_from_a_liar(cluster, folder, withdraw=False)
    let_the_bound_pass_on_the_liars_shard(clinic)
    return clinic, paths


def damage_unseen(file: Path) -> None:
    """As a failing disk does, it leaves the size and the time."""
    status = file.stat()
    file.write_bytes(bytes(status.st_size))
    os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("step", [*_SHORT_OF_MEMORY, "damaged"])
def test_an_export_that_cannot_be_tried_keeps_its_classes_and_is_still_judged(
    cluster: Cluster, tmp_path: Path, step: str
) -> None:
    clinic, paths = learn_a_class_whose_teacher_then_stays_away(cluster, tmp_path)
    earlier = triage(tmp_path / "triage.onnx", paths)
    labels = (earlier[:, :1] > 0.5).astype(np.int64)
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], labels ^ [[not case.held_out] for case in read])
    if step == "damaged":
        damage_unseen(tmp_path / "triage.onnx")
    printed = clinic.once() if step == "damaged" else once_while_the_export_cannot_be(step, clinic)
    np.testing.assert_allclose(triage(tmp_path / "triage.onnx", paths)[:, :2], earlier[:, :2], err_msg=printed)


@pytest.mark.parametrize("step", _SHORT_OF_MEMORY)
def test_a_round_fails_if_an_earlier_backbones_export_cannot_be_tried(
    cluster: Cluster, tmp_path: Path, step: str
) -> None:
    clinic, _ = learn_a_class_whose_teacher_then_stays_away(cluster, tmp_path)
    earlier = (tmp_path / "triage.onnx").read_bytes()
    files.write_backbone(tmp_path / "backbone.onnx", "dense", seed=6)
    once_while_the_export_cannot_be(step, clinic, ok=False)
    assert "cannot be compared" in agents.command(tmp_path, "status", ok=False)
    assert "so an earlier one stays" in clinic.once()
    assert (tmp_path / "triage.onnx").read_bytes() == earlier


def test_an_earlier_backbones_export_that_is_damaged_is_replaced(cluster: Cluster, tmp_path: Path) -> None:
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    files.write_backbone(tmp_path / "backbone.onnx", "dense", seed=6)
    damage_unseen(tmp_path / "triage.onnx")
    clinic.once()
    assert accuracy(tmp_path / "triage.onnx", paths, labels) > 0.9


def test_a_renewed_class_is_judged_as_it_is_in_the_file_by_a_held_out_case(cluster: Cluster, tmp_path: Path) -> None:
    """A liar's c1 is taken into a file whose twin has the honest c1. Then a held-out case shows the lie."""
    paths, labels = write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    teach(cluster, clinic.exchange, tmp_path / "honest/honest.json", -4.0)
    clinic.once()
    read = cases.read(tmp_path / "cases.csv", logitx.Exchange("x", ("c0",), 1, 1))
    misread = np.array([[not case.held_out and n % 3 == 0] for n, case in enumerate(read)])
    c0 = labels.astype(bool) ^ misread
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], c0)
    for liar in ("liar", "fibber"):
        teach(cluster, clinic.exchange, tmp_path / f"{liar}/{liar}.json", 6.0)
    assert "an earlier one stays" in clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() > 0.7
    firsts = [next(n for n, case in enumerate(read) if case.held_out == side) for side in (False, True)]
    files.write_cases(tmp_path / "cases.csv", paths, ["c0", "c1"], np.c_[c0, np.isin(np.arange(60), firsts)])
    printed = clinic.once()
    assert triage(tmp_path / "triage.onnx", paths)[:, 1].mean() < 0.5, printed
