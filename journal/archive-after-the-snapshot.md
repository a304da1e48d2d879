# Fetching the archive after the snapshot

A replaced upload leaves about 80 bytes on every node for a week. At 5,000 uploads a second that is an estimated 240 GB, against 3 GB for the rest of a
national state. Every snapshot carried all of it, and no log lasts for the hour that this takes, so a node that needed a snapshot would never have caught up.

| design | why not |
| --- | --- |
| Leave the archive out, and fetch it whole afterwards. | A node that had only lagged would throw its own archive away. Two nodes that lagged in turn would leave one copy, with no disk lost. |
| Leave it out only for an empty node. | A node that is away for ten minutes would still never catch up. |
| Call the node sound only once it has the archive. | It would hold no payloads for hours, for the sake of late retries. |
| **Keep the rows that the node has, and fetch the others from any peers.** | Chosen. |

The last needs every node to file a row under the same key. A row's volume used to follow from when its node had saved. It now follows from the row's number, so putting two nodes' rows
together is a union, and what a node lacks is a few spans of numbers in its head. While any row from before level 1 may be filed otherwise, snapshots carry the archive as before.
So they do while it is under 64 MiB, where leaving it out gains nothing.

The new database begins as hard links to the old one's files, so keeping the archive takes no time, and a failed snapshot still changes nothing.

A search needs no knowledge of the gaps. A site's receipts on a shard are numbered, so the rows at hand either prove the answer or do not, and then the node refuses.
Once nothing is lacking, the node compares the archive with the state's sums. A mismatch counts as damage and not as divergence, since the fault may be the giver's.
A gap that no node can fill ends when its eras are forgotten.

**The price:** a node is sound before it has the archive. An operator who wipes each disk as soon as the last node is sound, and does not wait for `status`, can lose replaced receipts.
Their retries are then refused, not answered wrongly. Since [L-39](bugs/L-39-healthy-before-the-archive.md), the node serves in that time without being called sound.

## Damage, and gaps that stay

An independent check lost the whole archive with one bad bit on each of two nodes: each took the state of the third, which had yet to fetch the archive, and kept nothing of its own.
Repairing only from a peer with a whole archive would have left all three waiting for ever, and would not cover Raft's own snapshots. So a damaged store copies the rows that it can read,
and counts a volume with a bad row as lacked. It reads such a volume file by file: Pebble's merged iterator stopped at the first bad block, and two bits still cost two thirds of the rows. It shares no files with its successor, since the bad one may be the manifest. Two nodes may each have a part of one volume, and neither can vouch
for it, so the sums decide whether the parts make up the whole. If the sums differ although every row is intact, the store still drops nothing, and asks for a snapshot that carries the archive.

A gap that no member could fill blocked backups and removals until the horizon. A node that has taken each lacked volume from every other member has all that the cluster has, so it then counts as whole.
It does not save that finding. After a restart it needs every member's answer again.

## The log

512 MiB of log lasts about two minutes at 60,000 uploads a second, and the 64 MiB that were kept for a silent peer are less than a restart takes. Log is worth keeping while it is
smaller than the snapshot that it saves, so that is the bound, up to the 1.5 GiB that a disk's reserve has room for.

## Trials

Both nodes and the load shared four cores, with the data in memory. Each is one run.

- With 40 million slots, 22 million of them live, and 37,000 to 49,000 uploads a second, an empty node had loaded its snapshot after about a minute, and the leader's log had reached 283 MB at 85 s.
  The run was ended at about 100 s for lack of memory, before the node had replayed the log: a missing payload takes some 300 bytes in the store's table and the repair's lists.
- With 8 million live uploads and 46,000 a second, of 60,000 offered, it needed one snapshot, which took 34 s. It had the archive at 65 s, and every payload at 109 s. No gap in receipts was over 0.32 s.
- Fifteen torture schedules from seed 5100 on passed, with no limit on gaps, in a build whose snapshots left out any archive larger than the log that they keep. A sixteenth was interrupted.
