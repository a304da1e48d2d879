# LIB-20. A restore that undid no shard cost the uploads and labels from before a pin

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** A shard was appended, and the exchange pinned, backed up and restored. That shard's queued upload got `wrong_exchange`, and its kept labels were withheld. No release had the fault.

**Cause.** The fix of L-58 took any restore for one that had undone the shard.

**Fix.** The description's `lengthened_in` names the incarnation that last appended shards with no manifest. Only a later one than the thing's own casts doubt.

**Test.** `test_a_restore_that_undoes_no_shard_costs_nothing_from_before_the_pin`.
