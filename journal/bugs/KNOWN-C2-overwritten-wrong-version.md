# KNOWN-C2. A wrong version that is overwritten is never found

State: fixed.

**How it showed.** A bit was flipped in a shard's generation. The node served version 200 as of generation 5, against 1 elsewhere. The next upload overwrote it, and after two whole passes
over the state the hashes agreed. A bit that flipped in a slot was found, but only when a pass came to it, and wrong lists were served for up to 17 minutes meanwhile.

**Cause.** Only the state's hash looked at those values, and a shard changes far more often than a pass comes round.

**Fix.** Each slot, and each shard's number and generation, have a checksum in memory. It is tested whenever they are read for a version or a verdict, or changed.
A node that finds one wrong refuses that read or upload and all later ones, says so in `status`, and spoils its next hash, so that its peers outvote it. No hash of a sound node changes.
Calibrations have one too, since an independent check showed that a wrong one gave wrong labels (`TestACalibrationInWhichABitHasFlippedIsNotUsedForLabels`).
So do an exchange's settings and validation set, each site's profile, name, counts and remembered weights, the bar, and each reader. A row's checksum follows from its type, so a field that is added later is covered too.
Every request and command tests its caller and its exchange. A command tests a row before it changes it, so that it does not seal a wrong value as a right one. A token or a name that is found is compared with the account that it leads to.

**The rest of the state.** That left the indexes, and parts for which no checksum had been tried. A test was written that flips a bit in each field of the state, saved or not, and compares the answers to 12 reads and 10 commands
with those of a sound state. It found 61 fields that gave a wrong answer with nothing noticed. A reading found the last three rows.

| A flip in | led to | Fix |
| --- | --- | --- |
| the index of tokens or names | a final `bad_token` or `not_found` | Each index is kept twice, so a stranger's token costs one more look-up and no walk. |
| a window | the wrong payload freed, or a final `too_old` | a checksum |
| the tallies of the bar, the pools, a shard's mark of stale receipts | receipts with wrong weights or pools, or lists that kept stale ones | checksums |
| kept predictions, the trend, and slots or sites that a report read without testing them | wrong figures, warnings and lists of lost receipts | checksums, and tests of those that there were |
| `Meta`, which only peers compared | a wrong history, clock or answer to a repeated request | a checksum |
| a row on its way to the disk | a wrong or missing receipt after a restart, and on every node after a restore | The state sums the hashes of its rows. A start and both ends of a snapshot or backup compare the rows with that sum. |
| anything, once it had been found | the wrong value saved, and loaded as a right one by the restart that `status` advised | Such a node saves nothing more and frees no payload, so its restart replays the log. |
| the payload store's count of references | a needed copy freed, and not listed as missing | It counts twice. |

**What no fix can close.** A value can flip while it is being made, or between its last test and its use. [KNOWN-C1](KNOWN-C1-kept-labels-change.md) has the test of that. The test above flips no pointer and no length.

**Cost.** Each slot takes four more bytes of memory, which is 10 MB at full size. A read of a whole list computes a checksum for each of its receipts. [KNOWN-C1](KNOWN-C1-kept-labels-change.md) has what the later checksums cost.
With the rest, the rules take 4.7 µs for an upload in place of 3.4, and 6.9 in place of 4.7 if sites are scored (`go test ./internal/fsm/state -bench BenchmarkApply`, one run each against commit 122d618). A whole cluster was not measured.
A start, a snapshot and a backup read the rows other than the archive's twice. A cluster of one whose saved rows do not add up can neither start from them nor back them up, and needs a restore, as for a damaged file; before, it went on with the wrong row.
A node with a broken seal stops if its log is due to be trimmed.

**Test.** `TestAWrongVersionThatWasServedIsFoundEvenOnceItIsOverwritten`, `TestAShardInWhichABitHasFlippedGivesNoWrongList` and `TestANodeServesNoListInWhichABitHasFlipped`.
The later ones have `TestASitesNameInWhichABitHasFlippedIsNotServed`, `TestSettingsAndSitesInWhichABitHasFlippedGiveNoWrongAnswer`, `TestNoCommandSealsAValueInWhichABitHasFlipped` and `TestRememberedWeightsInWhichABitHasFlippedReachNoReceipt`.
The rest have `TestNoBitThatFlipsInTheStateLeadsToAWrongAnswer`, `TestATokenInWhoseIndexABitHasFlippedIsNotRefused`, `TestARowInWhichABitHasFlippedOnItsWayToTheDiskIsNeitherLoadedNorSent`, `TestASavedRowThatHasChangedOrGoneIsNeitherLoadedNorSent`,
`TestAStateWhoseSealIsBrokenIsNotSaved`, `TestAStateWhoseSealIsBrokenFreesNoPayload` and `TestABitThatFlipsInTheTableFreesNoPayloadThatIsNeeded`. `TestSavingAndLoadingChangeNoOutcomeAndNoHash` now also requires equal sums and whole seals after each of its random commands.
A false alarm would stop every node, so the tests of the rules test every seal after each command. `TestAScoreVisitsNoOtherSite` now puts the other sites back before it looks a token up, which is outside the score that it watches.

**An independent attack** showed that the first fix covered only reads: a retry still got a wrong receipt, and `status` said nothing. Both are mended, and tested by `TestANodeGivesNoVerdictFromASlotInWhichABitHasFlipped`.
A later one found that the report of quality tested no site (`TestAReportOfQualityInWhichABitHasFlippedIsNotServed`), which is mended. It found no false alarm in about 200,000 random commands and 3,227 restarts.

**Tried on the real system.** An independent tester flipped bits in the tokens, names, predictions and rows of running nodes. Each led to a right answer, a refusal or a stopped node, and none showed in a finished backup. Restores, overrides, lost payloads and snapshots raised no false alarm.
