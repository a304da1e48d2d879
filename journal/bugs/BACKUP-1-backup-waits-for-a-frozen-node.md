# BACKUP-1. A backup waited out its whole timeout for a frozen node

State: fixed.

**Found by.** An independent check of restores.

**How it showed.** Two backups took their whole `--timeout` while one node was paused. The timer's unit sets ten minutes.

**Cause.** One timeout served both for a node that works slowly and for one that has stopped.

**Fix.** After 3 s of silence the command asks the node whether it is alive. If it twice does not answer in 3 s, and another does each time (OPS-24), the download begins again there. A stream that has begun cannot, so it still waits.

**Cost and limits.** A pause of over 9 s now costs a backup or an export what it had fetched.

**Test.** `TestADownloadLeavesAFrozenNodeLongBeforeItsTimeout`.
