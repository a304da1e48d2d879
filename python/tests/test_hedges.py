"""The budget for asking a second node early."""

from logitx._pace import Pace


def test_only_a_few_reads_are_hedged_while_every_node_is_busy() -> None:
    pace = Pace()
    pace._read_s = 0.001
    hedged = 0
    for _ in range(1000):
        pace.count_read(hedge=False)
        if pace.read_overdue_s() < pace.timeout_s():
            pace.count_read(hedge=True)
            hedged += 1
    assert 100 <= hedged <= 140
