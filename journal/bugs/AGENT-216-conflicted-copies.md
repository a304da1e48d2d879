# AGENT-216. A conflicted copy was skipped in silence

State: fixed.

**Found by** an independent check.

**How it showed.** A second patient's film, renamed by a syncing program, had no row.

**Cause.** `predict` used the list of litter that is meant for tables of cases.

**Fix.** A conflicted copy is scored. Whatever else is passed over is named once on the standard error.

**Test.** `test_each_file_of_a_folder_has_a_row_or_is_named`.

**Cost.** None.
