# Where the time goes at national size

This answers [the question for fifteen machines](ordinary-day.md#the-question-for-fifteen-machines): what is the highest rate that they sustain with all 32,000 sites, and what limits it?

## The method

Fifteen VMs of 8 cores (AMD EPYC) and 32 GiB were the nodes, in three zones, with disks held to 125 MiB/s and 3,000 operations a second. Eight or twelve more played the workload in parts.
Each run had a new, empty cluster. Every machine sampled `/proc` once a second, and the nodes were profiled and traced with `serve --pprof`.

```sh
logitx bench workloads/country.toml --scale S --duration D --cluster admin.json --exchange x --part I/N --history I.zst --waits I.csv --json
```

The waits are those of all parts together, from their `--waits` files. `country-unscored.toml` is the same workload with no validation set, so it has no scores. Both have all 10,000 reads a second at every scale.

**These machines are poor, and no two runs had the same ones.**

- Their neighbours took from none to two thirds of a machine's cores, and that changed within seconds. Each figure has the *steal* beside it, in cores of the eight.
- The network runs in software on the same cores, which took 1.0 to 1.5 cores of each node. Processors differ by up to a factor of two.
- A process may open 20,000 files and lock 8 MiB. The unit file allows more of both, and without locked memory reads cost more.
- A node has 24 GB of free disk, which the full rate fills in about five minutes.

## The first table

This is `country.toml` at its full rate for 75 s, on e1fc4b995. It was not sustained: 47,700 of 60,000 uploads a second were counted in time, and none was missed.

| time | s | how it was counted |
| --- | --- | --- |
| taken | 115.7 | from the start until the last of 4.5 million uploads was answered, and the last read |
| the limit of the offer | 75 | The load is an open loop, so no cluster can finish sooner. |
| the limit of the disks | 39 | A node writes a fifth of the payloads at 5.1 kB each, 59 bytes of log for every upload, and 150 MB of log for each of two bursts of scores, at 131 MB/s. |
| the limit of the applier | 26 | Every node applies every upload and score on one core, in 5.3 and 30 µs. |

| phase | half of the machines, s | 90%, s | the last, s |
| --- | --- | --- | --- |
| The generators have connected their sites, before the clock starts. | 12 | 15 | 15 |
| The nodes have answered the uploads of the first second, which wait for scores. | 15.9 | 20.9 | 21.3 |
| The same, for the first second of a later generation | 31.7 | 37.6 | 37.8 |
| The nodes have given their last receipt. | 89.7 | 90.7 | 90.9 |
| Those receipts have been read at another node. | 110.4 | 110.6 | 110.7 |

| request | median, s | slowest 1%, s |
| --- | --- | --- |
| an upload, until its receipt | 0.66 | 26.5 |
| an upload, until it was read elsewhere | 1.15 | 61 |
| the same, between the bursts | 0.3 to 0.5 | over 54, all on one generator |
| a read | 0.32 | 74 |

| a node's eight cores, during the 75 s | mean | range |
| --- | --- | --- |
| computing, in all processes | 31% | 25 to 39% |
| in the kernel, mostly sending and writing | 27% | 22 to 33% |
| taken by neighbours | 6% | 0 to 30% |
| idle while a disk was busy | 1% | 1 to 2% |
| idle | 35% | 21 to 46% |

A node sent 101 MB/s and wrote 71 MB/s. **The machines mostly waited, for the leader to send the scores.** At each generation all 32,000 sites have a model scored, and each score is an entry of 4.7 kB.
The leader sent 2.1 GB of those to fourteen peers, at 500 to 700 MB/s. Sites that heard nothing meanwhile dialled other nodes, and their handshakes kept the cluster late for half a minute.
The last node was last because its neighbours took 30% of its cores. The slowest waits were those of a generator that had itself fallen 50 s behind.

## The bottlenecks in turn

Each row is one run. The machines changed between runs, so a row shows that a symptom has gone, and not by how much a change speeds things up.

| what was found | how it showed | the change | afterwards |
| --- | --- | --- | --- |
| The leader sends every score to every node. | 500 MB/s for 4 s | A zone's voter passes a burst on, and scores queue at their nodes. | The leader peaks at 290 MB/s. |
| Pulses come late in a burst, since each waits for a barrier that begins after the previous one. | about 60,000 fits for 32,000 sites | Up to five barriers overlap. | 33,000 to 36,000 fits |
| The applier waits in Go's queue, with the state's lock held. | In a trace of 2 s it ran for 0.98 s and queued for 0.81 s. | It steps aside every 4 ms, and a timer puts it first again. | Beside 1,000 ready goroutines, 100 ms of work takes 124 to 138 ms in place of 334 to 395. |
| The 448 MiB for sums are full after 30 s. The owners then divide the shards, and each slow one makes the next rebuild them. | With no scores and 45,000 a second, the reads' p99 was 72 s. Passed reads held all 96 MiB of buffers on every node. | A node that shares a zone may take a sixteenth of its memory. | The reads' p99 was 1.1 s, and that of uploads 16 s. |
| A node that lags with the ledger is not called slow. | With 5 cores stolen it was 2.7 s behind for 40 s, and its sites kept returning. | It calls itself slow while most others are prompt. | See the next row. |
| A busy voter makes all receipts take 0.25 s, and admission falls to its floor. | 1,500 sites waited at nodes that had three idle cores. | The floor is up to three times as high in large zones. | With both changes, the uploads' p99 was 0.70 s. |

Three faults were the generator's. Each made it differ from the Python client, or from a run in one part.

| fault | effect | now |
| --- | --- | --- |
| Every part probed every node 24 times a second. | 5,800 requests a second beside the workload's | The parts share the probes. |
| A late score always went next to the owners of shard 0, which are the voters. | They made three times their share of fits. | Each site draws another zone's node. |
| The connection for scores closed after 50 s. | Each generation began with 32,000 handshakes. | A site asks for the generation on it every 25 to 45 s. |

The Python client needs no such question. It has one pool of connections, so a site that uploads twice a second sends its score on a connection that is in use.
A Python site that has been idle for 50 s does make a handshake, but no site of this workload is idle for so long. The question adds about 900 requests a second.

The generator is still harsher than the Python client in one way. After a second of silence it sends its score to another node, where that client first asks its own node a small question.

### What did not help

- **Spreading the scores through the generation,** as sites that train would. One run at the full rate collapsed all the same, which is how the sums were found. It would also have changed the target, so it was never committed.
- **Four times the room for scores in flight.** At 30,000 a second the first burst's tail was 3.7 s, but the median read then took 0.5 s, and later bursts were no shorter.
- **Touching the VMs' memory before a run.** A machine that had run before took 8 GB in a second, so there was nothing to gain after the first run.

## The final code

**The target is missed. No run of `country.toml` was sustained at any rate that was tried, from 10,200 a second up.** Without scores, fifteen nodes count 24,000 to 45,000 a second at a p99 of 0.8 to 1.6 s, which follows the steal and not the rate.
No rate was sustained in three runs of three. No run missed an upload. An ordinary day was sustained, at a p99 of 0.32 s where release 0.3 once had 1.5.

These are all the runs of 7f2582ea3, whose programs are those of 98f39349c. They are in order, on one set of machines. The steal is the nodes' mean, and the gap is that of the worst part.
A part is sustained only if each of its groups, its busiest shard and its readers are.

| workload | nodes | s | offered; counted a second | p50, s | p99, s | reads' p99, s | gap, s | parts sustained | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| unscored | 15 | 600 | 30,000; 29,960 | 0.26 | 132 | 158 | 144 | 0 of 12 | 1.3 |
| unscored | 15 | 100 | 45,000; 44,880 | 0.21 | 1.12 | 0.63 | 4.3 | 3 of 12 | 1.6 |
| `country.toml` | 15 | 75 | 60,000; 55,240 | 11 | never | 11.5 | 24 | 0 of 12 | 1.6 |
| unscored | 15 | 90 | 36,000; 35,950 | 0.21 | 1.19 | 0.89 | 3.8 | 0 of 12 | 1.8 |
| unscored, on **release 0.3** | 15 | 45 | 36,000; 34,330 | 3.3 | 21 | 32 | 24 | 0 of 12 | 1.7 |
| unscored, the leader's zone dead for 30 s | 15 | 90 | 36,000; 35,930 | 0.35 | 4.0 | 1.13 | 7.6 | 0 of 12 | 1.6 |
| unscored | 15 | 60 | 24,000; 23,960 | 0.18 | 1.62 | 1.61 | 6.7 | 0 of 12 | 2.1 |
| unscored | 15 | 60 | 24,000; 23,950 | 0.22 | 1.41 | 1.02 | 4.8 | 0 of 12 | 2.2 |
| unscored | 15 | 60 | 24,000; 23,950 | 0.13 | 0.79 | 0.55 | 2.7 | 10 of 12 | 1.5 |
| unscored, three fifths of the sites and readers | 9 | 90 | 27,000; 26,940 | 0.18 | 0.98 | 0.50 | 2.5 | 0 of 8 | 1.8 |
| unscored, a fifth of them | 3 | 90 | 18,000; 17,990 | 0.07 | 0.36 | 0.17 | 1.2 | 4 of 4 | 0.8 |
| `country-day.toml`, with scores and no fault | 15 | 70 | 1,800; 1,800 | 0.15 | 0.32 | 0.11 | 0.6 | 12 of 12 | 1.5 |

- Release 0.3 was driven by the new generator, and answered half of the reads in time.
- In most runs one or two generators were themselves stopped by their neighbours for over a second, and their waits are included.
- In the run of ten minutes three generators fell 10 to 124 s behind, and one took 25 GB. The other nine had a p99 of 3.1 s. It was under 1.3 s from the first to the third minute, and mostly 1.5 to 6 s afterwards.
- **Through the loss of a zone the gap is over the 3 s that are promised.** It was 5.4 to 7.6 s in every part, and began 11 to 14 s after the kill. We did not trace it. The returning nodes answered again after 6 to 22 s.
- The joined records of the full `country.toml` and of the lost zone were checked. They have 4,580,360 and 3,320,140 receipts, and 500,222 and 591,925 recomputed versions, with no violation.

These runs came earlier. The last four are of d6be27f88, which has all the changes above.

| workload | nodes | s | offered a second | p99, s | parts sustained | steal |
| --- | --- | --- | --- | --- | --- | --- |
| unscored, with the higher floor as a trial | 15 | 100 | 45,000 | 0.70 | 11 of 12 | 0.8 |
| `country.toml` | 15 | 90 | 15,000 | 2.3, without one generator that stopped | 0 of 12 | 1.4 |
| unscored | 15 | 280 | 60,000 | A generator ended without a result, and the run was given up. | | 1.2 |
| unscored, four nodes of the leader's zone dead for 30 s | 15 | 90 | 30,000 | 1.34, with a gap of 3.4 s and no violation | 0 of 12 | 1.2 |
| `country.toml` | 15 | 120 | 10,200 | 3.2 | 0 of 12 | 1.5 |
| unscored, three fifths of the sites and readers | 9 | 120 | 27,000 | 0.72 | 8 of 8 | 1.3 |
| unscored, a fifth of them | 3 | 120 | 15,000 | 0.45 | 4 of 4 | 1.0 |

### The second table

This is `country.toml` at its full rate for 75 s again, with three times the steal of the first table. The limits are counted as there.

| measure | first table | final code |
| --- | --- | --- |
| time taken, s; the limits are 75 for the offer and 39 for the disks | 115.7 | 87.5, but see below |
| counted in time, a second | 47,700 | 55,200 |
| reads answered in time, a second | 7,640 | 9,740 |
| sites connected: half of the generators, 90%, the last, s | 12, 15, 15 | 19, 29, 43 |
| the first second's uploads answered: half of the nodes, 90%, the last, s | 15.9, 20.9, 21.3 | 17.1, 21.6, 22.0 |
| the last receipt given, s | 89.7, 90.7, 90.9 | 85.5, 86.0, 86.6 |
| those receipts read at another node, s | 110.4, 110.6, 110.7 | Over 1% were not, when the auditors stopped 15 s later. |
| a receipt: median, slowest 1%, s | 0.66, 26.5 | 6.2, 31 |
| a read: median, slowest 1%, s | 0.32, 74 | 0.74, 11.5 |
| computing; in the kernel; stolen; waiting for a disk; idle | 31%, 27%, 6%, 1%, 35% | 30%, 23%, 19%, 1%, 26% |

**At the full rate the changes did not make uploads faster on these machines.** The nodes made 100,000 fits in the first 30 s, so late scores were sent again, and they took 40 s to work off the backlog.
The last node had 51% of its cores stolen. The idle time is waiting for the ledger: one follower with a vote had a third of its cores stolen, and the leader a fifth.

Without scores, at 45,000 a second for 100 s, the job took 101.5 s against the offer's limit of 100 and the disks' of 37. Half of the nodes, 90% and the last gave their last receipt at 100.5, 101.0 and 101.0 s.
A node computed for 22% of its time, was in the kernel for 21%, lost 20% to neighbours and was idle for 37%. Of its process's 2.4 cores, reads took 30%, applying 11%, garbage collection 7%, writing payloads 5% and handshakes 4%.

## What stands in the way

1. **The burst of scores.** For 1% of a minute's uploads to be all that is late, it must be over in about 2.5 s. At 15,000 a second, half of the nodes had answered its first second after 2.2 to 3.7 s, and the last after 4.2 to 5.3 s.
   Its 150 MB of log alone take a standard disk 1.2 s, and the leader still sends them six times. The predictions would have to leave the log, or the sites' scores be spread in time.
2. **Every node applies every upload, and every receipt waits for two of three voters.** More machines help with neither. A node that loses half of its cores falls behind, and nothing moves a vote away from a machine that is merely slow.
3. **Lists grow with the rate.** After four minutes at 60,000 a second a shard lists over 3,000 receipts, and a reader's 64 MiB holds a small part of the 4,000 lists.
   In the run that was given up, the nodes were busy on six cores from the third minute on, and sent up to 300 MB/s. The generators are a limit there too.
4. **The machines.** The same build and load had a p99 of 0.79 s at a steal of 1.5 cores, and of 1.6 s at 2.1. What fifteen machines with cores of their own would sustain has not been measured.

The burst of 110,000 a second, and a restart of all fifteen, were not run.
