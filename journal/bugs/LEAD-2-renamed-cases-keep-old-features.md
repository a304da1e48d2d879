# LEAD-2. Cases that are renamed keep each other's features

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** A clinic renamed records that had one size and one time. Its uploads stayed at an AUROC of about 0.5.

**Cause.** Saved features were known by a file's path, size and time of modification. So was the exported file.

**Fix.** Both stamps have the inode and the time of the last change too. A failed trial forgets the features of all cases.

**Cost.** The cases' features are computed again after the update, and after the files are copied or their modes change.

**Test.** `test_files_of_one_size_and_time_that_swap_names_are_other_cases`.
