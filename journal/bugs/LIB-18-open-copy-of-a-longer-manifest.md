# LIB-18. An open copy with more shards than the restored exchange passed for its items

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** Two shards were undone, and one of other items was appended. A program that still had the old copy open got a receipt for it.

**Cause.** `submit` refused only "never", and a longer manifest is "not yet".

**Fix.** In a pinned exchange the open copy must fit.

**Test.** `test_an_open_copy_is_out_of_date_though_it_has_more_shards_than_the_exchange`.
