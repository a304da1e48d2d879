# ADM-9. An empty, very wide exchange made `status` time out

State: fixed.

**Found by** an independent check of the operator's commands.

**How it showed.** With a million shards and 1,000 classes, `status` said that no node had answered.

**Cause.** The census spent time on each class of each empty shard, and the wait for it had no limit in a state with few slots.

**Fix.** An empty shard costs nothing for its classes, a receipt with many classes counts as several visits, and the wait always ends.

**Test.** `TestEmptyShardsCostNothingForEachClass`.
