# KNOWN-C2. A wrong version that is overwritten is never found

State: partly fixed.

**How it showed.** A bit was flipped in a shard's generation. The node served version 200 as of generation 5, against 1 elsewhere. The next upload overwrote it, and after two whole passes
over the state the hashes agreed. A bit that flipped in a slot was found, but only when a pass came to it, and wrong lists were served for up to 17 minutes meanwhile.

**Cause.** Only the state's hash looked at those values, and a shard changes far more often than a pass comes round.

**Fix.** Each slot, and each shard's number and generation, have a checksum in memory. It is tested whenever they are read for a version or a verdict, or changed.
A node that finds one wrong refuses that read or upload and all later ones, says so in `status`, and spoils its next hash, so that its peers outvote it. No hash of a sound node changes.
Calibrations have one too, since an independent check showed that a wrong one gave wrong labels (`TestACalibrationInWhichABitHasFlippedIsNotUsedForLabels`).
The other parts of the state, such as the sites' names and the settings, are still covered only by the passes, which do find them. `TestASitesNameInWhichABitHasFlippedIsNotServed` shows the delay, and is expected to fail.
No checksum can close it altogether, since a bit can flip between the test and the use.

**Cost.** Each slot takes four more bytes of memory, which is 10 MB at full size. A read of a whole list computes a checksum for each of its receipts. That cost was not measured.

**Test.** `TestAWrongVersionThatWasServedIsFoundEvenOnceItIsOverwritten`, `TestAShardInWhichABitHasFlippedGivesNoWrongList` and `TestANodeServesNoListInWhichABitHasFlipped`.

**An independent attack** showed that the first fix covered only reads: a retry still got a wrong receipt, and `status` said nothing. Both are mended, and tested by `TestANodeGivesNoVerdictFromASlotInWhichABitHasFlipped`.
