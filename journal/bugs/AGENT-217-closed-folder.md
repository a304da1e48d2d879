# AGENT-217. One closed folder stopped all later patients

State: fixed.

**Found by** an independent check.

**How it showed.** No file whose path sorted after it was scored.

**Cause.** Its error ended the walk, which began at the top in each poll.

**Fix.** The folder gets a row with the error, and the walk goes on.

**Test.** `test_each_file_of_a_folder_has_a_row_or_is_named`.

**Cost.** None.
