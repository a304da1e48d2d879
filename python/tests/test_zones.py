"""A cluster with zones can lose the owners of some shards, and go on with the others."""

from contextlib import closing
from pathlib import Path

from steps import drain, submit

import logitx
from lab.clock import Clock
from lab.cluster import Cluster, wait_for
from logitx import _blocked


def test_shards_that_cannot_be_stored_hold_back_no_others(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 6, "--zones", 3)) as cluster:
        file = cluster.enrol(cluster.exchange(shards=40), tmp_path / "clinic.json")
        cluster.healthy_leader()
        owners_of_odd_shards = ["node4", "node5"]
        for node in owners_of_odd_shards:
            cluster.kill(node)
        with logitx.Site(file) as site:
            answers: list[logitx.Answer] = []

            def have_answers(count: int) -> bool:
                answers.extend(site.flush(timeout_s=0.1))
                return len(answers) >= count

            odd, even = range(1, 40, 2), range(0, 40, 2)
            submit(site, 1, [*odd, *even])
            wait_for("the even shards", lambda: have_answers(len(even)), timeout_s=60)
            assert sorted(a.shard for a in answers) == list(even)

            cluster.restart(owners_of_odd_shards[0])
            answers += drain(site)
            assert sorted(a.shard for a in answers) == list(range(40))
            assert all(isinstance(a, logitx.Receipt) and a.version == 1 for a in answers)


def test_shards_whose_owners_are_back_wait_for_no_others(clock: Clock) -> None:
    clock.has_real_nodes = False
    blocked, dead, back = _blocked.BlockedShards(), set(range(170)), set(range(170, 340))
    for shard in sorted(dead | back):
        blocked.add(shard, shard in dead)
    clock.sleep(1)
    while sent := back - set(blocked.held_back(60)):
        back -= sent
        for shard in sent:
            blocked.answered(shard)
    assert (back, len(blocked.held_back(60))) == (set(), 169)
