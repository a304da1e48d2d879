# OPS-25. After a restore, the sites that saw the latest generations stay locked out

State: open.

**Found by.** An independent check of the fix of [REST-17](REST-17-true-proof-cut-down.md), which caused it. Release 0.2 believed any proof.

**How it showed.** A restore with no list undid a shorter period. Five sites had true proofs of generations 7, 9, 11, 13 and 15. The exchange went to 11, and the last two got `unavailable`, which lasts until their generations come. Nothing was lost, but `status` did not mention them.

**Cause.** A proof that the known periods cannot explain is a claim, and the exchange goes only to the highest generation that three sites back.

**Why it is open.** Nothing tells those two proofs from the forged one of [ADM-4](ADM-4-forged-proof.md). Three ways were weighed, and none was built:

- To serve those sites at 11 is REST-17 again: their generation falls, and stale uploads count.
- To believe any proof once three sites have shown a shorter period lets one forger make all work stale.
- To believe up to twice the backed distance limits that harm without ending it, and still leaves out a site that is further ahead.

So they wait. `status` now counts them and gives the remedy, as the guide does: repeat the shorter period, which may be lengthened again at once.

**Test.** `TestNoSiteWaitsOnceAllHaveShownTheirProofs` is expected to fail. `TestSitesThatAwaitBackingAreCountedUntilThePeriodIsRepeated` shows the remedy.
