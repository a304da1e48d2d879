"""The short examples, run as their users would run them."""

import os
import re
import subprocess
import sys
from pathlib import Path

import logitx
import numpy as np
import pytest
from PIL import Image
from sklearn.datasets import load_digits
from sklearn.linear_model import LogisticRegression

from network.cluster import BINARY, Cluster
from network.task import Task, macro_auroc

EXAMPLES = Path(__file__).parents[1]
TORCH_PYTHON = os.environ.get("TORCH_PYTHON", sys.executable)
SHARDS, ITEMS = 6, 200

TASK = Task("ecg", 0)
REFERENCE = TASK.shard(0, SHARDS * ITEMS)


def python(interpreter: str, *arguments: object) -> str:
    env = {**os.environ, "PYTHONPATH": str(EXAMPLES.parent / "python" / "src")}
    done = subprocess.run([interpreter, *map(str, arguments)], capture_output=True, text=True, env=env, timeout=300)
    assert done.returncode == 0, done.stderr
    return done.stdout


def exchange_with_data(cluster: Cluster, name: str) -> Path:
    folder = cluster.create_exchange(
        name, TASK.classes, TASK.validation.labels[0], shards=SHARDS, items_per_shard=ITEMS
    )
    cases = TASK.hospital(0)
    np.savez(
        folder / "data.npz",
        features=cases.features, labels=cases.labels[0], reference=REFERENCE.features,
        validation=TASK.validation.features,
    )  # fmt: skip
    return folder / "data.npz"


@pytest.mark.parametrize("script", ["sklearn_site", "torch_site"])
def test_site(cluster: Cluster, script: str) -> None:
    interpreter = TORCH_PYTHON if script == "torch_site" else sys.executable
    data, credentials = exchange_with_data(cluster, script), cluster.enrol(script, "site", "a")
    for _ in range(2):  # the second run has a consensus to learn from
        printed = python(interpreter, EXAMPLES / f"{script}.py", credentials, data)
    with logitx.Reader(cluster.enrol(script, "reader", "r")) as reader:
        versions = [reader.version(shard) for shard in range(SHARDS)]
    assert [v.number for v in versions] == [2] * SHARDS
    assert all(v.receipts[0].id in printed for v in versions)
    assert macro_auroc(np.concatenate([v.probabilities for v in versions]), REFERENCE.labels[0]) > 0.7

    cluster.admin("exchange", "set", script, "--add-class", "appended", "--shards", SHARDS + 1)
    assert f"{script}:0:3:a" in python(interpreter, EXAMPLES / f"{script}.py", credentials, data)


def test_student(cluster: Cluster, tmp_path: Path) -> None:
    data = exchange_with_data(cluster, "student")
    credentials = cluster.enrol("student", "site", "a")
    python(sys.executable, EXAMPLES / "sklearn_site.py", credentials, data)
    cluster.admin("exchange", "set", "student", "--shards", SHARDS + 1)
    with logitx.Site(credentials) as site:  # the student lacks this shard's items
        site.submit(site.new_model(site.generation()), SHARDS, logits=np.zeros((ITEMS, len(TASK.classes))))
        assert [type(answer) for answer in site.flush(timeout_s=120)] == [logitx.Receipt]
    python(
        TORCH_PYTHON, EXAMPLES / "torch_student.py", cluster.enrol("student", "reader", "r"), data, tmp_path / "out.pt"
    )

    export = "import sys, numpy, torch; numpy.savez(sys.argv[2], **torch.load(sys.argv[1]))"
    python(TORCH_PYTHON, "-c", export, tmp_path / "out.pt", tmp_path / "out.npz")
    w = np.load(tmp_path / "out.npz")
    hidden = np.maximum(TASK.test_features(0) @ w["0.weight"].T + w["0.bias"], 0)
    assert np.mean(TASK.test_auroc(hidden @ w["2.weight"].T, 0)) > 0.7


def uploaded(credentials: Path) -> np.ndarray:
    """The labels of an exchange in which only this site's uploads have weight."""
    with logitx.Reader(credentials) as reader:
        return np.concatenate([reader.version(shard).probabilities for shard in range(reader.exchange.shards)])


@pytest.mark.parametrize("script", ["sklearn_site", "torch_site"])
def test_a_hospital_that_joins_after_weak_clinics_is_no_worse(cluster: Cluster, script: str) -> None:
    interpreter = TORCH_PYTHON if script == "torch_site" else sys.executable
    images, digits = load_digits(return_X_y=True)
    order = np.random.default_rng(0).permutation(len(digits))
    images, labels = images[order] / 16, np.eye(10)[digits[order]]
    accuracies = []
    for name in (f"{script}-alone", f"{script}-after"):
        folder = cluster.create_exchange(name, list("0123456789"), shards=5, items_per_shard=200)
        if name.endswith("after"):
            weak = LogisticRegression().fit(images[1700:1715], labels[1700:1715].argmax(axis=1))
            with logitx.Site(cluster.enrol(name, "site", "clinic")) as clinic:
                model = clinic.new_model(1)
                for shard in clinic.assignments():
                    clinic.submit(model, shard, probabilities=np.eye(10)[weak.predict(images[shard.rows])] * 0.9 + 0.01)
                clinic.flush()
        np.savez(folder / "data.npz", features=images[1000:1700], labels=labels[1000:1700], reference=images[:1000])
        hospital = cluster.enrol(name, "site", "hospital", "--kind", "hospital")
        python(interpreter, EXAMPLES / f"{script}.py", hospital, folder / "data.npz")
        if name.endswith("after"):
            cluster.admin("site", "withdraw", "clinic", "--exchange", name)
        accuracies.append(np.mean(uploaded(hospital).argmax(axis=1) == labels[:1000].argmax(axis=1)))
    assert accuracies[1] >= accuracies[0] - 0.01, accuracies


def test_a_site_that_reads_image_files(cluster: Cluster, tmp_path: Path) -> None:
    digits, classes = load_digits(), ["odd", "round", "large"]
    labels = np.stack([digits.target % 2, np.isin(digits.target, [0, 6, 8, 9]), digits.target > 4], axis=1).astype(int)
    for folder, numbers in (("reference", range(400)), ("reference/v", range(400, 500)), ("own", range(500, 900))):
        (tmp_path / folder).mkdir()
        for number in numbers:
            Image.fromarray((digits.images[number] * 15).astype(np.uint8)).save(tmp_path / folder / f"{number:03}.png")
    Image.fromarray((digits.images[18] * 15 * 257).astype(np.uint16)).save(tmp_path / "reference/019.png")
    labels[19] = labels[18]  # it is the same image, in 16 bits
    rows = "".join(f"own/{n}.png,{labels[n, 2]},{labels[n, 0]}\n" for n in range(500, 900))
    (tmp_path / "cases.csv").write_text("file,large,odd\n" + rows)
    cluster.create_exchange("images", classes, labels[400:500], shards=4, items_per_shard=100)
    build = [BINARY, "manifest", "build", tmp_path / "reference", "--items-per-shard=100", "--validation=v"]
    subprocess.run(list(map(str, build)), check=True)
    cluster.admin("manifest", "pin", tmp_path / "reference", "--exchange", "images")
    (tmp_path / "reference/017.png").write_bytes(b"damaged")

    credentials = cluster.enrol("images", "site", "a")
    arguments = credentials, tmp_path / "reference", tmp_path / "cases.csv"
    assert "017.png" in python(TORCH_PYTHON, EXAMPLES / "torch_images_site.py", *arguments)
    answered = uploaded(credentials)
    assert np.isnan(answered[:, 1]).all()
    np.testing.assert_array_equal(answered[19], answered[18])
    assert macro_auroc(answered[:, [0, 2]], labels[:400, [0, 2]]) > 0.9
    with logitx.Site(credentials) as site:
        assert site.standing().scored_revision


def test_a_private_site_reads_its_records_once(cluster: Cluster, tmp_path: Path) -> None:
    data, credentials = exchange_with_data(cluster, "private"), cluster.enrol("private", "site", "a")
    arguments = EXAMPLES / "private_site.py", credentials, data, tmp_path / "teacher.pt"
    spent = re.search(r"epsilon ([\d.]+), delta 1e-05", python(TORCH_PYTHON, *arguments))
    assert spent
    assert 7 < float(spent[1]) <= 8

    public = {name: np.load(data)[name] for name in ("reference", "validation")}
    np.savez(data, **public)  # a later run must do without the records
    assert "epsilon" not in python(TORCH_PYTHON, *arguments)
    assert macro_auroc(uploaded(credentials), REFERENCE.labels[0]) > 0.7
    with logitx.Reader(credentials) as reader:
        version = reader.version(0)
    assert version.number == 2
    assert len(set(version.receipts[0].positives)) == 1

    cluster.admin("exchange", "set", "private", "--add-class", "appended", "--shards", SHARDS + 1)
    assert "private:0:3:a" in python(TORCH_PYTHON, *arguments)

    (tmp_path / "teacher.pt").unlink()
    with pytest.raises(AssertionError, match="would break the guarantee"):
        python(TORCH_PYTHON, *arguments)


REPLAY_THE_NOISE = """
import runpy, sys, opacus, torch

def in_place_of_training(**_):
    noise = torch.randn(4)
    torch.manual_seed(torch.initial_seed() % 2**32)
    assert not torch.equal(noise, torch.randn(4)), "32 bits give the noise away"
    assert abs(torch.randn(100_000).std() - 1) < 0.05
    print("secret")
    sys.exit()

opacus.PrivacyEngine = in_place_of_training
sys.argv.pop(0)
runpy.run_path(sys.argv[0])
"""


def test_the_noise_of_a_private_site_follows_from_no_short_seed(cluster: Cluster, tmp_path: Path) -> None:
    data, credentials = exchange_with_data(cluster, "noise"), cluster.enrol("noise", "site", "a")
    arguments = EXAMPLES / "private_site.py", credentials, data, tmp_path / "teacher.pt"
    assert "secret" in python(TORCH_PYTHON, "-c", REPLAY_THE_NOISE, *arguments)
