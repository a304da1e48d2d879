# OPS-40. After a second restore, a site waited for a validation set that had been replaced

State: fixed at level 2.

**Found by.** An independent check of the operator's tools.

**How it showed.** A restore undid two sets, and the operator gave the last. After another restore, a site that had been scored on the first got no receipts.

**Cause.** The exchange forgot the earlier set's name when the wait ended. It then took that name for one that the second restore might have undone.

**Fix.** It keeps the names that a list has shown to be replaced. `exchange set --confirm-repeated` also ends the wait for any unknown set.

**Test.** `TestNoSiteWaitsForASetThatHadBeenReplaced`.
