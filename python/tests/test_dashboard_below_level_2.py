"""What the dashboard is told of the sites before an upgrade is finalized."""

import signal
import ssl
import time
from contextlib import closing
from pathlib import Path

import httpx
import pytest
from steps import drain, outcomes, submit
from test_level_0 import OldCluster

import logitx
from lab.cluster import Cluster, wait_for
from lab.known_bug import known_bug


def state_of_the_site(cluster: Cluster, exchange: str) -> str | None:
    """None if the node asks for patience."""
    admin = cluster.credentials
    answer = httpx.get(
        f"{admin['addresses'][0]}/v1/exchanges/{exchange}/overview",
        headers={"Authorization": f"Bearer {admin['token']}"},
        verify=ssl.create_default_context(cadata=admin["ca"]),
        trust_env=False,
        timeout=120,
    )
    return None if answer.status_code in (429, 503) else str(answer.json()["sites"][0]["state"])


@known_bug("PAGE-8: the ledger's clock decides which came last", symptom="^the site is shown as fixed_model")
def test_a_refused_site_stays_listed_below_level_2_though_the_node_stands_still(tmp_path: Path) -> None:
    with closing(OldCluster(tmp_path / "cluster")) as cluster:
        exchange = cluster.exchange()
        with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
            began = time.monotonic()
            model = submit(site, 1, [0], site.new_model(1, fixed=True))
            assert outcomes(drain(site)) == [(0, 1)]
            cluster.run("exchange", "set", exchange, "--forbid-fixed-models")
            submit(site, 1, [1], model)
            with pytest.raises(logitx.SetAsideError, match="fixed"):
                site.flush(timeout_s=60)
        between_s = time.monotonic() - began
        cluster.signal("node1", signal.SIGSTOP)
        time.sleep(between_s + 8)  # the ledger's clock loses more than lay between the receipt and the refusal
        cluster.signal("node1", signal.SIGCONT)
        states: list[str | None] = []

        def is_answered() -> bool:
            states.append(state_of_the_site(cluster, exchange))
            return states[-1] is not None

        wait_for("the overview", is_answered)
        assert states[-1] == "being_refused", f"the site is shown as {states[-1]}"
