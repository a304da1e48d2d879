# OPS-71. `restore` takes a newer list for older

State: fixed.

**Found by.** An independent check of the fix of [OPS-60](OPS-60-one-nodes-clock-dates-a-backup.md).

**How it showed.** One node was dead, and a slow one served the list, so the vote on the clock was tied. `restore` refused the list, and advised leaving it out, which would have revived a token.

**Cause.** `restore` compares dates. Only `create` loads the backup's state, and can compare the audit logs.

**Fix.** None was tried. Without the early refusal, a list that is really older would be found only on the hosts, after the files had been copied out.

**Test.** `TestARestoreTakesANewerListThatASlowClockHasDated` was expected to fail.

## Closing

A backup's head has the length of its audit log, and `restore` compares that. `TestARestoreTakesANewerListThatASlowClockHasDated` now passes.
