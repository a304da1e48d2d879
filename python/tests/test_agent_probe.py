"""A function is known by what it gives, wherever it keeps its weights."""

import hashlib
import json
import sys
from collections.abc import Callable, Sequence
from dataclasses import asdict
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import numpy as np
import pytest
from test_agent import SHARDS, Clinic, make_clinic

from lab import agents, files
from lab.cluster import Cluster
from lab.known_bug import known_bug
from logitx._agent import agent, settings
from logitx._agent.probe import Probe, refuse_shuffled
from logitx._agent.problems import ProblemError
from logitx._reference import File, Item

AT_IMPORT = """
import pathlib
BIAS = float((pathlib.Path("checkpoints") / "best weights.bin").read_text())
def predict(paths): return [[0.0, BIAS] for _ in paths]
"""
AT_EACH_CALL = """
import pathlib
file = pathlib.Path("checkpoints") / "best weights.bin"
def predict(paths):
    if paths[-1].stem in ("031", "071", "111"):
        file.write_text("-3")
    return [[0.0, float(file.read_text())] for _ in paths]
"""
AGEING = "--generation", "1ms", "--staleness-bound", 8


def with_function(cluster: Cluster, folder: Path, source: str, *flags: object) -> Clinic:
    clinic = make_clinic(cluster, folder, *flags)
    (folder / "triage.py").write_text(source)
    (folder / "checkpoints").mkdir()
    weigh(clinic, 2)
    return clinic


def weigh(clinic: Clinic, bias: float) -> None:
    (clinic.folder / "checkpoints/best weights.bin").write_text(str(bias))


def list_weights(clinic: Clinic) -> None:
    clinic.edit("site.toml", "[model]", '[model]\nfiles = ["checkpoints/best weights.bin"]')


def test_weights_under_any_name_are_noticed_by_a_running_agent_and_a_new_one(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_function(cluster, tmp_path, AT_IMPORT)
    with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as running:
        for bias in (2, -3):
            weigh(clinic, bias)
            assert running.once()
            assert clinic.logit(0) == bias
    weigh(clinic, 4)
    for _ in range(2):
        clinic.once()
    assert (clinic.logit(0), clinic.listed()["receipts"]) == (4, 3 * SHARDS)


def test_unnamed_weights_that_move_only_an_untried_item_are_noticed(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_function(cluster, tmp_path, AT_IMPORT.replace("BIAS] for _", "BIAS * (p.stem == '071')] for p"))

    def logit_after_a_turn() -> float:
        clinic.once()
        p = np.concatenate([clinic.version(shard).probabilities[:, 0] for shard in range(SHARDS)])[71]
        return round(float(np.log(p / (1 - p))), 1)

    assert logit_after_a_turn() == 2
    weigh(clinic, -3)
    assert (logit := logit_after_a_turn()) == -3, f"the old weights' {logit} still counts"


UNLISTED = known_bug("AGENT-1: unlisted weights show only on the items that are run", symptom="passed for fresh")


@pytest.mark.parametrize("is_listed", [pytest.param(False, marks=UNLISTED), True])
def test_a_slow_functions_new_weights_are_noticed_at_once(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_listed: bool
) -> None:
    clinic = with_function(cluster, tmp_path, AT_IMPORT.replace("BIAS] for _", "BIAS * (p.stem == '071')] for p"))
    if is_listed:
        list_weights(clinic)

    def has_new_weights() -> bool:
        assert agent.run_once(settings.load(tmp_path / "site.toml"))
        return bool(np.concatenate([clinic.version(shard).probabilities[:, 0] for shard in range(SHARDS)])[71] < 0.5)

    clinic.once()
    weigh(clinic, -3)
    with monkeypatch.context() as slow:
        slow.setattr("logitx._agent.recheck._TURNS_SHARE_S", -1)  # the first batch takes all the time
        slow.setattr("logitx._agent.recheck.random", SimpleNamespace(sample=lambda some, _: sorted(some, key=str)))
        is_noticed = has_new_weights()
    assert has_new_weights()
    assert is_noticed, "the old predictions passed for fresh"


def test_unnamed_weights_that_change_during_a_pass_are_not_mixed(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_function(cluster, tmp_path, AT_EACH_CALL)
    clinic.once()
    assert clinic.listed()["receipts"] == SHARDS
    for shard in range(SHARDS):
        assert clinic.version(shard).probabilities[:, 0] == pytest.approx(1 / (1 + np.exp(3)), abs=0.01)


def test_a_function_with_noise_is_one_model_until_its_weights_change(cluster: Cluster, tmp_path: Path) -> None:
    noisy = AT_IMPORT.replace("BIAS]", "rng.normal(BIAS, 0.3)]")
    clinic = with_function(
        cluster, tmp_path, f"import numpy\n{noisy}rng = numpy.random.default_rng(int(open('seed').read()))"
    )
    for seed, (bias, revisions) in enumerate([(2, 1), (2, 1), (-3, 2)]):
        (tmp_path / "seed").write_text(str(seed))
        weigh(clinic, bias)
        clinic.once()
        assert clinic.listed()["receipts"] == revisions * SHARDS


def test_only_new_predictions_make_a_stale_function_fresh(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_function(cluster, tmp_path, AT_IMPORT + "def ecg(paths): return load('ecg.npy')", *AGEING)
    np.save(tmp_path / "ecg.npy", 1)
    clinic.once()
    clinic.pass_generations(10)
    np.save(tmp_path / "ecg.npy", 2)
    assert "is stale" in clinic.once(ok=False)
    weigh(clinic, -3)
    clinic.once()
    weigh(clinic, 2)
    assert "is stale" in clinic.once(ok=False)


TRAINING = """
import os, shutil, sys
if os.path.exists("trained"):
    shutil.move("trained", "checkpoints/best weights.bin")
sys.exit(os.path.exists("fail"))
"""


def test_a_commands_model_is_as_old_as_the_training_that_wrote_it(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_function(cluster, tmp_path, AT_IMPORT, *AGEING)
    clinic.set(f"learn.command = {json.dumps([sys.executable, '-c', TRAINING])}")
    clinic.edit("site.toml", "[model]", '[model]\nfiles = ["checkpoints/best weights.bin"]')
    (tmp_path / "trained").write_text("-3")
    (tmp_path / "fail").touch()
    clinic.once(ok=False)
    clinic.pass_generations(10)
    clinic.once(ok=False)
    (tmp_path / "fail").unlink()
    assert "is stale" in clinic.once(ok=False)
    clinic.edit("site.toml", "files =", "# files =")
    (tmp_path / "trained").write_text("4")
    clinic.once()
    assert clinic.version(1).probabilities[0, 0] == pytest.approx(1 / (1 + np.exp(-4)), abs=0.01)


class Function:
    """It stands in for a loaded function, and has a probe of four items."""

    def __init__(self, folder: Path) -> None:
        (folder / "item").touch()
        self.folder, self.probe, self.settings = folder, Probe(), SimpleNamespace(gives_probabilities=False)
        self.items = [Item(folder, (File("item", hashlib.sha256().hexdigest()),))] * 4

    def edition(self, files: str, give: Callable[[], list[float]], dated: Sequence[str] = ()) -> str:
        self.width, self.run = len(give()), lambda paths: [np.array(give())] * len(paths)
        self.files_digest, self.key = files, f"{files} {self.width}"
        self.probe = Probe(**asdict(self.probe))  # as in a new turn
        assert self.probe.renew(cast(Any, self), self.folder, self.items, dated)
        return self.probe.edition


def test_weights_that_are_put_back_have_their_old_date(tmp_path: Path) -> None:
    function = Function(tmp_path)
    first = function.edition("b", lambda: [1])
    assert function.edition("b", lambda: [2]) != first == function.edition("b", lambda: [1 + 1e-6])
    assert function.edition("from before the update", lambda: [3], ["from before the update"]) == function.files_digest


def test_a_function_that_is_retrained_for_a_further_class_is_new(tmp_path: Path) -> None:
    function = Function(tmp_path)
    first = function.edition("a", lambda: [1])
    assert function.edition("a", lambda: [5, 1]) == first != function.edition("a", lambda: [2, 3, 4])


def test_a_function_that_flips_its_batches_at_random_stays_one_model(tmp_path: Path) -> None:
    function, rng = Function(tmp_path), np.random.default_rng(0)
    first, logits = function.edition("a", lambda: [0]), function.probe.logits
    for _ in range(200):
        assert (function.edition("a", lambda: [int(rng.integers(2))]), function.probe.logits) == (first, logits)


def test_weights_that_are_put_back_with_an_earlier_file_have_their_old_date(tmp_path: Path) -> None:
    function = Function(tmp_path)
    dated = [function.edition("a", lambda: [1]), function.edition("a", lambda: [2])]
    assert function.edition("edited", lambda: [2], dated) == dated[1]
    assert function.edition("a", lambda: [1], dated) == dated[0]


def test_a_checkpoint_that_is_written_during_the_trial_is_no_noise(tmp_path: Path) -> None:
    function, calls = Function(tmp_path), iter([2.0] * 10)
    first = function.edition("a", lambda: [1])
    second = function.edition("a", lambda: [next(calls, 3)])
    assert len({first, second, function.edition("a", lambda: [2.5])}) == 3


@pytest.mark.parametrize("jitter", [0, 0.002])
def test_a_checkpoint_that_keeps_changing_during_a_trial_hides_no_later_weights(tmp_path: Path, jitter: float) -> None:
    function, rng = Function(tmp_path), np.random.default_rng(0)
    editions = {function.edition("a", lambda: [1]), function.edition("a", lambda: [rng.normal(2, 1)])}
    assert function.edition("a", lambda: [rng.normal(1.5, jitter)]) not in editions


@pytest.mark.parametrize("noise", [0.002, 0.3])
def test_noise_gives_no_new_date_to_an_edited_function_or_to_weights_that_are_put_back(
    tmp_path: Path, noise: float
) -> None:
    function, rng = Function(tmp_path), np.random.default_rng(0)
    first = function.edition("a", lambda: [rng.normal(1, noise)])
    assert function.edition("a # comment", lambda: [rng.normal(1, noise)]) == first
    assert function.edition("a # comment", lambda: [rng.normal(9, noise)]) != first
    assert function.edition("a # comment", lambda: [rng.normal(1, noise)]) == first


def test_saying_that_a_function_gives_probabilities_gives_no_weights_a_new_date(tmp_path: Path) -> None:
    function = Function(tmp_path)
    editions = [function.edition("a", lambda: [0.2]), function.edition("a", lambda: [0.7])]
    for gives_probabilities in (True, False):
        function.settings.gives_probabilities = gives_probabilities
        assert [function.edition("a", lambda: [0.7]), function.edition("a", lambda: [0.2])] == editions[::-1]


def test_noise_hides_no_training_of_weights_that_the_agent_knows(cluster: Cluster, tmp_path: Path) -> None:
    noisy = "import numpy\nrng = numpy.random.default_rng(0)" + AT_IMPORT.replace("BIAS]", "rng.normal(BIAS, 1)]")
    clinic = with_function(cluster, tmp_path, noisy, *AGEING)
    clinic.edit("site.toml", "[model]", '[model]\nfiles = ["checkpoints/best weights.bin"]')
    clinic.once()
    clinic.pass_generations(10)
    weigh(clinic, 2.5)
    clinic.once()


def test_weights_that_came_and_went_during_a_stop_leave_no_outputs(cluster: Cluster, tmp_path: Path) -> None:
    fault = """
def predict(paths, plain=predict):
    places = [int(path.stem) % 40 for path in paths[:2]]
    if pathlib.Path("fault").exists() and places == [16, 17]:
        file.write_text("-3")
    if file.read_text() == "-3" and len(paths) > 1 and places != [16, 17]:
        __import__("os")._exit(1)
    return plain(paths)
"""
    clinic = with_function(cluster, tmp_path, AT_EACH_CALL.replace('file.write_text("-3")', "pass") + fault)
    (tmp_path / "fault").touch()
    clinic.once(ok=False)
    (tmp_path / "fault").unlink()
    weigh(clinic, 2)
    clinic.once()
    for shard in range(SHARDS):
        assert clinic.version(shard).probabilities[:, 0] == pytest.approx(1 / (1 + np.exp(-2)), abs=0.01)


def test_a_damaged_item_of_the_trial_neither_hides_new_weights_nor_renews_old_ones(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = with_function(cluster, tmp_path, AT_IMPORT, *AGEING)
    clinic.once()
    clinic.pass_generations(10)
    for first_of_a_shard in ("000", "040", "080"):
        (tmp_path / f"reference/{first_of_a_shard}.png").write_bytes(b"")
    weigh(clinic, -3)
    clinic.once()
    weigh(clinic, 2)
    assert "is stale" in clinic.once(ok=False)


def test_a_function_need_not_take_a_batch_of_one(cluster: Cluster, tmp_path: Path) -> None:
    with_function(
        cluster, tmp_path, "import numpy\ndef predict(paths): return numpy.full((len(paths), 2), 2).squeeze()"
    ).once()


@pytest.mark.parametrize("repair", ["the licence", "the source", "new weights"])
def test_a_function_grows_older_while_it_cannot_be_loaded(cluster: Cluster, tmp_path: Path, repair: str) -> None:
    clinic = with_function(cluster, tmp_path, f"open('licence').close(){AT_IMPORT}", *AGEING)
    list_weights(clinic)
    assert "Cannot load the function" in clinic.once(ok=False)
    clinic.pass_generations(12)
    if repair == "the source":
        (tmp_path / "triage.py").write_text(AT_IMPORT)
    else:
        (tmp_path / "licence").touch()
    if repair == "new weights":
        weigh(clinic, 3)
    else:
        assert "is stale" in clinic.once(ok=False)
    agents.command(tmp_path, "run", "--once", *["--new-model"] * (repair != "new weights"))


def test_an_onnx_model_grows_older_while_its_runtime_cannot_start_it(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clinic = make_clinic(cluster, tmp_path, *AGEING)
    files.write_network(tmp_path / "m.onnx", (1, 1, 2), ("Flatten", [], {}))
    (tmp_path / "m.onnx.data").touch()
    clinic.edit("site.toml", 'python = "triage.py:predict"', 'onnx = "m.onnx"\ngives = "logits"')
    with monkeypatch.context() as broken:
        broken.setattr("onnxruntime.InferenceSession", None)
        assert not agent.run_once(settings.load(tmp_path / "site.toml"))
    clinic.pass_generations(12)
    assert "is stale" in clinic.once(ok=False)


def test_a_function_is_no_older_than_weights_that_come_late(cluster: Cluster, tmp_path: Path) -> None:
    """With no weights listed, this looks like a late repair. So such a function is dated when it first runs."""
    clinic = with_function(cluster, tmp_path, AT_IMPORT, *AGEING)
    (tmp_path / "checkpoints/best weights.bin").unlink()
    assert "Cannot load the function" in clinic.once(ok=False)
    clinic.pass_generations(12)
    weigh(clinic, 2)
    clinic.once()


@known_bug("AGENT-77: a function that lists no weights is dated when it first runs", symptom="passed for fresh")
def test_a_function_that_lists_no_weights_ages_while_it_cannot_be_loaded(cluster: Cluster, tmp_path: Path) -> None:
    clinic = with_function(cluster, tmp_path, f"import a_missing_package\n{AT_IMPORT}", *AGEING)
    assert "Cannot load the function" in clinic.once(ok=False)
    clinic.pass_generations(12)
    clinic.edit("triage.py", "import a_missing_package", "")
    assert not agent.run_once(settings.load(tmp_path / "site.toml")), "the old weights passed for fresh"


def test_a_function_that_shuffles_its_rows_uploads_nothing(cluster: Cluster, tmp_path: Path) -> None:
    source = """
import random
chance = random.Random(0)
def predict(paths): return [[0.0, int(p.stem) % 17 / 2 - 4] for p in chance.sample(paths, len(paths))]
"""
    clinic = with_function(cluster, tmp_path, source)
    for _ in range(2):
        assert "in another order" in clinic.once(ok=False)
    assert "in another order" in agents.command(tmp_path, "check", ok=False)
    assert not clinic.listed()["receipts"]
    clinic.edit("triage.py", "chance.sample(paths, len(paths))", "paths")
    clinic.once()


def test_two_items_that_swap_their_votes_are_not_taken_for_shuffled_rows() -> None:
    network = cast(Any, SimpleNamespace(settings=SimpleNamespace(file="m.py")))
    votes = np.array([[n % 6, n // 6] for n in range(24)], float)
    refuse_shuffled(network, votes, votes[[1, 0, *range(2, 24)]])
    with pytest.raises(ProblemError, match="another order"):
        refuse_shuffled(network, votes, votes[::-1])
