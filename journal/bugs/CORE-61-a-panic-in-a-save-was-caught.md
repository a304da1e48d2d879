# CORE-61. A panic in a save of the state could be caught, or dropped with no word

State: fixed.

**Found by** a reading of the fix of [REC-33](REC-33-audit-log-hangs-on-a-full-disk.md). It takes another bug to make a save panic, so only tests have shown it.

**How it showed.** After a planted panic in one save, the next save succeeded without the rows of the first. A panic in work that a request had left behind was neither logged nor counted.

**Cause.** Backups and requests for the audit log save the state first, and a request's panic is caught. The save had already taken its changes from the state. And nobody looked at the outcome of work that was left behind.

**Fix.** The machine remembers that a save has panicked, and every later one panics too. The periodic save is not caught, so the node ends within 2 s, and its next start applies the log again. A late panic is reported like any other.

**Cost.** None.

**Tests.** `TestNoSaveFollowsOneWhosePanicARequestHasCaught` and `TestAPanicOfWorkThatWasLeftBehindIsReported`.
