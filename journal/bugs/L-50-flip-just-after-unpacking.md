# L-50. A bit that flips just after a payload is unpacked is missed

State: fixed.

**Found by** a reading of the journal.

**How it showed.** The changed content passed for intact, and both blends used it.

**Cause.** An unpacked payload [got its checksum](../read-path.md#what-the-protections-now-miss) from the memory that it was unpacked into.

**Fix.** The checksum comes from a second unpacking, in other memory. A content from a peer, or one that is not yet synced, is compared with its digest once it has its checksum.

**Cost.** Each packed payload of a blend takes 5 µs more, at 14 classes and 500 items. That doubles the unpacking.

**Test.** `TestABitThatFlipsJustAfterItWasUnpackedIsFound` maps one page twice, so that the unpacking itself flips the bit. `TestAContentThatChangesOnItsWayIntoABatchIsFound` has the other paths.
