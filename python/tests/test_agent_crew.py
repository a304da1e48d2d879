"""The agent prepares items with as many threads as prove quickest."""

from logitx._agent.crew import Crew


def sizes(crew: Crew, runs: int, ms_by_size: dict[int, float], processor_ms: float = 1, items: int = 500) -> list[int]:
    used = []
    for _ in range(runs):
        used.append(crew.size)
        crew.note(items, items * ms_by_size[crew.size] / 1000, items * processor_ms / 1000)
    return used


def test_the_quicker_way_has_nearly_all_runs() -> None:
    assert sizes(Crew(8), 100, {1: 1, 8: 2}).count(1) >= 94
    assert sizes(Crew(8), 100, {1: 1, 8: 0.5}).count(8) >= 94


def test_a_way_that_has_become_quicker_is_found() -> None:
    crew = Crew(8)
    sizes(crew, 5, {1: 1, 8: 2})
    assert sizes(crew, 25, {1: 1, 8: 0.5})[-5:] == [8] * 5


def test_slow_items_and_short_runs_always_have_every_thread() -> None:
    assert set(sizes(Crew(32), 100, {32: 1}, processor_ms=30)) == {32}
    assert set(sizes(Crew(32), 100, {32: 1}, items=16)) == {32}
