# OPS-25. After a restore, the sites that saw the latest generations stay locked out

State: fixed at level 2.

**Found by.** An independent check of the fix of [REST-17](REST-17-true-proof-cut-down.md), which caused it. Release 0.2 believed any proof.

**How it showed.** A restore with no list undid a shorter period. Five sites had true proofs of generations 7, 9, 11, 13 and 15. The exchange went to 11, and the last two got `unavailable`, which lasts until their generations come. Nothing was lost, but `status` did not mention them.

**Cause.** A proof that the known periods cannot explain is a claim, and the exchange goes only to the highest generation that three sites back.

**Fix.** Once the sites have backed a generation that the known periods cannot explain, a proof counts if they back half of the way to it. Two other ways were rejected:

- To serve those sites at 11 is REST-17 again: their generation falls, and stale uploads count.
- To believe any proof from then on was built first. It let the one forger of [ADM-4](ADM-4-forged-proof.md) add ten generations for each lost second.

**Cost and limits.** After such a restore, a forger can double the number of undone generations. A site that alone has seen more than that, or one of fewer than three that saw the shorter period, shows what a forger would. It waits for other sites, for its generation, or until the operator repeats the shorter period, as `status` says.

**Test.** `TestNoSiteWaitsOnceAllHaveShownTheirProofs`, `TestOneSiteCanAtMostDoubleTheGenerationsThatOthersBack` and `TestSitesThatAwaitBackingAreCountedUntilThePeriodIsRepeated`.
