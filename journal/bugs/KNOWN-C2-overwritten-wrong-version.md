# KNOWN-C2. A wrong version that is overwritten is never found

State: partly fixed.

**How it showed.** A bit was flipped in a shard's generation. The node served version 200 as of generation 5, against 1 elsewhere. The next upload overwrote it, and after two whole passes
over the state the hashes agreed. A bit that flipped in a slot was found, but only when a pass came to it, and wrong lists were served for up to 17 minutes meanwhile.

**Cause.** Only the state's hash looked at those values, and a shard changes far more often than a pass comes round.

**Fix.** Each slot, and each shard's number and generation, have a checksum in memory. It is tested whenever they are read for a version or a verdict, or changed.
A node that finds one wrong refuses that read or upload and all later ones, says so in `status`, and spoils its next hash, so that its peers outvote it. No hash of a sound node changes.
Calibrations have one too, since an independent check showed that a wrong one gave wrong labels (`TestACalibrationInWhichABitHasFlippedIsNotUsedForLabels`).
So do an exchange's settings and validation set, each site's profile, name, counts and remembered weights, the bar, and each reader. A row's checksum follows from its type, so a field that is added later is covered too.
Every request and command tests its caller and its exchange. A command tests a row before it changes it, so that it does not seal a wrong value as a right one. A token or a name that is found is compared with the account that it leads to.

**What stays open.** A key that has gone astray in the index of tokens or of names makes one node call it unknown, until that node is restarted. Only a walk through the whole index could tell that from a key that never was there, and any stranger could then make a node take that walk.
`TestATokenInWhoseIndexABitHasFlippedIsNotRefused` shows it, and is expected to fail. [A few other parts](../../docs/agreement.md#what-is-not-caught) are still covered only by the passes, and no checksum was tried for them. Nor can any checksum close the gap between its test and the use.

**Cost.** Each slot takes four more bytes of memory, which is 10 MB at full size. A read of a whole list computes a checksum for each of its receipts. [KNOWN-C1](KNOWN-C1-kept-labels-change.md) has what the later checksums cost.

**Test.** `TestAWrongVersionThatWasServedIsFoundEvenOnceItIsOverwritten`, `TestAShardInWhichABitHasFlippedGivesNoWrongList` and `TestANodeServesNoListInWhichABitHasFlipped`.
The later ones have `TestASitesNameInWhichABitHasFlippedIsNotServed`, `TestSettingsAndSitesInWhichABitHasFlippedGiveNoWrongAnswer`, `TestNoCommandSealsAValueInWhichABitHasFlipped` and `TestRememberedWeightsInWhichABitHasFlippedReachNoReceipt`.
A false alarm would stop every node, so the tests of the rules test every seal after each command. `TestAScoreVisitsNoOtherSite` now puts the other sites back before it looks a token up, which is outside the score that it watches.

**An independent attack** showed that the first fix covered only reads: a retry still got a wrong receipt, and `status` said nothing. Both are mended, and tested by `TestANodeGivesNoVerdictFromASlotInWhichABitHasFlipped`.
A later one found that the report of quality tested no site (`TestAReportOfQualityInWhichABitHasFlippedIsNotServed`), which is mended. It found no false alarm in about 200,000 random commands and 3,227 restarts.
