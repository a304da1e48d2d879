"""`card` names the teachers of a model from the very versions that taught it, or names none."""

from __future__ import annotations

import shutil
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import pytest
from test_agent_approval import ask_for_approval, card_of
from test_agent_holds import turn_with_a_cut
from test_agent_weaker_labels import HOSPITALS, ITEMS, Network

import logitx
from lab.cluster import Cluster
from logitx._agent import receipts, strength


@contextmanager
def lists_out_of_reach() -> Iterator[None]:
    def cut(*_: object) -> None:
        raise logitx.UnreachableError("the link is cut")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(receipts, "_ask", cut)
        yield


@pytest.fixture(scope="module")
def another(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path_factory.mktemp("another") / "cluster", 1)) as cluster:
        yield cluster


def move(network: Network, cluster: Cluster, name: str = "") -> None:
    """The site gets the credentials of a new exchange in this cluster, which by default has the old one's name."""
    folder = network.folder
    network.cluster.run("exchange", "delete", network.exchange, "--confirm")
    network.cluster = cluster
    network.exchange = cluster.exchange(name=name or network.exchange, shards=1, items=ITEMS)
    cluster.run("manifest", "pin", folder / "reference", "--exchange", network.exchange)
    shutil.rmtree(folder / "others")
    (folder / "own.json").unlink()
    cluster.enrol(network.exchange, folder / "own.json")


def teachers(model: dict[str, Any]) -> tuple[list[str], int, int]:
    return sorted(model["sites"]), model["awaited_shards"], model["lost_shards"]


@pytest.mark.parametrize(("is_same_cluster", "needs_approval"), [(True, False), (False, False), (False, True)])
def test_awaited_receipts_are_not_taken_from_a_new_exchange(
    cluster: Cluster, another: Cluster, tmp_path: Path, is_same_cluster: bool, needs_approval: bool
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    if needs_approval:
        ask_for_approval(tmp_path)
    network.teach(HOSPITALS[:2])
    with lists_out_of_reach():
        turn_with_a_cut(tmp_path)
    if needs_approval:
        network.command("approve")
    assert teachers(card_of(tmp_path)["model"]) == ([], 1, 0)
    move(network, cluster if is_same_cluster else another)
    network.teach(HOSPITALS[2:], confusion=0.1)
    turn_with_a_cut(tmp_path)
    assert teachers(card_of(tmp_path)["history"][0]) == ([], 0, 1)


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_model_of_an_earlier_release_gets_its_receipts_only_where_it_was_taught(
    cluster: Cluster, another: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_moved: bool
) -> None:
    """Its notes have the numbers of the versions, and only the file of its labels names the exchange."""
    network, notes = Network(cluster, tmp_path, validated=False), strength.Teaching.notes
    network.teach(HOSPITALS[:2])
    with monkeypatch.context() as patch:
        patch.setattr(strength.Teaching, "notes", lambda *a: {k: notes(*a)[k] for k in ("taught", "versions")})
        turn_with_a_cut(tmp_path)
    shutil.rmtree(tmp_path / "own.json.history")
    if is_moved:
        move(network, another)
        network.teach(HOSPITALS[2:], confusion=0.1)
    turn_with_a_cut(tmp_path)
    found = card_of(tmp_path)["history"][0]
    assert (found["how"], teachers(found)) == ("found in use", ([], 0, 1) if is_moved else (HOSPITALS[:2], 0, 0))


@pytest.mark.parametrize("is_moved", [False, True])
def test_the_same_labels_from_other_sites_have_their_own_teachers(
    cluster: Cluster, another: Cluster, tmp_path: Path, is_moved: bool
) -> None:
    network = Network(cluster, tmp_path, validated=False)
    network.teach(HOSPITALS[:2])
    turn_with_a_cut(tmp_path)
    if is_moved:
        move(network, another)
    else:
        for name in HOSPITALS[:2]:
            cluster.run("site", "withdraw", name, "--exchange", network.exchange)
    network.teach(HOSPITALS[2:])
    turn_with_a_cut(tmp_path)
    first, second = card_of(tmp_path)["history"]
    assert first["labels"] == second["labels"]
    assert [sorted(first["sites"]), sorted(second["sites"])] == [HOSPITALS[:2], HOSPITALS[2:]]


def test_receipts_keep_the_name_of_their_exchange(cluster: Cluster, tmp_path: Path) -> None:
    network = Network(cluster, tmp_path, validated=False)
    network.teach(HOSPITALS[:1])
    turn_with_a_cut(tmp_path)
    wanted = [f"{network.exchange}:0:1:hospital0"]
    move(network, cluster, f"{network.exchange}-new")
    assert card_of(tmp_path)["model"]["receipts"] == wanted


@pytest.mark.parametrize("is_undone", [False, True])
def test_a_restore_leaves_awaited_receipts_right_or_lost(tmp_path: Path, is_undone: bool) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        network = Network(cluster, tmp_path, validated=False)
        for name in HOSPITALS:
            cluster.enrol(network.exchange, tmp_path / f"others/{name}.json", "site", "--kind", "hospital")
        network.teach(HOSPITALS[:1])
        cluster.run("backup", tmp_path / "backup")
        if is_undone:
            network.teach(HOSPITALS[1:2])
        with lists_out_of_reach():
            turn_with_a_cut(tmp_path)
        cluster.restore(tmp_path / "backup")
        network.teach(HOSPITALS[2:], confusion=0.1)
        turn_with_a_cut(tmp_path)
    assert teachers(card_of(tmp_path)["history"][0]) == (([], 0, 1) if is_undone else (HOSPITALS[:1], 0, 0))
