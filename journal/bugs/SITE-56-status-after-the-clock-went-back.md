# SITE-56. `status` misses a stopped timer after the clock is put back

State: fixed.

**How it showed.** An independent check dated the last turn a year ahead, and `status` exited with 0.

**Cause.** Only turns that lay too far back counted as out of date.

**Fix.** `status` reports work that is dated more than an hour ahead. The agent's next turn ends that.

**Test.** `test_status_fails_for_a_stopped_timer_though_the_clock_was_put_back`.

**Attack.** An independent check shifted the clock that the program sees, and `status` failed when it was put back by two hours, a year or 28 years, but not by half an hour. One turn ended the report in the two-hour and the one-year case. It was also given beside a running agent, and nothing broke the fix.
