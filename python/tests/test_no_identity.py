"""Exchanges that release 0.1 created. They have no identity, so a site's credentials and uploads name none."""

import json
from contextlib import closing
from pathlib import Path

import pytest
from steps import drain, outcomes, submit
from test_restore import without_authority

import logitx
from lab.cluster import Cluster, rewrite


def forget_identity(file: Path) -> None:
    described = json.loads(file.read_text())["exchange"]
    del described["identity"]
    rewrite(file, exchange=described)


@pytest.mark.parametrize(
    ("trust", "change", "answer"),
    [
        ("authority", "new token", 1),
        ("authority", "cluster of 0.1", "wrong_exchange"),
        ("system", "new token", 1),
        ("system", "new exchange", "wrong_exchange"),
        ("system", "cluster of 0.1", 1),  # a limit (L-9): the site sees only that it has a new token
    ],
)
def test_predictions_do_not_go_to_a_new_cluster(
    cluster: Cluster, exchange: str, tmp_path: Path, trust: str, change: str, answer: int | str
) -> None:
    def open_site() -> logitx.Site:
        return logitx.Site(file, ca_bundle=without_authority(file) if trust == "system" else None)

    def connect() -> list[tuple[int, int | str]]:
        if change != "new exchange":
            forget_identity(file)
        with open_site() as site:
            return outcomes(drain(site))

    file = cluster.enrol(exchange, tmp_path / "clinic.json")
    forget_identity(file)
    with pytest.MonkeyPatch.context() as offline:
        offline.setattr(logitx.Site, "_may_send", lambda _: False)
        with open_site() as site:
            submit(site, 1, [0])
    file.unlink()

    if change == "new token":
        cluster.run("site", "rotate", "clinic", "--exchange", exchange, "--out", file)
        assert connect() == [(0, answer)]
    elif change == "new exchange":
        cluster.run("exchange", "delete", exchange, "--confirm")
        cluster.enrol(cluster.exchange(name=exchange), file)
        assert connect() == [(0, answer)]
    else:
        with closing(Cluster(tmp_path / "another", 1)) as another:
            another.enrol(another.exchange(name=exchange), file)
            assert connect() == [(0, answer)]
