"""A restore to a backup of an earlier generation."""

import json
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import httpx
import pytest
from steps import assert_holds, drain, outcomes, submit
from test_agent import SHARDS, make_clinic
from test_restore import ClusterWithAWrongClock, alter_spool

import logitx
from lab import agents
from lab.cluster import Cluster, Link, rewrite, wait_for

QUICK = "--generation", "1ms"
"""Each generation ends as soon as enough sites have uploaded in it, and is held up until then."""
WAIT_IS_OVER = "--settle-generation"
"""As if the site with the proof came only after the exchange had given up waiting for it."""


@pytest.fixture
def own(tmp_path: Path) -> Iterator[ClusterWithAWrongClock]:
    with closing(ClusterWithAWrongClock(tmp_path / "cluster", 1)) as cluster:
        yield cluster


def reach(site: logitx.Site, generation: int, shard: int = 7) -> None:
    """Uploads the shard in each generation until this one has begun."""
    while (now := site.generation()) < generation:
        submit(site, now, [shard], site.new_model(now))
        drain(site)
        wait_for("the next generation", lambda: site.generation() > now)


def are_receipts(answers: list[logitx.Answer]) -> list[int]:
    return sorted(answer.shard for answer in answers if isinstance(answer, logitx.Receipt))


def ask(file: Path, seen: str) -> httpx.Response:
    credentials = json.loads(file.read_text())
    url = f"{credentials['addresses'][0]}/v1/exchanges/{credentials['exchange']['name']}/generation"
    headers = {"Authorization": f"Bearer {credentials['token']}", "Logitx-Seen": seen}
    return httpx.get(url, headers=headers, verify=ssl.create_default_context(cadata=credentials["ca"]))


def without_proofs(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Has the client send what that of level 0 does."""
    rewrite(file, exchange={**json.loads(file.read_text())["exchange"], "identity": None})
    monkeypatch.setattr("logitx._link.Link._show_seen", lambda *_: None)


@pytest.mark.parametrize("ahead_s", [0, 3600], ids=["right clock", "wrong clock"])
def test_lost_and_waiting_uploads_count_after_each_restore(
    own: ClusterWithAWrongClock, tmp_path: Path, ahead_s: int
) -> None:
    exchange = own.exchange(*QUICK)
    file, away = (own.enrol(exchange, tmp_path / name) for name in ("clinic.json", "away.json"))
    with logitx.Site(away) as site:
        submit(site, 9, [5])
        drain(site)
    own.run("backup", tmp_path / "backup")
    with closing(Link(file)) as link:
        with logitx.Site(file) as site:
            reach(site, 4)
            submit(site, 1, [0, 1], site.new_model(4))
            drain(site)
            reach(site, 5)
            link.do("down")
            submit(site, 2, [2, 3], site.new_model(5))
        for own.ahead_s in (ahead_s, 0):
            own.restore(tmp_path / "backup")
            link.do("up")
            with logitx.Site(file) as site:
                assert site.generation() >= 5
                assert are_receipts(drain(site)) == [0, 1, 2, 3, 7]
                assert_holds(site, 1, seed=1, number=site.version(1).number)
                assert_holds(site, 3, seed=2, number=site.version(3).number)
                first = ask(file, "").json()["history"] << 22
                assert_holds(site, 5, seed=9, number=first)  # the backup's own, whose site has been offline throughout


def test_the_time_since_the_backup_ages_nobody(own: Cluster, tmp_path: Path) -> None:
    """Thousands of periods pass, while the generation is held up and while the cluster is down."""
    file = own.enrol(own.exchange(*QUICK, "--staleness-bound", 2), tmp_path / "clinic.json")
    own.run("backup", tmp_path / "backup")
    with logitx.Site(file) as site:
        reach(site, 3)
    own.restore(tmp_path / "backup")
    with logitx.Site(file) as site:
        assert site.generation() in (3, 4)  # its own uploads may have ended one more by now
        assert 7 in are_receipts(drain(site))


def test_what_was_refused_as_stale_stays_so(own: Cluster, tmp_path: Path) -> None:
    exchange = own.exchange(*QUICK, "--staleness-bound", 2)
    file, other = (own.enrol(exchange, tmp_path / name) for name in ("clinic.json", "other.json"))
    own.run("backup", tmp_path / "backup")
    with logitx.Site(file) as site, logitx.Site(other) as mover:
        model = submit(site, 1, [1])
        drain(site)
        reach(mover, 4)
        submit(site, 1, [0], model)  # it has not asked for the generation since, and learns of it from the refusal
        assert outcomes(drain(site)) == [(0, "stale")]
    own.restore(tmp_path / "backup")
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.last_model())
        assert outcomes(drain(site)) == [(1, "stale"), (0, "stale")]
        submit(site, 2, [2], site.new_model(2))  # exactly the bound
        assert are_receipts(drain(site)) == [2]


def test_a_withdrawal_after_a_restore_ends_the_uploads_that_were_undone(own: Cluster, tmp_path: Path) -> None:
    exchange = own.exchange()
    file = own.enrol(exchange, tmp_path / "clinic.json")
    own.run("backup", tmp_path / "backup")
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    own.restore(tmp_path / "backup")
    for flag in ("--erase", "--undo"):
        own.run("site", "withdraw", "clinic", "--exchange", exchange, flag)
    with logitx.Site(file) as site:
        site.generation()
        assert outcomes(drain(site)) == [(0, "superseded")]
        submit(site, 1, [1], site.last_model())
        assert are_receipts(drain(site)) == [1]


def test_one_site_cannot_move_the_generation_by_its_word(
    own: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    exchange = own.exchange(*QUICK)
    file, _ = (own.enrol(exchange, tmp_path / name) for name in ("liar.json", "other.json"))
    own.run("backup", tmp_path / "backup")
    own.restore(tmp_path / "backup")
    proof = json.loads(file.read_text())["exchange"]["generation_proof"]
    assert [ask(file, seen).json()["generation"] for seen in (f"50.{proof}", "50.0")] == [1, 1]
    assert ask(file, "50").json()["reason"] == "malformed"
    with logitx.Site(file) as site:
        submit(site, 1, [0], site.new_model(50))
        assert (outcomes(drain(site)), site.generation()) == ([(0, "future_generation")], 1)
    without_proofs(file, monkeypatch)
    with logitx.Site(file) as site:
        submit(site, 2, [0], site.new_model(50))
        with pytest.raises(logitx.SetAsideError, match="restore"):
            site.flush(timeout_s=120)
        assert site.generation() == 1


def test_sites_that_keep_no_proofs_take_the_generation_back_together(
    own: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    exchange = own.exchange(*QUICK)
    files = [own.enrol(exchange, tmp_path / name) for name in ("first.json", "second.json")]
    own.run("backup", tmp_path / "backup")
    for file in files:
        without_proofs(file, monkeypatch)
    with logitx.Site(files[0]) as site:
        reach(site, 4)
    for shard, file in enumerate(files):
        with logitx.Site(file) as site:
            submit(site, 1, [shard], site.new_model(4))
            drain(site)
    own.restore(tmp_path / "backup")
    with logitx.Site(files[1]) as site:
        with pytest.raises(logitx.SetAsideError):
            site.flush(timeout_s=120)
        with logitx.Site(files[0]) as other:
            assert 0 in are_receipts(drain(other))
        assert are_receipts(drain(site)) == [1]


def test_the_agents_work_counts_after_a_restore_with_no_new_pass(own: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(own, tmp_path, *QUICK)
    own.run("backup", tmp_path / "backup")
    clinic.pass_generations(3)
    clinic.once()
    (before,) = [receipt for receipt in clinic.version(1).receipts if receipt.site == "clinic"]
    assert before.generation > 1
    own.restore(tmp_path / "backup")
    clinic.once()
    for shard in range(SHARDS):
        (after,) = clinic.version(shard).receipts
        assert (after.revision, after.generation) == (before.revision, before.generation)


@pytest.mark.parametrize("has_new_files", [False, True])
def test_an_agent_with_no_proof_gets_its_dates_back_with_the_generation(
    own: Cluster, tmp_path: Path, has_new_files: bool
) -> None:
    clinic = make_clinic(own, tmp_path, *QUICK, "--staleness-bound", 4)
    mover = own.enrol(clinic.exchange, tmp_path / "mover.json", "site", "--kind", "hospital")
    for name in ("second.json", "third.json"):  # so that the clinic's claim is not enough
        own.enrol(clinic.exchange, tmp_path / name)
    own.run("backup", tmp_path / "backup")
    with logitx.Site(mover) as site:
        reach(site, 9, shard=0)
    clinic.once()
    (before,) = [receipt for receipt in clinic.version(1).receipts if receipt.site == "clinic"]
    alter_spool(clinic.credentials, "DELETE FROM notes WHERE name = 'proof'")  # as if it had just been updated
    own.restore(tmp_path / "backup")
    own.run("exchange", "set", clinic.exchange, WAIT_IS_OVER)
    if has_new_files:
        model = clinic.folder / "triage.py"
        model.write_text(model.read_text() + "\nVERSION = 2\n")
    clinic.once()
    assert [receipt.generation for receipt in clinic.version(1).receipts] == [1]
    with logitx.Site(mover) as site:
        assert site.generation() >= 9
    clinic.once()
    assert [receipt.generation for receipt in clinic.version(1).receipts] == [before.generation]


def test_a_model_that_is_made_just_after_a_restore_with_no_list_is_fresh(own: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(own, tmp_path, *QUICK, "--staleness-bound", 6)
    mover = own.enrol(clinic.exchange, tmp_path / "mover.json", "site", "--kind", "hospital")
    own.run("backup", tmp_path / "backup")
    with logitx.Site(mover) as site:
        reach(site, 9, shard=0)
    own.restore(tmp_path / "backup")
    own.run("exchange", "set", clinic.exchange, "--generation", "1h", WAIT_IS_OVER)
    clinic.once()
    with logitx.Site(mover) as site:
        site.standing()
        assert 0 in are_receipts(drain(site))
    subprocess.run([agents.PROGRAM, "run", "--once"], cwd=clinic.folder, timeout=300, check=False)
    record = agents.record(clinic.credentials)
    assert not record["age_problem"], f"the new model is of generation {record['model_generation']}, and stale"
