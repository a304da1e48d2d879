# Quotas

Each site has a quota for the bytes that a node keeps because of it: its live payloads, its replaced payloads until payload retention
is over, and its rows in the archive. The ledger enforces it, a node checks it before storing anything, and withdrawing a site frees its payloads at once.

Unless it says otherwise, every figure here was measured on a shared 32-core machine that was busy with other work.

## The problem

Outside testing found that one site could fill every disk, for every exchange. A packed frame of 75 bytes takes 7 kB on each node, and each
replaced upload was kept for 30 minutes. By that test's arithmetic, which we did not repeat, a link of 1.8 Mbit/s could hold 40 GB. Neither revoking nor
withdrawing the site freed anything. A client stuck in a loop does the same without meaning to.

`TestALoopingSiteCannotFillTheDisks` sends 24,000 such frames to three nodes in a few seconds. With the quota switched off, a node's files grew to 172 MB.
With it they stop at 48 MB, and another site gets its receipts throughout.

The same testing found that the sizing guide left out the archive, the row that is kept for days for each replaced receipt.
`go test -run '^$' -bench ArchiveSize -benchtime 1x ./internal/fsm/state` writes 10 million rows of 14 classes:

| Quality weights | On disk, bytes a row | In a snapshot or backup, bytes a row | Installing the snapshot locally |
| --- | --- | --- | --- |
| The same for each class | 84.8 | 104.9 | 5.1 s |
| Different, as with a validation set | 98.3 | 117.9 | 5.9 s |

At an ordinary day's 160 uploads a second, 8.75 days of rows are 10 to 12 GB on each node. A row is charged 105 bytes of quota.
Rows have since gained a pool and the id of a calibration, which [added 1 to 4 bytes](where-calibrations-live.md) and left the charge as it was.

## What to count

| Option | Why not, or why |
| --- | --- |
| A limit on each site's rate, at each node | A clinic that returns with a backlog is fast and harmless, and a slow loop is harmful. Rate is not what fills a disk |
| Payloads only | A site that stays just within such a quota replaces it 420 times in 8.75 days. By arithmetic its rows are then 6 times the quota, and hundreds of times for small uploads |
| Payloads, each charged in advance for the rows that the same rate would leave | It needs no count of rows, but an upload of 7 kB would be charged 51 kB, and with a payload retention of seconds, tens of megabytes. The figure shown would mean nothing |
| **Payloads and rows, each for as long as it is kept** | **Chosen.** The figure is what the disk really holds |

Counting rows has a price: they last for days, so a site that once looped could be silenced for days after it was mended. So there is one exception.
**A site may upload each shard once in 30 minutes whatever its use.** That adds at most 2 payloads and 420 rows for each shard, an eighth of the default quota.
In `TestALoopingSiteIsBoundedAndNeverStuck`, a site that loops for ten days reaches 49.8 MB with a quota of 49.4, and has at least 50 uploads accepted in every half hour.

## The default

A hospital that sends 10 shards a second to 4,000 shards keeps, for each shard, 5.5 payloads and up to 1,890 rows. The default allows 24 payloads and 3,000 rows for each shard,
and 25 MB besides so that a small exchange has room for experiments. Rows have their own term because they do not shrink with the uploads: a multiple of the upload's size alone
would stop the same hospital in an exchange of three classes. `TestABusyHospitalNeverMeetsTheDefaultQuota` plays nine days of that hospital, 7.8 million uploads. Its use peaks at 951 MB of 1,974.

## Counting without saving a count

Saving a site's row at each upload would cost more than the upload's own rows. So the three counts are rebuilt when the state is loaded:

- Live receipts are counted from the slots.
- Retained payloads are counted from the windows, whose entries now name their site. That is 4 more bytes each.
- Each slot already says how many receipts its site has had on that shard, which gives the rows ever archived. When an era of the archive ends, each active site notes that total.
  When the era is forgotten, the note says how many rows went with it.

`BenchmarkApply`, run alternately four times on each side at a load average near 100, gave 843 to 992 ns an upload before and 797 to 965 after. Any difference is lost in that noise.

## Uploads that never count

Payloads are synced before the ledger judges them, so a refusal by the ledger comes too late for the disk. A node therefore checks its own copy of the state first, and counts
the site's uploads that it has in flight. That was not enough. Three kinds of upload look new to a node, and are refused or found to be retries only after they are stored:
a model from the next generation, one identity with many contents, and many copies of one upload. None of them ever counts against a quota.

Each could have had a rule of its own. Instead a node keeps a debt for each site, of the bytes that it wrote in vain, and writes nothing new for a site that owes too much.
Models, scores and plans go on the same account. Their rows are bounded already, and the log is trimmed by size, but a site could churn the log until a slow node needed a snapshot.

| 24,000 frames sent to three nodes | A node's files with no limit on debt | With it |
| --- | --- | --- |
| One identity with many contents | 90 MB | 29 MB |
| Many copies of one upload | 93 MB | 28 MB |
| From the next generation | 171 MB | 27 MB |

The debt is known only once the ledger has answered. So a first burst can be as large as the room that a node has for uploads in flight, at most 32 MiB, and is paid off afterwards.
The debt lives in one node's memory, and a restart forgets it.

## Withdrawal

A withdrawal takes the site's payloads out of every window. Payloads are counted by reference, so one that another site also uploaded stays. The state no longer lists
the others, so a node that restarts or catches up does not keep or fetch them. Nodes keep them for 10 s more, which is longer than a read may take. Exports and backups
pin what they need, but they used to rely on payload retention for the time between taking their list and pinning it. They now postpone collection on their node for that time.
On other nodes, which matter only with zones, the pins must arrive within the 10 s; otherwise the export fails with a retryable refusal.

An earlier version that lists the site answers `too_old` for its labels from the moment of the withdrawal. We considered answering for as long as the payloads happened
to be there, but the answer would then depend on which node was asked. Its list is kept, as are the site's rows, since a retry must still get its receipt.

In `TestWithdrawingASiteFreesTheDisks`, 83 MB fell to about 45 MB within 11 to 12.4 s while a slow export held the rest, and to 1 MB or less within 2.2 s of that export's end, in ten runs of ten.

## Wrong guesses

- **That releasing a payload gives its space back.** The withdrawal test passed twice and then waited in vain. In one of six more runs, two nodes were left with a file of 33 MB for one payload of 7 kB:
  a dead segment had been kept as a spare, and the survivor of the next was copied into it. Spares are now kept only while uploads are filling segments.
  Looking for that cause showed another. A segment that is half dead [waits for the rest to die](reclaiming-space.md#when-a-segment-is-copied), which after a withdrawal they have no reason to do.
  A segment is now copied at once if a quarter of it was withdrawn. A node that restarts in between may forget which those were, and then follows the usual rule.
- **That forgetting an era of the archive gives its space back.** A test that expected so still found all 10.7 MB a minute later. Pebble frees deleted rows when it compacts,
  and we have told it to put that off. The store now compacts a forgotten era itself.
- **That a withdrawal could be dated by the second.** A site that is admitted again and uploads twice within that second would have had its new content called too old.
  Such receipts are now dated the next second.

## What this does not do

Quotas are not reservations: 634 default quotas are over a terabyte, so many sites together can still fill the disks. A site's slots, one for each shard that it ever uploaded,
are kept for good and are not charged. The files can take more than the quota says, since dead payloads wait for their segment to be worth copying.
