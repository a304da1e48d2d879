from logitx._pace import Pace


def test_requests_grow_while_answers_take_under_half_a_second() -> None:
    pace = Pace()
    for _ in range(12):
        pace.delivered(pace.batch(), 0.3, 7000)
    assert pace.batch() > 100
