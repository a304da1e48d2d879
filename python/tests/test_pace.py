from logitx._pace import Pace


def test_requests_grow_while_answers_take_under_half_a_second() -> None:
    pace = Pace()
    for _ in range(12):
        pace.delivered(pace.batch(), 0.3, 7000)
    assert pace.batch() > 100


def test_a_link_is_quick_only_for_what_it_has_carried_in_half_a_second() -> None:
    pace = Pace()
    assert pace.takes_long_over(7000)
    pace.delivered(4, 2.0, 64_000)
    assert [pace.takes_long_over(frames * 7000) for frames in (2, 3)] == [False, True]
    pace.cut(timed_out=True)
    assert pace.takes_long_over(7000)


def test_one_failure_keeps_the_size_of_requests_and_a_second_does_not() -> None:
    pace = Pace()
    for _ in range(12):
        pace.delivered(pace.batch(), 0.3, 7000)
    pace.cut(timed_out=False)
    assert pace.batch() > 100
    pace.cut(timed_out=False)
    assert pace.batch() == 1
