"""Weaker labels do not replace what stronger ones taught, and a clinic can go back to an earlier model."""

from __future__ import annotations

import csv
import json
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import onnx
import onnxruntime
import pytest
from numpy.typing import NDArray
from sklearn.metrics import roc_auc_score

import logitx
from lab import agents, files
from lab.cluster import Cluster, wait_for
from logitx._agent import cli, earlier, strength
from logitx._agent.labels import RoundLabels

WIDTH, ITEMS, CASES = 12, 200, 48
HOSPITALS = [f"hospital{n}" for n in range(4)]
CLINICS = [f"clinic{n}" for n in range(6)]


class Network:
    """An item's first three numbers show its three classes. The clinic has no case of c2."""

    def __init__(self, cluster: Cluster, folder: Path, *, validated: bool, single_label: bool = False) -> None:
        self.cluster, self.folder, self.rng = cluster, folder, np.random.default_rng(0)
        self.single_label = single_label
        (self.reference, self.truth), (self.validation, labels), self.test = (
            self.patients(n) for n in (ITEMS, 400, 2000)
        )
        self.validated = validated
        for name, items in (("items", self.reference), ("validation", self.validation)):
            (folder / "reference" / name).mkdir(parents=True)
            for n, item in enumerate(items):
                np.save(folder / f"reference/{name}/{n:03}.npy", item)
        np.save(folder / "labels.npy", labels)
        flags = ["--validation-labels", folder / "labels.npy"] * validated + ["--single-label"] * single_label
        self.exchange = cluster.exchange(*flags, shards=1, items=ITEMS)
        if not validated:
            shutil.rmtree(folder / "reference/validation")
        scored = ["--validation", "validation"] * validated
        cluster.run("manifest", "build", folder / "reference", "--items-per-shard", ITEMS, *scored)
        cluster.run("manifest", "pin", folder / "reference", "--exchange", self.exchange)
        cluster.enrol(self.exchange, folder / "own.json")
        own, truth = self.patients(4 * CASES)
        rows = np.flatnonzero(truth[:, 2] == 0)[:CASES]
        for n, row in enumerate(rows):
            np.save(folder / f"case{n}.npy", own[row])
        known = 2 if single_label else 1
        paths = [folder / f"case{n}.npy" for n in range(CASES)]
        files.write_cases(folder / "cases.csv", paths, ["c0", "c1"][:known], truth[rows, :known])
        files.write_network(folder / "backbone.onnx", (WIDTH,), ("Flatten", [], {}))
        self.set_up(upload=False)

    def set_up(self, *, upload: bool) -> None:
        top = f'credentials = "own.json"\nreference = "reference"\nlink = "fast"\nupload = {json.dumps(upload)}\n'
        (self.folder / "site.toml").write_text(top + 'model.backbone = "backbone.onnx"\nlearn.cases = "cases.csv"\n')

    def patients(self, count: int) -> tuple[NDArray[Any], NDArray[Any]]:
        truth = np.eye(3)[self.rng.integers(3, size=count)] if self.single_label else self.rng.random((count, 3)) < 0.3
        items = self.rng.normal(size=(count, WIDTH))
        items[:, :3] += 3 * truth
        return items.astype(np.float32), truth.astype(np.uint8)

    def teach(
        self,
        names: Sequence[str],
        *,
        confusion: float = 0.0,
        away: bool = False,
        fault: Callable[[NDArray[Any]], NDArray[Any]] = np.asarray,
    ) -> None:
        """A confused model heeds numbers that mean nothing. A site that is away leaves the classes c1 and c2.

        A fault changes the uploaded logits, and not those that are scored.
        """
        for name in names:
            file = self.folder / f"others/{name}.json"
            if not file.exists():
                kind = ["--kind", "hospital"] if name.startswith("hospital") else ["--region", name]
                self.cluster.enrol(self.exchange, file, "site", *kind)

            def logits(items: NDArray[Any]) -> NDArray[Any]:
                return np.asarray(3 * (items[:, :3] + confusion * items[:, 3:6]) / (1 + confusion**2) ** 0.5 - 5)

            with logitx.Site(file) as site:
                scored = logits(self.validation) if self.validated else None
                model = site.new_model(site.generation(), [99, 0, 0] if away else None, scored)
                given = fault(logits(self.reference))
                site.submit(model, 0, logits=given * [1, np.nan, np.nan] if away else given)
                assert [type(answer) for answer in site.flush()] == [logitx.Receipt]

    def command(self, *words: object, ok: bool = True) -> str:
        return agents.command(self.folder, *words, ok=ok)

    def once(self) -> str:
        return self.command("run", "--once")

    def given(self) -> Any:
        session = onnxruntime.InferenceSession(self.folder / "triage.onnx")
        return session.run(["probabilities"], {"items": self.test[0]})[0]

    def aurocs(self) -> NDArray[Any]:
        return np.asarray(roc_auc_score(self.test[1], self.given(), average=None))

    def sensitivity(self) -> float:
        return float((self.given()[self.test[1][:, 2] == 1, 2] > 0.5).mean())

    def notes(self) -> Any:
        stated = {entry.key: entry.value for entry in onnx.load(self.folder / "triage.onnx").metadata_props}
        return json.loads(stated["agent_notes"])


@pytest.mark.parametrize(("validated", "single_label"), [(False, False), (True, False), (False, True)])
def test_what_hospitals_taught_stays_while_only_clinics_teach_it(
    cluster: Cluster, tmp_path: Path, validated: bool, single_label: bool
) -> None:
    """The clinics are more than the hospitals were, and all of them count as skilled."""
    network = Network(cluster, tmp_path, validated=validated, single_label=single_label)
    network.teach(HOSPITALS)
    assert "all is well" in network.once()
    taught = network.notes()["taught"]["c2"]["labels"]
    network.teach(HOSPITALS, away=True)
    network.teach(CLINICS, confusion=1.2)
    shutil.rmtree(tmp_path / "own.json.agent")  # the file alone knows what taught it
    for _ in range(2):
        printed = network.once()
        assert network.aurocs()[2] > 0.95, printed
        assert "c2 (0 hospitals and 6 clinics now, and 4 hospitals and 0 clinics before)" in printed
        assert "all is well" not in printed
    assert "holds back" in network.command("status")

    network.teach(HOSPITALS[:3])
    assert "all is well" in network.once()
    assert network.notes()["taught"]["c2"]["labels"] != taught
    assert network.aurocs()[2] > 0.95


def test_flatter_labels_from_as_many_hospitals_are_reported_and_can_be_undone(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:2])  # what three have taught is held
    network.once()
    for _ in range(2):  # by their second models they are the bar, and have the weights that the good ones had
        network.teach(HOSPITALS[:2], confusion=1.5)
    assert "tell the items apart less" in network.once()
    network.command("rollback")
    assert network.aurocs()[2] > 0.95


@pytest.mark.parametrize("is_first", [False, True])
def test_an_overconfident_bad_round_goes_once_it_is_mended(cluster: Cluster, tmp_path: Path, is_first: bool) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:2], confusion=1.5)
    if not is_first:
        network.once()
    network.teach(HOSPITALS[:1], confusion=1.5, fault=lambda _: 30 * network.reference[:, 6:9])
    network.once()
    assert network.aurocs()[2] < 0.8
    network.teach(HOSPITALS[:2], confusion=1.5)
    assert "holds back" not in network.once()
    assert network.aurocs()[2] > 0.85


def test_one_good_hospital_takes_the_place_of_two_poor_ones(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:2], confusion=1.5)
    network.once()
    network.teach(HOSPITALS[:1], away=True)
    network.teach(HOSPITALS[1:2])
    for _ in range(2):
        assert "c2 (" not in network.once()
        assert network.aurocs()[2] > 0.95


@pytest.mark.parametrize(("total", "liars"), [(2, 1), (4, 2), (8, 3)])
def test_withdrawn_hospitals_that_hid_a_class_leave_the_model(
    cluster: Cluster, tmp_path: Path, total: int, liars: int
) -> None:
    network, names = Network(cluster, tmp_path, validated=True), [f"hospital{n}" for n in range(total)]
    network.teach(names[liars:])
    network.teach(names[:liars], fault=lambda logits: logits - [2, 0, 8])
    network.once()
    before = network.sensitivity()
    for name in names[:liars]:
        cluster.run("site", "withdraw", name, "--exchange", network.exchange)
    for _ in range(2):
        assert "holds back" not in network.once()  # nor c0, which the site's cases can judge
    assert network.sensitivity() > max(0.8, before)


@pytest.mark.parametrize("act", [["withdraw"], ["mute", "--class", "c2"]])
def test_acting_on_a_clinic_that_never_taught_the_model_costs_nothing(
    cluster: Cluster, tmp_path: Path, act: list[str]
) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:3])
    network.once()
    network.teach(HOSPITALS[:3], away=True)
    network.teach(CLINICS, confusion=4)
    cluster.run("site", act[0], CLINICS[0], "--exchange", network.exchange, *act[1:])
    for _ in range(2):
        assert "holds back" in network.once()
        assert network.aurocs()[2] > 0.95


@pytest.mark.parametrize(
    ("counts", "left"),
    [
        ({"hospitals": [1]}, 6),  # a clinic, or a hospital that has been admitted again
        ({"hospitals": [3]}, 4),
        ({"hospitals": [4]}, None),
        ({"hospitals": [0]}, None),  # a restore, say, after which the counts show nothing
        (None, None),
    ],
)
def test_a_hold_outlasts_only_what_is_known_to_be_a_minoritys_withdrawal(counts: Any, left: int | None) -> None:
    before = strength.Strength(1, 6, 6, 0, 6, None, voters=6, withdrawn=[5, 1])
    described = {"withdrawal_marks": [7], "withdrawn": counts}
    after = before.after_withdrawals(*strength.withdrawn_from(described, {"a": 7}, ["a"]))
    assert (after and after.teachers) == left
    assert strength.withdrawn_from(described, {"a": 5}, ["a"]) == [strength.Withdrawn(5, None)]  # newer than labels


def test_a_file_that_does_not_say_who_taught_it_waits_a_week_for_hospitals(cluster: Cluster, tmp_path: Path) -> None:
    network, record = Network(cluster, tmp_path, validated=True), tmp_path / "own.json.agent/record.json"
    network.teach(HOSPITALS)
    network.once()
    notes, model = network.notes(), onnx.load(tmp_path / "triage.onnx")
    del notes["taught"], notes["versions"]
    stated = {entry.key: entry.value for entry in model.metadata_props}
    onnx.helper.set_model_props(model, stated | {"agent_notes": json.dumps(notes)})
    onnx.save(model, tmp_path / "triage.onnx")
    shutil.rmtree(record.parent)
    network.teach(HOSPITALS, away=True)
    network.teach(CLINICS, confusion=1.2)
    for _ in range(2):
        assert "no skilled hospital teaches it" in network.once()
        assert network.aurocs()[2] > 0.95
    saved = json.loads(record.read_text())
    saved["lesson"]["measured_since"] -= 8 * 86400
    record.write_text(json.dumps(saved))
    assert "holds back" not in network.once()
    assert network.notes()["taught"]["c2"]["strength"]["clinics"] == len(CLINICS)


def test_status_says_when_the_cluster_gives_no_guard(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    network.teach(HOSPITALS)
    monkeypatch.setattr("logitx._agent.context.Context.support", lambda *_: None)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("sys.argv", ["logitx-site", "run", "--once"])
    assert cli.main() == 0
    printed = capsys.readouterr().out
    assert "no guard against weaker labels" in printed
    assert "has not said who stands behind the labels" in printed


def test_labels_cannot_creep_down_a_little_in_each_round(tmp_path: Path, request: pytest.FixtureRequest) -> None:
    taught: dict[str, Any] = {}
    exchange: Any = SimpleNamespace(classes=("a",), items_per_shard=4)
    labels, renewed = RoundLabels(exchange, [0], tmp_path), []
    request.addfinalizer(labels.close)
    labels.add(0, 1, np.full((4, 1), 0.5, np.float32))
    for hospitals in (12, 10, 8, 7, 6, 9):
        support = np.array([[[hospitals, hospitals, 0]]])
        teaching = strength.Teaching(labels, support, is_calibrated=False)
        taken = np.array([not teaching.verdict(taught.get("taught", {}), "a").hold])
        taught = teaching.notes(taught, taken, np.array([True]))
        renewed.append(bool(taken[0]))
    assert renewed == [True, True, True, False, False, True]
    unknown = strength.Teaching(labels, None, is_calibrated=False)
    assert "has not said" in unknown.verdict(taught["taught"], "a").hold


@pytest.mark.parametrize(("teachers", "stays"), [(HOSPITALS, True), (HOSPITALS[:1], False)])
def test_one_withdrawal_does_not_undo_what_a_vote_taught(
    cluster: Cluster, tmp_path: Path, teachers: list[str], stays: bool
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    network.teach([*teachers, CLINICS[0]])
    network.once()
    network.teach(teachers, away=True)
    network.teach(CLINICS, confusion=1.2)
    cluster.run("site", "withdraw", CLINICS[0], "--exchange", network.exchange)
    printed = network.once()
    assert (network.aurocs()[2] > 0.95) == stays, printed
    assert ("was withdrawn" in printed) != stays


def test_a_model_names_its_labels_and_they_are_kept_beside_it(cluster: Cluster, tmp_path: Path) -> None:
    """Its classes come from two rounds."""
    network = Network(cluster, tmp_path, validated=False)
    network.teach(HOSPITALS)
    network.once()
    with logitx.Reader(tmp_path / "own.json") as reader:
        labels = reader.labels()
    network.teach(HOSPITALS, away=True)
    for name in CLINICS[:4]:
        network.teach([name], confusion=1.2)
        network.once()
    notes = network.notes()
    digest = notes["taught"]["c2"]["labels"]
    kept = logitx.Dataset.load(tmp_path / f"triage-models/labels-{digest}.npz")
    assert (kept.digest, kept.versions, notes["versions"][digest]) == (digest, {0: 4}, {"0": 4})
    np.testing.assert_array_equal(kept.labels, labels)


def test_a_rollback_lasts_until_it_is_resumed(cluster: Cluster, tmp_path: Path) -> None:
    network, file, models = Network(cluster, tmp_path, validated=False), tmp_path / "triage.onnx", []
    assert "no earlier model" in network.command("rollback", ok=False)
    for confusion in (0, 1, 2):
        network.teach(HOSPITALS, confusion=confusion)
        network.once()
        models.append(file.read_bytes())
    network.once()  # the same model again
    for wanted in (1, 0):
        network.command("rollback")
        assert file.read_bytes() == models[wanted]
    assert "no earlier model" in network.command("rollback", ok=False)
    assert "has been rolled back" in network.once()
    assert file.read_bytes() == models[0]
    assert network.command("rollback", "--list").splitlines()[-1].endswith("(in use)")

    damaged = tmp_path / "triage-models/2.onnx"
    damaged.write_bytes(damaged.read_bytes()[::-1])
    assert "2.onnx is damaged" in network.command("rollback", "--to", 2, ok=False)
    assert file.read_bytes() == models[0]
    network.command("rollback", "--resume")
    with agents.running(tmp_path):
        wait_for("a new model", lambda: file.read_bytes() != models[0])
    assert network.aurocs()[2] < 0.9


def test_a_model_that_is_brought_back_still_loses_what_a_withdrawn_site_taught(
    cluster: Cluster, tmp_path: Path
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    network.teach(HOSPITALS[:1])
    network.once()
    cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", network.exchange)
    network.once()
    network.command("rollback")
    network.command("rollback", "--resume")
    assert "knows nothing yet of c1, c2" in network.once()


def test_models_of_earlier_days_and_weeks_are_kept_and_no_more() -> None:
    entries: list[earlier.Entry] = []
    for number in range(12 * 30):
        entries = earlier.worth_keeping([earlier.Entry(number, number * 7200.0, "", str(number), []), *entries])
        assert len(entries) <= 7
    assert [359 - entry.number for entry in entries] == [0, 1, 2, 12, 24, 108]


def test_a_model_that_no_case_can_test_is_not_said_to_be_the_same(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    paths = [tmp_path / f"case{n}.npy" for n in range(CASES)]
    files.write_cases(tmp_path / "cases.csv", paths, ["c0"], np.zeros((CASES, 1), int))
    network.teach(HOSPITALS)
    printed = network.once()
    assert "It is not tested" in printed
    assert "0.000" not in printed


@pytest.mark.parametrize("single_label", [False, True])
def test_the_operator_sees_how_the_exported_model_does_on_the_validation_set(
    cluster: Cluster, tmp_path: Path, single_label: bool
) -> None:
    network = Network(cluster, tmp_path, validated=True, single_label=single_label)

    def quality(*flags: str) -> str:
        return cluster.run("exchange", "quality", network.exchange, *flags)

    def assert_is_of_the_file() -> None:
        session = onnxruntime.InferenceSession(tmp_path / "triage.onnx")
        [given] = session.run(["probabilities"], {"items": network.validation})
        [seen] = json.loads(quality("--json"))["triage"]
        wanted = roc_auc_score(np.load(tmp_path / "labels.npy"), given, average=None)
        assert (seen["name"], seen["class_aurocs"]) == ("own", pytest.approx(wanted, abs=0.01))

    network.teach(HOSPITALS, confusion=1.5)
    network.once()
    assert "No triage model has been scored" in quality("--triage")  # it only receives
    network.set_up(upload=True)
    network.teach(HOSPITALS)
    network.once()
    assert_is_of_the_file()
    assert "clearly worse" not in quality()
    network.command("rollback")
    files.write_network(tmp_path / "backbone.onnx", (WIDTH,), ("Neg", [], {}))
    network.once()
    assert_is_of_the_file()
    if not single_label:  # the first softmax found c2 well enough, as what is neither c0 nor c1
        assert "1 of them are clearly worse" in quality()
        assert "c2 had 0.9" in quality("--triage")


def test_a_class_is_renewed_once_the_audit_has_muted_one_of_its_two_teachers(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(HOSPITALS[:2])
    with logitx.Site(tmp_path / "others/hospital1.json") as liar:  # its last score serves this model too
        liar.submit(liar.new_model(liar.generation()), 0, logits=-3 * network.reference[:, :3] + 5)
        liar.flush()
    network.once()
    assert network.aurocs()[2] < 0.9
    cluster.run("exchange", "audit", "draw", network.exchange, "--out", tmp_path / "audit.csv")
    truth = {str(n): labels for n, labels in enumerate(network.truth)}
    truth |= {f"validation initial {n}": labels for n, labels in enumerate(np.load(tmp_path / "labels.npy"))}
    with (tmp_path / "audit.csv").open(encoding="utf-8-sig") as file:
        rows = list(csv.DictReader(file))
    for row in rows:
        row.update({f"c{c}": int(label) for c, label in enumerate(truth[row["item"]])})
    with (tmp_path / "audit.csv").open("w") as file:
        table = csv.DictWriter(file, list(rows[0]))
        table.writeheader()
        table.writerows(rows)
    cluster.run("exchange", "audit", "load", network.exchange, tmp_path / "audit.csv")
    with logitx.Reader(tmp_path / "own.json") as reader:
        wait_for("the liar to be muted", lambda: reader.support()[0, 2] == 1)
    printed = network.once()
    assert network.aurocs()[2] > 0.95, printed


def without_cases(
    network: Network,
    credentials: str,
    rest: str = 'model.backbone = "backbone.onnx"\n[learn]\n',
    *,
    upload: bool = True,
) -> None:
    """With no `upload` there is no contest, and the guard decides alone."""
    top = f'credentials = "{credentials}"\nreference = "reference"\nlink = "fast"\nupload = {json.dumps(upload)}\n'
    (network.folder / "site.toml").write_text(top + rest)


def test_a_site_with_no_cases_gets_a_model_and_never_uploads_it(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    without_cases(network, "own.json")
    assert "no consensus to learn from" in network.command("run", "--once", ok=False)
    network.teach(HOSPITALS[:2])
    assert "all is well" in network.once()
    assert network.aurocs().min() > 0.95
    digest = network.notes()["taught"]["c2"]["labels"]
    kept = logitx.Dataset.load(tmp_path / f"triage-models/labels-{digest}.npz")
    assert (kept.digest, kept.versions) == (digest, {0: 2})
    [scored] = json.loads(cluster.run("exchange", "quality", network.exchange, "--json"))["triage"]
    assert scored["validation_auroc"] > 0.95

    network.teach(HOSPITALS[:2], away=True)
    network.teach(CLINICS[:1], confusion=1.2)
    assert "holds back" in network.once()
    assert network.aurocs()[2] > 0.95
    cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", network.exchange)
    assert "holds back" not in network.once()
    assert network.aurocs()[2] < 0.95

    without_cases(network, "own.json", 'model = { onnx = "triage.onnx", classes = ["c0", "c1", "c2"], fixed = true }')
    assert "learnt from the consensus alone" in network.command("run", "--once", ok=False)
    with logitx.Reader(tmp_path / "own.json") as reader:
        assert "own" not in {receipt.site for receipt in reader.version(0).receipts}
        assert reader.dataset(reader.reference(tmp_path / "reference"))[7][0] == tmp_path / "reference/items/007.npy"


def test_a_students_own_command_is_scored_and_is_not_given_weaker_labels(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    cluster.enrol(network.exchange, tmp_path / "student.json", "reader")
    (tmp_path / "model.py").write_text(
        "import numpy\ndef predict(paths): return [numpy.load(p)[[2, 0]] for p in paths]"
    )
    model = 'model = { python = "model.py:predict", classes = ["c2", "c0"] }\n'
    without_cases(network, "student.json", model + 'learn.command = ["sh", "-c", "wc -l <$LOGITX_CONSENSUS >>runs"]')
    network.teach(HOSPITALS[:2])
    assert "all is well" in network.once()
    [labels] = (tmp_path / "model-labels").glob("*.npz")
    assert logitx.Dataset.load(labels).versions == {0: 2}
    network.teach(HOSPITALS[:2], away=True)
    assert "holds back" in network.once()
    assert (tmp_path / "runs").read_text().split() == [str(ITEMS + 1)]
    [scored] = json.loads(cluster.run("exchange", "quality", network.exchange, "--json"))["students"]
    assert scored["class_aurocs"] == [pytest.approx(0.98, abs=0.02), None, pytest.approx(0.98, abs=0.02)]


def test_a_model_with_no_cases_warns_of_flatter_labels_and_of_a_hold_that_ends(
    cluster: Cluster, tmp_path: Path
) -> None:
    network = Network(cluster, tmp_path, validated=True)
    without_cases(network, "own.json", upload=False)
    network.teach(HOSPITALS[:2])
    network.once()
    network.teach(HOSPITALS[:2] * 2, confusion=1.2)
    assert "tell the items apart less" in network.once()
    network.teach(CLINICS[:2], confusion=1.2)
    for name in HOSPITALS[:2]:
        cluster.run("site", "withdraw", name, "--exchange", network.exchange)
    assert "was withdrawn" in network.once()


@pytest.mark.parametrize("single_label", [False, True])
def test_a_damaged_model_with_no_cases_is_mended_during_a_hold(
    cluster: Cluster, tmp_path: Path, single_label: bool
) -> None:
    network, file = Network(cluster, tmp_path, validated=False, single_label=single_label), tmp_path / "triage.onnx"
    without_cases(network, "own.json")
    network.teach(HOSPITALS)
    network.once()
    taught = network.given()[:, 2]
    network.teach(HOSPITALS, away=True)
    network.teach(CLINICS[:2], confusion=3)
    for damage in ("a weight", "an operator", "the end"):
        content = bytearray(file.read_bytes())
        if damage == "a weight":
            weights = next(t.raw_data for t in onnx.load(file).graph.initializer if t.name == "logitx_weights")
            content[content.index(weights) + 4 * 8 + 3] ^= 0x80
        elif damage == "an operator":
            content[content.index(b"Gemm")] ^= 1
        else:
            del content[300:]
        file.write_bytes(content)
        assert "holds back" in network.once(), damage
        np.testing.assert_array_equal(network.given()[:, 2], taught, damage)


def test_what_cases_taught_stays_when_the_settings_no_longer_name_them(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=True)
    network.teach(CLINICS[:1], confusion=3)
    network.once()
    taught = network.given()[:, 0]
    without_cases(network, "own.json")
    assert "your cases taught c0" in network.once()
    shutil.rmtree(tmp_path / "own.json.agent")
    assert "your cases taught c0" in network.once()
    np.testing.assert_array_equal(network.given()[:, 0], taught)
    (tmp_path / "triage.onnx").unlink()
    assert "all is well" in network.once()


def with_command(network: Network) -> Path:
    """Sets up a student, and gives a file that has a byte for each training."""
    network.cluster.enrol(network.exchange, network.folder / "student.json", "reader")
    (network.folder / "model.py").write_text("def predict(paths): return [[0.0] for _ in paths]")
    model = 'model = { python = "model.py:predict", classes = ["c0"] }\n'
    without_cases(network, "student.json", model + 'learn.command = ["sh", "-c", "echo >>runs"]')
    return network.folder / "runs"


def test_a_commands_model_is_reported_while_it_has_only_a_withdrawn_teacher(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    runs = with_command(network)
    network.teach(HOSPITALS[:1])
    network.once()
    cluster.run("site", "withdraw", HOSPITALS[0], "--exchange", network.exchange)
    for _ in range(2):
        assert "has learnt from a withdrawn site" in network.once()
    network.teach(HOSPITALS[1:2])
    for _ in range(2):  # these trainings leave the model as it is
        assert "has learnt from a withdrawn site" in network.once()
    settings = tmp_path / "site.toml"
    settings.write_text(settings.read_text().replace("echo >>runs", "echo >>runs; sed -i s/0.0/2.0/ model.py"))
    assert "all is well" in network.once()
    assert runs.stat().st_size == 4


def test_the_triage_model_is_written_through_a_link(cluster: Cluster, tmp_path: Path) -> None:
    network, link = Network(cluster, tmp_path, validated=False), tmp_path / "triage.onnx"
    without_cases(network, "own.json")
    network.teach(HOSPITALS[:1], confusion=3)
    network.once()
    (tmp_path / "software").mkdir()
    link.symlink_to(link.rename(tmp_path / "software/model.onnx"))
    network.teach(HOSPITALS[:1])
    network.once()
    assert (link.is_symlink(), network.aurocs().min() > 0.95) == (True, True)
    network.command("rollback")
    assert (link.is_symlink(), network.aurocs().min() > 0.95) == (True, False)


def test_a_readers_command_is_guarded_with_upload_off(cluster: Cluster, tmp_path: Path) -> None:
    network, settings = Network(cluster, tmp_path, validated=False), tmp_path / "site.toml"
    runs = with_command(network)
    settings.write_text(settings.read_text().replace("upload = true", "upload = false"))
    network.once()  # it may have cases of its own, so it needs no labels
    network.teach(HOSPITALS)
    network.once()
    network.teach(HOSPITALS, away=True)
    assert "holds back" in network.once()
    assert runs.stat().st_size == 2
    (tmp_path / "model-labels/notes.json").unlink()
    assert "all is well" in network.once()


@pytest.mark.parametrize("role", ["reader", "site"])
def test_a_lower_setting_excuses_fewer_shards_and_lost_items_do_not(
    cluster: Cluster, tmp_path: Path, role: str
) -> None:
    exchange, items = cluster.exchange(shards=4, items=10), np.random.default_rng(0).normal(size=(40, 3))
    (tmp_path / "reference").mkdir()
    for n, item in enumerate(items):
        np.save(tmp_path / f"reference/{n:02}.npy", item)
    cluster.run("manifest", "build", tmp_path / "reference", "--items-per-shard", 10)
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", exchange)
    files.write_network(tmp_path / "backbone.onnx", (3,), ("Flatten", [], {}))
    with logitx.Site(cluster.enrol(exchange, tmp_path / "teacher.json")) as site:
        model = site.new_model(1)
        for shard, logits in enumerate(np.split(items, 4)):
            site.submit(model, shard, logits=logits)
        site.flush()
    cluster.enrol(exchange, tmp_path / "own.json", role)
    settings = 'credentials = "own.json"\nreference = "reference"\nmodel.backbone = "backbone.onnx"\n[learn]\n'
    (tmp_path / "site.toml").write_text(settings)
    agents.command(tmp_path, "run", "--once")
    best = (tmp_path / "triage.onnx").read_bytes()
    for n in range(10, 40):
        (tmp_path / f"reference/{n}.npy").unlink()
    assert "labels on 1 shard now, and on 4 before" in agents.command(tmp_path, "run", "--once")
    assert (tmp_path / "triage.onnx").read_bytes() == best
    (tmp_path / "site.toml").write_text(f"shards = 1\n{settings}")
    assert "all is well" in agents.command(tmp_path, "run", "--once")
