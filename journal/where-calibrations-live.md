# Where calibrations live

A model's calibration is stored once, in the replicated state, and each receipt names it by an 8-byte id.
It is dropped in the same step that forgets the last list which could name it.

## The problem

The [consensus rule](consensus-rule.md) applies a scale and an offset to each class of each upload, so a version's labels depend on them,
and anybody who checks a version needs them. With 14 classes that is 28 bytes. One model makes up to 4,000 receipts, a node keeps
2.5 million slots in memory and about 120 million archived rows on disk, and a busy shard's list is read hundreds of times a second.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Why not, or why |
| --- | --- |
| Copy the calibration into each receipt | It is the simplest, and nothing has to be collected. But it adds 28 bytes to each slot, row and entry of a list: 70 MB of memory, and 3.4 GB of archive on each node. |
| Look it up by site and revision, which a receipt has already | It adds no bytes. But models inherit scores, a revision can be scored again after the validation set is replaced, and a restore can give a revision to another model. The same key would then mean two things, and no client could cache it. |
| Name it by a hash of its content | No counter is needed, and the id is right in every history. But 8 bytes of a hash can be made to collide by a site that controls its own fit, and a hash does not shrink on disk. |
| Apply it to the values before they are stored | The digest on a site's receipt would no longer be that of the stored payload. |
| **Number them, from the floor of the history** | Ids jump at a restore or an override exactly as version numbers do, so one is never given twice, and a client can keep what it has fetched for good. |

## What it costs

All figures are for 14 classes. The sizes on disk are from `go test ./internal/fsm/state -bench ArchiveSize`, over 10 million rows.

| Bytes for each receipt | Before | Now | If it were copied (arithmetic) |
| --- | --- | --- | --- |
| In memory: the receipt, its weights and its seat | 144 | 152 | 172 |
| In the archive, with no validation set | 86.2 | 87.0 | |
| In the archive, with a validation set | 97.9 | 101.7 | about 127 |
| In a snapshot, with a validation set | 117.9 | 120.8 | about 147 |
| In a list on the wire, apart from the site's name | 49 | 59 | 79 |
| In an answer that has only labels | 0 | 0 | 0 |

Two of the new bytes are the pool and the group, which in memory fit in what was padding. A calibration itself took 141 bytes of heap, measured over 200,000 of them, and
takes 36 bytes on the wire. If each of 634 sites is scored in every generation of 30 minutes, a node keeps at most 266,000 of them, or 38 MB.

We first wrote the id to disk as it is. That gave rows of 106.3 bytes, more than the 105 that a quota charges, because the benchmark runs in a restored history, where
an id takes 8 bytes. A row now holds the id's distance from its own version number, which has the same floor.

The rules' time for an upload, from `-bench Apply` on a shared 32-core machine under a load of about 60, in nanoseconds:

| Run | Before | Now, with no validation set | Now, with a new calibration for every site each second |
| --- | --- | --- | --- |
| 1 | 1,050 | 1,115 | 1,249 |
| 2 | 979 | 1,461 | 1,712 |
| 3 | 865 | 1,198 | 1,425 |
| both at the same time | 1,070 | 1,213 | |

The machine was too busy for a close comparison, but every run is slower than before, and the fairest one by 13%. At 40,000 uploads a second the worst figure is 7% of one core.
An upload copies its quality weights from what its site remembers, takes no lock and allocates nothing for this. It makes two searches among the calibrations if its slot's changes.
Recording a score took 57 to 78 µs when all 634 sites were judges of the bar. Once three hospitals answer every class, a clinic's score does not have the bar worked out at all.

## When a calibration can go

Our first thought was to keep one for the receipt retention after its last upload. That is wrong twice over. A receipt can stay live for any length of time on a shard that nobody
else uploads. And a slot keeps its site's last receipt even after it has ended, so an old list can still be rebuilt from it.

So each calibration counts the scores and slots that name it. When the count reaches 0, only rows that are already in the archive can name it. The calibration
notes the archive's current bucket, and goes when that bucket is forgotten. The counts are not saved, because a node can make them again as it loads its slots.
We rejected a sweep over all slots at the end of each bucket, because it would stop every node's ledger at the same moment.

A site's new map shares an id only with one of that site's eight kept scores. Sharing with any kept calibration would need an index by content, and a way to bring back
one that is waiting to be dropped, for the rare case in which 28 fitted bytes come out the same.

`TestAVersionKeepsItsCalibrationsForAsLongAsItCanBeRead` fails if a calibration is dropped one bucket early, and also checks that nothing is left over.

## A site cannot fill the memory with them

A site gets three scores in a generation, which with the default settings is at most 1,260 calibrations in the archive's time, and one more for each of its slots.
But a generation can be as short as an operator likes, so there is also a limit in bytes: a site's calibrations may take an eighth as much as its quota.
That is at least 20,000 of them under a default quota. A site at the limit inherits its last score, and its uploads go on.
They are not charged to the quota itself, because then a site could be refused an upload for having been scored.
