# OPS-70. A node's slow clock hid an old backup

State: fixed at level 3.

**Found by.** An independent check of the fix of [OPS-60](OPS-60-one-nodes-clock-dates-a-backup.md).

**How it showed.** With one clock days behind and no backup for three days, the alert could not fire, and `status --check` passed 5 times of 10.

**Cause.** Each node works out the age by its own clock, and the alert took the least.

**Fix.** The alert takes the median. `status` was left as it is: to ask for the clocks would delay it at a node that is cut off, where it must be quick.

**Test.** A case in `deploy/alerts_test.yaml`. `TestANodeWhoseClockIsBehindSaysThatTheBackupIsOld` showed what remained, and was expected to fail.

## Closing

The age is the greater of those by the wall clock and by the ledger's. `TestANodeWhoseClockIsBehindSaysThatTheBackupIsOld` now passes.
