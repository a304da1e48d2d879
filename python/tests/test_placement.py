"""A reader of a cluster that has zones asks the nodes that hold each shard."""

import re
from contextlib import closing
from pathlib import Path

import httpx
import numpy as np
import pytest
from steps import drain, submit

import logitx
from lab.cluster import Cluster
from lab.proxy import Proxy

SHARDS = 40


def test_reads_go_to_a_shards_holders_and_carry_on_without_them(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with closing(Cluster(tmp_path / "cluster", 6, "--zones", 3)) as cluster:
        exchange = cluster.exchange(shards=SHARDS)
        with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
            submit(site, 1, list(range(SHARDS)))
            drain(site)
            zones = site._link.call("GET", "/placement", timeout_s=30).json()["zones"]
        file = cluster.enrol(exchange, tmp_path / "student.json", "reader")

        def holders(shard: int) -> set[int | None]:
            return {httpx.URL(z["addresses"][z["slices"][shard % len(z["slices"])]]).port for z in zones}

        def shards_of(request: httpx.Request) -> list[int]:
            one = re.search(r"/shards/(\d+)", request.url.path)
            return [int(s) for s in ([one[1]] if one else re.findall(r"\d+", request.url.params.get("shards", "")))]

        with closing(Proxy(cluster.credentials["ca"], tmp_path / "bundle.pem")) as proxy:
            monkeypatch.setenv("https_proxy", proxy.url)
            monkeypatch.setenv("LOGITX_CA_BUNDLE", str(proxy.bundle))
            monkeypatch.setattr("logitx._link.LONG_PATH_S", 3600.0)  # a busy machine must not pass for a satellite
            with logitx.Reader(file) as reader:
                assert not np.isnan(reader.labels()).any()
                numbers = [reader.version(shard).number for shard in range(SHARDS)]
                first_asked = {str(r.url.raw_path): r for r in reversed(proxy.requests)}.values()
                asked = [(shard, request.url.port) for request in first_asked for shard in shards_of(request)]
                assert len(asked) == 2 * SHARDS
                assert all(port in holders(shard) for shard, port in asked)

                proxy.meddle = lambda request, forward: None if request.url.port in holders(0) else forward()
                assert reader.version(0).number == numbers[0]
