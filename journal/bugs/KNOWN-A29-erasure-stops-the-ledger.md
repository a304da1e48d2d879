# KNOWN-A29. An erasure at the peak stops the ledger for seconds, and could crash every node

State: fixed.

**How it showed.** An independent check erased one site from the windows of half an hour at 25,000 uploads a second. That one command took 2.7 to 5.2 s on shared cores, and left 1.8 GB to be saved in one batch. By reading, the store panics at a batch of 4 GB, which is 60,000 a second, and every node would do so again on replay.

**Cause.** Every window that had a payload of the site was copied by `append`, deleted from the disk and saved again.

**Fix.** The rows of earlier windows stay on the disk. The site notes before which window it was erased, and a load leaves its payloads out of those. Only the open window is saved again. The copy in memory is made at its final size, and took 1.2 s in that case on the same cores. It still grows with the rate.

**Cost.** A site's row has a new field. The digests of erased uploads stay in the windows' rows until those close, as they do in the archive.

**Test.** `TestAnErasureAfterHalfAnHourAtThePeakDoesNotStopTheLedger` bounds what is saved, and times the full size when given `-erasure-at-full-size`. The test against the naive twin erases and restarts at random, and fails if a load keeps an erased payload.
