# LEAD-12. `refresh()` and then `dataset(refresh=False)` gave rounded labels

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** The dataset had 0.562 where its version had 0.547.

**Cause.** `refresh` fetches compact labels.

**Fix.** As for [LIB-6](LIB-6-dataset-rounded-by-another-reader.md), so `refresh=False` may now use the link. To make `refresh` exact would have tripled the bytes of every clinic.

**Test.** `test_a_dataset_is_exact_whichever_call_filled_the_cache`.
