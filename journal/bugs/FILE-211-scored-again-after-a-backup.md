# FILE-211. The watch scored unchanged files again

State: fixed.

**Found by** an independent check.

**How it showed.** A backup by hard links, or `chmod`, gave each a further row.

**Cause.** The stamp had the inode's time of change.

**Fix.** The stamp has a second part, from the size, the time of writing and the content. A file whose first part differs gets a row only if the second does too. A file that could not be opened is tried again.

**Test.** `test_only_a_written_file_or_a_deleted_table_brings_a_further_row`.

**Cost.** Each file is hashed once more. A row of release 0.4 has no second part, so its file is scored once more at its next such change.
