# SITE-50. `check` calls a site ready whose cases cannot be read

State: fixed.

**How it showed.** In an independent check, `check` said "All is ready" with 55 of 60 cases unreadable, which a turn refuses.

**Cause.** It pooled the first 24 cases with 24 reference items, and objected only at a half.

**Fix.** The samples come from all over each list. If one of a list cannot be read, the whole list is tried against a turn's own limit.

**Cost.** `check` can then take as long as reading all the cases. A list that is only just over the limit can still pass, if the sample has none of its bad files.

**Test.** `test_check_does_not_call_cases_ready_that_a_turn_refuses`.

**Attack.** An independent check saw the test fail without the fix and pass with it. It found that `check` still said that all was ready with 5 missing and 5 unreadable cases of 60, which a turn counts together and refuses.
That is fixed (`test_check_counts_missing_and_unreadable_cases_together`).
