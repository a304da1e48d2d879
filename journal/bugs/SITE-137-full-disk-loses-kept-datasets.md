# SITE-137. A nearly full disk cost a reader of 0.2 its kept datasets

State: fixed.

**Found by** an independent check of sites.

**How it showed.** With about 56 KiB free, the new client's first `dataset()` moved nothing, and deleted the old file.

**Cause.** Any error in reading that file was taken for damage.

**Fix.** If the file is locked, cannot be opened, or gives an error of the disk, the move is undone and the file stays for the next call.

**Test.** The third case of `test_the_datasets_of_release_0_2_are_kept_for_their_own_exchange`.
