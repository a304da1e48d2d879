"""A site keeps its right answers through a training, an upgrade and a new setting."""

from __future__ import annotations

import json
import os
import subprocess
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import wfdb
from test_agent import make_clinic
from test_agent_doubts import state
from test_agent_misread import write_record
from test_agent_predict import Pilot, predicted

from lab import agents
from lab.cluster import Cluster
from logitx._agent import account, export, settings, thresholds
from logitx._agent.models import fingerprint
from logitx._agent.patients import Scorer
from logitx._agent.problems import ProblemError
from logitx._agent.record import Record

FUNCTION = """
import numpy as np
FOLD = 1
GIVEN = np.load(f"head-{FOLD}.npy") * np.load("scale.npy")
def predict(paths):
    return [GIVEN + sum(path.read_bytes()) % 7 / 7 for path in paths]
"""
BOTH_NAMES = 'leads = ["I|ch1", "II|ch2"]'


def test_a_function_with_some_known_weights_scores_nobody_after_a_cut_training(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    for name in ("scale", "head-1", "trained"):
        np.save(tmp_path / f"{name}.npy", [1.0, -1.0])
    (tmp_path / "triage.py").write_text(FUNCTION)
    (tmp_path / "train.sh").write_text("cp trained.npy head-1.npy")
    (tmp_path / "site.toml").write_text(
        f'credentials = "{clinic.credentials.name}"\nreference = "reference"\nlearn.command = ["sh", "train.sh"]\n'
        '[model]\npython = "triage.py:predict"\nclasses = ["c0", "c1"]\n'
    )
    clinic.once()
    assert predicted(tmp_path, "reference/040.png")[0]["c0"]
    record = Record.load(folder := settings.load(tmp_path / "site.toml").exchanges[0].state)
    record.training_from = 1
    record.save(folder)
    np.save(tmp_path / "head-1.npy", [-0.3, 0.3])
    command = [agents.PROGRAM, "predict", "reference/040.png"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert "may be unfinished" in done.stderr
    assert "040.png" not in done.stdout


def test_the_thresholds_file_keeps_the_form_that_a_running_watch_reads(tmp_path: Path) -> None:
    first = thresholds.Thresholds(90, "set", {"c0": thresholds.Threshold(3, 40, 1, 0.2)}, [0.5, -1.25])
    for given in (first, replace(first, response=[2.0]), replace(first, sensitivity_percent=80)):
        thresholds.save(tmp_path, "abc", given)
        thresholds.delete_all_but(tmp_path, ["abc"])
        assert thresholds.load(tmp_path, "abc") == given
        saved = json.loads((tmp_path / "thresholds-abc.json").read_bytes())
        assert saved.pop("checksum") == fingerprint("abc", json.dumps(saved))
        assert [*saved] == ["sensitivity_percent", "validation_set", "classes"]
    [response] = tmp_path.glob("response-*")
    response.write_text(response.read_text().replace("-1.25", "-1.26"))
    assert thresholds.load(tmp_path, "abc") is None
    thresholds.delete_all_but(tmp_path, [])
    assert not [*tmp_path.iterdir()]


def test_the_account_that_has_run_the_agent_goes_on_in_anothers_folder(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    Pilot(cluster, tmp_path)
    top = settings.load(tmp_path / "site.toml")
    (folder := top.exchanges[0].state).mkdir(exist_ok=True)
    Record().save(folder)
    real = Path.stat

    def stat(path: Path, *, follow_symlinks: bool = True) -> os.stat_result:
        """Only root could give the folder away."""
        found = real(path, follow_symlinks=follow_symlinks)
        return os.stat_result((*found[:4], 54321, *found[5:])) if path == folder else found

    monkeypatch.setattr(Path, "stat", stat)
    account.refuse_another(top)
    monkeypatch.setattr(os, "geteuid", lambda: 54321)
    monkeypatch.setattr(account, "_gives_files_to", lambda *_: False)
    with pytest.raises(ProblemError, match="chown -R"):
        account.refuse_another(top)


def test_both_names_end_the_doubt_of_a_model_whose_first_case_has_numbered_leads(
    cluster: Cluster, tmp_path: Path
) -> None:
    pilot = Pilot(cluster, tmp_path, ecg=True)
    pilot.set("--sensitivity", 0.7)
    for path in pilot.cases[0][:20]:
        write_record(path, wfdb.rdsamp(str(path.with_suffix("")))[0], "ch1 ch2")
    pilot.once()
    [sound], _ = pilot.patients("new", 1)
    numbered = write_record(tmp_path / "numbered.hea", wfdb.rdsamp(str(sound.with_suffix("")))[0], "ch1 ch2")
    [before] = predicted(tmp_path, sound)
    state(pilot, BOTH_NAMES)
    assert all(row["flag:c0"] for row in predicted(tmp_path, sound, numbered))
    file = tmp_path / "site.toml"
    file.write_text(file.read_text().replace(BOTH_NAMES, 'leads = ["II|ch1", "I|ch2"]'))
    assert predicted(tmp_path, sound)[0]["c0"] == before["c0"]


def test_stand_ins_from_before_a_setting_still_show_what_the_model_has_learnt(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    pilot = Pilot(cluster, tmp_path, ecg=True)
    pilot.set("--sensitivity", 0.7)
    pilot.once()
    record = Record.load(folder := tmp_path / "clinic.json.agent")
    record.held_as_features = 1
    record.save(folder)
    monkeypatch.setattr(export, "CASES", "absent")  # a model of release 0.4 states nothing of its cases
    [sound], _ = pilot.patients("new", 1)
    signal = wfdb.rdsamp(str(sound.with_suffix("")))[0]
    state(pilot, BOTH_NAMES)
    top = settings.load(tmp_path / "site.toml")
    scorer = Scorer(top, top.exchanges[0])
    try:
        assert scorer.score(sound).flags
        assert scorer.score(write_record(tmp_path / "numbered.hea", signal, "ch1 ch2")).flags
        assert scorer.score(write_record(tmp_path / "chest.hea", signal, "V1 V2")).error
    finally:
        scorer.close()
