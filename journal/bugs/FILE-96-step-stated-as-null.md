# FILE-96. A step that a later model stated as null was still applied

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** The labels were off by 0.27 on average.

**Cause.** The fix of FILE-91 looked only for a missing key.

**Fix.** Null counts as missing.

**Test.** `test_a_step_that_a_later_file_leaves_out_is_not_applied`.
