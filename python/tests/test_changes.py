"""Long lists, of which a reader fetches only what has changed."""

import dataclasses
from contextlib import closing
from pathlib import Path

import httpx
import numpy as np
import pytest

import logitx
from lab.cluster import Cluster

CROWD = """
duration = "10ms"
drain = "120s"

[exchange]
shards = 1
items_per_shard = 20
classes = 3
prefill = {sites}

[[sites]]
count = 1
rate = 1.0
"""


def upload(file: Path) -> None:
    with logitx.Site(file) as site:
        site.submit(site.new_model(generation=site.generation()), 0, logits=np.ones((20, 3)))
        assert [type(answer) for answer in site.flush(timeout_s=120)] == [logitx.Receipt]


def newest(reader: logitx.Reader) -> logitx.Version:
    """Reads the newest version, and compares it with the same version fetched whole, by its number."""
    version = reader.version(0)
    whole = reader.version(0, version.number)
    assert version.receipts == whole.receipts
    np.testing.assert_array_equal(version.probabilities, whole.probabilities)
    return version


def note_sizes(reader: logitx.Reader) -> dict[bytes, int]:
    """The bytes of each distinct request and its answer. One that a late node makes go to a second counts once."""
    sizes: dict[bytes, int] = {}

    def note(response: httpx.Response) -> None:
        headers = sum(len(name) + len(value) for name, value in response.request.headers.raw + response.headers.raw)
        asked = response.request.url.raw_path + response.request.content
        response.read()
        sizes[asked] = max(sizes.get(asked, 0), len(asked) + headers + response.num_bytes_downloaded)

    for http in (reader._link._http, reader._link._fresh_http):
        http.event_hooks["response"].append(note)
    return sizes


@pytest.mark.parametrize("sites", [300, 1100], ids=["copied for each read", "followed"])
def test_a_list_is_rebuilt_from_its_changes_even_across_a_restore(
    sites: int, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        workload = tmp_path / "crowd.toml"
        workload.write_text(CROWD.format(sites=sites))
        cluster.run("bench", workload, "--cluster", tmp_path / "cluster" / "admin.json", "--exchange", "crowd")
        first, second, third = (cluster.enrol("crowd", tmp_path / f"{name}.json") for name in "abc")
        file = cluster.enrol("crowd", tmp_path / "student.json", "reader")
        with logitx.Reader(file) as reader:
            crowd = len(newest(reader).receipts)
            assert crowd >= sites
            upload(second)
            upload(first)
            assert [receipt.site for receipt in newest(reader).receipts[-2:]] == ["a", "b"]
            upload(first)
            cluster.run("site", "withdraw", "b", "--exchange", "crowd")
            assert len(newest(reader).receipts) == crowd + 1

            cluster.run("backup", tmp_path / "backup")
            upload(third)
            assert len(newest(reader).receipts) == crowd + 2
            cluster.restore(tmp_path / "backup")
            upload(first)
            assert len(newest(reader).receipts) == crowd + 1
            assert "whole list" not in caplog.text

            reader._lists.put(0, dataclasses.replace(reader._lists.get(0), digest=1))
            assert len(newest(reader).receipts) == crowd + 1
            assert "whole list" in caplog.text

        with logitx.Reader(file) as reader:
            sizes = note_sizes(reader)
            reader.version(0)
            whole_bytes = sum(sizes.values())
            upload(first)
            reader.version(0)
            assert 0 < sum(sizes.values()) - whole_bytes < whole_bytes / 3
