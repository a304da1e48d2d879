# SITE-109. With zones, blocked shards held back healthy ones

State: fixed.

**Found by** an independent check of the sites.

**How it showed.** 170 shards whose owners were back waited behind 171 whose owners were dead. Nine had a receipt after 40 s.

**Cause.** All blocked shards were in one queue, of which one was tried at a time.

**Fix.** There is a queue for each set of owners. Each shard that goes lets two more be tried.

**Test.** `test_shards_whose_owners_are_back_wait_for_no_others`.
