# AGENT-227. An array of one number ended the watch

State: fixed.

**Found by** an independent check.

**How it showed.** It did so at every start, before the later patients.

**Cause.** The array was used outside the code that turns errors into rows.

**Fix.** Such an array is unreadable, and any unexpected error gives the file a row. A pipe is never opened.

**Test.** `test_each_file_of_a_folder_has_a_row_or_is_named`.

**Cost.** None.
