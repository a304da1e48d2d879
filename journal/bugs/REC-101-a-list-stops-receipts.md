# REC-101. Saving a list of revocations stopped receipts

State: fixed.

**How it showed.** An independent check saw no receipt for 3 to 5 s with 634 sites on 4,000 shards.

**Cause and fix.** See [work-under-the-lock.md](../work-under-the-lock.md).

**Test.** `TestAListLetsCommandsInBetweenItsSearchesForHeirs`.
