# LIB-22. A running reader of 0.2 deleted the datasets that a newer one had converted

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** The last dataset but one was gone. No release had the fault.

**Cause.** Release 0.2 takes a file with other tables for a damaged one.

**Fix.** Datasets move to `datasets.sqlite`. The cache keeps its tables, and has its records in notes.

**Test.** `test_the_datasets_of_release_0_2_are_kept_for_their_own_exchange`.
