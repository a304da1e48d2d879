# L-8. After a restore with no list, a stale upload can count until the generation is back

State: a limit, with no log backup.

**Found by.** A reading of the known issues.

**How it showed.** A site with no later proof connects first. Its upload was stale in the lost cluster, and gets a receipt. It expires when the generation returns, unless its shard has nothing fresher.

**Cause.** The cluster has only the backup's generation.

**Fix.** A list from level 2 mends it, up to the list's age ([REST-6](REST-6-stale-upload-after-a-restore.md)). With no list, a cluster that had stood still and one that had moved on give the same backup and the same requests, so no rule can answer both rightly. So an upload that may be stale now waits until the sites have been heard, for at most 11 minutes. [The design](../waiting-after-a-restore.md) has the options and the cost.

**What remains.** A site that alone knows of later generations may come after any wait that ends. An override begins no wait.

**Test.** `TestAStaleUploadWithNoProofIsRefusedAfterARestoreWithNoList`, `TestUploadsDoNotWaitForGoodIfTheGenerationHadStoodStill` and `TestNothingWaitsIfThereWasNoTimeForAnotherGeneration`.
`TestAStaleUploadIsRefusedThoughOnlyALateSiteKnowsTheGeneration` showed what remained, and was expected to fail.

## Closing

A list is no longer taken to have the last generation, so every restore waits for the sites. A replayed log backup has the missing fact. Without one this is a limit: a restore undoes what came after the end of what it is given. `TestAListIsNotTakenToHaveTheLastGeneration` shows the first, and `TestUndoneGenerationsReturnOnlyWithASiteThatHasSeenThem` asserts the limit.
