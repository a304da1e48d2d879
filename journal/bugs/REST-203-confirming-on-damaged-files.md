# REST-203. The job confirmed acts on a full backup that was cut short

State: fixed.

**How it showed.** An independent check cut the file while the job was stopped. The job went on with the chain, a revocation succeeded, and no replay was possible.

**Cause.** The follower noted the sizes that it found, and compared only sizes while it ran.

**Fix.** It takes a checksum of each file as it writes, and keeps that of the full backup in `full.json`. It tests them at its start. Before each report it reads again every file whose inode has changed, and begins a new chain if one differs.

**Test.** `TestAFollowerConfirmsNothingOnTheStrengthOfADamagedFile`, `TestAFolderOfRelease04ReplaysAndGetsAFullBackupThatCanBeTested`

**Cost.** The full backup is read once after it is written, and at each start. The open segment, of up to 64 MiB, is read at each report. The first start on a folder of 0.4 takes a new full backup before it confirms.
