# SITE-119. The first exchange takes all of `disk`

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** The second never got a shard.

**Cause.** Nothing was kept for it.

**Fix.** An equal share is kept for each exchange that has no shard yet. One that is added after the disk has been filled still needs a higher `disk`, since items are never deleted.

**Test.** `test_the_first_exchange_leaves_the_second_its_share_of_the_disk`.
