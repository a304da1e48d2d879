"""What the agent spends: a clinic's link, and a hospital's processors and disk."""

from __future__ import annotations

import json
import os
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from PIL import Image

import logitx
from lab import agents, files
from lab.cluster import Cluster
from logitx._agent import cli, devices, models, settings, usage
from logitx._agent.agent import Agent
from logitx._agent.items import load
from logitx._agent.problems import ProblemError

MODEL = 'model = { onnx = "model.onnx", classes = ["c0", "c1", "c2"], gives = "logits" }\n'


def set_up(cluster: Cluster, folder: Path, *, shards: int, items: int, more: str = "") -> None:
    exchange = cluster.exchange(shards=shards, items=items)
    (folder / "reference").mkdir()
    for row in range(shards * items):
        np.save(folder / f"reference/{row:03}.npy", np.full(3, -row / 99))
    cluster.run("manifest", "build", folder / "reference", "--items-per-shard", items)
    cluster.run("manifest", "pin", folder / "reference", "--exchange", exchange)
    cluster.enrol(exchange, folder / "own.json")
    files.write_network(folder / "model.onnx", (3,), ("Flatten", [], {}))
    (folder / "site.toml").write_text(f'credentials = "own.json"\nreference = "reference"\n{MODEL}{more}')


def once(folder: Path) -> bool:
    with Agent(settings.load(folder / "site.toml")).opened() as agent:
        return agent.once()


def test_labels_that_have_changed_little_cost_few_bytes_and_come_out_the_same(cluster: Cluster, tmp_path: Path) -> None:
    exchange, rng = cluster.exchange(shards=8, items=2000), np.random.default_rng(0)
    file, logits = cluster.enrol(exchange, tmp_path / "own.json"), rng.normal(0, 3, (8, 2000, 3))
    costs = []
    with logitx.Site(file) as site, logitx.Reader(file, step=logitx.COARSE, spool=tmp_path / "kept") as reader:
        for n, share in enumerate((0, 0.005, 0, 0.5)):
            logits = np.where(rng.random(logits.shape) < share, -logits, logits)
            model = site.new_model(site.generation())
            for shard in range(8):
                site.submit(model, shard, logits=logits[shard])
            site.flush()
            sizes: list[int] = []

            def fetch(*request: Any, sizes: list[int] = sizes) -> bytes:
                answer = logitx.Reader._fetch(reader, *request)
                sizes.append(len(answer))
                return answer

            vars(reader)["_fetch"] = fetch
            with logitx.Reader(file, step=logitx.COARSE, spool=tmp_path / str(n)) as fresh:
                np.testing.assert_array_equal(reader.labels(), fresh.labels())
            costs.append(sum(sizes))
    whole, few, none, many = costs
    assert none < few < whole / 3
    assert many < 1.5 * whole


def test_a_turn_looks_for_few_files_and_states_its_shards_only_when_they_change(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_up(cluster, tmp_path, shards=2, items=100)
    stated, looked_for, assignments, is_present = [], [], logitx.Site.assignments, logitx.Item.is_present

    def state(site: logitx.Site, capacity: int, held: Any) -> Any:
        stated.append(held)
        return assignments(site, capacity, held)

    def look(item: logitx.Item) -> bool:
        looked_for.append(item)
        return is_present(item)

    monkeypatch.setattr(logitx.Site, "assignments", state)
    monkeypatch.setattr(logitx.Item, "is_present", look)
    for row in range(101, 113):  # the sample misses these
        (tmp_path / f"reference/{row}.npy").unlink()
    assert not once(tmp_path)
    assert not looked_for
    assert once(tmp_path)
    assert once(tmp_path)
    assert stated == [[0, 1], [0], None]


def test_the_agent_stops_at_its_limit_of_data_until_the_next_month(cluster: Cluster, tmp_path: Path) -> None:
    set_up(cluster, tmp_path, shards=1, items=4, more='data = "1MB/month"')
    agents.command(tmp_path, "run", "--once")
    used, file = (
        json.loads(agents.command(tmp_path, "status", "--json"))["data"],
        tmp_path / "own.json.agent/data-used.json",
    )
    assert min(used["sent_bytes"], used["received_bytes"]) > 2000
    spent = {"name": used["name"], "sent_bytes": 10**6, "received_bytes": 0}
    file.write_text(json.dumps(spent))
    assert "used up" in agents.command(tmp_path, "run", "--once")
    assert json.loads(file.read_text()) == spent
    file.write_text(json.dumps(spent | {"name": "2020-01"}))
    assert "all is well" in agents.command(tmp_path, "run", "--once")


@pytest.mark.parametrize("last", [("Flatten", [], {}), ("Softmax", [], {"axis": 0})], ids=["plain", "mixes its batch"])
def test_batches_as_a_gpu_takes_them_give_what_single_items_do(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, last: Any
) -> None:
    """The processor stands in for the GPU."""
    files.write_network(tmp_path / "model.onnx", (3,), last)
    paths = [tmp_path / f"{n}.npy" for n in range(11)]
    for n, path in enumerate(paths[1:]):
        np.save(path, np.full(3, n))
    model = settings.ModelSettings(tmp_path, tmp_path / "model.onnx", None, device="cpu", batch=4)

    def rows() -> list[str]:
        with closing(models.load(model, settings.Preprocess(), 3)) as network:
            return list(map(str, network.run(paths)))

    singly = rows()
    assert "0.npy cannot be read" in singly[0]
    monkeypatch.setattr(devices, "_GPUS", {})
    with pytest.raises(ProblemError, match="onnxruntime-gpu"):
        models.load(settings.ModelSettings(tmp_path, model.file, None, device="gpu"), settings.Preprocess(), 1)
    monkeypatch.setattr(devices, "gpu_of", lambda *_: "CUDA")
    assert rows() == singly


def test_a_clinic_can_work_on_the_small_copy_of_the_images(cluster: Cluster, tmp_path: Path) -> None:
    exchange, originals, rng = cluster.exchange(shards=1, items=3), tmp_path / "originals", np.random.default_rng(0)
    originals.mkdir()
    stripes = np.repeat([0.2, 0.5, 0.8], 100) + rng.uniform(-0.1, 0.1, (3, 200, 300))
    Image.fromarray((255 * stripes[0]).astype(np.uint8)).save(originals / "0.png")
    Image.fromarray((65535 * stripes[1]).astype(np.uint16)).save(originals / "1.png")
    upside_down = Image.Exif()
    upside_down[0x112] = 3
    Image.fromarray((255 * stripes[2]).astype(np.uint8)).save(originals / "2.jpg", exif=upside_down)
    cluster.run("manifest", "build", originals, "--items-per-shard", 3)
    cluster.run("manifest", "pin", originals, "--exchange", exchange)
    packed = json.loads(
        cluster.run("manifest", "pack", originals, "--out", tmp_path / "drive", "--small", 40, "--json")
    )
    assert packed["small_bytes"] < packed["bytes"] / 4
    files.write_network(tmp_path / "model.onnx", (1, 1, 3), ("Flatten", [], {}))
    file, labels = cluster.enrol(exchange, tmp_path / "own.json"), []
    for small in ("false", "true"):
        top = f'credentials = "own.json"\nreference = "held"\narchives = "drive"\nsmall = {small}\nlink = "fast"\n'
        (tmp_path / "site.toml").write_text(top + MODEL + "preprocess = { scale = 8, channels_last = false }")
        if small == "true":
            assert not once(tmp_path)  # it is not pinned yet
            cluster.run("manifest", "pin", originals, "--exchange", exchange)
            cluster.enrol(exchange, tmp_path / "other.json")
            (tmp_path / "site.toml").write_text((tmp_path / "site.toml").read_text().replace("own", "other"))
            cluster.run("site", "withdraw", "own", "--exchange", exchange)
        assert once(tmp_path)
        with logitx.Reader(file) as reader:
            labels.append(reader.version(0).probabilities)
    np.testing.assert_allclose(labels[0], labels[1], atol=0.02)
    assert {"0.png.jpg", "1.png.png", "2.jpg"} < set(os.listdir(tmp_path / "held/logitx-manifest/small"))  # noqa: PTH208


def test_init_adds_further_exchanges(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    for n in range(3):
        cluster.enrol(cluster.exchange(), tmp_path / f"own{n}.json")
        files.write_network(tmp_path / f"backbone{n}.onnx", (3,), ("Flatten", [], {}))
        monkeypatch.setattr("sys.argv", ["logitx-site", "init", "--no-cases", *["--add"] * (n > 0)])
        assert cli.main() == 0
    loaded = settings.load(tmp_path / "site.toml")
    assert [(x.credentials.stem, x.model.file.stem) for x in loaded.exchanges] == [
        (f"own{n}", f"backbone{n}") for n in range(3)
    ]
    assert loaded.threads == 2


def test_a_small_image_of_12_bits_with_a_marker_is_read_as_its_original(cluster: Cluster, tmp_path: Path) -> None:
    """Thin strokes cover four times as much once they are blurred. The last ones are too many for a marker."""
    originals, rng, strokes = tmp_path / "originals", np.random.default_rng(0), (0, 4, 10, 15, 16, 30)
    originals.mkdir()
    for count in strokes:
        pixels = (np.linspace(200, 4000, 512) + rng.integers(64, size=(512, 512))).astype(np.uint16)
        pixels[17 * np.arange(count)] = 65535
        Image.fromarray(pixels).save(originals / f"{count}.png")
    cluster.run("manifest", "build", originals, "--items-per-shard", len(strokes))
    cluster.run("manifest", "pack", originals, "--out", tmp_path / "drive", "--small", 128)
    copies = {count: next(originals.glob(f"logitx-manifest/small/{count}.png*")) for count in strokes}
    assert copies[4].stat().st_size < (originals / "4.png").stat().st_size / 4
    preprocess = settings.Preprocess(bits=12, size=(2, 2))
    for count, copy in copies.items():
        np.testing.assert_allclose(load(copy, preprocess), load(originals / f"{count}.png", preprocess), atol=0.03)


def test_a_wrong_clock_does_not_erase_the_count_of_data(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_up(cluster, tmp_path, shards=1, items=4)
    counted = []
    for month in ("2027-01", "1970-01", "2099-01", "2027-01"):
        monkeypatch.setattr(usage, "_name_now", lambda month=month: month)
        counted.append(usage.this_month(settings.load(tmp_path / "site.toml")).total_bytes)
        assert once(tmp_path)
    assert counted[:3] == [0, 0, 0]
    assert counted[3] > 4000


def test_status_does_not_blame_the_coordinator_for_the_limit_of_data(cluster: Cluster, tmp_path: Path) -> None:
    set_up(cluster, tmp_path, shards=1, items=4, more='data = "1MB/month"')
    agents.command(tmp_path, "run", "--once")
    (tmp_path / "own.json.agent/data-used.json").write_text(
        json.dumps({"name": usage._name_now(), "sent_bytes": 10**6})
    )
    printed = agents.command(tmp_path, "run", "--once")
    assert "This month's data is used up" in printed
    assert "coordinator cannot be reached" not in printed
