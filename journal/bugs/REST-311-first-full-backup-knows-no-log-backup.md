# REST-311. A cluster that is restored from the first full backup knows of no log backup

State: fixed from level 4.

**How it showed.** An independent check of AUD-13's fix restored the full backup of the first chain. A revocation then succeeded with no job running.

**Cause.** That backup is taken before the follower's first report, so its state has no log backup to interrupt. A replay of the chain has.

**Fix.** The follower announces itself in the state before it takes a full backup. That changes nothing until a restore or an override, which then interrupts the log backup. An early report was weighed too, and would have had `status` call a folder with no full backup up to date.

**Cost.** One route, one command and one field of the state. A backup from before the job was first started is of a cluster that had none, and restores as such.

**Test.** `TestAfterARestoreOfTheFirstFullBackupCommandsWaitForTheLogBackup`, which failed before.

A job that is given up during its first full backup stays announced, so commands wait for it after a restore (CORE-331). That errs on the safe side, and their message names `--unfollow`.
