# REST-1. Erased uploads counted again after a restore with the list

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** A site uploaded after the backup, was erased, and was admitted again. After the restore it only connected. Its erased uploads got new receipts, and a label went from 0.018 to 0.509.

**Cause.** The restore erased only what the backup had. The client sends again whatever had a receipt, and the list did not say which uploads had ended.

**Fix.** A withdrawal notes the site's highest revision on each shard, and the list carries that. Those uploads get a final `superseded`, which clients of every release drop. See [the design](../revocations-after-a-backup.md#level-2-records-in-place-of-flags).

**Cost and limits.** A list from below level 2 cannot have these revisions, since that level does not record them. Finalizing takes them from the slots that still show a withdrawal.

**Test.** `TestWithdrawnUploadsStayEndedAndTheirModelsLaterShardsCount` and `TestRestoresWithAListAndTheSitesUploadsGiveBackTheLostCluster`.
