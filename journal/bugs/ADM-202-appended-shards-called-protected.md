# ADM-202. Appended shards were called protected with no audit item

State: fixed.

**Found by** an independent check.

**How it showed.** An exchange grew from 20 to 60 shards. A hospital that lied only on the new ones was not muted, and the report still said that every class was protected.

**Cause.** Protection counted the labels of all shards together.

**Fix.** A class needs a label on every shard, and no shard counts for more than its share. The report says so at every level, and from level 4 the trimming of clinics follows it. An append names the next step, and `audit draw --unaudited` draws on the shards that lack labels. [The choice of rule](../protection-of-every-shard.md) has its own entry.

**Cost.** An append ends the protection, and brings back the trimming, until the new shards are labelled. So does a shard whose drawn items were all left blank in a class.

**Test.** `TestAppendedShardsAreProtectedOnlyOnceTheyHaveTheirShareOfLabels` and `TestAppendedShardsAreSaidToNeedADrawOfTheirOwn`.
