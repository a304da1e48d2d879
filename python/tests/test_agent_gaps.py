"""A lesson that lacked labels stays due, and `status` says why."""

import json
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import pytest
from test_agent import ITEMS, SHARDS, Clinic, make_clinic
from test_agent_triage import teach, write_cases

import logitx
from lab import agents, files
from lab.cluster import Cluster
from lab.webserver import WebServer
from logitx._agent import agent, settings, status
from logitx._agent.context import Context
from logitx._errors import UnavailableShardsError

LEARNERS = {
    "cases": 'model.backbone = "backbone.onnx"\nlearn.cases = "cases.csv"\n',
    "no cases": 'model.backbone = "backbone.onnx"\n[learn]\n',
    "command": 'model = { python = "triage.py:predict", classes = ["c2", "c0"] }\nlearn.command = ["true"]\n',
}


def learner_of(cluster: Cluster, folder: Path, kind: str, *, is_taught: bool = True) -> Clinic:
    clinic = make_clinic(cluster, folder)
    write_cases(folder)
    files.write_backbone(folder / "backbone.onnx", "dense")
    (folder / "triage.py").write_text("def predict(paths): return [[-2.0, -1.0] for _ in paths]")
    (folder / "site.toml").write_text(f'credentials = "clinic.json"\nreference = "reference"\n{LEARNERS[kind]}')
    if is_taught:
        teach(cluster, clinic.exchange, folder / "h/hospital.json", -3.0)
    return clinic


def turn(clinic: Clinic) -> tuple[float, str]:
    """That of a service, which learns only when that is due. Gives the time of the last lesson, and the status."""
    top = settings.load(clinic.folder / "site.toml")
    with agent.Agent(top).opened() as opened:
        opened._members[0].turn(once=False)
        opened._wait_for_answers(60)
    facts = status.gather(top.exchanges[0], just_ran=True)
    return facts["trained_at"], status.describe(top.exchanges[0], facts, just_ran=True)


def labelled_items(clinic: Clinic) -> int:
    return int(agents.record(clinic.credentials)["lesson"]["reference_items"])


@contextmanager
def failing(call: str, error: Exception) -> Iterator[None]:
    real = getattr(logitx.Reader, call)

    def fail(reader: logitx.Reader, shards: Any, *rest: Any) -> None:
        if isinstance(error, UnavailableShardsError):
            real(reader, [shard for shard in shards if shard not in error.shards])
        raise error

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(logitx.Reader, call, fail)
        yield


def assert_is_made_up_once(clinic: Clinic, lacking_at: float) -> None:
    learnt_at, printed = turn(clinic)
    assert learnt_at > lacking_at, printed
    assert "lacked" not in printed
    assert turn(clinic)[0] == learnt_at


@pytest.mark.parametrize(
    ("kind", "call", "error", "lacked"),
    [
        ("cases", "refresh", logitx.UnreachableError("cut"), "3 shards of 3"),
        ("cases", "refresh", UnavailableShardsError("lost", shards=frozenset({1})), "1 shard of 3"),
        ("no cases", "refresh", UnavailableShardsError("lost", shards=frozenset({0, 1})), "2 shards of 3"),
        ("command", "refresh", UnavailableShardsError("lost", shards=frozenset({1})), "1 shard of 3"),
    ],
)
def test_a_lesson_whose_labels_could_not_be_fetched_stays_due(
    cluster: Cluster, tmp_path: Path, kind: str, call: str, error: Exception, lacked: str
) -> None:
    clinic = learner_of(cluster, tmp_path, kind)
    with failing(call, error):
        lacking_at, _ = turn(clinic)
        again_at, printed = turn(clinic)
    assert again_at == lacking_at
    assert f"labels of {lacked}, since the consensus could not be fetched" in printed
    assert "all is well" not in printed
    assert_is_made_up_once(clinic, lacking_at)
    assert kind == "command" or labelled_items(clinic) == SHARDS * ITEMS


def test_a_lesson_that_was_not_told_who_teaches_stays_due(cluster: Cluster, tmp_path: Path) -> None:
    clinic = learner_of(cluster, tmp_path, "cases")
    with failing("_support_of", logitx.UnreachableError("cut")):
        lacking_at, _ = turn(clinic)
    assert_is_made_up_once(clinic, lacking_at)


def test_an_outage_among_the_first_items_finds_their_labels_here(cluster: Cluster, tmp_path: Path) -> None:
    clinic = learner_of(cluster, tmp_path, "cases")
    with closing(WebServer(clinic.pack())) as server:
        cluster.run("exchange", "set", clinic.exchange, "--archives", server.url)
        with pytest.MonkeyPatch.context() as patch:

            def cut(*_: Any) -> None:
                raise logitx.UnreachableError("cut")

            def cut_after_one_shard() -> None:
                if len({name for name, _ in server.requests}) == 2:  # the index, and one shard
                    server.cut_after_bytes = 0
                    patch.setattr(logitx.Reader, "refresh", cut)

            server.on_request = cut_after_one_shard
            lacking_at, printed = turn(clinic)
        assert labelled_items(clinic) == ITEMS, printed
        assert "2 shards of 3, since their items were not here" in printed
        server.on_request, server.cut_after_bytes = lambda: None, None
        assert_is_made_up_once(clinic, lacking_at)
    assert labelled_items(clinic) == SHARDS * ITEMS


def test_an_agent_that_was_killed_at_its_first_contact_fetches_items_before_labels(
    cluster: Cluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    clinic = learner_of(cluster, tmp_path, "cases")
    record, left = tmp_path / "clinic.json.agent/record.json", []

    def stop(_: Context) -> None:
        left.append(record.read_text())
        raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Context, "contact", stop)
        with pytest.raises(KeyboardInterrupt):
            turn(clinic)
    record.write_text(left[0])  # a kill would have saved nothing more
    with closing(WebServer(clinic.pack())) as server, caplog.at_level("INFO", "logitx"):
        cluster.run("exchange", "set", clinic.exchange, "--archives", server.url)
        turn(clinic)
    assert caplog.text.index("fetching the items") < caplog.text.index("fetching the consensus")


def test_an_agent_that_was_killed_uploads_what_it_owes_before_it_learns_again(cluster: Cluster, tmp_path: Path) -> None:
    clinic = learner_of(cluster, tmp_path, "cases")
    listing = tmp_path / "reference/logitx-manifest/0000002.sha256"
    aside = listing.rename(tmp_path / "aside")
    turn(clinic)
    aside.rename(listing)

    def turn_after_a_kill_with_a_lesson_due() -> float:
        record = agents.record(clinic.credentials) | {"doing": "fetching the items of shard 2", "trained_at": 1.0}
        (tmp_path / "clinic.json.agent/record.json").write_text(json.dumps(record))
        return turn(clinic)[0]

    assert turn_after_a_kill_with_a_lesson_due() == 1.0
    assert agents.record(clinic.credentials)["receipts"] == SHARDS
    assert turn_after_a_kill_with_a_lesson_due() > 1.0
    assert labelled_items(clinic) == SHARDS * ITEMS


def test_a_site_that_came_first_learns_once_another_teaches_and_not_from_its_own_uploads(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = learner_of(cluster, tmp_path, "cases", is_taught=False)
    lacking_at, _ = turn(clinic)
    assert len(clinic.version(0).receipts) == 1
    again_at, printed = turn(clinic)
    assert again_at == lacking_at
    assert "since there was no consensus yet" in printed
    teach(cluster, clinic.exchange, tmp_path / "h/hospital.json", -3.0)
    assert_is_made_up_once(clinic, lacking_at)


@pytest.mark.parametrize(
    ("loss", "auroc", "verdict"),
    [
        (0.955, 0.702, "cannot be told from"),
        (0.970, 0.900, "cannot be told from"),
        (0.955, 0.823, "is better than"),
        (0.955, 0.900, "is better than"),
        (0.970, 0.702, "is worse than"),
        (0.964, 0.823, "is the same as"),
    ],
)
def test_a_model_is_called_better_or_worse_only_if_both_measures_agree(loss: float, auroc: float, verdict: str) -> None:
    lesson = {"kept": {"loss": loss, "auroc": auroc}, "alone": {"loss": 0.964, "auroc": 0.823}, "held_out": 15}
    assert verdict in status._comparison(lesson)
