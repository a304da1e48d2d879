# LOAD-204 and STORE-202. A few reads of large shards took gigabytes

State: fixed.

**How it showed.** Two independent checks read shards of a million values, with an export beside a few readers. The heap grew by 1.7 GB, and a node with 2 GB was killed.

**Cause.** A request reserved 12 bytes a value. Its blend took up to 290, for the totals of each voice or the keys of trimmed classes, in both twins. Exports and the blending ahead reserved nothing.

**Fix.** `blend.SizeOf` works out a blend's memory from its list, and every blend of the read path waits for that in one budget. Large blends have their own share, so no ordinary read queues behind them.
A blend from nothing now hands a voice's totals on to the next voice, which cuts sixteen regions from about 290 bytes a value to 80. Large sums are not kept if they exceed the cache, or the payloads that they stand for.

**Cost.** Large shards are blended a few at a time, and a reader who waits too long is told to ask again. Each whole list is gone through once more.
One blend can still exceed the 256 MiB of its share: the sums of a million values take 290 MB or more, and are made only for a list of about 150 sites or more. It then runs alone.

**Test.** `TestALargeBlendWaitsForMemoryAndHoldsUpNoOrdinaryRead`, `TestSumsThatAreFarLargerThanTheirPayloadsAreNotKept` and `TestABlendTakesNoMoreMemoryThanItsListSays` each fail without their part of the fix.
