# KNOWN-C1. A node serves wrong labels under a right number, and nobody finds out

State: partly fixed.

**How it showed.** One bit was flipped in cached labels, or in labels or sums just before they were saved to the disk. One node of three then served other labels
than its peers for the same version, and counted no mismatch. Wrong sums also spoilt every later version of their shard.

**Cause.** The nodes compare their states, but not what they work out from them, and nothing else tested what a node kept.

**Fix.** Labels, sums and lists get a checksum when they are made, which is tested before every use: by a read, an export, a peer's job, or the making of the next version.
What fails is made again from the state and the payloads, and the node logs an error. Labels that a peer has made travel with their checksum.
The labels and sums that were saved on the disk for a restart are gone, with the folder `labels/` and the package `diskcache`, since a file could outlast the process that had spoilt it.

A bit that flips in the arithmetic itself, between the test of its inputs and the checksum of its result, is still not noticed. Only blending every version twice would find that.

**Cost.** The first reads after a reboot are slow again: about 14 minutes for all shards at full size on a cold disk of 3,000 reads a second, by estimate.
With saved labels that took 1.8 s if nothing had changed, and over 100 s otherwise. Each read now also passes once over the labels, and over the list if it asks for that, and each new version twice over the sums.
That cost was not measured. The peers' service `labels` went from format 3 to 4.

**Test.** `TestABitThatFlipsInCachedLabelsIsFound` and `TestABitThatFlipsBeforeLabelsOrSumsAreSavedIsFound` flip a bit in each field that a node keeps, and compare its answers with a peer's.
`TestSumsInWhichABitHasFlippedGiveNoWrongLabels` does so for every number in some sums.
The tests of the saved files went with those files, as did the step of `TestRunningAgreesWithNaiveTwin` that saved and loaded the sums. Two planted bugs in the saved files gave way to two in the checksums.

**An independent attack** read each use of the cache, and found nothing.
