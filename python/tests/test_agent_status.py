"""`logitx-site status` and `check` never say that all is well when it is not."""

from __future__ import annotations

import json
import subprocess
import time
from contextlib import closing
from pathlib import Path

import httpx
import numpy as np
import pytest
from steps import submit
from test_agent import ITEMS, SHARDS, Clinic, make_clinic
from test_lost import lose_every_payload

import logitx
from lab import agents
from lab.cluster import Cluster, wait_for
from lab.proxy import Forward, Proxy
from logitx._agent import agent, settings

AGEING = "--generation", "1ms", "--staleness-bound", 3


def make_trainer(cluster: Cluster, folder: Path, *flags: object) -> Clinic:
    clinic = make_clinic(cluster, folder, *flags)
    (folder / "train.sh").write_text("exit 0\n")
    clinic.edit("site.toml", "[model]", '[learn]\ncommand = ["sh", "train.sh"]\n[model]')
    return clinic


def problems(folder: Path) -> list[str]:
    """Those of each exchange, as one text."""
    told = subprocess.run([agents.PROGRAM, "status", "--json"], cwd=folder, capture_output=True)
    return [" ".join(exchange["problems"]) for exchange in json.loads(told.stdout)["exchanges"]]


def test_status_says_that_the_model_is_stale_also_while_the_training_runs(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_trainer(cluster, tmp_path, *AGEING)
    clinic.once()
    clinic.pass_generations(5)
    (tmp_path / "train.sh").write_text("exit 3\n")
    assert "is stale" in clinic.once(ok=False)

    (tmp_path / "train.sh").write_text("touch training; exec sleep 600\n")  # it takes long, or hangs
    with agents.running(tmp_path):
        wait_for("the training", (tmp_path / "training").exists)
        wait_for("the record", lambda: "training" in agents.record(clinic.credentials)["doing"])
        told = agents.command(tmp_path, "status", ok=False)
    assert "is stale" in told
    assert "ended with error 3" in told


TRAINER_AND_ANOTHER = """
[[exchange]]
credentials = "a/clinic.json"
reference = "a/reference"
model = { python = "a/triage.py:predict", classes = ["c2", "c0"] }
learn.command = ["sh", "train.sh"]

[[exchange]]
credentials = "b/clinic.json"
reference = "b/reference"
model = { python = "b/triage.py:predict", classes = ["c2", "c0"], fixed = true }
"""


def test_models_that_go_stale_while_a_training_hangs_are_reported(cluster: Cluster, tmp_path: Path) -> None:
    clinics = [make_clinic(cluster, tmp_path / name, *AGEING) for name in "ab"]
    (tmp_path / "site.toml").write_text(TRAINER_AND_ANOTHER)
    (tmp_path / "train.sh").write_text("exit 0\n")
    agents.command(tmp_path, "run", "--once")
    (tmp_path / "train.sh").write_text("touch training; exec sleep 600\n")
    with agents.running(tmp_path):
        wait_for("the training", (tmp_path / "training").exists)
        for clinic in clinics:
            clinic.pass_generations(5)
        wait_for("both to be called stale", lambda: all("is stale" in told for told in problems(tmp_path)))


def test_status_fails_for_an_agent_that_should_be_running(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    assert "not finished a turn" in agents.command(tmp_path, "status", ok=False)
    with agents.running(tmp_path) as process:
        wait_for("the receipts", lambda: agents.record(clinic.credentials).get("receipts") == SHARDS)
        agents.command(tmp_path, "status")
        process.kill()
    assert "it has stopped" in agents.command(tmp_path, "status", ok=False)

    # A site may take its turns by a timer, as long as that goes on.
    clinic.once()
    agents.command(tmp_path, "status")
    record = {**agents.record(clinic.credentials), "turn_at": time.time() - 2 * 86400}
    (tmp_path / "clinic.json.agent/record.json").write_text(json.dumps(record))
    assert "last took a turn 2 days ago" in agents.command(tmp_path, "status", ok=False)


def test_status_fails_for_an_agent_that_has_got_nowhere_for_a_day(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    record = {**agents.record(clinic.credentials), "moved_at": time.time() - 2 * 86400}
    (tmp_path / "clinic.json.agent/record.json").write_text(json.dumps(record))
    with closing(agent.lock_of(settings.load(tmp_path / "site.toml").exchanges[0])) as lock:
        assert lock.take()  # as a running agent has it
        assert "got nowhere" in agents.command(tmp_path, "status", ok=False)


def test_check_does_not_call_a_withdrawn_site_ready(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange)
    assert "has withdrawn this site" in agents.command(tmp_path, "check", ok=False)


@pytest.mark.parametrize("hears_of_it", [True, False])
def test_a_site_that_is_admitted_again_uploads_again(cluster: Cluster, tmp_path: Path, hears_of_it: bool) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange)
    if hears_of_it:
        assert "has withdrawn this site" in clinic.once(ok=False)
    cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange, "--undo")
    printed = clinic.once()
    assert [len(clinic.version(shard).receipts) for shard in range(SHARDS)] == [1] * SHARDS, printed


def test_uploads_that_are_set_aside_are_told_of_and_count_later(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange)
    with logitx.Site(clinic.credentials) as site:  # as if the withdrawal had come in the middle of a pass
        submit(site, 1, [0], site.new_model(site.generation()))
    assert "set aside as withdrawn" in clinic.once(ok=False)
    status = agents.command(tmp_path, "status", ok=False)
    assert "set aside as withdrawn" in status
    assert "safe on this disk: 1 upload" in status
    cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange, "--undo")
    printed = clinic.once()
    assert "set aside" not in printed + agents.command(tmp_path, "status")
    assert [len(clinic.version(shard).receipts) for shard in range(SHARDS)] == [1] * SHARDS, printed


def test_uploads_that_are_set_aside_are_asked_about_once_a_turn(cluster: Cluster, tmp_path: Path, proxy: Proxy) -> None:
    clinic = make_clinic(cluster, tmp_path)
    cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange)
    with logitx.Site(clinic.credentials) as site:
        site.submit(site.new_model(1), 0, logits=np.zeros((ITEMS, 3)))
        with pytest.raises(logitx.SetAsideError):
            site.flush(120)
    paths: list[str] = []

    def note(request: httpx.Request, forward: Forward) -> httpx.Response:
        paths.append(request.url.path)
        return forward()

    with agents.running(tmp_path):
        wait_for("the end of the turn", lambda: agents.record(clinic.credentials).get("turn_at"))
        proxy.meddle = note
        time.sleep(5)  # for questions that must not come
    assert sum(path.endswith("/lookups") for path in paths) <= 3
    cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange, "--undo")
    assert "a receipt for 3 of 3 shards" in clinic.once()


def test_a_class_that_check_announces_is_heard_though_positives_leaves_it_out(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.edit("site.toml", "[model]", "[model]\npositives = { c0 = 40 }")
    assert "positives under [model] lacks c2" in agents.command(tmp_path, "check", ok=False)
    assert "positives under [model] lacks c2" in clinic.once(ok=False)
    clinic.edit("site.toml", "c0 = 40", "c0 = 40, c2 = 0")
    assert "answers for c0, and not for c1, c2" in agents.command(tmp_path, "check")


def test_lost_uploads_that_are_not_yet_sent_again_do_not_count_as_receipts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The link fails just as the agent asks which uploads the cluster has lost."""
    monkeypatch.setattr(agent, "_ONCE_STALLED_S", 2.0)
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        clinic = make_clinic(cluster, tmp_path / "clinic")
        clinic.once()
        lose_every_payload(cluster, clinic.credentials, SHARDS)
        with closing(Proxy(cluster.credentials["ca"], tmp_path / "proxy.pem")) as proxy:
            proxy.meddle = lambda request, forward: None if request.url.path.endswith("/lost") else forward()
            monkeypatch.setenv("https_proxy", proxy.url)
            monkeypatch.setenv("LOGITX_CA_BUNDLE", str(proxy.bundle))
            with agent.Agent(settings.load(clinic.folder / "site.toml")).opened() as opened:
                assert not opened.once()
            proxy.meddle = lambda _, forward: forward()
            assert agents.record(clinic.credentials)["pending"] == SHARDS
            clinic.once()
            assert [len(clinic.version(shard).receipts) for shard in range(SHARDS)] == [1] * SHARDS


def test_a_model_that_went_stale_during_a_training_is_still_stale_when_it_ends(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_trainer(cluster, tmp_path, *AGEING)
    clinic.once()
    (tmp_path / "train.sh").write_text("touch training; while [ ! -e go ]; do sleep 0.05; done\n")
    process = subprocess.Popen([agents.PROGRAM, "run", "--once"], cwd=tmp_path, stdout=subprocess.PIPE, text=True)
    try:
        wait_for("the training", (tmp_path / "training").exists)
        clinic.pass_generations(5)
        wait_for("the model to be called stale", lambda: agents.record(clinic.credentials)["age_problem"])
    finally:
        (tmp_path / "go").touch()
        printed = process.communicate()[0]
    assert "is stale" in printed


def test_a_withdrawal_is_noticed_though_the_first_upload_got_its_receipt_after_it(tmp_path: Path) -> None:
    """Shard 1 is spooled first, but its owners are down, so only shard 2 has a receipt to lose."""
    with closing(Cluster(tmp_path / "cluster", 6, "--zones", 3)) as cluster:
        cluster.healthy_leader()
        clinic = make_clinic(cluster, tmp_path / "clinic")
        (clinic.folder / "reference/logitx-manifest/0000000.sha256").unlink()
        for node in ("node4", "node5"):
            cluster.kill(node)
        with agents.running(clinic.folder):
            wait_for("a receipt", lambda: agents.record(clinic.credentials).get("receipts"))
        for node in ("node4", "node5"):
            cluster.restart(node)
        cluster.healthy_leader()
        cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange)
        cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange, "--undo")
        with logitx.Site(clinic.credentials) as site:  # as the agent's sender does while the turn begins
            site.flush(120)
        printed = clinic.once()
        assert [len(clinic.version(shard).receipts) for shard in (1, 2)] == [1, 1], printed


def test_status_calls_a_stale_model_stale_as_soon_as_a_turn_has_heard_the_generation(
    cluster: Cluster, tmp_path: Path
) -> None:
    """An agent that is killed for lack of memory in each turn, and that systemd starts again, never gets further."""
    clinic = make_clinic(cluster, tmp_path, *AGEING)
    clinic.set('every = "2h"')
    clinic.edit(
        "triage.py",
        "from pathlib import Path",
        "from pathlib import Path\nimport os, time\n"
        "if os.path.exists('slow'): Path('loading').touch(); time.sleep(600)",
    )
    clinic.once()
    clinic.pass_generations(8)
    (tmp_path / "slow").touch()
    began = time.time()
    with agents.running(tmp_path):
        wait_for("the model to be loading", (tmp_path / "loading").exists)
        wait_for("the record", lambda: agents.record(clinic.credentials)["contact_at"] > began)
        told = subprocess.run([agents.PROGRAM, "status"], cwd=tmp_path, capture_output=True, text=True)
    assert told.returncode == 1, told.stdout


def test_uploads_that_are_set_aside_are_not_asked_about_twice_a_second_beside_one_that_waits(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The operator forbade the clinic's fixed model, and it has another. Shard 1's owners are down."""
    with closing(Cluster(tmp_path / "cluster", 6, "--zones", 3)) as cluster:
        cluster.healthy_leader()
        clinic = make_clinic(cluster, tmp_path / "clinic")
        cluster.run("exchange", "set", clinic.exchange, "--forbid-fixed-models")
        with logitx.Site(clinic.credentials) as site:
            site.submit(site.new_model(1, fixed=True), 1, logits=np.zeros((ITEMS, 3)))
            with pytest.raises(logitx.SetAsideError):
                site.flush(120)
        for node in ("node4", "node5"):
            cluster.kill(node)
        paths: list[str] = []

        def note(request: httpx.Request, forward: Forward) -> httpx.Response:
            paths.append(request.url.path)
            return forward()

        with closing(Proxy(cluster.credentials["ca"], tmp_path / "proxy.pem")) as proxy:
            monkeypatch.setenv("https_proxy", proxy.url)
            monkeypatch.setenv("LOGITX_CA_BUNDLE", str(proxy.bundle))
            with agents.running(clinic.folder):
                wait_for("the other receipts", lambda: agents.record(clinic.credentials).get("receipts") == SHARDS - 1)
                time.sleep(10)
                proxy.meddle = note
                time.sleep(10)  # for questions that must not come
        assert sum(path.endswith("/lookups") for path in paths) <= 5, paths


def test_an_agent_that_has_been_offline_past_the_bound_is_wrong(cluster: Cluster, tmp_path: Path) -> None:
    make_clinic(cluster, tmp_path).once()
    file = tmp_path / "clinic.json.agent/record.json"
    record = json.loads(file.read_text()) | {"offline": "no route"}
    file.write_text(json.dumps(record))
    assert "That was so at the last contact" in agents.command(tmp_path, "status")
    file.write_text(json.dumps(record | {"contact_at": record["contact_at"] - 86400}))
    assert "may have expired" in agents.command(tmp_path, "status", ok=False)
