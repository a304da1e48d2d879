# OPS-18. A reader that was updated from 0.2 lost the datasets that it kept

State: fixed.

**Found by** an independent check of the upgrade.

**How it showed.** `dataset(versions=...)` raised `too_old`, and a dataset whose last class had no label got another digest. No release had the fault.

**Cause.** The first fixes of LIB-10 and LIB-7 changed a checksum and the digest, with no migration.

**Fix.** The rows of 0.2 are converted. A digest leaves out only appended classes with no label, and that of a file which 0.2 saved leaves out none.

**Test.** `test_the_datasets_of_release_0_2_are_kept_for_their_own_exchange` and `test_a_digest_covers_a_first_class_that_has_no_labels`.
