# REST-311. A cluster that is restored from the first full backup knows of no log backup

State: open.

**How it showed.** An independent check of AUD-13's fix restored the full backup of the first chain. A revocation then succeeded with no job running.

**Cause.** That backup is taken before the follower's first report, so its state has no log backup to interrupt. A replay of the chain has.

**A fix that has not been tried.** The follower could announce itself in the state before its first full backup, which needs a new rule.

**Test.** `TestAfterARestoreOfTheFirstFullBackupCommandsWaitForTheLogBackup` is expected to fail.
