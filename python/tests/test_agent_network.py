"""A network of sites that run no code of their own, from image files and ECG records to better triage models."""

from __future__ import annotations

import fcntl
import json
import random
import shutil
import sqlite3
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from sklearn.datasets import load_digits
from sklearn.metrics import roc_auc_score

import logitx
from lab import agents, files
from lab.cluster import Cluster, Link, wait_for
from lab.files import Array
from lab.webserver import WebServer
from logitx._agent import items
from logitx._agent.settings import Preprocess

DIGITS = tuple(f"digit{n}" for n in range(10))
SHARDS = 8
TEST_ITEMS = 300


@dataclass
class Task:
    name: str
    validation: Array
    test_paths: list[Path]
    test_labels: Array

    def score(self, exported: Path) -> float:
        """Accuracy, or for ECG the mean AUROC. Like a triage program, it has only the ONNX file to go by."""
        session = onnxruntime.InferenceSession(exported)
        stated = json.loads(session.get_modelmeta().custom_metadata_map["preprocess"])
        batch = np.stack([items.load(path, Preprocess(**stated)) for path in self.test_paths])
        [probabilities] = session.run(["probabilities"], {"items": batch})
        if self.name == "ecg":
            return float(roc_auc_score(self.test_labels, probabilities))
        return float((probabilities.argmax(axis=1) == self.test_labels.argmax(axis=1)).mean())


@dataclass(frozen=True)
class Upload:
    """A row of a spool. Two are equal if they are the same upload, whatever has become of it."""

    id: int
    model: int
    shard: int
    digest: bytes
    revision: int = field(compare=False)
    sent: bool = field(compare=False)
    answer: str | None = field(compare=False)


def write_digits(root: Path) -> Task:
    digits = load_digits()
    order = iter(np.random.default_rng(0).permutation(len(digits.target)))

    def write(folder: str, count: int, *suffixes: str) -> tuple[list[Path], Array]:
        chosen, paths = [next(order) for _ in range(count)], []
        for i, number in enumerate(chosen):
            path = root / folder / f"{i:04}{suffixes[i % len(suffixes)]}"
            image = np.kron(digits.images[number] / 16, np.ones((4, 4)))
            paths.append((files.write_dicom if path.suffix == ".dcm" else files.write_png)(path, image))
        return paths, np.eye(10, dtype=int)[digits.target[chosen]]

    write("xray/items", SHARDS * 100, ".png", ".png", ".png", ".dcm")
    _, validation = write("xray/validation", 120, ".png")
    for site, count, suffix in (("hospital", 480, ".dcm"), ("near", 48, ".dcm"), ("far", 48, ".png")):
        paths, labels = write(f"{site}/images", count, suffix)
        files.write_cases(root / site / "cases.csv", paths, DIGITS[::-1], labels[:, ::-1])
    return Task("xray", validation, *write("test", TEST_ITEMS, ".png"))


def write_ecgs(root: Path) -> Task:
    rng = np.random.default_rng(0)

    def write(folder: str, count: int, rate_hz: int = 100) -> tuple[list[Path], Array]:
        labels = (rng.random((count, 3)) < 0.4).astype(int)
        return [
            files.write_ecg(root / folder / f"{i:04}.hea", row, rng, rate_hz) for i, row in enumerate(labels)
        ], labels

    write("ecg/items", SHARDS * 50)
    _, validation = write("ecg/validation", 80)
    for table, count, rate_hz in (("hospital/ecg.csv", 400, 100), ("heart/cases.csv", 32, 250)):
        paths, labels = write(f"{Path(table).parent}/records", count, rate_hz)
        files.write_cases(root / table, paths, files.ECG_CLASSES, labels)
    return Task("ecg", validation, *write("test", TEST_ITEMS))


def publish(cluster: Cluster, root: Path, task: Task, name: str, url: str) -> None:
    """What the operator does."""
    folder, is_ecg = root / task.name, task.name == "ecg"
    np.save(root / "labels.npy", task.validation)
    size = "--items-per-shard", 50 if is_ecg else 100
    kind = ["--classes", ",".join(files.ECG_CLASSES)] if is_ecg else ["--classes", ",".join(DIGITS), "--single-label"]
    clock = "--generation", "2s", "--staleness-bound", 60, "--validation-labels", root / "labels.npy"
    cluster.run("exchange", "create", name, "--shards", SHARDS, *size, *kind, *clock)
    cluster.run("manifest", "build", folder, *size, "--match", "*.hea" if is_ecg else "*", "--validation", "validation")
    cluster.run("manifest", "pin", folder, "--exchange", name)
    cluster.run("manifest", "pack", folder, "--out", root / "www" / task.name)
    cluster.run("exchange", "set", name, "--archives", f"{url}/{task.name}")
    shutil.rmtree(folder)


def edit(file: Path, old: str, new: str) -> None:
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new, 1))


HOSPITAL = """
threads = 1

[[exchange]]
credentials = "hospital.json"
reference = "xray"
model.backbone = "backbone.onnx"
learn.cases = "cases.csv"

[[exchange]]
credentials = "ward.json"
reference = "ecg"
model.backbone = "signal.onnx"
learn = { cases = "ecg.csv", export = "ecg.onnx" }
"""


def test_sites_with_no_code_end_up_with_better_models(cluster: Cluster, tmp_path: Path) -> None:
    xray, ecg = write_digits(tmp_path), write_ecgs(tmp_path)
    names = {task.name: f"{task.name}-{random.getrandbits(24)}" for task in (xray, ecg)}
    sites = {
        "hospital": (tmp_path / "hospital/hospital.json", xray, "triage.onnx"),
        "ward": (tmp_path / "hospital/ward.json", ecg, "ecg.onnx"),
        "near": (tmp_path / "near/near.json", xray, "triage.onnx"),
        "far": (tmp_path / "far/far.json", xray, "triage.onnx"),
        "heart": (tmp_path / "heart/heart.json", ecg, "triage.onnx"),
    }
    with ExitStack() as stack:
        server = stack.enter_context(closing(WebServer(tmp_path / "www")))
        for task in (xray, ecg):
            publish(cluster, tmp_path, task, names[task.name], server.url)
        for credentials, task, _ in sites.values():
            kind = "hospital" if credentials.parent.name == "hospital" else "clinic"
            cluster.enrol(names[task.name], credentials, "site", "--kind", kind)
        for site, design in (("hospital", "convolution"), ("near", "colour"), ("far", "dense"), ("heart", "signal")):
            files.write_backbone(tmp_path / site / "backbone.onnx", design, seed=1)
        files.write_backbone(tmp_path / "hospital/signal.onnx", "signal", seed=2)
        (tmp_path / "hospital/site.toml").write_text(HOSPITAL)
        for site in ("near", "far", "heart"):
            agents.command(tmp_path / site, "init")
            edit(tmp_path / site / "site.toml", "threads = 2", 'threads = 1\nevery = "4s"')
        edit(tmp_path / "heart/site.toml", "[preprocess]", '[preprocess]\nleads = ["I", "II"]\nrate_hz = 100')
        alone = train_alone(tmp_path, sites)

        link, url = agents.one_link(sites["far"][0], server.url, kbit=256, rtt="600ms", loss=0.005)
        stack.enter_context(closing(link))
        edit(tmp_path / "far/site.toml", "threads =", f'archives = "{url}/xray"\nthreads =')
        running = {site: agents.start(tmp_path / site) for site in ("hospital", "near", "heart")}

        def stop_all() -> None:
            for process in running.values():
                process.terminate()
                process.wait()

        stack.callback(stop_all)
        seen_at_kills = {"far": survive_kills_and_outages(sites["far"][0], link)}
        seen_at_kills["far"] += kill_with_an_upload_in_flight(sites["far"][0])
        for credentials, _, _ in sites.values():
            wait_for(f"a receipt of {credentials.name}", lambda c=credentials: agents.record(c).get("last_receipt"))  # type: ignore[misc]
        stop_all()
        for site in ("hospital", "near", "heart", "far"):
            printed = agents.command(tmp_path / site, "run", "--once")
            assert f"has a receipt for {SHARDS} of {SHARDS} shards" in printed
        assert not server.saw_token
        for site, (credentials, task, _) in sites.items():
            assert_each_upload_counted_once(cluster, names[task.name], credentials, seen_at_kills.get(site, []))

    assert agents.record(sites["far"][0])["coarse"]
    assert not agents.record(sites["near"][0])["coarse"]
    for site, (credentials, task, exported) in sites.items():
        together = task.score(credentials.parent / exported)
        print(f"{site}: {alone[site]:.3f} alone, {together:.3f} together")
        if credentials.parent.name == "hospital":
            # One item is the smallest loss that the test set can show, and equally good models differ by that.
            items_lost = round((alone[site] - together) * TEST_ITEMS, 6)
            assert items_lost <= 1
        else:
            assert together > alone[site]
            assert "is better than one trained on your cases alone" in agents.command(credentials.parent, "status")


def train_alone(root: Path, sites: dict[str, tuple[Path, Task, str]]) -> dict[str, float]:
    """A copy of each site only receives, before anybody has uploaded. So it has all its own cases and nothing else."""
    for folder in {credentials.parent for credentials, _, _ in sites.values()}:
        copy = Path(shutil.copytree(folder, root / "alone" / folder.name))
        settings = copy / "site.toml"
        settings.write_text(settings.read_text().replace("\nreference =", "\nupload = false\nshards = 1\nreference ="))
        assert "there was no consensus yet" in agents.command(copy, "run", "--once")
    return {site: task.score(root / "alone" / file.parent.name / name) for site, (file, task, name) in sites.items()}


def query_spool(credentials: Path, query: str) -> list[Any]:
    """It reads a copy. A kill within a commit leaves a journal to roll back, and the agent must do that by itself."""
    file = Path(f"{credentials}.spool/spool.sqlite")
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(folder) / file.name
        with file.open("rb") as original:
            fcntl.lockf(original, fcntl.LOCK_SH)  # which keeps a running agent out
            copy.write_bytes(original.read())
            shutil.copy(f"{file}-journal", folder)
        with closing(sqlite3.connect(copy)) as spool:
            return spool.execute(query).fetchall()


def spooled(credentials: Path) -> list[Upload]:
    query = """SELECT u.id, model, shard, digest, revision + raised, sent, answer
               FROM uploads u JOIN models m ON m.id = model ORDER BY u.id"""
    return [Upload(*row) for row in query_spool(credentials, query)]


def survive_kills_and_outages(credentials: Path, link: Link) -> list[Upload]:
    """Kills the agent again and again, and cuts its link, until it has had receipts in two of its lives.

    Returns the uploads that were in its spool after any of the kills.
    """
    rng = random.Random(16)
    seen: list[Upload] = []
    receipts: set[str] = set()
    lives = 0
    deadline = time.monotonic() + 240
    while len(receipts) < 2 or lives < 4:
        assert time.monotonic() < deadline, (credentials.parent / "agent.log").read_text()
        process = agents.start(credentials.parent)
        lives += 1
        try:
            time.sleep(rng.uniform(3, 12))
            if lives % 2:
                link.do(rng.choice(["down", "silent"]))
                time.sleep(rng.uniform(0.5, 2))
                link.do("up")
                time.sleep(rng.uniform(0, 2))
            assert process.poll() is None, (credentials.parent / "agent.log").read_text()
        finally:
            process.kill()
            process.wait()
        receipts.update(filter(None, [agents.record(credentials).get("last_receipt")]))
        if agents.record(credentials).get("pass_model"):  # an early kill can come before the spool has been made
            seen += spooled(credentials)
    return seen


def kill_with_an_upload_in_flight(credentials: Path) -> list[Upload]:
    """Random kills seldom meet an upload that awaits its answer, so this one waits for that. Returns the spool."""
    earlier = set(spooled(credentials))

    def is_in_flight() -> bool:
        return any(u.sent and u.answer is None for u in spooled(credentials) if u not in earlier)

    process = agents.start(credentials.parent)
    try:
        wait_for("an upload in flight", is_in_flight)
    finally:
        process.kill()
        process.wait()
    assert is_in_flight(), "the answer came before the kill"
    return spooled(credentials)


def assert_each_upload_counted_once(cluster: Cluster, exchange: str, credentials: Path, seen: list[Upload]) -> None:
    """No upload has left the spool, each has a receipt or was overtaken, and the cluster agrees on the receipts."""
    uploads = spooled(credentials)
    # SQLite numbers the rows from 1 and never reuses a number, so this finds a lost row that nobody saw in time.
    [(ever_spooled,)] = query_spool(credentials, "SELECT seq FROM sqlite_sequence WHERE name = 'uploads'")
    assert [upload.id for upload in uploads] == list(range(1, ever_spooled + 1))
    assert set(seen) <= set(uploads)
    assert len({(upload.model, upload.shard) for upload in uploads}) == len(uploads)
    [listed] = (
        s
        for s in json.loads(cluster.run("site", "list", "--exchange", exchange, "--json"))["sites"]
        if s["name"] == credentials.stem
    )
    with logitx.Site(credentials) as site:
        receipts = site.receipts()
        assert site.standing().scored_revision
    assert len({receipt.id for receipt in receipts}) == len(receipts) == listed["receipts"]
    assert set(Counter((receipt.shard, receipt.revision) for receipt in receipts).values()) == {1}
    for upload in uploads:
        assert_counted_or_overtaken(upload, receipts)
    with logitx.Reader(cluster.enrol(exchange, credentials.with_name(f"auditor-{site.name}.json"), "reader")) as reader:
        for receipt in receipts:
            fate = reader.fate(receipt)
            assert (fate.site, fate.shard, fate.revision) == (site.name, receipt.shard, receipt.revision)
            assert fate.fate in ("live", "replaced", "expired")
        for shard in range(SHARDS):
            newest = max((r for r in receipts if r.shard == shard), key=lambda receipt: receipt.revision)
            assert [r.id for r in reader.version(shard).receipts if r.site == site.name] == [newest.id]


def assert_counted_or_overtaken(upload: Upload, receipts: list[logitx.Receipt]) -> None:
    """The only excuse for having no receipt is that a later model's upload for the same shard has one."""
    assert upload.answer, upload
    answer = json.loads(upload.answer)
    of_shard = [receipt for receipt in receipts if receipt.shard == upload.shard]
    own_digests = [receipt.digest for receipt in of_shard if receipt.revision == upload.revision]
    if "reason" not in answer:
        assert own_digests == [upload.digest.hex()], upload
        return
    assert answer["reason"] == "superseded", upload
    assert any(receipt.revision > upload.revision for receipt in of_shard), upload
    if "replaced it in the spool" in answer["detail"]:
        assert not upload.sent, upload  # only the cluster can tell whether one that was sent has counted
