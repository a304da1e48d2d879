# L-4. Damage to the same rows on every node loses replaced receipts

State: a limit.

**Found by** a reading of the known issues.

**How it showed.** The archive still has the gap once every member has given what it has. Retries and lists that need those rows are refused until the horizon.

**Cause.** Every copy is gone.

**No fix is possible within the cluster.** The state has only a sum of the rows' hashes, from which no row can be made again. Damage to every copy is beyond the minority that the first promise covers, and the nodes refuse and do not guess.
A backup that is later than the rows has them, but only a whole restore reads one. No command to fill a gap from a backup was built.

**Test.** `TestAReplacedReceiptOutlivesDamageToItsRowOnEveryStoreThatHasIt` is expected to fail.
