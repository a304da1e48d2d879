# L-23. Two replacements of one node at once left two valid files

State: fixed.

**How it showed.** An independent check ran `node replace` with the same addresses from two copies of the set-up directory. Both succeeded, and the cluster accepted either file.

**Cause.** A change states a goal, and the other command had reached that goal.

**Fix.** A replacement succeeds only for the latest request that the ledger has noted for it. A second request waits while the first may still be carried out, and is refused once it has been. That needs no level.

**Cost.** A prompt repeat of an interrupted replacement may wait 10 s. It also had to be repeated once more, until [REST-53](REST-53-prompt-repeat-of-a-replacement.md). A repeated `node add` still writes another valid file, as `renew` does; a replacement or removal ends all of those.

**Test.** `TestOfTwoReplacementsAtOnceOnlyOneWritesAValidFile`.
