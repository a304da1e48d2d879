# STALL-9. Starved nodes whose leader then loses its large packets make a site wait 3.3 s

State: partly fixed.

**How it showed.** Seed 330109013 failed 2 runs of 8, each time with 3.3 s. A later fault of that seed excuses the rest of the wait. Without it, five runs had 2.1 to 3.9 s, and two were over the limit.

**Cause.** All nodes have 0.15 cores. The leader needs a second to find that it is slow, half a second to give up handing over, and the election takes 0.3 s.
Meanwhile it alone answered a site's lookup. The Go client took it for merely busy, although it said that it was slow, and stayed 1.5 s more.

**Fix.** A site gives no such grace to a node that says that it is slow, unless all the others have said so too. The Python client already goes on asking the others. The fixes of [STALL-11](STALL-11-starved-majority.md) and [OUT-4](OUT-4-leader-paused-again-and-again.md) help too.
The seed then passed 12 runs of 12, with 1.6 to 2.3 s. Without its later faults, five runs had 2.1 to 3.3 s, and two were still over the limit.

**What stays open.** A site may leave its starved node after 1.1 s, for the leader just before that calls itself slow. It then needs 1.5 s to leave the leader, and 0.8 s for a receipt from a third starved node. That is 3.4 s, as one run showed.

**Test.** `TestASiteDoesNotGiveASlowNodeTheGraceOfABusyOne`. `TestOpenStallOfStarvedNodesWhoseLeaderLosesLargePackets` and `TestOpenStallOfAnElectionAmongStarvedNodes` are expected to fail at times.

**Independent check.** It found that the first fix left a site for ever without receipts if it could reach only the slow node, and its connection there had died. The slow node is now the last resort again: `TestASiteConnectsAgainToASlowNodeIfItCanReachNoOther`.
