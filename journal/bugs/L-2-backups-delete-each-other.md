# L-2. Two runs of `backup --keep` deleted each other's backups

State: fixed.

**Found by.** A reading of the known issues.

**How it showed.** On a file system with no `flock`, two runs of `--keep 1` both exited with 0, and the folder was empty.

**Cause.** Each listed the folder after saving, and kept only its own file.

**Fix.** A run deletes only what the folder had before it began. To delete only earlier names was considered, but after a clock has been set back that keeps too many files for ever.

**Cost and limits.** Such runs leave one backup too many, until the next.

**Test.** `TestTwoRunsWithNoLockDoNotDeleteEachOthersBackups`.
