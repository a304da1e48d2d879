# LIB-21. A dataset that was made offline was made again with other labels

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** It took a later, exact dataset that shared a version with it.

**Cause.** The exact labels replaced the rounded ones of that version.

**Fix.** Labels in another step than was asked for are kept for their own dataset. Two datasets with just the same versions cannot be told apart, and the later stands.

**Test.** `test_a_dataset_that_was_rounded_offline_is_made_again_after_an_exact_one`.
