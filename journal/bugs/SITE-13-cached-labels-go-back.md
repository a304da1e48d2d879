# SITE-13. Cached labels go back to an older version

State: fixed.

**How it showed.** Two readers shared a spool, and the answer to one was delayed. The other saw the labels of version 2, and then those of version 1.

**Cause.** The cache replaced a shard's row, or dropped it, whatever had been stored meanwhile.

**Fix.** A refresh reads the cache before it asks the cluster. It never overwrites a higher number, or drops a version, that was stored after that. A restore can still put numbers back.

**Test.** `test_a_slow_refresh_does_not_put_the_cached_labels_back` and `test_a_late_answer_that_a_shard_has_no_version_does_not_drop_its_labels`, in python/tests/test_reader.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check ran four reader processes on one spool, at two different steps and with answers delayed at random, while a site uploaded 29 versions. None of their 751 reads went back to older labels.
