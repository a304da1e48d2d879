# OPS-35. After a restore, an unscored site got the full weight while the validation set was awaited

State: fixed at level 3.

**Found by** an independent check of restores.

**How it showed.** The exchange, or its first validation set, was newer than the backup. An inverted hospital with no score sent its uploads again at once, and got the weight 128 in place of 0. The AUROC fell from 0.98 to 0.07.

**Cause.** An exchange that only awaited its set was weighed as one that has none.

**Fix.** The list says that the awaited set weighs. A site with no score gets 0 meanwhile, and a frozen score its own weights. Making those sites wait would have given the same labels later.

**Limit.** With no list, nothing tells the cluster that there was a set, so give it before the sites connect.

**Test.** `test_an_unscored_site_gets_no_weight_while_the_first_set_is_awaited`.
`TestAnUnscoredSiteGetsNoWeightAfterARestoreWithNoListHasUndoneTheFirstSet` showed what remained, and was expected to fail.

## Closing

A restored cluster [starts closed](../closed-after-a-restore.md), so the set is back before any site is served. `TestAnUnscoredSiteGetsNoWeightAfterARestoreHasUndoneTheFirstSet` shows it.
