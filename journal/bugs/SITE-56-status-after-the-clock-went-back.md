# SITE-56. `status` misses a stopped timer after the clock is put back

State: fixed.

**How it showed.** An independent check dated the last turn a year ahead, and `status` exited with 0.

**Cause.** Only turns that lay too far back counted as out of date.

**Fix.** `status` reports work that is dated more than an hour ahead. The agent's next turn ends that.

**Test.** `test_status_fails_for_a_stopped_timer_though_the_clock_was_put_back`.
