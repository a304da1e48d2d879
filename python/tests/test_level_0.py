"""This client and a cluster at level 0, and the restore of a backup from then."""

import json
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from steps import drain, outcomes, submit
from test_agent import SHARDS, make_clinic
from test_agent_new_cluster import move
from test_restore import alter_spool
from test_restored_generation import QUICK, are_receipts, reach

import logitx
from lab.cluster import Cluster, rewrite, wait_for


class OldCluster(Cluster):
    """Its node's files are as the release of level 0 writes them, which says nothing of levels."""

    keeps_level_0 = True

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, 1)  # it finds free ports
        self.close()
        (node,) = json.loads((directory / "node1.json").read_text())["nodes"]
        self.directory = directory.with_name(directory.name + "-old")
        self.admin = self.directory / "admin.json"
        host = f"{node['public']},{node['peer']}".removeprefix("https://")
        self.run("init", "--dir", self.directory, "--data-dir", "{name}", host)
        self.credentials = json.loads(self.admin.read_text())
        self.run("create", "--config", self.directory / "node1.json")
        self.restart("node1")
        self.healthy_leader()

    def run(self, *args: object) -> str:
        if args[0] == "create" and self.keeps_level_0:
            rewrite(self.directory / "node1.json", founding_level=0)
        return super().run(*args)

    def level(self) -> int:
        return int(json.loads(self.run("upgrade", "status", "--json"))["level"])


@pytest.fixture
def old(tmp_path: Path) -> Iterator[OldCluster]:
    with closing(OldCluster(tmp_path / "cluster")) as cluster:
        assert cluster.level() == 0
        yield cluster


@pytest.mark.parametrize("knew_the_pin", [False, True])
@pytest.mark.parametrize("other_items", [False, True])
def test_predictions_do_not_go_to_a_new_cluster(
    old: Cluster, tmp_path: Path, other_items: bool, knew_the_pin: bool
) -> None:
    clinic = make_clinic(old, tmp_path)
    clinic.once()
    if not knew_the_pin:  # when it made the model
        alter_spool(clinic.credentials, "UPDATE models SET reference = 0")
    with closing(OldCluster(tmp_path / "another")) as another:
        move(clinic, another, other_items=other_items)
        with logitx.Site(clinic.credentials) as site:
            reasons = [answer.reason for answer in drain(site) if isinstance(answer, logitx.Refusal)]
            assert reasons == ["wrong_exchange"] * SHARDS
            assert not site.receipts()
        clinic.once()
        assert clinic.logit(2) == (3.0 if other_items else -3.0)


@pytest.mark.parametrize("has_learnt_since", [False, True])
def test_a_fixed_model_is_declared_again_after_a_restore(
    old: OldCluster, tmp_path: Path, has_learnt_since: bool
) -> None:
    exchange = old.exchange()
    file = old.enrol(exchange, tmp_path / "clinic.json")
    old.run("backup", tmp_path / "backup")
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.new_model(1, fixed=True))
        drain(site)
    old.restore(tmp_path / "backup")
    assert old.level() == 0
    old.run("exchange", "set", exchange, "--forbid-fixed-models")
    if has_learnt_since:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(logitx.Site, "_may_send", lambda _: False)
            with logitx.Site(file) as site:
                submit(site, 2, [1])
    with logitx.Site(file) as site:
        wait_for("the refusal", site._spool.why_all_are_aside)
        site._spool.take_answers()
        with pytest.raises(logitx.SetAsideError):
            site.flush(timeout_s=120)
        assert [receipt.shard for receipt in site.receipts()] == ([1] if has_learnt_since else [])
        old.run("exchange", "set", exchange, "--forbid-fixed-models=false")
        assert [type(answer) for answer in drain(site)] == [logitx.Receipt]


def test_proofs_hold_in_a_backup_from_before_the_upgrade(old: OldCluster, tmp_path: Path) -> None:
    exchange = old.exchange(*QUICK, "--staleness-bound", 2)
    file, late = (old.enrol(exchange, tmp_path / name) for name in ("clinic.json", "late.json"))
    old.run("backup", tmp_path / "backup")
    old.run("upgrade", "finalize")
    with logitx.Site(file) as site, logitx.Site(late) as other:
        reach(site, 5)
        submit(site, 1, [0], site.new_model(5))
        drain(site)
        submit(other, 2, [1], other.new_model(1))
        assert outcomes(drain(other)) == [(1, "stale")]
    old.keeps_level_0 = False
    old.restore(tmp_path / "backup")
    with logitx.Site(late) as other:
        submit(other, 2, [1], other.last_model())
        assert outcomes(drain(other)) == [(1, "stale")]
    with logitx.Site(file) as site:
        assert 0 in are_receipts(drain(site))


@pytest.mark.parametrize("is_finalized", [False, True], ids=["no proofs", "proofs under another key"])
def test_sites_whose_proofs_do_not_hold_take_the_generation_back_together(
    old: OldCluster, tmp_path: Path, is_finalized: bool
) -> None:
    exchange = old.exchange(*QUICK)
    files = [old.enrol(exchange, tmp_path / name) for name in ("first.json", "second.json")]
    old.run("backup", tmp_path / "backup")
    if is_finalized:
        old.run("admin", "rotate")
        old.run("upgrade", "finalize")
    with logitx.Site(files[0]) as site:
        reach(site, 4)
    for shard, file in enumerate(files):
        with logitx.Site(file) as site:
            submit(site, 1, [shard], site.new_model(4))
            drain(site)
    old.keeps_level_0 = False
    old.restore(tmp_path / "backup")
    with logitx.Site(files[1]) as site:
        with pytest.raises(logitx.SetAsideError):
            site.flush(timeout_s=120)
        with logitx.Site(files[0]) as other:
            assert 0 in are_receipts(drain(other))
        assert are_receipts(drain(site)) == [1]
