"""`logitx-site` with a model of the site's own: its smallest form, staleness, the items, and what goes wrong."""

from __future__ import annotations

import json
import resource
import shutil
import subprocess
import sys
import zipfile
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

import logitx
from lab import agents, files
from lab.cluster import Cluster, Link, wait_for
from lab.webserver import WebServer
from logitx._agent import scaffold

SHARDS, ITEMS = 3, 40

SMALLEST = """
credentials = "clinic.json"
reference = "reference"

[model]
python = "triage.py:predict"
classes = ["c2", "c0"]
"""

MODEL = """
from pathlib import Path

def predict(paths):
    with (Path(__file__).parent / "seen.txt").open("a") as seen:
        seen.writelines(f"{path.name}\\n" for path in paths if int(path.stem) % 2)
    return [[int(path.stem) / 20 - 3, -1.0] for path in paths]
"""


@dataclass
class Clinic:
    cluster: Cluster
    exchange: str
    folder: Path

    @property
    def credentials(self) -> Path:
        return self.folder / "clinic.json"

    def once(self, *, ok: bool = True) -> str:
        return agents.command(self.folder, "run", "site.toml", "--once", ok=ok)

    def edit(self, name: str, old: str, new: str) -> None:
        text = (self.folder / name).read_text()
        assert old in text
        (self.folder / name).write_text(text.replace(old, new, 1))

    def set(self, line: str) -> None:
        self.edit("site.toml", "[model]", f"{line}\n[model]")

    def seen(self) -> list[str]:
        """Only the odd items, since the agent tries a function again and again on even ones."""
        return (self.folder / "seen.txt").read_text().split()

    def listed(self) -> dict[str, object]:
        return dict(json.loads(self.cluster.run("site", "list", "--exchange", self.exchange, "--json"))["sites"][0])

    def version(self, shard: int) -> logitx.Version:
        with logitx.Reader(self.credentials) as reader:
            return reader.version(shard)

    def logit(self, column: int) -> float:
        """That of the first item of shard 0."""
        p = float(self.version(0).probabilities[0, column])
        return round(float(np.log(p / (1 - p))), 1)

    def init(self, *flags: str) -> None:
        (self.folder / "site.toml").unlink()
        agents.command(self.folder, "init", *flags)

    def pack(self) -> Path:
        """Leaves the clinic with no items."""
        self.cluster.run("manifest", "pack", self.folder / "reference", "--out", self.folder / "archives")
        shutil.rmtree(self.folder / "reference")
        return self.folder / "archives"

    def pass_generations(self, count: int) -> None:
        other = self.folder / "other.json"
        with logitx.Site(other if other.exists() else self.cluster.enrol(self.exchange, other)) as site:
            goal = site.generation() + count
            while (generation := site.generation()) < goal:
                site.submit(site.new_model(generation), 0, logits=np.zeros((ITEMS, 3)))
                site.flush()


def make_clinic(cluster: Cluster, folder: Path, *flags: object, side: int = 4) -> Clinic:
    exchange = cluster.exchange(*flags, shards=SHARDS, items=ITEMS)
    rng = np.random.default_rng(0)
    for number in range(SHARDS * ITEMS):
        files.write_png(folder / "reference" / f"{number:03}.png", rng.random((side, side)))
    cluster.enrol(exchange, folder / "clinic.json")
    cluster.run("manifest", "build", folder / "reference", "--items-per-shard", ITEMS, "--match", "*.png")
    cluster.run("manifest", "pin", folder / "reference", "--exchange", exchange)
    (folder / "site.toml").write_text(SMALLEST)
    (folder / "triage.py").write_text(MODEL)
    return Clinic(cluster, exchange, folder)


@pytest.fixture
def clinic(cluster: Cluster, tmp_path: Path) -> Clinic:
    return make_clinic(cluster, tmp_path)


@pytest.fixture
def ageing(cluster: Cluster, tmp_path: Path) -> Clinic:
    return make_clinic(cluster, tmp_path, "--generation", "1ms", "--staleness-bound", 3)


@pytest.fixture
def server(tmp_path: Path) -> Iterator[WebServer]:
    with closing(WebServer(tmp_path / "archives")) as server:
        yield server


def test_the_smallest_file_needs_only_the_core_and_a_changed_model_is_a_new_revision(clinic: Clinic) -> None:
    without_extras = (
        "import sys; sys.modules.update(dict.fromkeys(['onnx', 'onnxruntime', 'PIL', 'pydicom', 'wfdb', 'scipy']));"
        "from logitx._agent.cli import main; sys.exit(main())"
    )
    line = [sys.executable, "-c", without_extras, "run", str(clinic.folder / "site.toml"), "--once"]
    subprocess.run(line, check=True)
    first = clinic.version(1)
    assert np.isnan(first.probabilities[:, 1]).all()
    assert first.probabilities[:, 0] == pytest.approx(1 / (1 + np.e), abs=0.01)
    assert first.probabilities[:, 2] == pytest.approx(1 / (1 + np.exp(3 - np.arange(40, 80) / 20)), abs=0.02)

    assert len(clinic.seen()) == SHARDS * ITEMS // 2
    (clinic.folder / "triage.py").touch()
    printed = clinic.once()
    assert "a receipt for 3 of 3 shards" in printed
    assert "predicting" not in printed
    assert clinic.listed()["receipts"] == SHARDS
    rechecked = len(clinic.seen()) - SHARDS * ITEMS // 2
    assert rechecked <= SHARDS * ITEMS // 2
    clinic.edit("triage.py", "-1.0", "-2.0")
    clinic.once()
    assert clinic.version(1).receipts[0].revision > first.receipts[0].revision
    assert len(clinic.seen()) - rechecked == 2 * SHARDS * ITEMS // 2

    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "triage.py"')
    refused = subprocess.run(line, capture_output=True, text=True)
    assert refused.returncode == 1
    assert "pip install 'logitx[onnx]'" in refused.stdout


def test_work_resumes_in_the_middle_of_a_shard_while_the_spool_drains(clinic: Clinic) -> None:
    stall = "    while len(open('seen.txt').readlines()) > 35 and Path('stall').exists(): time.sleep(0.01)\n    return"
    clinic.edit("triage.py", "    return", stall)
    clinic.edit("triage.py", "from pathlib", "import time\nfrom pathlib")
    (clinic.folder / "stall").touch()
    process = agents.start(clinic.folder)
    try:
        wait_for("the first shard's receipt, while the model is busy", lambda: clinic.listed()["receipts"] == 1)
        wait_for("the model to stall", lambda: len(clinic.seen()) > 35)
        assert "The agent is running" in agents.command(clinic.folder, "status")
        assert "Another agent is already running" in clinic.once(ok=False)
    finally:
        process.kill()
        process.wait()
    (clinic.folder / "stall").unlink()
    clinic.once()
    assert clinic.listed()["receipts"] == SHARDS
    assert len(clinic.seen()) <= (SHARDS * ITEMS + 16) // 2
    assert len({clinic.version(shard).receipts[0].revision for shard in range(SHARDS)}) == 1


def test_it_works_offline_and_sends_later(clinic: Clinic) -> None:
    clinic.once()
    with closing(Link(clinic.credentials)) as link:
        link.do("down")
        clinic.edit("triage.py", "-1.0", "-2.0")
        printed = clinic.once(ok=False)
        assert "The coordinator cannot be reached" in printed
        assert "safe on this disk: 3 uploads" in printed
        link.do("up")
        clinic.once()
    assert clinic.listed()["receipts"] == 2 * SHARDS


def test_a_model_that_does_not_learn_ages_out_unless_it_is_declared_fixed(ageing: Clinic) -> None:
    clinic = ageing
    clinic.once()
    clinic.pass_generations(5)
    clinic.edit("site.toml", '["c2", "c0"]', '["c2", "c1"]')  # other settings do not make a model younger
    printed = clinic.once(ok=False)
    assert "triage.py is stale" in printed
    assert "fixed = true" in printed
    assert "is stale" in agents.command(clinic.folder, "status", ok=False)
    assert clinic.listed()["receipts"] == SHARDS

    clinic.edit("site.toml", "[model]", "[model]\nfixed = true")
    clinic.once()
    assert clinic.listed()["receipts"] == 2 * SHARDS
    assert "fixed model" in clinic.cluster.run("site", "list", "--exchange", clinic.exchange)
    clinic.cluster.run("exchange", "set", clinic.exchange, "--forbid-fixed-models")
    assert "The operator does not accept fixed models" in clinic.once(ok=False)
    with logitx.Site(clinic.credentials) as site:
        site.submit(site.new_model(site.generation(), fixed=True), 0, logits=np.zeros((ITEMS, 3)))
        with pytest.raises(logitx.SetAsideError, match="fixed_model"):
            site.flush(timeout_s=120)

    clinic.edit("site.toml", "fixed = true", "")
    assert "is stale" in clinic.once(ok=False)


def test_it_warns_before_work_that_would_be_stale(ageing: Clinic) -> None:
    ageing.edit("triage.py", "    return", "    __import__('time').sleep(len(paths) / 50)\n    return")
    log = ageing.once()
    assert log.index("may be too old to be accepted") < log.index("predicting 3 shards")


TRAINING = """
import csv, os, pathlib
rows = list(csv.DictReader(open(os.environ["LOGITX_CONSENSUS"])))
assert all(pathlib.Path(row["file"]).exists() for row in rows)
pathlib.Path("weights.txt").write_text(f"{len(rows)} {os.environ['LOGITX_GENERATION']} {os.environ['OMP_NUM_THREADS']}")
"""


def test_a_training_command_gets_the_consensus_and_dates_the_model(ageing: Clinic) -> None:
    clinic = ageing
    (clinic.folder / "train.py").write_text(TRAINING)
    clinic.set("threads = 1")
    clinic.edit(
        "site.toml", "[model]", f'[learn]\ncommand = ["{sys.executable}", "train.py"]\n[model]\nfiles = ["weights.txt"]'
    )
    clinic.once()
    clinic.once()
    rows, generation, threads = map(int, (clinic.folder / "weights.txt").read_text().split())
    assert (rows, threads) == (SHARDS * ITEMS, 1)
    assert clinic.listed()["model_generation"] == generation

    clinic.pass_generations(5)
    (clinic.folder / "train.py").write_text("raise SystemExit(3)")
    printed = clinic.once(ok=False)
    assert "ended with error 3" in printed
    assert "is stale" in printed


def test_a_site_that_only_receives_uploads_nothing(clinic: Clinic) -> None:
    clinic.once()
    folder = clinic.folder / "quiet"
    rng = np.random.default_rng(1)
    paths = [files.write_png(folder / f"{n}.png", rng.random((8, 8))) for n in range(40)]
    (folder / "5.png").write_bytes(b"not an image")
    files.write_cases(folder / "cases.csv", paths, ["c0"], rng.integers(2, size=(40, 1)))
    files.write_backbone(folder / "backbone.onnx", "dense")
    clinic.cluster.enrol(clinic.exchange, folder / "quiet.json", "reader")
    assert "only receive" in agents.command(folder, "init", "--archives", clinic.pack())
    printed = agents.command(folder, "run", "--once")
    assert "39 cases of yours and the consensus on 120 items" in printed
    assert "5.png cannot be read" in printed
    assert "It knows nothing yet of c1," in printed
    assert (folder / "triage.onnx").exists()
    assert clinic.version(0).number == 1


def test_one_damaged_item_is_reported_and_the_rest_of_its_shard_counts(clinic: Clinic) -> None:
    (clinic.folder / "reference/041.png").write_bytes(b"damaged")
    clinic.edit("triage.py", "    return", "    assert all(path.name != '003.png' for path in paths)\n    return")
    printed = clinic.once()
    assert "041.png is not the file" in printed
    assert "003.png" in printed
    assert "041.png" not in clinic.seen()
    c2 = clinic.version(1).probabilities[:, 2]
    assert c2[1] == c2[20]
    assert c2[0] < c2[2] < c2[20]

    for number in range(40, 50):
        (clinic.folder / f"reference/{number:03}.png").write_bytes(b"damaged")
    clinic.edit("triage.py", "-1.0", "-2.0")
    assert "10 of the 40 items of shard 1 cannot be used" in clinic.once(ok=False)
    assert [clinic.version(shard).number for shard in range(SHARDS)] == [2, 1, 2]


def test_it_fetches_only_its_shards_resumes_and_mends_damage(
    cluster: Cluster, tmp_path: Path, server: WebServer
) -> None:
    clinic = make_clinic(cluster, tmp_path, side=32)
    clinic.pack()
    cluster.run("exchange", "set", clinic.exchange, "--archives", server.url)
    clinic.set("shards = 1")
    server.cut_after_bytes = 30_000
    assert "still to be fetched" in clinic.once(ok=False)
    clinic.once()
    [shard] = agents.record(clinic.credentials)["assigned"]
    assert server.requests == [("index.zip", 0), (f"{shard:07}.zip", 0), (f"{shard:07}.zip", 30_000)]

    server.cut_after_bytes = None
    for torn in (f"reference/{shard * ITEMS:03}.png", f"clinic.json.agent/downloads/{shard:07}.zip"):
        (tmp_path / torn).write_bytes(bytes(2000))  # as a power cut can leave a file
    clinic.edit("triage.py", "-1.0", "-2.0")
    assert "left out" not in clinic.once()
    assert not server.saw_token


def test_a_forged_archive_is_refused_and_the_other_shards_count(clinic: Clinic) -> None:
    archives = clinic.pack()
    with zipfile.ZipFile(archives / "0000001.zip") as genuine:
        members = {name: genuine.read(name) for name in genuine.namelist()}
    with zipfile.ZipFile(archives / "0000001.zip", "w") as forged:
        for name, content in {**members, "045.png": members["044.png"], "../escaped": b""}.items():
            forged.writestr(name, content)
    with zipfile.ZipFile(archives / "0000002.zip") as genuine:
        members = {name: genuine.read(name) for name in genuine.namelist()}
    with zipfile.ZipFile(archives / "0000002.zip", "w", zipfile.ZIP_BZIP2) as unbounded:  # it cannot be read in blocks
        for name, content in members.items():
            unbounded.writestr(name, content)
    with closing(WebServer(archives, ranges=False)) as server:
        clinic.set(f'archives = "{server.url}"')
        printed = clinic.once(ok=False)
    assert "0000001.zip is damaged" in printed
    assert "0000002.zip is damaged" in printed
    assert clinic.listed()["receipts"] == 1
    assert not (clinic.folder / "reference/045.png").exists()
    assert not (clinic.folder / "escaped").exists()


def test_it_stays_within_its_disk(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path, side=200)
    clinic.set(f'archives = "{clinic.pack()}"\ndisk = "4MB"')
    printed = clinic.once()
    assert "Raise disk or lower shards" in printed
    assert 0 < clinic.listed()["receipts"] < SHARDS  # type: ignore[operator]
    folders = ("reference", "clinic.json.agent", "clinic.json.spool")
    assert sum(path.stat().st_size for name in folders for path in (tmp_path / name).rglob("*")) < 4e6


def test_a_revoked_token_and_a_full_disk_lose_nothing(clinic: Clinic) -> None:
    clinic.once()
    with logitx.Site(clinic.credentials) as site:
        clinic.cluster.run("site", "revoke", "clinic", "--exchange", clinic.exchange)
        site.submit(site.new_model(1), 0, logits=np.zeros((ITEMS, 3)))
    printed = clinic.once(ok=False)
    assert f"does not accept the credentials in {clinic.credentials}" in printed
    assert "safe on this disk: 1 upload" in printed

    def allow_no_writes() -> None:
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    line = [agents.PROGRAM, "run", "--once"]
    full = subprocess.run(line, cwd=clinic.folder, capture_output=True, text=True, preexec_fn=allow_no_writes)
    assert full.returncode == 1
    assert "spool.sqlite" in full.stderr
    assert "disk is not full" in full.stderr or "disk is full" in full.stderr
    assert "Traceback" not in full.stderr

    process = agents.start(clinic.folder)
    try:
        new = clinic.folder / "new.json"
        clinic.cluster.run("site", "rotate", "clinic", "--exchange", clinic.exchange, "--out", new)
        new.replace(clinic.credentials)
        wait_for(
            "the spooled upload, and a new pass", lambda: clinic.listed()["receipts"] in (2 * SHARDS, 2 * SHARDS + 1)
        )
    finally:
        process.terminate()
        process.wait()


@pytest.mark.parametrize(
    ("file", "old", "new", "told"),
    [
        ("site.toml", '"c2"', '"C2"', "site.toml: under [model], classes names 'C2' (did you mean 'c2'?)"),
        ("site.toml", "reference =", "threds = 2\nreference =", "site.toml: threds is not a setting"),
        ("site.toml", '"reference"', "reference", "site.toml has a mistake"),
        ("site.toml", '"reference"', '"elsewhere"', "elsewhere"),
        ("site.toml", "clinic.json", "lost.json", "lost.json"),
        ("site.toml", "python = ", "onnx = 'wide.onnx'\n# ", "wide.onnx gives 200 numbers for each item"),
        (
            "site.toml",
            "[model]\npython",
            "preprocess.size = 9\n[model]\nonnx = 'wide.onnx'\n#",
            "takes items of shape 1 x 8 x 8",
        ),
        ("triage.py", ", -1.0", "", "triage.py returns an array of shape"),
        ("triage.py", "def predict", "def guess", "Cannot load the function predict from"),
    ],
)
def test_bad_input_is_named_by_check_and_by_run(clinic: Clinic, file: str, old: str, new: str, told: str) -> None:
    files.write_backbone(clinic.folder / "wide.onnx", "dense")
    clinic.edit(file, old, new)
    assert told in agents.command(clinic.folder, "check", ok=False)
    assert told in clinic.once(ok=False)
    assert clinic.listed()["receipts"] == 0


def test_the_unit_in_deploy_is_what_init_writes() -> None:
    shipped = (Path(__file__).parents[2] / "deploy/logitx-site.service").read_text()
    folder = Path("/var/lib/logitx-site")
    assert shipped.endswith(scaffold.unit(folder / "python/bin/logitx-site", folder / "site.toml", "logitx-site"))


def test_the_clinics_guide_leads_to_a_receipt(clinic: Clinic, server: WebServer) -> None:
    clinic.pack()
    clinic.cluster.run("exchange", "set", clinic.exchange, "--archives", server.url)
    home, rng = clinic.folder / "logitx", np.random.default_rng(2)
    files.write_backbone(home / "backbone.onnx", "convolution")
    clinic.credentials.rename(home / "clinic-7.json")
    rows = ["file,patient,c1,c0"]
    for number in range(40):
        files.write_dicom(home / f"images/{number:04}.dcm", rng.random((20, 30)))
        rows.append(f"images/{number:04}.dcm,{number // 2},{number % 2},{rng.choice(['', '0', '1'])}")
    (home / "cases.csv").write_text("\n".join(rows))
    guide = (Path(__file__).parents[2] / "docs/guides/clinic.md").read_text()
    typed = [line.split()[1:] for line in guide.splitlines() if line.startswith("logitx-site ")]
    printed = "".join(agents.command(home, *arguments) for arguments in typed)
    assert "All is ready" in printed
    assert "The present model has a receipt for 3 of 3 shards" in printed
    assert (home / "triage.onnx").exists()
    assert (home / "logitx-site.service").exists()


def test_uploads_go_before_downloads_on_a_slow_link(clinic: Clinic, server: WebServer) -> None:
    clinic.pack()
    link, url = agents.one_link(clinic.credentials, server.url, kbit=256, rtt="200ms")
    with closing(link):
        link.do("down")
        with logitx.Site(clinic.credentials) as site:
            for shard in range(2):
                site.submit(site.new_model(1), shard, logits=np.zeros((ITEMS, 3)))
        link.do("up")
        clinic.set(f'archives = "{url}"')
        counted_by_then = []
        server.on_request = lambda: counted_by_then.append(clinic.listed()["receipts"])
        clinic.once()
    assert counted_by_then[0] == 2


def test_a_change_to_a_helper_or_to_the_weights_is_a_new_model(clinic: Clinic) -> None:
    (clinic.folder / "net.py").write_text("SIGN = +1")
    np.save(clinic.folder / "w.npy", 2.0)
    clinic.edit("triage.py", "from pathlib", "import net, numpy\nfrom pathlib")
    clinic.edit("triage.py", "-1.0", "net.SIGN * numpy.load('w.npy')")

    def wait_for_logit(logit: float) -> None:
        wanted = pytest.approx(1 / (1 + np.exp(-logit)), abs=0.01)
        wait_for(
            f"a logit of {logit}",
            lambda: clinic.listed()["receipts"] and clinic.version(2).probabilities[0, 0] == wanted,
        )

    clinic.once()
    np.save(clinic.folder / "w.npy", 1.0)
    process = agents.start(clinic.folder)
    try:
        wait_for_logit(1)
        (clinic.folder / "net.py").write_text("SIGN = -1")
        wait_for_logit(-1)
    finally:
        process.terminate()
        process.wait()


def test_a_vendors_probabilities_are_not_uploaded_as_logits(clinic: Clinic) -> None:
    layers = ("Flatten", [], {}), ("MatMul", [np.linspace(-1, 0.5, 32).reshape(16, 2)], {}), ("Sigmoid", [], {})  # type: ignore[var-annotated]
    files.write_network(clinic.folder / "vendor.onnx", (1, 4, 4), *layers)
    (clinic.folder / "site.toml").unlink()
    agents.command(clinic.folder, "init", "--fixed", "--classes", "c0,c1")
    clinic.edit("site.toml", "\ngives", "\n# gives")
    assert "seems to give probabilities" in agents.command(clinic.folder, "check", ok=False)
    assert "seems to give probabilities" in clinic.once(ok=False)
    clinic.edit("site.toml", "# gives", "gives")
    clinic.once()
    assert np.nanmax(clinic.version(0).probabilities) < 0.5


def test_a_damaged_record_does_not_make_a_stale_model_new(ageing: Clinic) -> None:
    ageing.once()
    ageing.pass_generations(5)
    (ageing.folder / "clinic.json.agent/record.json").write_text("")
    assert "is stale" in ageing.once(ok=False)


def test_a_deleted_record_does_not_make_a_stale_model_new(ageing: Clinic) -> None:
    ageing.once()
    ageing.pass_generations(5)
    (ageing.folder / "clinic.json.agent/record.json").unlink()
    assert "is stale" in ageing.once(ok=False)


def test_a_worse_backbone_does_not_replace_the_triage_model(clinic: Clinic) -> None:
    rng, folder = np.random.default_rng(3), clinic.folder
    labels = rng.integers(2, size=(60, 1))
    paths = [files.write_png(folder / f"own/{n}.png", (rng.random((8, 8)) + labels[n]) / 2) for n in range(60)]
    files.write_cases(folder / "cases.csv", paths, ["c0"], labels)
    files.write_backbone(folder / "backbone.onnx", "dense")
    (folder / "site.toml").unlink()
    agents.command(folder, "init", "--receive-only")
    clinic.once()
    good = (folder / "triage.onnx").read_bytes()
    files.write_network(folder / "backbone.onnx", (1, 8, 8), ("Flatten", [], {}), ("MatMul", [np.zeros((64, 4))], {}))
    for _ in range(2):
        assert "an earlier one stays" in clinic.once()
        assert (folder / "triage.onnx").read_bytes() == good
    (folder / "triage.onnx").unlink()
    clinic.once()
    assert (folder / "triage.onnx").read_bytes() != good


def test_a_first_validation_set_that_is_called_initial_does_not_stop_the_uploads(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    reference, rng = tmp_path / "reference", np.random.default_rng(1)
    for number in range(200, 240):
        files.write_png(reference / f"validation/{number}.png", rng.random((4, 4)))
    np.save(tmp_path / "labels.npy", rng.integers(2, size=(40, 3)).astype(np.uint8))
    cluster.run("manifest", "add-validation", reference, "validation", "--set", "initial")
    labels = "--validation-labels", tmp_path / "labels.npy"
    cluster.run("exchange", "replace-validation", clinic.exchange, "--set", "initial", *labels)
    cluster.run("manifest", "pin", reference, "--exchange", clinic.exchange)
    clinic.once()
    with logitx.Site(clinic.credentials) as site:
        assert site.standing().scored_revision == clinic.version(0).receipts[0].revision


def test_a_model_is_scored_once_its_damaged_validation_items_are_mended(cluster: Cluster, tmp_path: Path) -> None:
    clinic, rng = make_clinic(cluster, tmp_path), np.random.default_rng(1)
    paths = [files.write_png(tmp_path / f"reference/validation/{n}.png", rng.random((4, 4))) for n in range(200, 240)]
    np.save(tmp_path / "labels.npy", rng.integers(2, size=(40, 3)).astype(np.uint8))
    cluster.run("manifest", "add-validation", tmp_path / "reference", "validation", "--set", "a")
    labels = "--validation-labels", tmp_path / "labels.npy"
    cluster.run("exchange", "replace-validation", clinic.exchange, "--set", "a", *labels)
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", clinic.exchange)
    intact = {path: path.read_bytes() for path in paths[:10]}
    for path in intact:
        path.write_bytes(b"damaged")
    for _ in range(2):
        assert "The model is not scored" in clinic.once()
    assert clinic.listed()["receipts"] == SHARDS

    for path, content in intact.items():
        path.write_bytes(content)
    assert "not scored" not in clinic.once()
    with logitx.Site(clinic.credentials) as site:
        assert site.standing().scored_revision == clinic.version(0).receipts[0].revision


def test_an_update_that_finds_more_of_a_models_files_does_not_make_it_new(ageing: Clinic) -> None:
    ageing.once()
    ageing.pass_generations(5)
    [generation] = agents.record(ageing.credentials)["dates"].values()
    earlier = {"dates": {"the digest of fewer files": generation}}
    (ageing.folder / "clinic.json.agent/record.json").write_text(json.dumps(earlier))
    assert "is stale" in ageing.once(ok=False)
    ageing.edit("triage.py", "-1.0", "-2.0")
    ageing.once()


def test_a_class_that_is_not_to_be_uploaded_does_not_leave_the_site(cluster: Cluster, tmp_path: Path) -> None:
    """The agent says: "Give a count for each of the model's classes, with 0 for one that is not to be uploaded"."""
    clinic = make_clinic(cluster, tmp_path)
    clinic.edit("site.toml", "[model]", "[model]\npositives = { c0 = 40, c2 = 0 }")
    digests = []
    for _ in range(2):
        clinic.once()
        with logitx.Site(clinic.credentials) as site:
            digests.append([r.digest for r in site.receipts() if r.shard == 0][-1])
        clinic.edit("triage.py", "/ 20", "/ 20 + 1")  # it changes only c2
    assert digests[0] == digests[1], "what was sent depends on the predictions for c2"


def test_a_first_run_does_not_give_a_new_model_the_date_of_a_scripts(ageing: Clinic) -> None:
    """The site has so far uploaded from a script of its own, with the same credentials, and now sets up the agent."""
    with logitx.Site(ageing.credentials) as site:
        site.submit(site.new_model(1), 0, logits=np.zeros((ITEMS, 3)))
        site.flush(120)
    ageing.pass_generations(5)
    ageing.once()
