# AGENT-79. A slow copy of a new model made the old one fresh

State: fixed.

**Found by.** An independent check of the fix of [AGENT-77](AGENT-77-refused-model-is-dated-late.md), which caused it.

**How it showed.** A file was downloaded in place for a minute, and the old one was then put back. It was 11 generations old, and was uploaded as new.

**Cause.** Each state of the file got a date, and only the last 100 dates are kept.

**Fix.** Only a file that loads is dated.

**Test.** `test_a_file_that_is_being_copied_pushes_no_date_out`.

A later check found the same while the cluster refuses the site: after 100 turns of copying, a model of generation 1 was uploaded as of 10. Both paths now ask the same question, and `test_a_file_that_is_being_copied_pushes_no_date_out` has a case for each. Its first case is unchanged.
