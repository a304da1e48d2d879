"""A connection that goes dead while it carries validation predictions, as when a carrier forgets its mapping."""

import threading
from pathlib import Path

import httpx
from steps import outcomes, submit
from test_scores_on_the_way import create_exchange, true_logits

import logitx
from lab.cluster import Cluster
from lab.proxy import Forward, Proxy


def test_predictions_on_a_dead_connection_hold_up_no_upload(cluster: Cluster, tmp_path: Path, proxy: Proxy) -> None:
    """The link is fast and every node is well. New connections work, so the small questions are all answered."""
    truth = true_logits(25_000, 14)
    file = cluster.enrol(create_exchange(cluster, tmp_path, truth), tmp_path / "clinic.json")
    swallowed, over = threading.Event(), threading.Event()

    def swallow_the_first_predictions(request: httpx.Request, forward: Forward) -> httpx.Response:
        if request.method == "PUT" and not swallowed.is_set():
            swallowed.set()
            over.wait()
            raise httpx.ReadTimeout("nothing came back", request=request)
        return forward()

    proxy.meddle = swallow_the_first_predictions
    try:
        with logitx.Site(file) as site:
            submit(site, 1, [0], site.new_model(1, validation_logits=truth))
            answers = site.flush(timeout_s=40)
            assert swallowed.is_set()
            assert outcomes(answers) == [(0, 1)]
    finally:
        over.set()
