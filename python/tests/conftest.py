import shutil
import tempfile
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from lab.clock import Clock
from lab.cluster import Cluster, Link
from lab.proxy import Proxy


@pytest.fixture(autouse=True)
def _plain_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("https_proxy", "all_proxy", "no_proxy", "logitx_ca_bundle", "ssl_cert_file", "requests_ca_bundle"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path_factory.mktemp("shared") / "cluster", 3)) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Iterator[Cluster]:
    """Shared by the tests that leave its nodes alone; each has an exchange of its own."""
    yield shared_cluster
    shared_cluster.lengthen_generations()


@pytest.fixture
def cluster_in_memory(tmp_path: Path) -> Iterator[Cluster]:
    """For a test that times the client, and needs nodes that do not wait behind other tests' writes to the disk."""
    has_room = shutil.disk_usage("/dev/shm").free > 8 << 30
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm" if has_room else tmp_path) as folder,
        closing(Cluster(Path(folder) / "cluster", 3)) as cluster,
    ):
        cluster.healthy_leader()
        yield cluster


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> Iterator[Clock]:
    """Name it last, so that it does not watch the threads of the other fixtures."""
    with closing(Clock(monkeypatch)) as clock:
        yield clock


@pytest.fixture
def exchange(cluster: Cluster) -> str:
    """8 shards of 20 items and 3 classes."""
    return cluster.exchange()


@pytest.fixture
def file(cluster: Cluster, exchange: str, tmp_path: Path) -> Path:
    return cluster.enrol(exchange, tmp_path / "clinic.json")


@pytest.fixture
def link(file: Path) -> Iterator[Link]:
    """A fast link in front of `file`, to be taken down."""
    with closing(Link(file)) as link:
        yield link


@pytest.fixture
def proxy(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Proxy]:
    with closing(Proxy(cluster.credentials["ca"], tmp_path / "hospital.pem")) as proxy:
        monkeypatch.setenv("https_proxy", proxy.url)
        monkeypatch.setenv("LOGITX_CA_BUNDLE", str(proxy.bundle))
        yield proxy
