# STORE-6. Scores took the space that expiry freed on full disks

State: partly fixed.

**How it showed.** In torture's seed 1880200014 every disk is full, and receipts did not resume although all uploads had expired. It failed 5 runs of 8, and none of 24 at e81d01a.
It came with the last fix of [LIAR-2](LIAR-2-later-score-removes-a-warning.md), and was never released.

**Cause.** That fix keeps samples of a site's earlier predictions, and it put them in the row of the newest. So every score wrote up to 13 samples again. A full node still takes scores, and the files of its state grew by 1.9 to 2.6 MB where they had grown by 0.7. That was most of what the uploads freed.

**Fix.** Each sample has a row of its own, and is written once. The same stretch now takes 0.7 MB.

The seed then passed 17 runs of 18. In the other, receipts resumed but stopped again after 91, where the test wants 100. A refused upload held scores back for only 2 s, and sites send no uploads while they wait for scores.
So every 2 s the waiting sites were scored on disks that were still full. A node now goes on refusing scores until the nodes say that some shard which it holds has room.
The seed has since passed 24 runs of 24, but so did 12 of 12 just before the change, so only the test below shows the difference.

**What stays open.** Scores still take room while uploads have some, as they must, since a site uploads nothing until its model is scored. The schedule frees only about 3 MB a node.
It has not failed since the second fix, but those runs are too few to show that a failure of one in 18 has gone.
At 1c9e17a8 the seed passed 17 more runs of 17, on three cores that were also building and testing. A failure of one in 18 would let all 41 pass one time in ten, so its test may still fail. With no failing run to trace, no further fix was tried.

**Cost.** The state's format has rows for the samples. A score still writes one more than it did at e81d01a. While uploads have no room, a node asks the others twice a second, and scores resume up to about a second after uploads could.

**Test.** `TestAScoreSavesOnlyOneSampleOfEarlierPredictions`. `TestPredictionsThatAreCutShortAreRefused` no longer puts samples in a command, which never carried any.
`TestScoresStayRefusedOnFullDisksThoughNoMoreUploadsCome` fails without the second fix. `TestOpenStallOfScoresOnFullDisks` plays the seed, and is still allowed to fail.
`TestASampleThatIsCutShortIsRefused` covers the reading of a saved sample, which now also requires whole items.

**An independent check** tried ties, evictions and deletions at random, and found the saved rows always equal to the memory.
An attack on the second fix found that it waited for room in every shard of a node. With seven nodes in three zones no node then scored, although a third of the shards had room (`TestAModelIsScoredWhileSomeShardsHaveRoom`).
