# L-50. A bit that flips just after a payload is unpacked is missed

State: open.

**Found by** a reading of the journal.

**How it showed.** The changed content passes for intact, and both blends use it.

**Cause.** An unpacked payload [gets its checksum](../read-path.md#what-the-protections-now-miss) from the memory that it was unpacked into.

**Fix.** None was tried. Unpacking once for each blend would close the window.

**Test.** `TestABitThatFlipsJustAfterItWasUnpackedIsFound` is expected to fail. It maps one page twice, so that the unpacking itself flips the bit.
