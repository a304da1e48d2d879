# OUT-9. A rebooted node stays unsound for seconds beside a starved one

State: fixed.

**How it showed.** In [the sixth check](../sixth-check.md), one node of three had 3 ms of every 100, and another rebooted cleanly. It had its marker back and knew the leader within half a second, but refused as `catching_up` for 11 s, until the leader itself rebooted.
The command is `crosscheck local -compressible -rate 600 -seed 9314 -faults reboot-by-starved,reboot-by-starved`. It shows when two such runs share four or five cores. It did not in ten reboots when two runs shared nine.

**Cause.** Traces of the repair's batches showed two. The repair goes in passes, so one slow batch holds up all that follow.

1. A node that every receipt needs does not call itself slow, and the starved one is needed until the other has caught up. So it was asked for half of the batches, and kept each for as long as it sent anything. One took 9.2 s, where the healthy peer needed 10 ms.
2. The healthy peer took the late receipts for congestion, and held its reads and the repair to a trickle. One batch from it took 4.3 s. The receipts were late only because they needed the starved node, which the repair would have ended.

**Fix.** The repair times its own batches at each peer. It prefers a peer that has lately been four times as quick, and turns to it in the middle of a batch too. That holds whatever makes the other slow.
A node does not hold back a repair that would free the receipts from a starved peer, as long as its own link shows no queue and it has processor time itself.

| code, with two runs of that command on four or five cores | reboots | those that took over 3 s until the node was sound | the longest |
| --- | --- | --- | --- |
| before | 8 | 3 | 5.1 s |
| with only the second cause mended | 24 | 6 | 9.9 s |
| with both mended | 24 | 0 | 1.7 s |

**Cost.** The last batch of a pass on a narrow link may be asked of two peers. They work from its two ends, so little is sent twice.

**Test.** `TestARepairDoesNotWaitForAPeerThatTricklesWhileAnotherHasThePayloads` and `TestReceiptsAwaitTheRepairThatWouldFreeThemFromAStarvedPeer` both fail without the fix.
`TestANodeReturnsInTimeBesideAStarvedOne` was allowed to fail under another name, and must now pass. It passed 12 runs of 12, with 1.9 to 2.0 s. It also passed without the fix, so it shows nothing of this bug.

**Independent check.** It found no bug, and saw the first test fail with the fix taken out. It noted that with zones a peer that does not hold a shard may be asked first, which costs a round trip.
