# STORE-201. Erased uploads stayed in a file whose index had been rebuilt

State: fixed.

**How it showed.** An independent check damaged a node's indexes, let the scrub write them again, restarted the node and erased a site. The site's replaced uploads stayed on that disk for good.

**Cause.** A rebuilt index listed only the records that the table still knew. After a restart the file seemed to have nothing dead. A scan at a start left out damaged records in the same way.

**Fix.** A rebuild also scans the file for the records that were swept. A file with bytes that no record accounts for gets no index, and is compacted. That includes an index of an earlier release that skips more than padding.
Such an old index can still hide a dead record of under 4 KiB that ended a write, if it hides no other in that file.

Two leads of the same check were mended with it.

- A repair stamped its copies by the applied clock, which in a replay is ahead of what the store has been told. An erased payload could so get a stamp after its erasure. The stamp is now the clock as far as uses have been counted.
- Sums that serve any version outlasted an erasure or a deletion, with each lone hospital's values. All sums of the exchange from before then are now dropped within a second.

**Cost.** A rebuild reads its file once. After an erasure, the exchange's sums are made again.

**Test.** `TestAnErasureReachesWhatAnIndexMightLeaveOut` and `TestSumsThatServeAnyVersionDoNotOutlastAnErasureOrADeletion` failed before. `TestTheCountedClockIsNeverAheadOfTheStore` covers the new clock; that race itself was never seen.
