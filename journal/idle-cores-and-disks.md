# Why the peak came with cores and disks idle

[The last work on uploads](upload-path.md) saved processor time, but raised no peak, and made the headline's wait four times as long. Five rules each held work back while there was room for it.

## How it was measured

Three nodes and the generator shared nine cores of a busy AMD EPYC VM, with the data in memory unless a disk is named. Each figure is one run. The same run took from 54 to 64 s of processor time, as the neighbours came and went.
A temporary build printed, every two seconds, each node's bytes by kind of file, its in-flight limit, and the times of a save and of a commit. Profiles had shown none of the causes. Most of these runs skipped the checker.

## The causes

These are `small.toml` for 15 s, at 22,000 uploads a second. Each row adds to the one before, but the machine grew much busier after the second.

| change | counted a second | p99, s |
| --- | --- | --- |
| none | 17,700 and 19,800 | 11.6 and 7.6 |
| the ledger's pause stays at 6 ms | 21,500 | 2.0 |
| a score takes one trip through the ledger; the client's window is proportional | 20,300 | 6.9 |
| no link is called congested | 20,300 | 4.9 |
| clients allow for the cluster's distance; a ceiling of 64 MiB | 21,100 | 2.4 |
| the in-flight limit allows for the distance | 21,600 | 1.9 |

1. **The ledger's pause grew with the load,** to 30 ms. A follower's command meets it twice, and so does every barrier. It had saved about 6 µs an upload.
2. **Busy nodes were called congested** every second or two, with their probes showing no queue at all. Each time the in-flight limit fell to a third.
3. **The limits did not allow for distance.** Between nodes 40 ms apart an upload takes 170 ms with no queue, and 300 ms at 85% of the disk. A limit of 400 ms then grows by a quarter in each round, and shrinks at every flush of the state. It now adds four round trips.
   Its ceiling of 32 MiB allowed 43,000 uploads a second at 330 ms, and has doubled.
4. **A client's window closed by one for each slow answer,** and reopened by one for each round. One slow spell cost a site six seconds. The window now moves in proportion.
   *A mistake:* our first rule also doubled what flooding sites had in flight, and a kill under overload then took up to 5.8 s. The window now aims lower and makes no allowance for the cluster's distance. The node divides freed room fairly instead, which did better here too.
5. **One commit took a whole backlog.** A disk serves eight commits side by side, so one of 16 MB ended long after the small ones behind it. Batches are proposed in order. So all waited for it, and then for the ledger, and a saturated disk wrote 105 MB/s of its 131.
   A commit now takes an eighth of what waits. With a twelfth of the readers, a short `small-failover.toml` went from a p99 of 10.3 s to 1.8, and the disk wrote 131 MB/s.

The lab also told nodes of two cores that they had eight. They now run with `GOMAXPROCS=2`, as in a container. That is harder, not easier: the first run above counted 20,900 with eight.

## Pauses follow the processors

A batch's pause now grows by the lesser of two ratios: the bytes to 32 MB/s, as before, and the share of its processors that the node uses to 18%. That share counts the idle time of the node's cores, so neighbours count too.
The share alone would not do, since it would slow a node that only serves reads, or a quiet one on a busy machine. A client spaces its writes by twice its queueing beyond 25 ms, and by 100 ms at most.

## Scores

A score passed a barrier, a command and another barrier, and the model's uploads waited for all three. The command alone now orders the answer. Only a request that makes no command passes a barrier.
Between distant nodes under load a score fell from about 330 ms to 160, and the 634 first scores from 420 ms to 280. The Go client also held a score back while uploads were only gathering.

`lanternway.toml` at its full rate, for 12 s on a disk with a tenth of its readers, wrote 5,786 bytes an upload on each node. The earlier 7,075 was at a quarter of the rate. No format has changed.

## Processor time

| change | measured in | before, µs | after, µs |
| --- | --- | --- | --- |
| unpacking with GFNI, and a row's end in assembly | two peers' checks, in a profile | 3.9 | 2.0 to 2.6 |
| writing quotients in assembly | packing, in a profile | 5.0 | 4.1 to 4.5 |
| the inspector's distances with AVX2 | the inspector on `small.toml` | 9.1 | 3.8 to 4.9 |
| fetching a batch's slots side by side | judging, in a profile | 3.5 | 2.4 |

Every blend of packed payloads gains from the first too.

## What lost

| design | result |
| --- | --- |
| one write for a read's answer, **now removed** | Sending took 6.0 and 6.5 µs an upload with it, and 6.2 without. |
| two or three commits at once, so that the log's syncs wait less | Two were worse, and three no better. |
| prefetching the payload table for writes | 4.3 µs without, and 4.1 and 4.7 with. |
| garbage of 150% | The collector fell from 7.7 µs to 2.8, and page faults rose by 2.2. Whole runs took 55.3 s against 54.2 and 55.8, with 0.2 GB more. |
| putting off the third copy | Not built again. It [once gained 15%, and caused stalls](bugs/STALL-1-deferred-copies.md). It gives nothing while a node is dead. |
| one or two permits for reads on each core, in place of eight | Receipts were quicker in every pair of runs, since each step of a commit queues behind fewer reads. But reads fell behind sooner, and the whole wait was no shorter beyond the noise. |
| putting off saves of the state while receipts are late; a wider opening after a score | In three runs of each, the first backlog drained no sooner beyond the noise. |
| busy sites that gather their writes on idle nodes too | The nodes took 29.5, 33.1 and 34.5 s, against 30.6 to 30.8. |

## Where that leaves the aims

The first three rows are one run of 60 s each on the busy machine. This VM charges 27 µs an upload for memory that it has not touched lately, so that memory was filled and freed just before.
An earlier build, without that step, failed the first row with a p99 of 32 s. Only the third row was checked, with no violation.

| workload | counted a second | p99, s | µs an upload | aim |
| --- | --- | --- | --- | --- |
| `headline.toml` on nodes of two cores | 25,231 | 0.70 | 196 | met once |
| `small.toml` | 21,561 | **1.7** | 214 | missed |
| `small-failover.toml` | **18,097** | **19** | 227 | missed |

- `small.toml` is late mostly after the three moments at which all sites are scored together. Their uploads wait for the scores, whose predictions also take a quarter of a second of the disk. With a seventh of the disk to spare, that backlog lasts four to six seconds.
- In `small-failover.toml` two nodes keep up with the uploads if there are few readers, and not with all of them. Even then the election's backlog gave a p99 of 1.4 s in a run of 14 s.
- The median of `day.toml` was 79.1 and 77.9 ms, beside 78.2 and 79.1 for 14aac4f5.

On a quiet 32-core machine, with the other work of the same hours, the peak in memory rose from 67,000 a second to between 74,000 and 80,000. The reads' p99 there rose from 0.4 s to about 1 s. No rise has been shown on that machine's disk.
The headline's median fell from 125 ms to 35, **and an upload's processor time rose from 315 µs to 350.** With idle cores a fifth of it goes to waking threads and putting them to sleep.

**What the shorter pauses cost.** The builds from before and after all this work ran in turn on the quiet machine, for 20 s on its disk. Every run was sustained.

| workload | figure | before | after |
| --- | --- | --- | --- |
| `headline.toml`, the leader killed | p99, ms | 509 · 245 · 243 | 105 · 138 · 89 |
| | µs an upload | 476 · 317 · 304 | 362 · 345 · 330 |
| `lanternway.toml` | p99, ms | 760 · 573 · 568 | 444 · 399 · 367 |
| | µs an upload | 482 · 444 · 434 | 503 · 478 · 479 |
| | bytes that a node writes for an upload | 6,314 · 6,495 · 6,429 | 7,310 · 7,435 · 7,728 |

So with cores to spare **the aim of 5,800 bytes is missed,** and by more than before. By our reading, smaller commits write more part-filled pages twice.
