# AGENT-215. A linked folder was skipped in silence

State: fixed.

**Found by** an independent check.

**How it showed.** Its patients had no row, and the command exited with 0.

**Cause.** The walk did not follow links.

**Fix.** It follows them, except those that lead back into the folder or above it, which it names.

**Test.** `test_each_file_of_a_folder_has_a_row_or_is_named`.

**Cost.** None.
