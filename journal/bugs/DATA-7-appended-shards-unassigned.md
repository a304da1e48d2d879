# DATA-7. Most sites were never assigned appended shards

State: fixed.

**Found by** an independent check of the data path.

**How it showed.** Ten shards became 20. The old ones listed 44 sites, and the new ones 10.

**Cause.** Two short cuts in `Advise` assumed that an unchanged plan fills its site's capacity.

**Fix.** Both are taken only if it does. A site with room gets the new shards at its next request.

**Test.** `TestEverySiteWithRoomIsAdvisedTheAppendedShards`.
