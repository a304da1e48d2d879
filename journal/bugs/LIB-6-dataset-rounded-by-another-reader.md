# LIB-6. A dataset had rounded labels if another process read labels

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** Some shards were off by up to 0.08, with no warning.

**Cause.** `dataset` took whatever was in the cache after its refresh.

**Fix.** It fetches by number each version that the cache has in another step. If that cannot be done, it warns.

**Test.** `test_a_dataset_is_exact_though_another_reader_rounds_the_cache_meanwhile`.
