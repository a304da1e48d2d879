# FILE-9. One open quote drops the rest of a clinic's cases

State: fixed.

**Found by** an independent check of files.

**How it showed.** The agent learnt from 61 of 120 cases.

**Cause.** The rest of the file became one cell.

**Fix.** The reader is strict. It also refuses a line break in a file, a patient or a label, and a remark that has swallowed a row.

**Test.** `test_a_table_gives_the_same_cases_however_it_was_saved` and `test_a_table_that_could_be_misread_is_refused_with_the_cause`.
