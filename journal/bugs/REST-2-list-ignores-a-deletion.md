# REST-2. A restore of a backup of level 0 ignored a deletion

State: fixed.

**Found by.** An independent check of restores.

**How it showed.** With `admin rotate` between the backup and the upgrade, a deleted exchange came back, with a revoked token and erased uploads.

**Cause.** An exchange's fingerprint follows from its key. The upgrade and the restore drew that from different administrators' tokens, so nothing in the list matched, and nothing noticed.

**Fix.** An exchange from level 0 is matched with the first of its name. A list is refused unless it accounts for each of the backup's exchanges and members. The members are merged before a deletion, so a second restore that undoes the deletion still has their revocations.

**Test.** `TestADeletionIsRepeatedOnABackupOfLevel0` and `TestListsThatDoNotFitABackupOfLevel0`.
