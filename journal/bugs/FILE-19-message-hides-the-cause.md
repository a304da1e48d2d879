# FILE-19. A clinic's table with the right headings is told that it lacks them

State: fixed.

**Found by** an independent check of files.

**How it showed.** Tables in UTF-16, and with semicolons below an empty line, were refused with a wrong reason.

**Cause.** The reader knew no UTF-16, and took the separator from the first line.

**Fix.** Both are read. So are titles, repeated or capital headings, and a column of remarks. Windows-1252 is still read, since clinics that followed the guide have such files.

**Test.** `test_a_table_gives_the_same_cases_however_it_was_saved` and `test_a_table_that_could_be_misread_is_refused_with_the_cause`.
