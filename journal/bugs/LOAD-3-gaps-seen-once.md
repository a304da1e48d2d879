# LOAD-3. Long waits that were seen once, and have not been reproduced

State: open.

**How it showed.** Each of these was one run at or before 33f31e5, on a machine that was short of processor time.

- Gaps of 3.5 to 5.2 s came after a wipe just after a burst of 90,000 uploads, at the end of a trap with a rollback, a freeze and a cut, and on ten nodes in five zones that were slow in turn.
- With every disk saturated, receipts stopped for 125 s (KNOWN-U1).
- A node went on catching up for 23 s after its narrow link had healed (KNOWN-U2).
- [The inventory](../inventory.md#waits-that-were-not-traced) has seven more (KNOWN-U3 to U8, and U11).

One more came at a5a4e64, in the run five of [the ninth check](../ninth-check.md#the-repeat-after-the-last-fixes). Eleven shards waited 4.64 s just after two nodes of five had been resumed from a pause of 14 s.

**Cause.** None of those runs has been traced. The 125 s came at a load average of over 600. A repair that waits for one slow batch, as in [OUT-9](OUT-9-late-return-beside-a-starved-node.md), might explain the 23 s, but nothing shows that.

**Test.** No run is known that shows them again, so two tests stage the cases of the longest. They are allowed to fail.
`TestOpenStallOfDisksThatAreAllSaturated` wipes the leader while every disk is slow and writes at most 4 MB/s. Its first two runs had gaps of 2.2 and 2.1 s.
`TestOpenStallOfANodeWhoseNarrowLinkHasHealed` holds a node to 1 Mbit/s for 10 s. In its first two runs the node was sound 0.3 and 0.8 s after that ended.

**After the second fix of [STALL-3](STALL-3-reads-on-a-narrow-link.md).** With up to three runs on four cores, saturated disks gave gaps of 2.2 and 2.1 s. The node whose link had healed was healthy after 0.8 s in both runs.

**Two causes have since been found.** [STALL-32](STALL-32-log-sent-again-for-each-rejection.md) kept a node catching up for up to 30 s after its link had healed. It fits the 23 s, but nothing shows that it was their cause. The test's node has since been healthy after 0.2 s.
Saturated disks now break the limit in every run, with gaps of 3.9 to 4.5 s. The fix of [STALL-34](STALL-34-split-votes-on-slow-disks.md) took 0.6 s off the election, and two runs still had 3.9 and 4.2 s.
In the second, the upload had waited 0.8 s when the leader died, the election took 0.85 s, the first commit and the site's lookup 0.8 s, and the upload 1.7 s. Each write of the log takes two syncs of 120 ms.

**The second sync is what breaks the limit on saturated disks.** We ran two trial builds five times each, beside the unchanged one, on five shared cores.

| build | longest gaps, in s | the unchanged build beside it |
| --- | --- | --- |
| `last-record` is never synced | 1.8 to 2.4 | 3.3 to 3.7 |
| its sync overlaps the next write of the log | 3.0 to 3.4 | 3.5 to 4.0 |

The first would bring back the lost receipts of [L-1](L-1-the-end-of-a-log-vanishes.md), so this wait is a cost of that fix. The second keeps each record's order of syncs, and gains half a second.
It still broke the limit in every run, and it changes how every write of the log is acknowledged. So neither was kept.

**In [virtual time](../virtual-time.md).** `TestVirtualStallOfAnElectionOnSaturatedDisks` has syncs of 150 ms, and fails in every run, with about 4.5 s. The scene with 120 ms is now `TestVirtualOpenStallOfDisksThatAreAllSaturated`.
The node whose link has healed must now be healthy within 3 s: `TestVirtualNodeCatchesUpInTimeOnceItsNarrowLinkHasHealed`.

**With [one controller](../one-controller.md).** The second sync now overlaps the next write. With syncs of 150 ms the gap was 3.6 s with the earlier uploader, and is 5.0 to 5.9 s with one that keeps to its window.
The trace shows the cause. The load is a little more than the disks take, and a receipt takes 1.4 to 1.9 s. An upload that was 1 s old at the wipe waits out 2.3 s in which nothing is answered, and then goes again behind its site's others.
No window can bring that under 3 s, since two receipts alone take so long.

Further runs of that build reached 9.0 s. [A smaller floor, and no refusal just before the first commit](../failover.md#saturated-disks), brought them to between 5.2 and 6.6 s.

**With [smaller windows, and more shares for what goes again](../sending-again.md).** The scene with 150 ms has gaps of 2.6 to 4.7 s, so it may pass, and is now `TestVirtualOpenStallOfAnElectionOnSaturatedDisks`.
`TestVirtualStallOfAnElectionOnSlowerDisksStill` has syncs of 250 ms, and fails in every run. The same entry has a snapshot that failed at every try on busy processors, which may explain the 23 s.
