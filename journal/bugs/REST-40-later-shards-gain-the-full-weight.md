# REST-40. A model's shards from after the first validation set returned with the full weight

State: fixed.

**Found by.** An independent check of the fix of [OPS-52](OPS-52-uploads-from-before-the-first-set.md), which caused it.

**How it showed.** A bad unscored model was in mid-pass when the set came. After a restore its later shards went from a weight of 0 to 128.

**Cause.** One revision stood for all of a site's shards.

**Fix.** The list has a revision for each shard.

**Test.** `TestUploadsFromBeforeTheFirstSetReturnWithTheirWeight`.
