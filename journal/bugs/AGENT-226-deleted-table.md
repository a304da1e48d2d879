# AGENT-226. A deleted table was not scored again

State: fixed.

**Found by** an independent check.

**How it showed.** The new table had only the later patients.

**Cause.** The watch read the table once.

**Fix.** It reads the table again whenever its inode or size is not what the watch left.

**Test.** `test_only_a_written_file_or_a_deleted_table_brings_a_further_row`.

**Cost.** None.
