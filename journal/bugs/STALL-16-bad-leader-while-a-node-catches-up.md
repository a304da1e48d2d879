# STALL-16. A leader with a bad link kept the lead while a rebooted node needed a snapshot

State: fixed by [one rule of fitness](../who-leads.md). The tests below that were expected to fail now pass. The rest of this file describes the rules that it replaced.

**How it showed.** Found by an independent tester of the ledger. A rebooted node was being sent a snapshot of 40 MB when the leader's link began to lose large packets, or narrowed to 1.5 Mbit/s.
There were almost no receipts for the 40 s that the fault lasted, in 5 runs of 5. With the leader dead instead, they returned in 12 s. Nothing was lost.

**Cause.** There were two.

1. A follower told its leader that the others could do without it only if a majority of them had caught up. But a node that has been readmitted already votes.
2. With large packets lost, small entries were still committed, and a node that every receipt needs is never called slow. So nothing told against the leader, whose snapshot failed again and again.

**Fix.** A node whose ticket has been committed now counts among those that could elect a leader, and [STALL-14](STALL-14-leader-whose-majority-cannot-write.md)'s rule applies.
A leader whose snapshot for a fenced node fails, and fails again 3 s or more later, hands over the lead, if the other voters need that node for a majority and the successor hears it.
An independent tester found that without the last condition the lead could go to a voter with no link to the node, which then stayed fenced. The fault may be the receiver's, so each leader does that only once for each start of that node.

**Cost.** A node that can take no snapshot, as with too small a disk, causes up to one handover for each other voter whenever it starts. Receipts return only once the next leader's snapshot has arrived, as they do after a leader's death.
A snapshot that is still arriving slowly from the old leader is not broken off, and the next leader's waits behind it.

**What stays open.** A snapshot that crawls but does not fail causes no handover. At 3 Mbit/s an independent tester saw sites wait 14 s for a receipt, as they did before the fix, for as long as the transfer lasted.

**Test.** `TestALeaderWhoseEntriesAreLostGivesWayWhileANodeCatchesUp`, `TestALeaderWhoseSnapshotsFailLetsAnotherTry`, `TestALeaderWhoseSnapshotsFailDoesNotHandOverToOneThatCannotReachTheNode` and `TestTheLeadSettlesIfNoSnapshotCanBeTaken`.
`TestALeaderWhoseSnapshotsFailLetsAnotherTryInTime` is expected to fail.
In one run each of the tester's script, the longest wait was 15.2 s on the narrow link, and 12.9 s with large packets lost.

**Tried on the real system.** An independent tester saw the lead move in both scenes, with waits of 12.9 and 21.7 s on busy cores. With every link narrow, no snapshot was begun again.
After the mend, a second tester saw the node that had been stranded become sound in 13 s.
