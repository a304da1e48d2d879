"""A box without a battery for its clock may start with the time put back."""

import json
import time
from pathlib import Path

from test_agent import make_clinic

from lab import agents
from lab.cluster import Cluster


def test_status_fails_for_a_stopped_timer_though_the_clock_was_put_back(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    clinic.once()
    record = {**agents.record(clinic.credentials), "turn_at": time.time() + 365 * 86400}
    (tmp_path / "clinic.json.agent/record.json").write_text(json.dumps(record))
    agents.command(tmp_path, "status", ok=False)
