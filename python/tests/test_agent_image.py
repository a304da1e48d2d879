"""An agent that is restored from an old image does not replace the site's later work."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest
from test_agent import make_clinic

from lab import agents
from lab.cluster import Cluster
from logitx._agent import agent, member, settings


def test_an_images_superseded_model_is_sent_again_only_when_asked(cluster: Cluster, tmp_path: Path) -> None:
    box, image = tmp_path / "box", tmp_path / "image"
    clinic = make_clinic(cluster, box)
    clinic.once()
    before = Path(shutil.copytree(box, tmp_path / "before"))
    clinic.edit("triage.py", "-1.0", "-2.0")
    with pytest.MonkeyPatch.context() as unsent:
        unsent.setattr(member._GuardedSite, "_may_send", lambda _: False)
        unsent.setattr(member.Member, "may_upload", lambda _: True)
        with agent.Agent(settings.load(box / "site.toml")).opened() as running:
            running._members[0].turn(once=True)
    box.rename(image)
    before.rename(box)
    clinic.edit("triage.py", "-1.0", "3.0")
    clinic.once()
    shutil.rmtree(box)
    image.rename(box)
    for _ in range(2):
        printed = clinic.once(ok=False)
        assert clinic.logit(0) == 3
    assert "--new-model" in printed
    agents.command(box, "run", "--once", "--new-model")
    assert clinic.logit(0) == -2


def test_a_withdrawal_after_a_restore_is_not_taken_for_another_disk(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        clinic = make_clinic(cluster, tmp_path / "box")
        cluster.run("backup", tmp_path / "backup")
        clinic.once()
        cluster.restore(tmp_path / "backup")
        for undo in ([], ["--undo"]):
            cluster.run("site", "withdraw", "clinic", "--exchange", clinic.exchange, *undo)
        agent.run_once(settings.load(clinic.folder / "site.toml"))
        clinic.once()
        assert clinic.logit(0) == -1
