# STORE-6. Scores took the space that expiry freed on full disks

State: partly fixed.

**How it showed.** In torture's seed 1880200014 every disk is full, and receipts did not resume although all uploads had expired. It failed 5 runs of 8, and none of 24 at e81d01a.
It came with the last fix of [LIAR-2](LIAR-2-later-score-removes-a-warning.md), and was never released.

**Cause.** That fix keeps samples of a site's earlier predictions, and it put them in the row of the newest. So every score wrote up to 13 samples again. A full node still takes scores, and the files of its state grew by 1.9 to 2.6 MB where they had grown by 0.7. That was most of what the uploads freed.

**Fix.** Each sample has a row of its own, and is written once. The same stretch now takes 0.7 MB.

**What stays open.** The seed then passed 17 runs of 18. In the other, receipts resumed but stopped again after 91, where the test wants 100. The uploads of that schedule free only about 3 MB a node, and each score still takes some of it.
A node could refuse scores while it is full, which has not been tried.

**Cost.** The state's format has rows for the samples. A score still writes one more than it did at e81d01a.

**Test.** `TestAScoreSavesOnlyOneSampleOfEarlierPredictions`. `TestPredictionsThatAreCutShortAreRefused` no longer puts samples in a command, which never carried any.
`TestOpenStallOfScoresOnFullDisks` plays the seed, and is expected to fail at times.

**An independent check** tried ties, evictions and deletions at random, and found the saved rows always equal to the memory.
