# LEAD-4. A withdrawn site's labels return from the cache

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** A student went back to more shards while it was offline, and learnt an erased liar's class again.

**Cause.** The marks were noted for all cached labels, though only some had been renewed.

**Fix.** A round learns only from the shards of the last whole refresh.

**Test.** `test_cached_labels_that_the_last_refresh_left_out_are_not_learnt_from`.
