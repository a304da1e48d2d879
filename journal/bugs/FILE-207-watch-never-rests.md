# FILE-207. The watch never came to rest

State: fixed.

**Found by** an independent check.

**How it showed.** With 10,000 old films it took over a third of a core.

**Cause.** Each poll went through every file, and read every header.

**Fix.** A poll lists only the folders whose times have changed, looks at the last hundred files, and spends 25 ms on the rest in turn. The same scene now takes 5% of a core.

**Test.** `test_a_look_lists_only_the_folders_that_have_changed`.

**Cost.** An old file that is overwritten in place is noticed later.
