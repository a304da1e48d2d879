# SITE-87. After a disk was full for seconds, the agent takes no more shards for a day

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. A running agent stayed at 2 of 12 shards, and `status` said that 1.4 MB were free where 98 MB were.

**Cause.** Having found no room, the agent did not measure again for a day, so that it would not make the coordinator plan again in every turn.

**Fix.** It measures in every turn, and asks for more shards as soon as there is room for two.
An independent tester found that the first form of this discarded half-fetched archives whenever it measured, so that a site which was short of room never got a new validation set over a link that was often cut. Measuring now discards nothing.

**Test.** `test_it_takes_its_shards_up_again_once_there_is_room` and `test_a_site_that_is_short_of_room_keeps_a_download_that_it_has_begun`.
