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

**Why that was not enough.** The 3.6 s had neither cause. With four copies at once on ten cores, `TestOpenStallOfAnElectionAmongStarvedNodes` even passed its ceiling of 6 s, at every commit.

| commit | runs | longest gaps in s | failed |
| --- | --- | --- | --- |
| 16fe8aef | 12 | 3.4 to 7.1 | 1 |
| just before and with the log's second sync (ead36602) | 12 and 12 | 3.2 to 5.6, and 3.1 to 5.0 | 0 |
| e324dc18 | 20 | 2.5 to 6.3 | 2 |
| 98af3917 | 20 | 2.7 to 5.6 | 0 |
| the same, without the second fix of OUT-4 | 20 | 2.7 to 6.7 | 1 |

**The causes, by a trace.** We put each site's calls beside the nodes' logs, the lab's stops and a profile. The election itself mostly took 0.1 to 0.4 s. The time went to these:

1. Six threads spent a node's 15 ms of each 100 at once. Every step of a receipt that waits for a sync, a timer or a peer then lost a whole period. A receipt took 0.7 s before the fault and up to 1.4 s after it, and a gap has one of each.
2. The old leader had sent a pulse just before it turned slow, which held its sites for 1.3 s. Its next pulse would have had the advice, but waited for a majority.
3. The cores looked idle, so the scheduler ran all the reads that had piled up during the election, ahead of the sites' handshakes and lookups. Reads could also save up 420 ms, which is almost 3 s of such a node.
4. The fault left the followers idle, so they ceased to count as starved, and called their links congested. The in-flight limit fell to 64 KiB, and a site's five uploads then took a round each, 2.9 s in all.
5. A follower blamed itself for its link to the leader before the leader had judged itself. Its sites moved to the leader, and it stood last in the election.
6. An answer kept the advice to leave if the node had been slow when the request came. And after an election a Go site waited 0.3 s more for a node that had turned slow meanwhile.

**Second fix.** In that order:

1. A node that keeps waiting for a processor, gets under half a core, and has idle cores beside it runs on one thread (`pace.Threads`). No existing control could do this: the scheduler has no say over uploads and the ledger.
2. A stream that has waited 0.6 s gets the advice at the pulse's next look, with no barrier.
3. On one thread, and while receipts are late, reads and background work keep to their shares of what the process has lately used.
4. A starvation counts for as long again as it has lasted, up to 3 s.
5. A follower blames itself only for a delay that is longer than the leader's own receipts take.
6. The advice is that of the moment when the answer leaves, and the site skips that wait.

Three clusters shared six cores of a very busy machine. The load was cut to 12 s, which is the end of the last fault.

| change | runs | longest gaps in s | median |
| --- | --- | --- | --- |
| none | 9 | 1.8 to 4.8 | 3.6 |
| none, with `GOMAXPROCS` 2 | 3 | 2.7 to 5.6 | 3.9 |
| none, with `GOMAXPROCS` 1 | 3 | 2.5 to 3.3 | 2.9 |
| 2, 4 and the site's part of 6 | 15 | 1.7 to 5.5 | 3.4 |
| those, 5, and 3 on any starved node | 9 | 2.4 to 4.6 | 3.1 |
| all but 3 | 9 | 1.8 to 3.3 | 2.4 |
| all, with 3 on any starved node | 12 | 1.5 to 2.4 | 2.1 |
| the same, with sites that have no standby connection | 12 | 1.4 to 2.3 | 2.0 |

Our first guess, that the late advice and the false congestion were all, was wrong. The third change was then confined to nodes on one thread, so that it cannot touch one that is only busy.
The test itself then had gaps of 1.8 to 2.7 s in 14 runs, three at once on six cores. The whole seed had 2.1 and 2.2 s.

**What stays open.** A node that busy neighbours starve keeps all its threads, since each wins it a share. And 2.7 s leaves little slack on a busier machine, so the two tests stay marked, with their ceilings.

**Cost.** A site that waits at a busy node asks it three more small questions. A site that can reach only a slow node connects to it a second later.
A node whose quota is lifted stays on one thread until that is three quarters busy, or for 3 s. A narrow link is called congested up to 3 s later after a starvation. Reads wait longer on a node under a small quota.

**Test.** `TestASiteDoesNotGiveASlowNodeTheGraceOfABusyOne`, `TestTheGraceOfABusyNodeEndsOnceItSaysThatItIsSlow` and `TestASiteWaitsOutAnElectionBeforeItMovesToASlowNode`.
For the second fix: `TestOnlyAProcessUnderASmallQuotaRunsOnOneThread`, `TestAWaitingStreamIsToldAtOnceThatItsNodeHasTurnedSlow`, `TestReadsKeepToTheirShareOfAStarvedNode`, `TestStarvedNodesThatAFaultLeavesIdleDoNotTakeItForANarrowLink`,
`TestAFollowerDoesNotBlameItselfWhileTheLeadersOwnReceiptsHaveStopped`, `TestAnAnswerDoesNotCallANodeSlowThatHasRecoveredSinceTheRequestCame` and `TestAfterAnElectionASiteWaitsNoLongerForANodeThatHasTurnedSlow`. Each fails with its change taken out.
`TestOpenStallOfStarvedNodesWhoseLeaderLosesLargePackets` and `TestOpenStallOfAnElectionAmongStarvedNodes` may fail at times.

**Independent check.** It found that the first fix left a site for ever without receipts if it could reach only the slow node, and its connection there had died. The slow node is now the last resort again: `TestASiteConnectsAgainToASlowNodeIfItCanReachNoOther`.
Another found nothing in the two later changes.

**Later,** a slower host made both bugs pass their ceilings. [Starved nodes](../starved-nodes.md) has the causes, the changes and the runs.
