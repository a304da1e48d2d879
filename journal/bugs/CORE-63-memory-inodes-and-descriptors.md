# CORE-63. A node that cannot save its state, has no inodes, or has no file descriptors

State: not a fault, but for two limits.

**Found by** an independent check, as three leads that it had no time for. Each was tried on three real nodes.

**"A node that cannot save its state grows past 1 GB."** It does, and so do the others. One node's `state/` was a full file system of its own, beside a disk with room. The load was 40,000 uploads a second, of 16 values each.

| after, in s | the two others, in GB | that node |
| --- | --- | --- |
| 45 | 0.71; 0.76 | 0.82 |
| 105 | 1.06; 1.04 | 1.13 |
| 195 | 1.35; 1.34 | 1.48 |

Its log stopped growing at 75 MB, which is the bound for its small disk, and it refused as `catching_up`. Profiles at 75 and 165 s showed the same 430 MB of unsaved rows and log.
Only the index of payloads had grown, by 100 bytes for each upload, as on every node. Given room, it was healthy within a minute, and none of 8 million uploads was missed.

The others free a replaced payload after its retention, and this node frees none until it applies the log again. So it grows until its disk refuses payloads: by 1.4% of the free space, with uploads of 7 kB.
If the whole disk is full, it takes no payloads. We did not make it refuse them sooner, since it would then have to fetch every one that it still needs, and it looks like any node that is catching up.

Another check saw a leader whose whole disk was full reach 1.2 GB. It commits through the others, and leads until its unsaved rows stop it from applying the log, or [a node needs a snapshot](REC-41-a-full-leader-gives-no-snapshot.md).
That check also noted that nodes refuse as `no_quorum` when every disk is full to the last byte. No log can be written then, so the words mislead. We did not run that case.

**"A node cannot start with no free inodes."** True. Pebble needs three new files, and ended the process with `no space left on device`, beside 2 GB of free space. Once some inodes were free it started and was healthy.
A running node already tells `status`. Such a disk has no room, so its node counts as failed. Spare inodes in the ballast would only let it start, and then stall at its next file of the log. The start now logs what the disk lacks.

**"`status` stays healthy while a node is out of file descriptors."** Not reproduced. We lowered a running node's limit to 15 below, exactly, and one above what it had open. We also filled the ports of nodes with limits of 128 and 200.
`status` was unhealthy at every look, and called the node unreachable, or not to be relied on. With a limit of 256 the port kept six descriptors free, the node gave receipts, and `status` was rightly healthy.

**Test.** None is new.

## Closing

A leader whose log is refused for lack of room now hands the lead to any voter that can write, so it no longer grows while it leads.
A node with no room for its log, and no majority that has, refuses as `disk_full`. A disk with no free inodes is a failed disk, and stays a limit.
The tests are `TestALeaderWhoseDiskIsFullHandsOverTheLead` and `TestNodesWithNoRoomForTheirLogsSaySo`.
