# L-8. After a restore with no list, a stale upload can count until the generation is back

State: open.

**Found by.** A reading of the known issues.

**How it showed.** A site with no later proof connects first. Its upload was stale in the lost cluster, and gets a receipt. It expires when the generation returns, unless its shard has nothing fresher.

**Cause.** The cluster has only the backup's generation.

**Fix.** A list from level 2 mends it, up to the list's age ([REST-6](REST-6-stale-upload-after-a-restore.md)). With no list, a cluster that had stood still and one that had moved on give the same backup and the same requests, so no rule can answer both rightly. It could only wait. To hold back every upload that would be stale at the highest possible generation was weighed: a night's backup allows 48 generations and the default bound is 16, so if the generation had stood still, no upload would be taken and no proof would ever end the wait.

**Test.** `TestAStaleUploadWithNoProofIsRefusedAfterARestoreWithNoList` is expected to fail.
