# CORE-51. Right audit labels can be declared wrong by bad luck

State: fixed.

**Found by** a chance failure of `TestAnAuditMutesALiarAndAllOfItOutlastsARestartAndARestore`. It came with the fix of [L-13](L-13-audit-labels-of-other-items.md); release 0.2 passes no verdict.

**How it showed.** Three sites had models of AUROC 0.77, and 402 items were audited in four classes. One class's right labels were said to fit nobody in 21 simulated draws of 1,500.

**Cause.** By our reading, alike models are unlucky on the same items, and their failures count as independent evidence.

**Fix.** None was tried, since it was found too late.

**Test.** `TestAnUnluckyDrawDoesNotDiscreditRightLabels` is expected to fail.

## In release 0.4

The leader passes no verdict, since [check rows](../check-rows.md) test the table when it is loaded. `TestAnUnluckyDrawDoesNotDiscreditRightLabels` passes, and so does `TestAnUnluckyDrawLeavesEveryClassProtectedOnARealCluster`.
