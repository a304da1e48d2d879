# OPS-50. A restore made uploads stale by a bound that had been raised

State: a limit, with no log backup.

**Found by.** An independent check of restores.

**How it showed.** The bound was raised after the backup, and the list was saved at level 1. Once a site had brought the generation back, an upload that had had a receipt was refused as stale, and dropped.

**Cause.** [REC-2](REC-2-higher-bound-after-a-restore.md)'s fix judges the undone generations by the bound at the restore. Only a list from level 2 renewed that.

**Fix.** Any list with settings renews it.

**What stays open.** With no list there is no fix. A raise just after the backup and one just before the loss leave the same backup and proofs, and in the second case the upload was stale. The third promise decides.

**Test.** `TestAListsRaisedBoundHoldsForTheUndoneGenerations`. `TestARaisedBoundThatIsRepeatedHoldsForTheUndoneGenerations` was expected to fail.

## Closing

A replayed log backup has the missing fact. Without one this is a limit: a restore undoes what came after the end of what it is given. `TestTheBackupsBoundHoldsForTheUndoneGenerations` asserts it.
