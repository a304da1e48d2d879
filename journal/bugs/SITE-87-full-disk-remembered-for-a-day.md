# SITE-87. After a disk was full for seconds, the agent takes no more shards for a day

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. A running agent stayed at 2 of 12 shards, and `status` said that 1.4 MB were free where 98 MB were.

**Cause.** Having found no room, the agent did not measure again for a day, so that it would not make the coordinator plan again in every turn.

**Fix.** It measures in every turn, and asks for more shards as soon as there is room for two.

**Test.** `test_it_takes_its_shards_up_again_once_there_is_room`.
