# Where a request waits, on three nodes

This entry times each stage of an upload, traces the slowest 1%, and has the changes that followed.
**The tail after a node's return was a fault, and is gone. A backlog now drains more evenly.** The failover is now sustained in one run of three, so its goal is still missed. What is left is the kill itself and the bursts of scores, and both hang on the processors and disks that small nodes have to spare.

## The method

A build with timers in the nodes and the generator logged every batch, read and score, and one upload in sixteen. The timers are not part of the product.
The runs had 8 to 12 cores of a busy 32-core machine (Xeon, with AVX-512), with the data in memory and the lab's limits on cores, disks and links. They were not checked against the promises.
**Two runs of one build differed by up to a quarter in their p99,** so single runs show causes, and not gains. `GODEBUG=cpu.avx512f=off` stood in for a processor without AVX-512.

## The stages

These are one run of each workload with the changes below, in milliseconds, as the median and the slowest 1%. The headline ran at 0.7 of its rate, which those cores carry.

| stage | `small.toml`, 22,000 a second | `small-failover.toml`, 15,000 | least, 40 ms apart | `headline.toml`, 17,750 | least |
| --- | --- | --- | --- | --- | --- |
| At the site, behind its score | 0 · 182 | 0 · 147 | 0 | no scores | |
| At the site, gathering or behind its window | 48 · 311 | 43 · 113 | 0 | 49 · 100 | 0 |
| Admission | 0 · 41 | 0 · 0 | 0 | 0 · 0 | 0 |
| Gathering a batch, and hashing it | 16 · 39 | 15 · 32 | 0 | 14 · 26 | 0 |
| Saving it on a majority | 69 · 219 | 59 · 139 | 40 | 2.5 · 7 | 0.1 |
| Waiting for the batch before it | 0 · 39 | 0 · 29 | 0 | 0 · 3 | 0 |
| The ledger: commit, settle and apply | 134 · 242 | 111 · 235 | 80 | 9 · 18 | 0.2 |
| A read at another node | 117 · 252 | 100 · 252 | 40 to 80 | 6 · 17 | 0.7 |
| Of that, its barrier | 95 · 168 | 90 · 144 | 40 to 80 | 4 · 12 | 0.1 |
| **From due to readable** | **407 · 972** | **348 · 801** | **160 to 200** | **82 · 142** | **1** |

The least is the round trips that this design needs, since one upload's bytes and computing take under a millisecond. A save takes one, the ledger two, and a barrier one at the leader and two elsewhere.
Any design needs two, or 80 ms: one for the receipt and one for the read. On the headline the least is the measured processor time of an upload and of a read.
So the typical wait of small nodes is about twice the least, and the slowest 1% wait four to five times as long.

## What the nodes did meanwhile

The shares are of each node's cores, from its processor time over the run and a profile of part of a run. Sending is TLS, sockets and the lab's links.

| share of the time | `small.toml`, 2 cores | `small-failover.toml`, 2 cores | `headline.toml`, 8 cores |
| --- | --- | --- | --- |
| computing | 48% | 44% | 16% |
| sending and receiving | 15% | 12% | 4% |
| writing files | 5% | 4% | 2% |
| idle, waiting for sites, peers or the disk | 32% | 40% | 78% |
| the disk was busy | 86% | 60% at a survivor | no limit |

## Why the slowest were slowest

| workload | which uploads | what they waited for |
| --- | --- | --- |
| `small.toml` | Those of the two seconds after the start, and after each generation | Every site stops for 0.2 to 0.5 s for its score, and the disks idle. They have 14% to spare, so that backlog lasts for 2 to 4 s. |
| `small-failover.toml` | Those due from 0.3 s before the kill to 1 s after it | The survivors have a new leader 0.35 s after the kill, and give receipts 0.2 s later. A generation begins a second later. |
| `headline.toml` | Those that just missed their site's write and a batch | Timers: 100 ms at the site, and 25 ms at the node. |
| `small-full.toml` | Those of the first four seconds, at the followers' sites | The first burst, on cold connections. Flushes of the state then take all of the disks' spare time. |

**A backlog is not shared evenly.** The leader's sites are scored first, and then keep up. In `small-full.toml` their receipts took 0.45 s, while those of one follower's sites took 1.0 s, from 0.6 to 1.4 s by site.
Admission gives sites equal shares, and cannot see how long their uploads have waited at home.

## The tail after a node's return

`small-failover.toml` [had its longest gap 3 to 6 s after the return](province-and-failover.md#small-failovertoml). Receipts were hardly late then. It was the reads that took 1.1 to 1.9 s, at all three nodes.

1. A node with a current disk is healthy as soon as it starts. It misses no payload until it has applied the entries of its absence.
2. After a second of that it took itself to be level with its peers, for good. So it never said that it was returning.
3. Its peers, whose sums had outgrown their caches, passed it a third of their reads. It had no sums, and lacked 300,000 payloads, so each read fetched those of its list, often on a new connection.
4. That filled both of its cores for four seconds. Two thirds of the passed reads timed out after 1 s, and the first sites to come home waited too.

*Wrong method:* [the earlier trace](spare-time.md#the-return-was-probably-not-the-cause) had a shorter absence, and found nothing. The fault needs a replay of over a second, and sums that no longer fit.

A node is now level only after it has caught up with the ledger, and it begins again after every pause or loss of contact (82196e74). No timer was added.

| 15,000 a second | before | after |
| --- | --- | --- |
| p99, s | 1.33 · 1.30 | 0.77 · 0.80 |
| p99 of reads, s | 1.07 · 1.07 | 0.27 · 0.29 |
| longest gap, s | 1.93 · 1.25, after the return | 1.02 · 1.04, at the kill |

The last run also has the short commits. **Without AVX-512 the same build had a p99 of 1.49 s and a gap of 1.24 s,** all of it in the five seconds after the kill. The two survivors then used 1.6 to 1.9 of their two cores, and reads took 29% of that.

A third run, with the checker on, had a p99 of 0.97 s, a gap of 1.08 s and no violation.

A quiet machine without AVX-512 then ran both builds in turn, at the same rate. **The goal is still missed:** one run of three was sustained, and a second missed by 0.4 ms in one group.

| quiet machine | e1fc4b99 | 17a053f3, with both changes |
| --- | --- | --- |
| p99, s | 4.64 · 1.94 · 1.41 | 0.92 · 1.00 · 1.56 |
| p99 of receipts alone, s | 4.51 · 1.65 · 0.72 | 0.69 · 0.81 · 1.41 |
| p99 of reads, s | 2.24 · 1.22 · 1.16 | 0.31 · 0.35 · 0.48 |
| longest gap, s | 1.19 at the kill · 2.32 · 1.84 after the return | 1.20 · 1.15 · 1.24, all at the kill |

At three times the load, with the leader dead for 5 s of 16, light sites had a p99 of 1.4 to 2.2 s before, and 1.2 to 1.4 s after, in two runs each. [The 3 to 7 s of an earlier build](sending-again.md#what-each-change-gained) did not come again.
Their slowest uploads are now those of the run's first half second and of the kill. Each is over 1% of so short a run.

## A backlog that went round in lumps

Under a backlog the disks wrote 50 and 130 MB a second by turns. Three commits each took a third of what waited, and a disk that serves them side by side ends them together.
Their uploads then went through the ledger in one lump with the disk idle, and the answers released the sites' next lump.

A commit now takes what the disk writes in 10 ms and eight syncs (e5abc607). A fast disk, or one with slow syncs, keeps its long commits.
These are short runs of `small.toml` with two or three bursts, in which the p97 stands for a whole run's p99. The trial had commits of 1 MiB, which is about what the rule gives on that disk.

| | median, ms | p97, ms | p99, ms |
| --- | --- | --- | --- |
| a third of the backlog, 21 s | 730 · 544 | 1,330 · 1,139 | 1,485 · 1,351 |
| short commits, 21 s | 537 · 482 | 1,119 · 1,020 | 1,228 · 1,167 |
| a third of the backlog, 14 s | 434 | 900 | 1,001 |
| short commits, 14 s | 392 · 390 | 775 · 710 | 904 · 829 |

Whole runs did not separate the builds: 0.76 and 1.06 s before, and 0.97 s after. This change has not been timed alone on a quiet machine. The fault tests in virtual time had the same gaps, within their spread.

## The headline's median

Sites gather for 100 ms once a node takes 5,000 uploads a second, whatever its size. Release 0.3 had no such wait.

| 17,750 a second, for 10 s | median, ms | p99, ms | the nodes' processor time, s |
| --- | --- | --- | --- |
| as it is | 83 | 144 | 54 |
| sites gather for 50 ms | 62 | 119 | 58 |
| sites do not gather | 38 · 37 | 98 · 120 | 61 · 54 |
| and batches gather for only 8 ms | 25 | 102 | 58 |

7008d27a had sites gather by the node's rate for each core, and bf7e2943 took that out. Gathering [saves about a tenth of the processor time](one-controller.md), which these runs were too noisy to confirm.
A node's count of cores overstates what it gets among busy neighbours, so the change could cost capacity. Nobody notices 45 ms beside a limit of a second.

## What did not help

| trial | result |
| --- | --- |
| A target that is 200 to 250 ms longer | It was within the noise in `small.toml` and `small-full.toml`, and light sites would pay for it in every overload. |
| A window of twice what a site holds | It was within the noise. |
| [The wider window after a score](bursts-of-scores.md#a-design-that-lost-a-wider-window-after-a-score), beside short commits | `small-full.toml` had a p99 of 1.4 and 1.8 s with it, and 1.4 s without. |
| Two commits at a time, for three | The p97 was 939 ms for 710 to 775. |
| The state's flushes get a byte for 100 of the uploads, for 6 | `small-full.toml` had a median of 0.57 to 0.58 s for 0.80, but a p99 of 1.4 to 1.6 s for 1.6. Its state needs a byte for 15. |
| An election does not lower the in-flight limit, which may be four times its use (09258d3c, removed in 9dede683) | See below. |

The last was for survivors without AVX-512. The measure is how many seconds' uploads took over 1 s, of which a minute allows 0.6. That was 2.3, 2.5 and 3.3 as it is, and 0.7 and 1.3 with a limit fixed at 60 MiB.
With the trial it was 0.7 and 4.7, and 5.1 with only its first half. Survivors that are short of processor time answer late after the election too, and their limit then falls all the same.

## What stands in the way

- **Processor time through a failure.** Two survivors need about 1.3 cores each at 15,000 a second with AVX-512, and must make up 0.6 s and a burst of scores with the rest. Without it, unpacking is 13% of their time.
- **The controller takes a busy processor for a queue.** It lowers the limit although a higher one would end the backlog sooner. A fixed limit showed the gain, but no rule that keeps the fault tests' margins has.
- **The pause for a score.** Only [sending uploads beside it](resting-sums.md#what-decides-the-p99-now) would keep the disks busy. `small-full.toml` stays at 1.2 s or more until then, since one burst is a thirtieth of its run.
- **The order of a backlog.** The oldest could go first only if sites said how long their uploads had waited.
- **A follower's barrier takes two round trips.** Of three voters, a follower and its leader are a majority, so one could do. That would take 40 ms off two reads in three, and needs an argument against [the fence](../docs/design/fence.md)'s cases.
