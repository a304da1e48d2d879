# One controller for uploads

One target, and the queues that disks and nodes report, replace the rules that each cut the in-flight limit. [The design](../docs/design/uploads.md) has the result.

## The problem

Nine gates slowed uploads, towards different targets. The limit followed a measured rate, and was then cut to a third for a congested link, halved for a delay that
included mere distance, and never let below 4 MiB. The store answered finished writes up to 800 ms late, to make that limit fall. Clients guessed their windows from answer times.

On disks of 5 MB/s, three nodes held 12 to 24 MiB. Every sync of the log waited behind all of it, and a receipt has four of those.

## How it was measured

Unless a table says otherwise, the figures are from `test/lab/torture` in virtual time, with one run each. A temporary trace printed each node's limit, line and times every 0.4 s. It showed every cause below.

| build; each row adds to the one before | light sites' p99, s (L-31) | longest gap through a kill, s (KNOWN-A10) | the same with syncs of 150 ms (LOAD-3) |
| --- | --- | --- | --- |
| 92dcf004 | 4.43 | 8.16 | 4.26 |
| each answer moves the limit, from 128 KiB up | 1.11 | 5.71 | |
| clients keep to the node's window | 1.51 | 3.95 | 7.06 |
| no timer between commits; the log's two syncs overlap | 1.20 | 4.99 | 6.28 |
| nodes compare their crowding | 0.85 | 4.37 | 5.15 |
| a site that goes home waits for its answers | | 2.23 | 5.97 |
| disks report their speed and their syncs | 0.63 | 4.39 | 7.91; 4.97 |
| windows follow the whole cluster's crowding | | 2.02; 2.73; 2.89 | |
| advice to leave allows for it too, and a window follows the site's longest recent wait | 0.63 | 1.98; 2.06; 2.24; 2.40 | 6.51 |
| slow syncs raise the limit at once | | | 5.04; 5.91 |

The flood counted 7,700 to 8,100 uploads in every row, against 7,962 before. With the earlier uploader, which ignores windows, the node of the seventh row gave 0.62, 4.22 and 3.63 s.
So light sites do not depend on the flood's clients, and a kill does. **LOAD-3 is worse with the new clients,** which have more in flight to send again.

## What we got wrong

- **One target is not enough to share a disk.** The leader answers a quarter sooner than its followers, so it took twice their share. We first let a node aim higher by the square root of its sites' wait.
  That added 160 ms everywhere, and still left shares of two to one. A bias against the mean of all nodes adds nothing on average, so it can be strong. The lines are now within a tenth of each other.
- **A save's time cannot tell slow syncs from a queue** (115b6d89, removed by 69860871). We took for a sync whatever the bytes ahead could not explain at 1 MB/s. Answers come in step, so each batch had 200 kB ahead of it.
  One node then stayed at 200 kB for six seconds, and the gap with syncs of 120 ms rose from 3.4 to 6.1 s. The ledger's sync of twelve bytes is a direct measurement, and brought it back to 3.4.
- **A limit that may fall to 128 KiB is dangerous wherever lateness is no queue.** So the floor of 4 MiB stays, unless a disk, a link or a backlog is shown to be the cause.
- **A backlog of readers must not take the limit to its least.** With a store larger than memory, the gap rose from 3.7 to 9.7 s, and readers gained nothing. With a floor of a turn for each site it is 4.8 to 5.0 s.
- **A generous window is unsafe even at an idle node.** A node that had just returned gave 32, was judged slow for its repair, and sent its sites away. Each then had up to seven uploads to send again, at one a second.
- **A full disk and slow readers need different floors.** We first told them apart by the length of the backlog, so the brake took hold only in the last tenth of its room.
  `tight-disk.toml` then had 1,900 refusals and a gap of 12.9 s. A report now says whether it is for space, and the refusals are gone.
  **Its gap is not mended:** one run had 30 s, and 6f12fa9a, from before this work, had 22 s. An earlier release had [1.2 s](reclaiming-space.md). We did not trace that.
- **Even the ledger's sync is no direct measurement.** It begins just as a commit does, so it can wait for the whole of that one every time. The floor then rose with the queue that it had measured, to 4 MiB.
  That showed in about one run of eight through the kill, with gaps of 6 and 7 s, and only because we repeated the test. Counting only syncs beside an idle store failed the other way, since slow syncs leave the store never idle.
  A sync now counts as far as the payloads beside it cannot explain it at 4 MB/s. On a slower disk the floor can still rise.
- **Advice to leave must gain much.** A returned node that was only a little more crowded than the mean sent its sites away, and one waited 3.6 s.

With all of these, and a floor that is a node's share of the disk, 29 runs through the kill had gaps of 1.8 to 2.6 s, and light sites a p99 of 0.60 s. With syncs of 150 ms the gap was 5.9 to 6.6 s.
Of 48 later runs through the kill, one took 3.65 s, so [KNOWN-A10](bugs/KNOWN-A10-failure-under-overload.md) stays open.
Two open scenes are worse than at 92dcf004, in few runs, and neither was traced on this build. With syncs of 120 ms the gap was 4.2 and 5.6 s, against 3.4. Seed 940041 of STALL-10 had 2.3, 2.9 and 5.5 s, against 1.5.

## The pipeline

`commitGap` and `pace.Load` are gone. A commit begins when the one before it ends. One figure, from the node's rate, sets how long sites and batches gather.

We measured whether the other two timers could go too. These are real processes on eleven shared cores, with modelled standard disks: `overload.toml` without its slow sites, at 13,900 uploads a second for 8 s, two runs each in turn.

| build | µs for an upload | median, ms | p99, ms | the log's operations a second |
| --- | --- | --- | --- | --- |
| as kept | 337; 318 | 118; 113 | 222; 195 | 360 |
| proposals and barriers do not gather | 330; 329 | 101; 107 | 185; 188 | 480 |
| batches do not gather either | 485; 467 | 121; 484 | 728; 916 | 200 to 900, in bursts |
| as kept, but sites do not gather, and batches only for 8 ms | 367; 354 | 39; 49 | 110; 275 | 590 |

- **Batches need a pause of their own.** Clocked by syncs alone they cost 150 µs more for each upload, since a quick disk gives them no time to gather.
- **Gathering saves 33 µs and adds 70 ms** to the median. It begins at 1,000 uploads a second at a node, so an ordinary day pays nothing.
- **The ledger's 6 ms show no gain here,** and cost about 10 ms. They stay because they also bound the rounds of read barriers and the messages of many nodes, and this run had only 400 reads a second and three nodes.


**Commits at once.** Each sync of the log waits for a turn of every commit. Four seconds of `small.toml` in virtual time had a p99 of 995 ms with eight, 902 with three and 857 with two, at the same rate.
We chose three, since a real disk gains more from several requests than the model does.

**The five syncs.** The fence's model takes a write as one step: durable, in the marker, and only then acknowledged. A record's number may therefore be synced beside the next record, since the order within each record stays.
A crash in between leaves two records unacknowledged, which is the state that one merged record could always leave. That halves the wait for the log's writer. An earlier trial gained [0.5 s](bugs/LOAD-3-gaps-seen-once.md) with syncs of 120 ms.

No other overlap has such an argument. Payloads must be synced before their record is proposed. The commit index could be reported before its number is synced, but a log whose end vanished could then forget a settlement unseen.

## Narrow links (STALL-10)

We built a link that sends only needed pushes once it is outpaced (e70a4001), and removed it (a484a21f). [The bug's page](bugs/STALL-10-narrow-link-that-receipts-need.md) has the trace.

## On real processes

These are single runs on eleven cores of a busy machine, with the data in memory. The nodes used nearly all of their two cores each. No run had a violation.

| workload | build | counted a second | p99, s | light sites' p99, s | reads' p99, s | longest gap, s |
| --- | --- | --- | --- | --- | --- | --- |
| `small.toml`, 15 s | 92dcf004 | 20,937 | 2.14 | 1.30 to 1.57 | 0.31 | 0.99 |
| `small.toml`, 20 s | 27496113 | 21,570 | 1.80 | 1.21 to 1.23 | 0.54 | 1.27 |
| the same at three times the load, 12 s | 27496113 | 22,756 | | 1.23 to 1.25 | 0.37 | 1.19 |
| `small-failover.toml` at three times the load, 24 s | e1c8d733 | 19,887 | | 1.42 to 2.03 | 0.70 | 2.97 |

The later builds also have other work of the same hours. **The p99 of 1 s is missed in all of these.** In the second and third rows the longest gap is at the start, where all 634 sites wait for their first scores.
That leaves a backlog of over a second, which a disk with an eighth to spare drains slowly. In virtual time, where computing is free, the same start has a p99 of 0.9 s.

