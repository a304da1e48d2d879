# FILE-3. A case with a row for each finding teaches that it lacks both

State: fixed.

**Found by** an independent check of files.

**How it showed.** Items with two findings were published at 0.50 for each.

**Cause.** Every row was a case of its own, and denied the other row's finding.

**Fix.** Rows of one file are joined. Rows that contradict each other, or name different patients, are refused with both numbers.

**Test.** `test_a_table_gives_the_same_cases_however_it_was_saved` and `test_a_table_that_could_be_misread_is_refused_with_the_cause`.
