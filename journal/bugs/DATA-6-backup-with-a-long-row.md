# DATA-6. Appended classes made a backup that could not be restored

State: fixed.

**Found by** an independent check of the data path.

**How it showed.** An exchange with 52,000 validation items grew to 1,000 classes. `verify` called its backup whole, and `create` said that a row was impossibly long.

**Cause.** An append did not keep the limit on validation labels, and only the reader of a snapshot had a limit on rows.

**Fix.** The reader has no limit, and grows its buffer only as bytes arrive, so existing backups restore. A node refuses such an append before it proposes it. The rules do not, since a restore repeats appends on a state that may have an earlier, larger set.

**Test.** `TestASnapshotWithAVeryLongRowIsRestored`, `TestAnAppendKeepsTheValidationSetWithinItsLimit` and `TestAnAppendBeyondALimitNeverReachesTheLedger`.
