# STALL-9. Starved nodes whose leader then loses its large packets make a site wait 3.3 s

State: partly fixed.

**How it showed.** Seed 330109013 failed 2 runs of 8, each time with 3.3 s. A later fault of that seed excuses the rest of the wait. Without it, five runs had 2.1 to 3.9 s, and two were over the limit.

**Cause.** All nodes have 0.15 cores. The leader needs a second to find that it is slow, half a second to give up handing over, and the election takes 0.3 s.
Meanwhile it alone answered a site's lookup. The Go client took it for merely busy, although it said that it was slow, and stayed 1.5 s more.

**Fix.** A site gives no such grace to a node that says that it is slow, unless all the others have said so too. The Python client already goes on asking the others. The fixes of [STALL-11](STALL-11-starved-majority.md) and [OUT-4](OUT-4-leader-paused-again-and-again.md) help too.
The seed then passed 12 runs of 12, with 1.6 to 2.3 s. Without its later faults, five runs had 2.1 to 3.3 s, and two were still over the limit.

The records of the waiting sites then showed two more ways in which the old leader kept them, since it alone answers lookups until it has been replaced.

- A site that asked just before it called itself slow gave it the whole 1.5 s. A site now asks for the node's advice three more times during that grace.
- A site that asked just afterwards moved to it as a last resort after 0.3 s, just as the election ended. With uploads in doubt, a site now gives the other nodes a second longer.

The Python client needs neither change, by reading: it asks again whenever its node is overdue, and never takes a slow node in the place of another.

| seed 330109013 without its later faults | longest gaps in s |
| --- | --- |
| before both changes | 1.9, 2.8, 2.8, 3.0, 3.0, 3.1, 3.2, 3.3 |
| with the first | 1.5, 2.1, 2.1, 2.1, 2.3, 2.8, 3.3, 3.6 |
| with both | 1.9, 2.0, 2.0, 2.2, 2.3, 2.3, 2.4, 2.6 |

**What stays open.** The 3.6 s had neither cause. That site's uploads had waited 0.6 s when the fault began, the leader gave up after 0.8 s, the election needed a second term and 1 s, and the first receipts then took 1.2 s on a starved node.
So a failed first election among such nodes can still break the limit. The whole seed passed [its last 16 runs](../stall-runs.md).

`TestOpenStallOfAnElectionAmongStarvedNodes` can pass its ceiling of 6 s, and then fails the suite. One whole run had 6.5 s. Four copies at once on ten cores, as in its lane, show that no fix for release 0.3 caused that. The cause has not been traced, and the ceiling is unchanged.

| commit | runs | longest gaps in s | failed |
| --- | --- | --- | --- |
| 16fe8aef | 12 | 3.4 to 7.1 | 1 |
| just before and with the log's second sync (ead36602) | 12 and 12 | 3.2 to 5.6, and 3.1 to 5.0 | 0 |
| e324dc18 | 20 | 2.5 to 6.3 | 2 |
| 98af3917 | 20 | 2.7 to 5.6 | 0 |
| the same, without the second fix of OUT-4 | 20 | 2.7 to 6.7 | 1 |

**Cost.** A site that waits at a busy node asks it three more small questions. A site that can reach only a slow node connects to it a second later.

**Test.** `TestASiteDoesNotGiveASlowNodeTheGraceOfABusyOne`, `TestTheGraceOfABusyNodeEndsOnceItSaysThatItIsSlow` and `TestASiteWaitsOutAnElectionBeforeItMovesToASlowNode`. `TestOpenStallOfStarvedNodesWhoseLeaderLosesLargePackets` and `TestOpenStallOfAnElectionAmongStarvedNodes` are expected to fail at times.

**Independent check.** It found that the first fix left a site for ever without receipts if it could reach only the slow node, and its connection there had died. The slow node is now the last resort again: `TestASiteConnectsAgainToASlowNodeIfItCanReachNoOther`.
Another found nothing in the two later changes.
