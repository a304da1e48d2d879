# AUD-3. The documents understated what a restore costs

State: fixed.

**How it showed.** An independent check found "half a second of receipts" in the known issues, while a restore declares lost up to a day of uploads. The guide also said that the log has every receipt, and that a running site sends its lost uploads at once (REST-209), though an idle one asks only every ten minutes.

**Cause.** The pages counted the receipts that are undone, and not the content that is lost.

**Fix.** The guide has [a section on the cost](../../docs/guides/backups.md#what-a-restore-costs), to which the other pages point. The loss itself is as it was: the log backup saves no payload.

**Test.** `TestAfterTheLossOfAllDisksTheLogBackupGivesEveryActAndTheSameLabels` shows the behaviour that the pages now describe.

**Cost.** None.
