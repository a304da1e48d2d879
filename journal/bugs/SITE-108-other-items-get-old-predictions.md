# SITE-108. Shards that were appended with other items got the old items' predictions

State: fixed.

**Found by** an independent check of restores.

**How it showed.** A restore undid an appended shard, and the operator appended another. A site only connected, and its old predictions became the new items' labels.

**Cause.** An upload named only the first manifest.

**Fix.** A model notes every manifest that lists its items, and a shard is sent only if the exchange has one that lists it: see [what a saved thing was made for](../made-for.md). `submit` also refuses a shard for which the open copy of the reference set is out of date.

**Test.** `test_uploads_count_again_only_for_the_same_appended_items`, and the seeded test beside it.
