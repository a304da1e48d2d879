from collections.abc import Iterator

import pytest

from network.cluster import Cluster, local_cluster


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    with local_cluster() as running:
        yield running
