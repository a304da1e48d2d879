# LIB-7. A dataset was not made again at the coarse step, or after an append

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** `dataset(versions=...)` gave another digest, or `too_old`.

**Cause.** Only exact versions were kept and fetched. An appended class added a column to the digest.

**Fix.** A dataset has exactly its step, whatever the cache had, and is kept under that step. The digest leaves out appended classes that have no label.

**Test.** `test_a_coarse_dataset_is_made_again` and `test_an_earlier_dataset_keeps_its_digest_after_a_class_is_appended`.
