# KNOWN-C1. A node serves wrong labels under a right number, and nobody finds out

State: partly fixed, and the rest is a limit.

**How it showed.** One bit was flipped in cached labels, or in labels or sums just before they were saved to the disk. One node of three then served other labels
than its peers for the same version, and counted no mismatch. Wrong sums also spoilt every later version of their shard.

**Cause.** The nodes compare their states, but not what they work out from them, and nothing else tested what a node kept.

**Fix.** Labels, sums and lists get a checksum when they are made, which is tested before every use: by a read, an export, a peer's job, or the making of the next version.
What fails is made again from the state and the payloads, and the node logs an error. Labels that a peer has made travel with their checksum.
The labels and sums that were saved on the disk for a restart are gone, with the folder `labels/` and the package `diskcache`, since a file could outlast the process that had spoilt it.

A bit that flipped in the middle of a blend was still sealed with the result. So a node now blends every version twice, in separate memory and from one fetch of each payload, and keeps two sets of sums.
If the results differ it logs an error, and starts again or tells the reader to. The copy of the newest list is tested too, once the blend has ended.
A wrong archived row could be served until the archive was next verified, which takes hours. Each row now gets a checksum as it leaves its slot, which is saved with it and tested at every reading. A node that finds one wrong stops, as in [KNOWN-C2](KNOWN-C2-overwritten-wrong-version.md).

Both blends share their list and their payloads, so those are tested again once the blend has ended: each payload against its digest (since then [a CRC](../read-path.md#what-the-protections-now-miss)), and the list against a checksum, also for an earlier version, an export or a peer.
A version that waits its turn in an export has one too.
A flip in an archived row's key hid the row, so that a search found an older one or none. A site's receipts on a shard are numbered, so a search now looks at the next one, and stops the node if one is missing that is not past the horizon.
A snapshot or a backup fails if its archive does not add up to the state's sums.

**What stays open.** No fix is left to try. Some test is the last, and the answer must be copied after it, if only into the socket. A further test moves that moment and cannot remove it; one in the client would move it into the client's memory.
`TestABitThatFlipsAfterTheLastTestIsNotServed` flips a bit there, and is expected to fail. Only memory with error correction closes that.

**Cost.** The first reads after a reboot are slow again: about 14 minutes for all shards at full size on a cold disk of 3,000 reads a second, by estimate.
With saved labels that took 1.8 s if nothing had changed, and over 100 s otherwise. Each read now also passes once over the labels, and over the list if it asks for that, and each new version twice over the sums.
That cost was not measured. The peers' service `labels` went from format 3 to 4, and then to 5. Each payload that is read is now hashed once more, and a search of the archive whose row does not speak for itself takes a second pass.
The second blend and the seals of KNOWN-C2 were measured together, on one machine of 32 cores, in three runs each against commit 1e9e935. `headline.toml --duration 20s` kept up, with a p99 of 48 to 50 ms against 43, 46 and 146.
Its nodes took 218 to 221 s of processor time against 185, 187 and 262, and at most 814 MB against 643. In `crowd.toml --duration 12s` they answered 925 to 1,310 reads a second, against 754, 1,358 and 1,450.
The budget for sums and lists rose from 256 to 448 MiB, so that about as many shards fit. An archived row takes four more bytes, and the state has format 7.

**Test.** `TestABitThatFlipsInCachedLabelsIsFound` and `TestABitThatFlipsBeforeLabelsOrSumsAreSavedIsFound` flip a bit in each field that a node keeps, and compare its answers with a peer's.
`TestSumsInWhichABitHasFlippedGiveNoWrongLabels` does so for every number in some sums, and `TestABitThatFlipsInTheMiddleOfABlendGivesNoWrongLabels` while they are being changed.
The archive has `TestAnUnsavedRowOfTheArchiveInWhichABitHasFlippedIsNotServed` and `TestASavedRowOfTheArchiveInWhichABitHasFlippedIsNotServed`.
Its keys have `TestAnArchivedRowInWhoseKeyABitHasFlippedIsNotPassedOver` and `TestAnArchiveThatDoesNotAddUpDoesNotTravelInASnapshot`. What the blends share has `TestAPayloadInWhichABitFlipsAsItIsBlendedGivesNoLabels`,
`TestAnEarlierListInWhichABitFlipsAsItIsBlendedGivesNoLabels`, `TestACopyOfTheSlotsInWhichABitHasFlippedGivesNoEarlierVersion` and `TestTheLabelsOfAJobInWhichABitHasFlippedAreNotTaken`.
`TestRunningAgreesWithNaiveTwin` and the tests of the cache now use both sets of sums, and tests that make archived rows by hand seal them.
The tests of the saved files went with those files, as did the step of `TestRunningAgreesWithNaiveTwin` that saved and loaded the sums. Two planted bugs in the saved files gave way to two in the checksums.

**An independent attack** read each use of the cache, and found nothing.
A later one found that a wrong archived row still travelled in snapshots and backups, and would stop the nodes that took it. Both ends now test each row, and a sender that finds one wrong takes its saved state for damaged
(`TestAnArchivedRowInWhichABitHasFlippedDoesNotTravelInASnapshot`).

**Tried on the real system.** An independent tester made 1,047 flips of single bits in running nodes, shared with KNOWN-C2, in payloads, labels and the archive's keys among others. None gave a wrong answer. Flips during a blend, in a peer's job and in the table of payloads were not tried.
