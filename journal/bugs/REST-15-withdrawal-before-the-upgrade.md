# REST-15. A list from level 2 lacked a withdrawal from before the finalizing

State: fixed at level 2.

**Found by.** An independent check of the fixes to restores.

**How it showed.** At level 1 a site was withdrawn, admitted again, and replaced its uploads. After the upgrade, a restore of the earlier backup made the withdrawn uploads live.

**Cause.** Finalizing finds only the withdrawals that the slots still show.

**Fix.** The list gives each site the line of the audit log that last withdrew it. If the backup is from before that line, all its uploads of that site end.

**Cost and limits.** Once a site has been withdrawn, each list reads the audit log.

**Test.** `TestAWithdrawalFromBeforeTheUpgradeIsRepeatedThoughItsSlotsAreReplaced`.
