from logitx._pace import MAX_GATHERING_S, Pace


def test_uploads_gather_only_while_they_queue_in_the_cluster() -> None:
    pace = Pace()

    def gathering_after(took_s: float) -> float:
        for _ in range(60):
            pace.delivered(1, took_s)
        return pace.gathering_s()

    assert gathering_after(0.6) == 0  # far away, and quiet
    assert gathering_after(0.9) == MAX_GATHERING_S
    assert gathering_after(0.6) == 0


def test_requests_grow_while_answers_take_under_half_a_second() -> None:
    pace = Pace()
    for _ in range(12):
        pace.delivered(pace.batch(), 0.3)
    assert pace.batch() > 100
