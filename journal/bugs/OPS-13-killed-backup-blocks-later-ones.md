# OPS-13. One killed `backup --keep` made every later one fail

State: fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** With room for 3.5 backups and `--keep 2`, one run was killed halfway. The next three failed with a full disk.

**Cause.** Partial files were deleted only after a backup had succeeded.

**Fix.** They are deleted first: at once if the folder's lock is held, and otherwise once they are six hours old.

**Test.** `TestWhatAKilledRunHasLeftGoesBeforeTheNextNeedsItsRoom`.
