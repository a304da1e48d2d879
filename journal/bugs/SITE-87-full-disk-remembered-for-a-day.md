# SITE-87. After a disk was full for seconds, the agent takes no more shards for a day

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. A running agent stayed at 2 of 12 shards, and `status` said that 1.4 MB were free where 98 MB were.

**Cause.** Having found no room, the agent did not measure again for a day, so that it would not make the coordinator plan again in every turn.

**Fix.** It measures in every turn, and asks for more shards as soon as there is room for two.
An independent tester found that the first form of this discarded half-fetched archives whenever it measured, so that a site which was short of room never got a new validation set over a link that was often cut. Measuring now discards nothing.
Another tester found two older forms of that: each `run --once` discarded them too, and a half-fetched archive could take the room of its own shard, and so be begun again for ever.
What has come of an archive now counts towards the room that it needs, and downloads are discarded only if they are larger than a shard and a validation set.

**Test.** `test_it_takes_its_shards_up_again_once_there_is_room`, and the three tests of begun downloads in python/tests/test_agent_room.py.

**A regression.** An independent tester found that keeping a half-fetched archive also skipped a new count of the space in use, so that a site took one shard fewer than fitted, and reported a false figure.
The space is now counted again before a shard is refused. `test_the_first_turn_takes_all_the_shards_that_fit` fails without that.

**Tried on the real system.** An independent tester saw the first case regain all its shards. The fix deleted a half-fetched archive in every turn, which was then mended.

A later tester saw the site take all the shards that fit again, and finish its last one over a link that was cut every 2 MB.
