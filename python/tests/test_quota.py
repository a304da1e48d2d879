"""A site that has used its quota."""

import logging
from pathlib import Path

import pytest
from steps import drain, outcomes, submit

import logitx
from lab.cluster import Cluster, wait_for


def test_uploads_wait_in_the_spool_until_there_is_room(
    cluster: Cluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    exchange = cluster.exchange("--site-quota", "2kB")  # one pass over the 8 shards
    with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
        submit(site, 1, range(8))
        assert outcomes(drain(site)) == [(shard, 1) for shard in range(8)]

        with caplog.at_level(logging.WARNING, logger="logitx"):
            submit(site, 2, range(8))
            wait_for("a warning", lambda: "at its quota" in caplog.text)
        assert "of its quota of 2000" in caplog.text
        assert site.flush(timeout_s=0) == []
        assert site.pending == 8
        standing = site.standing()
        assert (standing.used_bytes, standing.quota_bytes) == (8 * (4 + 3 + 60 + 160), 2000)

        cluster.run("site", "quota", "clinic", "--exchange", exchange, "--size", "1MB")
        assert sorted(outcomes(drain(site))) == [(shard, 2) for shard in range(8)]


def test_shards_that_wait_for_the_quota_hold_back_no_others(cluster: Cluster, tmp_path: Path) -> None:
    exchange = cluster.exchange("--site-quota", "2kB", shards=16)
    with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
        submit(site, 1, range(8))
        drain(site)
        submit(site, 2, range(16))
        wait_for("the shards that have had no receipt", lambda: site.pending == 8, timeout_s=30)
        assert sorted(outcomes(site.flush(timeout_s=0))) == [(shard, 1) for shard in range(8, 16)]
