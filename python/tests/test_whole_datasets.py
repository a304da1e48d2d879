"""A dataset is whole and as asked, or the call raises."""

from itertools import count
from pathlib import Path

import httpx
import pytest
from steps import drain, submit

import logitx
from lab.cluster import Cluster, rewrite
from lab.proxy import Forward, Proxy

SHARDS = 8


@pytest.fixture
def filled(cluster: Cluster, file: Path) -> Path:
    """Its credentials have one address, as behind a gateway."""
    rewrite(file, addresses=cluster.credentials["addresses"][:1])
    with logitx.Site(file) as site:
        submit(site, 1, range(SHARDS))
        drain(site)
    return file


def test_a_coarse_dataset_is_made_again_by_a_reader_that_has_its_exact_labels(filled: Path, tmp_path: Path) -> None:
    with logitx.Reader(filled, step=logitx.COARSE, spool=tmp_path / "elsewhere") as other:
        coarse = other.dataset()
    with logitx.Reader(filled) as reader:
        assert reader.dataset().digest != coarse.digest
        reader.step = logitx.COARSE
        assert reader.dataset(versions=coarse.versions).digest == coarse.digest


@pytest.mark.parametrize("failure", [None, httpx.Response(502)])
def test_a_request_whose_connections_all_break_once_goes_again(
    cluster: Cluster, filled: Path, proxy: Proxy, failure: httpx.Response | None
) -> None:
    tries, addresses = count(), len(cluster.credentials["addresses"])

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response | None:
        return failure if request.url.path.endswith("/shards") and next(tries) < addresses else forward()

    proxy.meddle = meddle
    with logitx.Reader(filled) as reader:
        assert len(reader.dataset().versions) == SHARDS


def test_a_dataset_that_would_lack_shards_with_labels_raises(filled: Path, proxy: Proxy) -> None:
    with logitx.Reader(filled) as reader:
        reader.refresh([0, 1])
        proxy.meddle = lambda request, forward: None if request.url.path.endswith("/labels") else forward()
        with pytest.raises(logitx.UnreachableError, match="lacks the labels of 6 "):
            reader.dataset()
    proxy.meddle = lambda *_: None
    with logitx.Reader(filled) as reader:
        with pytest.raises(logitx.UnreachableError, match="lacks the labels of 6 "):
            reader.dataset()
        assert list(reader.dataset(shards=[0, 1]).versions) == [0, 1]
        assert list(reader.dataset(refresh=False).versions) == [0, 1]


def test_a_first_dataset_raises_if_the_cluster_is_down(filled: Path, proxy: Proxy, tmp_path: Path) -> None:
    proxy.meddle = lambda *_: None
    with logitx.Reader(filled, spool=tmp_path / "new") as reader, pytest.raises(logitx.UnreachableError, match="of 8 "):
        reader.dataset(shards=range(SHARDS))
