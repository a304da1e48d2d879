# LIB-15. At the quota, one waiting shard held back all others

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** Eight shards that the cluster would have taken at once had no receipt after 100 s.

**Cause.** `over_quota` counted as a failure of the link, after which only the oldest upload was tried.

**Fix.** It blocks only its shard, until the time that the refusal names. So a site at its quota sends each pending shard once in vain, to learn that time.

**Test.** `test_shards_that_wait_for_the_quota_hold_back_no_others`.
