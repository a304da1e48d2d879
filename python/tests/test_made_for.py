"""Nothing that was saved is used for other classes, items or exchanges than it was made for."""

import json
import random
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from steps import drain, outcomes, submit
from test_migration import as_release_0_2

import logitx
from lab import releases
from lab.cluster import Cluster
from logitx import _reader, _sender
from logitx._made_for import Fit, Verdict

ITEMS = 4


class Scene:
    """An exchange of two shards and three classes on a cluster of its own, and one site."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster = cluster
        self.folder = folder
        self.exchange = cluster.exchange(shards=2, items=ITEMS)
        self.file = cluster.enrol(self.exchange, folder / "clinic.json")

    def items(self, names: str) -> Path:
        """A reference set with a shard for each letter. It extends the one that lacks the last letter."""
        folder = self.folder / names
        if not folder.exists():
            is_first = len(names) == 2
            if not is_first:
                shutil.copytree(self.items(names[:-1]), folder)
            folder.mkdir(exist_ok=True)
            for row in range(len(names) * ITEMS):
                (folder / f"{row:03}.bin").write_text(f"{names[row // ITEMS]} {row}")
            how = ("build", "--items-per-shard", ITEMS) if is_first else ("append",)
            self.cluster.run("manifest", *how, folder, "--match", "*.bin")
        return folder

    def pin(self, names: str) -> None:
        self.cluster.run("manifest", "pin", self.items(names), "--exchange", self.exchange)

    def set(self, *flags: object) -> None:
        self.cluster.run("exchange", "set", self.exchange, *flags)

    def give_validation_set(self, name: str, labels: Any) -> None:
        np.save(file := self.folder / "labels.npy", labels.astype(np.uint8))
        self.cluster.run("exchange", "replace-validation", self.exchange, "--set", name, "--validation-labels", file)

    def back_up(self) -> None:
        (self.folder / "backup").unlink(missing_ok=True)
        self.cluster.run("backup", self.folder / "backup")

    def restore(self) -> None:
        self.cluster.restore(self.folder / "backup")

    def upload(self, shards: list[int], items: str = "") -> None:
        with logitx.Site(self.file) as site:
            site.generation()
            if items:
                site.reference(self.items(items))
            submit(site, 1, shards)
            assert all(isinstance(answer, logitx.Receipt) for answer in drain(site))

    def connect(self) -> dict[int, str]:
        """The answers that the site gets."""
        with logitx.Site(self.file) as site:
            site.standing()
            return {answer.shard: getattr(answer, "reason", "receipt") for answer in site.flush(120)}


@pytest.fixture
def scene(tmp_path: Path) -> Iterator[Scene]:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        yield Scene(cluster, tmp_path)


def test_uploads_count_again_only_for_the_same_appended_items(scene: Scene) -> None:
    scene.pin("ab")
    scene.back_up()
    for items in ("abc", "abcd"):
        scene.pin(items)
        scene.upload([len(items) - 3, len(items) - 1], items)
    with logitx.Site(scene.file, spool=scene.folder / "elsewhere") as site:
        site.reference(scene.items("abcd"))
        scene.restore()
        scene.pin("abc")
        assert scene.connect() == {0: "receipt", 1: "receipt", 2: "receipt"}
        scene.pin("abcx")
        assert scene.connect() == {3: "wrong_exchange"}
        site.generation()
        with pytest.raises(logitx.ManifestError, match="out of date"):
            submit(site, 2, [3])
        with pytest.raises(logitx.ManifestError):
            site.reference(scene.items("abcd"))


@pytest.mark.parametrize(("items", "answer"), [("ab", "receipt"), ("xy", "wrong_exchange")])
def test_uploads_wait_for_a_pin_that_a_restore_has_undone(scene: Scene, items: str, answer: str) -> None:
    scene.back_up()
    scene.pin("ab")
    scene.upload([0], "ab")
    scene.restore()
    with pytest.raises(logitx.SetAsideError, match="unpinned"):
        scene.connect()
    scene.pin(items)
    assert scene.connect() == {0: answer}
    scene.upload([0], items)


def test_a_site_that_missed_an_extension_loses_nothing_to_a_restore(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    scene.pin("ab")
    scene.pin("abc")
    with monkeypatch.context() as patch:
        patch.setattr(logitx.Site, "_may_send", lambda _: False)
        with logitx.Site(scene.file) as site:
            submit(site, 1, [2])
    scene.pin("abcd")
    scene.back_up()
    scene.restore()
    assert scene.connect() == {2: "receipt"}


def test_a_site_that_has_not_noticed_a_restore_is_stopped_by_the_cluster(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_sender, "_BUSY_STANDING_S", 600.0)
    scene.back_up()
    scene.set("--add-class", "fracture")
    with logitx.Site(scene.file) as site:
        model = submit(site, 1, [0], site.new_model(site.generation()))
        drain(site)
        scene.restore()
        scene.set("--add-class", "hernia")
        submit(site, 1, [1], model)
        assert outcomes(drain(site)) == [(0, "wrong_exchange"), (1, "wrong_exchange")]


def test_an_undone_shards_uploads_do_not_go_to_one_that_is_pinned(scene: Scene) -> None:
    scene.back_up()
    scene.set("--shards", 3)
    scene.upload([0, 2])
    scene.restore()
    scene.set("--shards", 3)
    scene.pin("abc")
    assert scene.connect() == {0: "receipt"}
    with pytest.raises(logitx.SetAsideError, match="--confirm-repeated"):
        scene.connect()


def test_an_undone_shards_uploads_do_not_go_to_one_that_is_pinned_later(scene: Scene) -> None:
    scene.back_up()
    scene.set("--shards", 3)
    scene.upload([2])
    scene.restore()
    scene.set("--shards", 3)
    with pytest.raises(logitx.SetAsideError, match="--confirm-repeated"):
        scene.connect()
    scene.pin("abc")
    with pytest.raises(logitx.SetAsideError, match="--confirm-repeated"):
        scene.connect()
    with logitx.Reader(scene.file) as reader:
        assert np.isnan(reader.labels([2])).all(), "it counts for the pinned items"


def test_an_earlier_clients_uploads_do_not_go_to_another_class(scene: Scene, monkeypatch: pytest.MonkeyPatch) -> None:
    """Such a client compares nothing, and names no incarnation."""
    monkeypatch.setattr(_sender.Sender, "_compare", lambda _s, _m, shards: ([Verdict(Fit.FITS) for _ in shards], None))
    scene.back_up()
    scene.set("--add-class", "fracture")
    scene.upload([0])
    scene.restore()
    scene.set("--add-class", "hernia")
    with pytest.raises(logitx.SetAsideError, match="update the client"):
        scene.connect()
    monkeypatch.undo()
    assert scene.connect() == {0: "wrong_exchange"}


def test_only_undone_shards_wait_for_the_operators_word(scene: Scene) -> None:
    scene.set("--shards", 3)
    scene.back_up()
    scene.set("--shards", 5)
    scene.upload([2, 3])
    scene.restore()
    scene.set("--shards", 5)
    assert scene.connect() == {2: "receipt"}
    with logitx.Site(scene.file) as site:
        submit(site, 2, [4], site.new_model(site.generation()))
        assert [type(answer) for answer in site.flush(120)] == [logitx.Receipt]
    scene.pin("abcde")
    with pytest.raises(logitx.SetAsideError, match="--confirm-repeated"):
        scene.connect()
    scene.set("--confirm-repeated")
    assert scene.connect() == {3: "receipt"}


def test_an_undone_shards_uploads_do_not_go_to_one_that_comes_with_a_manifest(scene: Scene) -> None:
    scene.back_up()
    scene.set("--shards", 3)
    scene.upload([2])
    scene.restore()
    scene.pin("ab")
    scene.pin("abx")
    with pytest.raises(logitx.SetAsideError, match="--confirm-repeated"):
        scene.connect()


def test_uploads_for_a_shard_that_was_appended_between_two_restores_return(scene: Scene) -> None:
    scene.back_up()
    scene.restore()
    scene.set("--shards", 3)
    scene.back_up()
    scene.upload([2])
    scene.restore()
    assert scene.connect() == {2: "receipt"}


def test_they_return_beside_a_further_append_and_after_a_third_restore(scene: Scene) -> None:
    scene.back_up()
    scene.restore()
    scene.set("--shards", 3)
    scene.back_up()
    scene.upload([2])
    scene.restore()
    scene.set("--shards", 4)
    scene.back_up()
    scene.restore()
    assert scene.connect() == {2: "receipt"}


def test_an_upload_waits_if_a_restore_brings_back_an_earlier_shard_of_its_number(scene: Scene) -> None:
    scene.back_up()
    scene.restore()
    scene.set("--shards", 3)
    scene.cluster.run("backup", scene.folder / "with the earlier shard")
    scene.restore()
    scene.set("--shards", 3)
    scene.upload([2])
    scene.cluster.restore(scene.folder / "with the earlier shard")
    with pytest.raises(logitx.SetAsideError, match="--confirm-repeated"):
        scene.connect()


def test_a_shard_that_comes_with_a_manifest_after_a_second_restore_gets_no_undone_upload(scene: Scene) -> None:
    scene.back_up()
    scene.restore()
    scene.set("--shards", 3)
    scene.back_up()
    scene.set("--shards", 4)
    scene.upload([3])
    scene.restore()
    scene.pin("abc")
    scene.pin("abcx")
    with pytest.raises(logitx.SetAsideError, match="--confirm-repeated"):
        scene.connect()


def test_a_site_that_opens_no_copy_learns_the_pin_all_the_same(scene: Scene) -> None:
    scene.back_up()
    scene.pin("ab")
    scene.upload([0])
    scene.restore()
    scene.pin("xy")
    assert scene.connect() == {0: "wrong_exchange"}


def test_an_open_copy_is_out_of_date_though_it_has_more_shards_than_the_exchange(scene: Scene) -> None:
    scene.pin("ab")
    scene.back_up()
    scene.pin("abcd")
    with logitx.Site(scene.file) as site:
        site.reference(scene.items("abcd"))
        scene.restore()
        scene.pin("abx")
        site.generation()
        with pytest.raises(logitx.ManifestError, match="out of date"):
            submit(site, 1, [2])


def test_a_restore_that_undoes_no_shard_costs_nothing_from_before_the_pin(scene: Scene) -> None:
    scene.set("--shards", 3)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(logitx.Site, "_may_send", lambda _: False)
        with logitx.Site(scene.file) as site:
            submit(site, 1, [2])
    scene.pin("abc")
    scene.back_up()
    scene.restore()
    assert scene.connect() == {2: "receipt"}


def test_classes_that_were_appended_in_turn_may_come_back_together(scene: Scene) -> None:
    scene.back_up()
    scene.set("--add-class", "tb")
    scene.upload([0])
    with logitx.Reader(scene.file) as reader:
        dataset = reader.dataset()
        scene.restore()
        scene.set("--add-class", "tb,covid")
        reader.generation()
        assert reader.dataset(versions=dataset.versions).digest == dataset.digest
    assert scene.connect() == {0: "receipt"}


@pytest.mark.parametrize(("appended", "answer"), [("fracture", "receipt"), ("hernia", "wrong_exchange")])
def test_what_release_0_2_has_set_aside_counts_only_for_its_own_class(scene: Scene, appended: str, answer: str) -> None:
    scene.back_up()
    scene.set("--add-class", "fracture")
    with logitx.Site(scene.file) as site:
        submit(site, 1, [0], site.new_model(1, classes=["c0", "c1", "c2", "fracture"]))
        drain(site)
    scene.restore()
    with pytest.raises(logitx.SetAsideError):
        scene.connect()
    as_release_0_2(scene.file)
    with pytest.raises(logitx.SetAsideError):
        scene.connect()
    scene.set("--add-class", appended)
    assert scene.connect() == {0: answer}


def test_an_extended_manifest_may_become_the_first_pin(scene: Scene) -> None:
    scene.back_up()
    scene.pin("ab")
    scene.pin("abc")
    scene.upload([0, 2], "abc")
    scene.restore()
    scene.set("--shards", 3)
    scene.pin("abc")
    assert scene.connect() == {0: "receipt", 2: "receipt"}
    scene.upload([1])


def test_a_reader_gives_no_label_of_an_undone_class_under_another_name(scene: Scene) -> None:
    scene.back_up()
    scene.set("--add-class", "fracture")
    scene.upload([0])
    with logitx.Reader(scene.file, spool=scene.folder / "reader") as reader:
        old = reader.dataset()
        reader.support(versions=old.versions)
        scene.restore()
        scene.set("--add-class", "hernia")
        assert scene.connect() == {0: "wrong_exchange"}
        scene.upload([1])
        reader.version(1)
        assert reader.exchange.classes[-1] == "hernia"
        assert np.isnan(reader.labels(refresh=False)).all()
        with pytest.raises(logitx.RefusedError):
            reader.dataset(versions=old.versions)
        with pytest.raises(logitx.RefusedError):
            reader.support(versions=old.versions)


def test_a_reader_that_can_save_nothing_learns_of_an_appended_class(
    cluster: Cluster, exchange: str, file: Path
) -> None:
    cluster.run("exchange", "set", exchange, "--add-class", "c3")
    with logitx.Site(file) as site:
        site.generation()
        submit(site, 1, [0])
        assert outcomes(drain(site)) == [(0, 1)]
    with logitx.Reader(file, spool=file / "not a folder") as reader:
        assert reader.version(0).probabilities.shape == (20, 4)


def test_a_reader_notices_that_another_exchanges_has_taken_its_folder(
    cluster: Cluster, file: Path, tmp_path: Path
) -> None:
    other = cluster.enrol(cluster.exchange(), tmp_path / "other.json")
    for credentials in (file, other):
        with logitx.Site(credentials) as site:
            submit(site, 1, [0])
            drain(site)
    with logitx.Reader(other, spool=tmp_path / "cache") as second:
        first = logitx.Reader(file, spool=tmp_path / "cache", progress=lambda _: print(second.refresh()))
        with first, pytest.raises(logitx.SpoolError, match="its own spool"):
            first.labels()


def test_labels_keep_their_shape_if_another_thread_learns_of_a_class(
    cluster: Cluster, exchange: str, file: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    decode = vars(_reader)["labels_of"]

    def decode_and_learn(*arguments: Any) -> Any:
        decoded = decode(*arguments)
        cluster.run("exchange", "set", exchange, "--add-class", "c3,c4,c5,c6")
        reader.generation()
        return decoded

    monkeypatch.setattr(_reader, "labels_of", decode_and_learn)
    with logitx.Reader(file) as reader:
        assert reader.labels().shape == (160, 7)


COPY_FORK_SUBMIT_AND_DIE = """
import json, os, pathlib, signal, sys
import logitx

site = logitx.Site(sys.argv[1])
model = site.new_model(site.generation())
for path in pathlib.Path(sys.argv[1] + ".spool").glob("*.sqlite"):
    path.read_bytes()
if os.fork() == 0:
    os._exit(0)
os.wait()
for shard, logits in json.loads(sys.argv[2]):
    site.submit(model, shard, logits=logits)
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_no_value_appears_under_another_name_and_no_upload_goes_unanswered(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each logit says which class and which items it is for."""
    all_classes, all_items = ["c0", "c1", "c2", "tb", "covid", "mass"], "abcde"

    def logits(classes: tuple[str, ...], letter: str) -> Any:
        return np.tile([all_classes.index(name) - 3 + all_items.index(letter) / 8 for name in classes], (ITEMS, 1))

    def visit(how: str) -> None:
        reader.generation()
        shards = {rng.randrange(len(items)), len(items) - 1}
        uploads = [(shard, logits(reader.exchange.classes, items[shard]).tolist()) for shard in shards]
        submitted.extend(shards)
        if how == "killed":
            program = sys.executable, "-c", COPY_FORK_SUBMIT_AND_DIE, scene.file, json.dumps(uploads)
            assert subprocess.run(program, timeout=150).returncode == -signal.SIGKILL
            return
        with monkeypatch.context() as patch:
            patch.setattr(logitx.Site, "_may_send", lambda _: how == "online")
            with logitx.Site(scene.file) as site:
                model = site.new_model(site.generation())
                for shard, values in uploads:
                    site.submit(model, shard, logits=values)
                answers.extend(site.flush(120) if how == "online" else ())

    def make_anew() -> logitx.Reader:
        reader.close()
        scene.cluster.run("exchange", "delete", scene.exchange, "--confirm")
        scene.cluster.exchange(name=scene.exchange, shards=2, items=ITEMS)
        scene.pin(items)
        for file, role in ((scene.file, "site"), (student, "reader")):
            file.unlink()
            scene.cluster.enrol(scene.exchange, file, role)
        return logitx.Reader(student)

    def check(*, refresh: bool) -> int:
        labels = reader.labels(refresh=refresh).reshape(len(items), ITEMS, -1)
        expected = np.stack([logits(reader.exchange.classes, letter) for letter in items])
        known = ~np.isnan(labels)
        np.testing.assert_allclose(np.log(labels / (1 - labels))[known], expected[known], atol=0.01)
        return int(known.sum())

    rng, items, checked = random.Random(1), "ab", 0
    submitted, answers = list[int](), list[logitx.Answer]()
    scene.pin(items)
    student = scene.cluster.enrol(scene.exchange, scene.folder / "student.json", "reader")
    reader = logitx.Reader(student)
    for event in ["backup", *rng.sample(["restore", "restore", "restore", "delete"], 4), "delete"]:
        if event == "delete":
            items = "".join(rng.sample(all_items, 2))
            reader = make_anew()
        if event != "restore":
            scene.back_up()
            saved = items, scene.file.read_bytes()
        else:
            scene.restore()
            items = saved[0]
            scene.file.write_bytes(saved[1])  # the backup knows only that token
        for step in rng.sample(["class", "shard", "rotate", "online", "online", "offline", "killed"], 7):
            if step == "class":
                scene.set("--add-class", rng.choice(all_classes[3:]))
            elif step == "shard":
                items += rng.choice(all_items[2:])
                scene.pin(items)
            elif step == "rotate":
                scene.cluster.run("site", "rotate", "clinic", "--exchange", scene.exchange, "--out", scene.file)
            else:
                visit(step)
                checked += check(refresh=False) + check(refresh=True)
    visit("online")
    reader.close()
    assert checked > 500
    # An answer that replaces a receipt which was returned is that upload's second.
    returned = {answer.id for answer in answers if isinstance(answer, logitx.Receipt)}
    assert sorted(answer.shard for answer in answers if answer.replaces not in returned) == sorted(submitted)


@pytest.mark.parametrize("change", ["new exchange", "restore", "restore and the same name", "restore and a repeat"])
def test_saved_predictions_are_not_scored_on_another_validation_set(scene: Scene, change: str) -> None:
    rng = np.random.default_rng(0)
    first, other = (rng.random((200, 3)) < 0.3 for _ in range(2))
    scene.back_up()
    scene.give_validation_set("spring", first)
    with logitx.Site(scene.file) as site:
        submit(site, 1, [0], site.new_model(site.generation(), None, 4.0 * first - 2, validation_set="spring"))
        drain(site)
        assert site.standing().scored_revision
    if change == "new exchange":
        scene.cluster.run("exchange", "delete", scene.exchange, "--confirm")
        shape = "--classes", "c0,c1,c2", "--shards", 2, "--items-per-shard", ITEMS
        scene.cluster.run("exchange", "create", scene.exchange, *shape)
        scene.file.unlink()
        scene.cluster.enrol(scene.exchange, scene.file)
    else:
        scene.restore()
    scene.give_validation_set("summer" if change == "restore" else "spring", first if "repeat" in change else other)
    scene.connect()
    with logitx.Site(scene.file) as site:
        assert bool(site.standing().scored_revision) == ("repeat" in change), "it is scored only on its own set"


SCORE_AND_TELL = """
import sys
import logitx
import numpy as np

with logitx.Site(sys.argv[1]) as site:
    if len(sys.argv) > 2:
        model = site.new_model(site.generation(), None, np.load(sys.argv[2]), validation_set="spring")
        site.submit(model, 0, logits=np.zeros((4, 3)))
    site.standing()
    site.flush(120)
    print(bool(site.standing().scored_revision))
"""


@pytest.mark.parametrize("labels", ["the same", "others"])
def test_a_client_of_0_3_is_scored_on_whatever_labels_take_an_undone_sets_name(scene: Scene, labels: str) -> None:
    """A limit (SITE-134). The backup and the request are the same in both cases, and the first needs the score."""
    rng = np.random.default_rng(0)
    first, other = (rng.random((200, 3)) < 0.3 for _ in range(2))
    np.save(predictions := scene.folder / "predictions.npy", 4.0 * first - 2)
    environment = {"PYTHONPATH": releases.unpack("0.3", scene.folder)}

    def is_scored(*arguments: Path) -> bool:
        program = [sys.executable, "-c", SCORE_AND_TELL, *map(str, (scene.file, *arguments))]
        return subprocess.check_output(program, env=environment, text=True, timeout=150) == "True\n"

    scene.back_up()
    scene.give_validation_set("spring", first)
    assert is_scored(predictions)
    scene.restore()
    scene.give_validation_set("spring", first if labels == "the same" else other)
    assert is_scored()
    with logitx.Site(scene.file, spool=scene.folder / "elsewhere") as site:
        assert any(weight.quality_weight for weight in site.standing().weights) == (labels == "the same")
