# Earlier benchmarks

These are the runs of earlier commits, as they were first reported. [The manual](../docs/performance.md) has the current figures and the method, and [another entry](bottlenecks.md) has each bottleneck in turn.
The load is `workloads/headline.toml` unless another is named, and scale 1 is 25,360 uploads a second.

Every figure is from rented, shared VMs, whose speed changed by a third within an hour. Compare within a table, not across them.

## One machine

Three nodes and the load share one 32-core VM and its one disk, with nothing else on it. The first version (`0fb81e2`) and a later commit ran
in turn, three times in each of four sittings. Every run is here, in order; none had a miss or broke a rule of safety. The checker does not judge waits, so the tables give them.

```sh
logitx bench workloads/headline.toml --find-max      # and without, for scale 1
logitx bench workloads/peak-failover.toml
comparisons/postgres.sh
comparisons/fio.sh                                   # and with FILE_SIZE=1500m WARM_UP_S=0 RUN_S=40, for fresh blocks
```

![The peak, and the wait, CPU and memory at 25,000 a second, against the first version](../docs/one-machine.png)

| the peak, by `--find-max` | the first version | `1c7eb2a` |
| --- | --- | --- |
| **counted a second** | 20,816 · 17,267 · 20,588 | **30,167 · 26,365 · 25,350** |
| p99 at that rate, ms | 796 · 192 · 319 | 320 · 946 · 290 |
| CPU-seconds for 100,000 uploads | 36.7 · 41.2 · 33.7 | 27.1 · 30.1 · 27.2 |
| PostgreSQL just after, storing only, for 15 s | | 15,901 · 12,706 · 14,080 |
| `fio` just after, rewriting 12 GiB, for 10 s | | 142,756 · 112,106 · 107,656 |

Each commit used its own search. The first version's takes long steps down, which probably explains its 17,267, and the later one can step up to a lucky run. The fixed rate has neither fault:

| 25,360 a second | the first version | `a22c697` | the first version | `dc661df` |
| --- | --- | --- | --- | --- |
| runs that kept the limit of 1 s | 0 of 3 | 3 of 3 | 1 of 3 | 3 of 3 |
| p50, ms | 20 · 18 · 18 | 28 · 28 · 29 | 26 · 17 · 18 | 29 · 29 · 29 |
| p99, ms | 849 · 1,168 · 1,037 | 44 · 647 · 910 | 6,284 · 868 · 922 | 515 · 216 · 49 |
| the hot shard's | 1,011 · 1,225 · 1,107 | 45 · 672 · 900 | 6,530 · 909 · 1,087 | 529 · 217 · 50 |
| the longest wait | 1,651 · 2,952 · 2,484 | 98 · 1,287 · 1,443 | 10,799 · 1,269 · 1,616 | 779 · 347 · 74 |
| CPU-seconds for 100,000 uploads | 41 · 35 · 33 | 27 · 27 · 28 | 43 · 34 · 35 | 30 · 29 · 29 |
| bytes written for each payload byte | 1.08 | 1.08 | 1.08 | 1.08 |
| the largest node, GB | 2.4 · 2.1 · 2.6 | 0.9 · 1.0 · 1.0 | 2.1 · 2.3 · 2.5 | 0.9 · 0.9 · 0.9 |
| repair lag, s | 1.36 · 0.13 · 0.29 | 0.00 · 0.01 · 0.02 | 1.38 · 0.06 · 0.02 | 0.01 · 0.01 · 0.02 |
| with the leader killed: the longest gap, s | | 0.24 · 0.25 · 0.28 | | 0.25 · 0.27 · 0.23 |
| and p99, ms | | 51 · 46 · 153 | | 55 · 54 · 53 |

At `4db530c` a sitting gave a p99 of 49 · 47 · 339 ms against the first version's 12,285 · 590 · 2,364, and a longest wait of 78 · 75 · 470 ms.
With the leader killed (once) the gap was 0.27 s. The host was busy during the 6,284 and the 12,285. The median wait is about 10 ms longer than the first version's, since batches and syncs are further apart.

Later commits changed how a node refuses, and what it says of a full disk. One more sitting shows no cost in the rate; its slowest failover was the new code's:

| | `4db530c` | `701e95a` |
| --- | --- | --- |
| `peak-failover.toml`: p99, ms | 55 · 376 · 80 | 68 · 91 · 513 |
| the longest gap, s | 0.24 · 0.23 · 0.28 | 0.24 · 0.23 · 1.24 |
| `overload.toml`: counted a second | 24,480 · 24,490 · 25,396 | 24,827 · 24,997 · 24,171 |
| a light site's p99, ms | 842 · 899 · 809 | 789 · 666 · 824 |

**The limit is how much of the disk is in use.** On another VM of this size, which we could watch, the disk took 2 GB/s while the blocks being written spanned less than 13 to 20 GB, and then fell to 500 MB/s, which is 22,000
uploads a second. [`fio` shows the same](bottlenecks.md#7-the-disk-is-fast-only-while-little-of-it-is-in-use). At 25,360 a second the three nodes need 14 GB some 27 s into the run, just before the
first generation's payloads are freed, and that is when the longest gap came in each of the four slow runs in the table.

| aim | measured | |
| --- | --- | --- |
| 25,000 a second | held in nine runs of nine; the peak was 25,350 to 30,167 | met, with little to spare |
| 70% of `fio` | 21 to 24%. On 35 GiB of fresh blocks, in another sitting, `fio` averaged 55,198 · 53,971 · 37,835 | missed: 70% would keep about 40 GB in use |
| 1.5 times PostgreSQL | 1.9 · 2.1 · 1.8 | met. The research notes have 31,000 for PostgreSQL on another day's VM, which we could not repeat |
| at most 1.2 bytes written for each | 1.08, the mean of the three nodes | met |
| at most 16 CPU-seconds for 100,000 | 27 to 30 | missed; [no part is large](bottlenecks.md#what-is-left) |
| repair lag under 5 s | at most 1 s; 1.9 to 2.7 s with the leader killed | met |
| p99 under 100 ms at 25,000, hot shard too | in four runs of nine, and ten of 13 with the leader killed | missed whenever the disk slows |
| no spike at ticks, snapshots or reclaim | in those four runs the longest wait was 74 to 98 ms, against a median of 28 | a small one remains |
| the leader killed at that rate: a gap of at most 3 s, and the backlog gone in 10 | a gap of at most 0.28 s in 12 runs of 13, and 1.24 s in the other | met |

### The cost of the consensus rule

The tables above are from before the rule that calibrates and votes. These two sittings measure it, on a 32-core AMD EPYC VM **without AVX-512**, with three nodes
and the load on it and nothing else. The commits ran in turn, and every run is here. None had a miss or broke a rule of safety. In `headline.toml` the clinics
are pooled into eight regions. [The journal](consensus-rule.md#what-it-costs) says where the time goes.

| `headline.toml`, 25,360 a second | first sitting: just before the rule (`85e6cf4`) | the rule in plain Go (`a1c5581`) | second sitting: an earlier commit (`4ee6a8a`) | the rule with AVX2 (`cdf2775`) |
| --- | --- | --- | --- | --- |
| runs that kept the limit of 1 s | 2 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| p50, ms | 35 · 33 · 33 | 36 · 36 · 31 | 29 · 29 · 29 | 30 · 30 · 31 |
| p99, ms | 918 · 1,439 · 95 | 93 · 776 · 580 | 55 · 51 · 50 | 372 · 54 · 98 |
| CPU-seconds for 100,000 uploads | 45 · 39 · 40 | 54 · 52 · 43 | 34 · 30 · 30 | 37 · 37 · 39 |
| the largest node, GB | 1.1 · 1.1 · 0.9 | 1.3 · 1.3 · 1.3 | 0.9 · 0.9 · 0.9 | 1.3 · 1.2 · 1.2 |

The rate still holds. By the medians of the second sitting, it takes 23% more processor time and 0.35 GB more memory. That includes every other change between those two commits.

`lanternway.toml` offers the same rate with 14 hospitals on every shard, packed values, and a request to score every model. **On this machine it misses the limit of 1 s.** Every upload was counted, but late.
The second sitting ran with the profiler on. We have not searched for the highest rate that it does sustain.

| `lanternway.toml`, 25,350 a second | first sitting (`a1c5581`) | second sitting (`cdf2775`) |
| --- | --- | --- |
| runs that kept the limit of 1 s | 0 of 3 | 0 of 3 |
| p50, ms | 827 · 542 · 56 | 47 · 35 · 36 |
| p99, ms | 15,902 · 14,127 · 4,232 | 2,390 · 2,081 · 1,115 |
| the hospitals' p99, ms | not recorded | 5,688 · 6,114 · 3,806 |
| CPU-seconds for 100,000 uploads | 79 · 74 · 65 | 58 · 54 · 55 |
| the largest node, GB | 1.8 · 1.8 · 1.8 | 1.8 · 1.7 · 1.8 |

### A slow node

`workloads/slow-node.toml` runs the headline load while the leader has a narrow link, then the leader has half a core, and then one node has a slow disk.
Before nodes [judged their own health](slow-nodes.md), its p99 on a quiet 32-core machine was 9,269 ms, and its longest gap 6.2 s. It has not been run at full size since.

The runs below are on two sets of three [8-core VMs](#separate-machines), each with three more for the load, and with disks that synced 350 to 400 MB/s. A run lasts 25 to 45 s,
and a fault its middle third. Each cell is one run: uploads counted a second, p99 in ms, and longest gap. The VMs lost up to a third of their processor time to
other tenants. The records were not joined and checked. All these runs are from before payloads were packed.

| code | load and fault | first set | second set |
| --- | --- | --- | --- |
| 4131a93, or just before | 25,400; the leader's link capped at 600 Mbit/s | held; 429; 1.0 s | held; 349; 0.9 s |
| | 25,400; the leader on half a core | held; 687; 1.9 s | held; 642; 1.7 s |
| | 35,500; the leader killed | held; 297; 0.6 s | **1,722**; 0.8 s |
| | 44,400; the leader killed | 39,850; **12,179** | 39,326; **10,638** |
| | 95,000 offered | 47,541; 1.9 s | 38,867; 2.3 s |
| | overload and a kill, nodes on 2 cores | 15,320; **3.7 s** | 18,770; 2.4 s |
| trials: three connections for payloads | 41,800; the leader killed | 41,728; **1,820**; 0.6 s | 41,727; **1,791**; 1.5 s |
| | 95,000 offered | 34,841; 2.7 s | 43,690; **3.8 s** |
| | overload and a kill, nodes on 2 cores | 17,362; 2.0 s | 19,965; 2.3 s |
| sites that leave a crowded node | 95,000 offered | 38,746; 2.0 s | 43,566; 2.2 s |
| | 43,100 | **1,844** | no result |
| sites that do not | 95,000 offered, one connection for payloads | 31,619; 2.2 s | 42,404; 1.2 s |
| | 43,100 | **3,595** | **2,596** |
| just before 9ddb5ee: a crowded node sheds sites | 25,400; one disk capped at 50 MiB/s, late in the run | held; 313; 0.5 s | held; 821; 1.0 s |
| | 25,400; one link capped at 600 Mbit/s, late in the run | **1,177**; 1.8 s | held; 211; 1.1 s |
| | 30,400; the leader killed | 30,408; **2,484**; 0.6 s | 30,378; **4,463**; 1.0 s |
| | 24,800 on disks capped at 200 MiB/s (91% of it); the leader killed | 24,816; **3,510**; 1.3 s | 24,826; **7,255**; 1.5 s |
| | 43,100 | 40,030; **9,793**; 1.0 s | 35,943; **14,233**; 1.4 s |
| | 95,000 offered | 40,125; 2.0 s | 37,564; 1.3 s |
| | 95,000 offered; the leader killed | 45,370; 2.0 s | 31,181; 1.2 s |
| | 50,700 offered, nodes on 2 cores | 23,558; 1.0 s | 26,689; 1.3 s |

In these runs a slow node cost about what a dead one does, and in the last group no overload had a gap over 2 s. The cases in which it costs more are [known issues](../docs/known-issues.md). **A p99 under a second through a kill at 90% of the disks' speed was not reached:**
the rate holds, but the backlog takes seconds to clear. The last group's first runs shared their hosts with a batch of torture, which may be why they are worse than the earlier ones.

### Less processor time

Nodes have since been given a quicker decoder for packed values, and more kernels for AVX2. This is one more sitting on the same kind of machine, with **one run of each**,
in the order of the rows. "Before" is `73d9aaf`, and "after" is that commit with only those changes. No run had a miss or broke a rule of safety.

| workload | the nodes' data | code | CPU-seconds for 100,000 uploads | p50, ms | p99, ms | the hospitals' p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `lanternway.toml` | on disk | before | 62 | 42 | 1,442 | 4,606 |
| `lanternway.toml` | on disk | after | 45 | 33 | 1,488 | 3,510 |
| `headline.toml --duration 20s` | in memory | before | 32 | 25 | 38 | none take part |
| `headline.toml --duration 20s` | in memory | after | 31 | 26 | 39 | none take part |
| `lanternway.toml` | in memory | after | 43 | 26 | 226 | 201 |

The first row is above the 54 to 58 of the sitting before, so the gain may be nearer a fifth than a quarter. **`lanternway.toml` still missed the limit of 1 s in this sitting.**
The runs in memory (`TMPDIR=/dev/shm`) sync nothing, and are here only to show the cause: the disk, which the three nodes share, slows down late in the run.
Every site then gets an equal share, so hospitals, which send four times as much as clinics, wait longest. [The journal](processor-time.md) has the evidence.

### The changes together

Each pair of commits ran in turn on a quiet 32-core machine, three times, at scale 1 with the data on disk. No run had a miss or broke a rule of safety.
The runs are shorter than the workloads' 60 s, which flatters them, since this machine's disk slows down late in a run.

| workload | commit | p99, ms | CPU-seconds for 100,000 uploads | the largest node, GB |
| --- | --- | --- | --- | --- |
| `headline.toml --duration 25s` | `4ee6a8a`, before replicas checked each other and before the vote | 65 · 44 · 41 | 40 · 29 · 29 | 0.7 |
| | `09b9cfd` | 52 · 46 · 44 | 37 · 35 · 34 | 1.0 |
| `lanternway.toml --duration 35s` | `1686cd7`, with the vote | 2,098 · 3,631 · 2,028 | 60 · 51 · 50 | 1.7 |
| | `ba98685`, also with the work on processor time, reads and overload | 135 · 220 · 529 | 43 · 41 · 44 | 1.5 |

So the headline holds as it did, for about a fifth more processor time and 0.36 GB more memory. Its readers now fetch only what has changed in a long list,
and its sequential readers start apart. `ba98685` still had the [design for slow nodes](slow-nodes.md), and `lanternway.toml` has not been run since that was removed.

### With slow nodes handled and payloads packed

`e63aae4` is from before the health table, the packed payloads and the saved labels (since removed), and `fe62857` has them. The two ran in turn on a quiet 32-core machine,
three times, at scale 1 with the data on disk. Every run kept the limit of 1 s, and none had a miss or broke a rule of safety.

| workload | figure | `e63aae4` | `fe62857` |
| --- | --- | --- | --- |
| `headline.toml`, 60 s | p50, ms | 31 · 29 · 29 | 27 · 26 · 26 |
| | p99, ms | 78 · 470 · 57 | 339 · 238 · 231 |
| | CPU-seconds for 100,000 uploads | 40.0 · 33.9 · 34.8 | 37.6 · 34.1 · 33.3 |
| | the largest node, MB | 1,233 · 1,278 · 1,251 | 1,071 · 1,002 · 1,014 |
| `peak-failover.toml`, 30 s | p99, ms | 598 · 81 · 74 | 54 · 308 · 274 |
| | the longest gap, s | 1.04 · 0.27 · 0.25 | 0.27 · 0.37 · 0.46 |

The headline costs the same processor time and about a fifth less memory. **Its p99 was higher in two runs of three,** as was that with the leader killed.
The ranges overlap, and the cause has not been looked for.

### Reads of large shards, and processor time

These figures are from 33f31e5 or before, and [the index of the bugs](bugs/README.md#what-the-fixes-cost) has later ones. The aim of 75% of the processor time of `4ee6a8a` is **missed**, and **no crowded workload is sustained**.

| what | result | runs |
| --- | --- | --- |
| `headline.toml --duration 22s`, data in memory, in turn with `4ee6a8a` | 36.1, 34.2 and 34.5 CPU-seconds for 100,000 uploads, against 38.7, 25.6 and 26.9; the largest node took 716 to 735 MB, against 564 to 631 | [three each](processor-time.md#waking-once-for-many-callers-built-and-removed) |
| the same with `--whole-lists`, for 20 s | p99 39 ms, and 34.3 CPU-seconds | one |
| `crowd.toml` on one machine, data in memory | no miss and a median of 30 ms, but **a gap of 12 s** | [one](reading-changes.md#later-one-cache-for-shards-of-every-size) |
| `crowd-20k.toml` for 40 s, on three 8-core VMs with nine for the load | 12,000 a second with a longest gap of 0.8 s, but **a p99 of 1.1 s,** and 1.3 s for reads | one, unchecked |
| all 4,000 shards at full size after a reboot, on a disk of 125 MiB/s and 3,000 IOPS | **about 14 minutes** | an estimate; [saved labels](saved-labels.md) shortened it, and were removed |

Two more were measured only with a way of polling sockets that has since been removed, and that saved about a tenth of the processor time. Each is one unchecked run on three VMs:
nodes of 2 cores held 10,100 a second with a p99 of 456 ms, where `4ee6a8a` gave 1,087 ms on a busier host; and nodes of 8 cores held `lanternway.toml` with a p99 of 654 ms.

## Separate machines

Each is an 8-core VM. Their disks synced 270 to 490 MB/s, 390 in the middle (`dd bs=4M count=700 oflag=dsync`). Their traffic passes through a tunnel that
takes up to 0.8 of a core, and gave way between 2.0 and 2.8 Gbit/s sent. Two to eight more VMs made the load:

```sh
logitx init --dir setup [--zones 3] HOST...       # then create and serve, on each
logitx bench workloads/headline.toml --cluster setup/admin.json --exchange x --scale X --part 1/8 --history 1.zst
logitx check 1.zst 2.zst ...
```

![Uploads a second against machines, and half an hour at a steady load](../docs/machines.png)

Every 60 s run of one sitting at `c8546c2` is here, each on a fresh cluster; [the CSV](../comparisons/results/machines.csv) has more columns. A wait is that of the worst group
on the worst load machine, and bold if it is over the limit. The last four columns are the busiest node's, over 50 s. No run had a miss.

| machines | scale | counted a second | held | p99, ms | hot shard | CPU | disk, MB/s | sent, Gbit/s | memory, GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3, the first version | 1.4 | 35,500 | 3 of 3 | 459 · 334 · 403 | 551 · 355 · 567 | 66% | 277 | 1.6 | 2.2 |
| 3, the first version | 1.5 | 37,800 | 1 of 3 | 694 · **2,026** · 561 | **1,104** · **2,172** · 633 | 70% | 296 | 2.0 | 2.3 |
| 3 | 1.5 | 38,000 ✓ | 3 of 3 | 591 · 209 · 151 | 733 · 263 · 193 | 63% | 293 | 1.9 | 1.3 |
| 3 | 1.6 | 40,500 ✓ | 3 of 3 | 254 · 137 · 167 | 426 · 161 · 194 | 61% | 313 | 1.9 | 1.2 |
| 3 | 1.7 | 43,000 | 1 of 2 | 995 · 780 | **1,737** · 989 | 67% | 333 | 2.4 | 1.3 |
| 5 full replicas | 1.6 | 40,600 ✓ | 3 of 3 | 100 · 116 · 106 | 107 · 140 · 127 | 58% | 312 | 2.1 | 1.0 |
| 6, in 3 zones | 2.9 | 73,400 ✓ | 3 of 3 | 209 · 334 · 143 | 250 · 380 · 172 | 63% | 307 | 1.8 | 1.3 |
| 6, in 3 zones | 3.1 | 78,600 ✓ | 3 of 3 | 182 · 455 · 380 | 233 · 581 · 225 | 65% | 329 | 2.0 | 1.4 |
| 9, in 3 zones | 3.6 | 91,200 | 3 of 3 | 145 · 108 · 156 | 188 · 145 · 227 | 54% | 288 | 1.8 | 1.4 |
| 9, in 3 zones | 3.9 | 98,900 ✓ | 2 of 3 | 226 · 236 · 484 | 366 · 397 · **1,070** | 60% | 312 | 2.1 | 1.4 |
| 9, in 3 zones | 4.2 | 106,500 | 0 of 3 | 739 · 586 · 561 | **1,367** · **1,281** · **1,245** | 65% | 334 | 2.4 | 1.4 |
| 15, in 3 zones | 4.7 | 119,100 | 2 of 3 | 167 · 151 · **1,988** | 199 · 217 · **2,363** | 61% | 255 | 1.9 | 1.5 |
| 15, in 3 zones | 5 | 126,700 ✓ | 2 of 3 | 264 · 349 · 290 | 366 · **1,184** · 308 | 58% | 271 | 2.0 | 1.4 |
| 15, in 3 zones | 5.3 | 134,200 | 0 of 3 | 504 · 958 · 847 | **1,509** · **1,405** · **1,590** | 63% | 288 | 2.1 | 1.5 |
| 15, in 3 zones | 5.5 | 139,000 | 0 of 1 | **1,395** | **2,349** | 70% | 297 | 2.0 | 1.7 |
| 15, with 20,000 sites | 22 | 109,900 ✓ | 3 of 3 | 176 · 137 · 164 | 304 · 193 · 141 | 59% | 182 | 1.6 | 2.6 |

✓ marks a row with one run whose records were joined and checked: 37 million receipts and 890,000 recomputed versions in all, with no violation.
The row with 20,000 sites is `national.toml`. Three and five machines ran on other VMs than the rest, and six and nine side by side. Five and six were not tried any higher.

| aim | measured | |
| --- | --- | --- |
| 2.4 times three machines on nine | 2.25 times in three runs of three; 2.44 in two of three | missed, narrowly |
| 3.5 times on fifteen | 3.1 times in two runs of three. No rate that we tried held in all three | missed |
| the stretch: 110,000 a second from 20,000 sites | held in three runs of three, with a p99 under 200 ms | met on these VMs, but see below |

The ratios are to the 40,500 that three machines held every time. Against the first version's 35,500 they are 2.6, 2.8 and 3.6.
An earlier sitting, at `9f11d2e` and with one run of each, held 43,100 on three and 139,400 on fifteen; this one does not show a higher peak than that.

- **On three machines the disk and the tunnel near their limits together,** at about 330 MB/s written and 2.3 Gbit/s sent.
- **On nine and fifteen the next bottleneck is the hot shard.** It is over the limit in every run there that failed, and in all but two it alone is. On fifteen
  its keepers write 55% more than the coolest nodes, since slices are even in number and not in load. That is not all of it: one run at 119,100 had receipts
  within 160 ms and still read that shard in 2.4 s. [The cause is not known](zones.md#at-fifteen-machines).
- **The stretch needs fifteen good machines.** On three other sets of VMs, at earlier commits of the same hour, it had a p99 of 10 s or more; the last of these had
  the same server code. One slow node's sites then make so many new connections that the handshakes slow the others. A run of 60 s also reaches only 6.6 million live uploads of the 25 million.
- The longest gap was over a second in eight of these runs, and at most 2.7 s, with no fault. In the five that we looked at, only one or two of the load machines saw it.

### Against the first version
`0fb81e2` has no zones. On the same three VMs it held 35,500 a second every time, and the later commit 40,500. At scale 1.5 they ran strictly in turn.

| at scale 1.5 (38,000 a second) | the first version | `c8546c2` |
| --- | --- | --- |
| p99, ms | 694, 2,026, 561 | 591, 209, 151 |
| the hot shard's | 1,104, 2,172, 633 | 733, 263, 193 |
| p50, ms | 52, 60, 37 | 72, 53, 44 |
| CPU-seconds for 100,000 uploads | 25.2, 25.6, 23.4 | 22.6, 19.7, 19.5 |
| the largest node, GiB | 2.1, 2.3, 2.1 | 1.3, 1.1, 1.1 |
| bytes written for each payload byte | 1.11 | 1.10 |

### The leader killed
On three VMs at scale 1, with `kill -9` of the leader and a restart 10 s later (one run): the longest gap was 0.40 s and the longest wait
1.3 s, so the backlog was gone by then. The returning node took 6.2 s to fetch what it had missed.

### Half an hour
`workloads/soak.toml` (scale 1, a 5-minute horizon) on three VMs, at `c314e47`: all 45,648,000 uploads were counted, with a p99 of 103 ms,
and 126 ms on the hot shard. From the tenth minute on, a node's memory stayed between 1.3 and 1.5 GiB, its payloads at 5.1 GiB and its
state at 1.1. It wrote 1.18 bytes for each payload byte, and used 2.4 cores. This record was not checked.

At `dc661df` it ran once on one 32-core machine at scale 0.55, about half the peak, with torture running beside it. All 25,106,400 uploads were counted, with a p99 of 54 ms and no violation.
A node's payloads stayed at 2.3 to 2.5 GiB and its state under 0.6. Its memory was 1,110 MiB after ten minutes, 1,180 after twenty and 1,210 after thirty: nearly level. We take the rest for slots that are still filling, but did not profile it.
It wrote 1.13 bytes for each payload byte.

### On a cloud's standard disk
Here each node's disk was held to 125 MiB/s and 3,000 operations a second. Each figure is one run of 45 s on 8-core VMs that lost up to a third of their processors to their neighbours, so take it as rough.
The build was the same, with [packing](packed-payloads.md) switched off for the comparison. The journal has every run.

| | without | with |
| --- | --- | --- |
| packing: `lanternway.toml` on three nodes, held a second | 13,900 | 19,500 |

**The worst storm missed the limit of 1 s on such disks,** even with [deferred copies](bugs/STALL-1-deferred-copies.md), which have since been removed. It has not been run again.

At full size on disks of 1.4 times the live data, unthrottled, replacement slowed to 9,000 a second, and the longest gap was 0.7 s.

## Other loads

These are not timed against the first version. The storm, the day, the failover and the student's 0.4 s are one run each at `dc661df`; the rest are from earlier commits, except `overload-failover.toml`, which is from a later one.

| | | |
| --- | --- | --- |
| `storm.toml` | satellite clinics drain in 1.13 times their link time, with 95% of their bytes payload; hospitals' p99 33 ms | [journal](measuring.md) |
| `overload.toml`, at three times capacity | 93% of the peak rate, in the same memory; a light site waits 1.6 s | the same |
| `overload-failover.toml`, at twice the capacity of disks of 125 MB/s | 15,800 a second; longest gap 1.2 s. On nodes of 2 cores, 2.4 s in one run and 3.2 s in another | [journal](overload.md) |
| `national.toml` | 20,000 sites connected at once, 5,000 single uploads a second: p99 24 ms, 0.93 GB a node | [journal](measuring.md) |
| `students.toml` | all 4,000 shards in 0.4 s on average under scale 1, with 64 reads at once; 2.1 to 4.4 s with 16 | the same |
| `Reader.refresh()` in Python | all 4,000 shards in 1.3 to 1.4 s under scale 0.2, and 0.6 to 1.1 s more to make one array of them | |
| `crowd.toml`, one run at `1ed0294` | **not sustained:** no miss, 2,999 reads a second and a median of 25 ms, but a gap of 6 s at the start, and so a p99 of 4.1 s | [journal](reading-changes.md) |
| `crowd-20k.toml`, the same | **not sustained:** 6,778 of 12,000 uploads a second, and a gap of 27 s | the same |
| `headline.toml --whole-lists`, the same | p99 39 ms at scale 1, against 40 ms when readers ask for changes, and the same CPU | the same |
| `failover.toml` | no miss; longest gap 1.4 s | |
| `day.toml` | no miss; hospitals' p99 82 ms | |
| `full-size.toml`, 2.5 million live uploads | 1,673 MiB a node and a restart in 4.4 s at `c756985`. Earlier: the same rate as a small state, in runs of 9 to 14 s; a wiped node is whole in 36 s, where a copy takes 33. Random replacement at this size writes 1.7 to 1.9 bytes for each | [journal](full-size.md) |
| payloads inside the Raft log | the other design, built and removed | [journal](payloads-beside-the-log.md) |
| the same job on Flower and NVIDIA FLARE | 12,400 and 27,800 a second at their best batch, with nothing replicated; three logitx nodes 52,400 in the same sitting | [journal](peers.md) |

## Commit 9666c9b1 against 14aac4f5

Three nodes and the load shared a quiet 32-core VM. 9666c9b1 and the previous one (`14aac4f5`) ran in turn, three times for about 20 s, by `logitx bench FILE --duration 20s`.
No run missed an upload or broke a rule of safety. [The journal](upload-path.md#all-the-changes-together-on-a-quiet-machine) has the runs on busier hosts, which were worse for both.

| workload | figure | 14aac4f5 | 9666c9b1 |
| --- | --- | --- | --- |
| `headline.toml`, 25,360 a second | processor time for an upload, µs | 494 · 459 · 456 | 348 · 320 · 332 |
| | median wait, ms | 31 · 29 · 29 | 135 · 127 · 127 |
| | p99, ms | 59 · 50 · 48 | 243 · 229 · 229 |
| the same, with the leader dead for the middle third | p99, ms | 1,326 · 245 · 114 | 286 · 261 · 320 |
| | longest gap, s | 0.52 · 0.27 · 0.16 | 0.43 · 0.34 · 0.46 |
| `headline.toml` at twice that rate, for 15 s | counted a second | 47,700 · 50,600 · 42,600 | 42,800 · 42,600 · 43,200 |
| | p99, s | 3.6 · 0.9 · 6.2 | 6.5 · 6.4 · 5.8 |
| | p99 through the leader's death, s | 11.9 · 6.0 · 6.0 | 4.7 · 2.2 · 5.2 |
| `small.toml` at 13,400 a second, on nodes of two cores | processor time for an upload, µs | 543 · 499 · 510 | 487 · 426 · 454 |
| | p99, s | 10.3 · 2.5 · 7.7 | 13.8 · 1.4 · 8.3 |

A busy node and its sites gather larger batches, which saves processor time and lengthens the wait. Neither release sustains the last two workloads.
9666c9b1 has not been run on separate machines. On three 8-core VMs, the previous one held 20,300 uploads a second, and not 25,360.

## Release 0.2 against 0.1

Three nodes and the load shared a 32-core VM that ran nothing else. Release 0.2 and release 0.1 (`14aac4f5`) ran in turn, three times for about 20 s, or 60 s for `small.toml`.
Only the first workload had its data on a disk; the others had it in memory. No run missed an upload or broke a rule of safety.

| workload | figure | release 0.1 | release 0.2 |
| --- | --- | --- | --- |
| `headline.toml`, 25,360 a second | processor time for an upload, µs | 603 · 435 · 437 | 343 · 335 · 332 |
| | median wait, ms | 40 · 27 · 27 | 33 · 32 · 32 |
| | p99, ms | 421 · 48 · 46 | 51 · 51 · 49 |
| at 50,700 a second | p99, s | 9.5 · 1.4 · 1.4 | 0.13 · 0.10 · 0.10 |
| the same, with the leader dead for the middle third | p99, s | 19 · 11 · 15 | 1.5 · 1.9 · 1.1 |
| | longest gap, s | 1.21 · 0.24 · 0.48 | 0.77 · 0.87 · 0.76 |
| at 65,900 a second | p99, s | 17 · 12 · 11 | 0.59 · 0.56 · 0.30 |
| `small.toml` at 15,400 a second, on nodes of two cores | counted a second | 13,000 · 13,200 · 12,500 | 15,300 each time |
| | p99, s | 17 · 16 · 19 | 0.8 · 2.5 · 2.2 |

So neither release sustains 50,700 a second through a failure, or that load on small nodes. On the one disk that its three nodes share, this machine does not sustain 50,700 either.

On three VMs of eight cores with their own disks, release 0.2 held 35,500 a second for 30 s in two runs of three, and 0.1 25,360 in two of three. Neither held 28,400 through a node's death.
[Another entry](separate-machines.md) has those runs.
