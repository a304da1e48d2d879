# The province and the failovers, measured beside release 0.3

These runs follow the work on [passed reads](passing-reads.md), [the cost of more nodes](cost-of-more-nodes.md), [spare time](spare-time.md) and [sums that rest](resting-sums.md).
**Nine nodes now sustain the province's 30,000 uploads a second, in three runs of three,** also with a zone lost or a node slowed. Three small nodes count all of 15,000 a second through the leader's death, but the slowest 1% wait 1.5 to 3.7 s, so that goal is missed.

## The method

It is that of [the last measurement](lanternway-storm.md#the-method). A 32-core VM (AMD EPYC) ran the nodes and the load and nothing else, with the data in memory and the lab's limits on cores, disks and links. Each section had a fresh VM. Those that were asked had no AVX-512.
Release 0.3 (80eb5a67) and the newest commit ran in turn, three times each, and every run is below. Each pair had a new seed. The checker was on, and found no violation. One run of release 0.3 was cut short, and its record was not checked.

```sh
make bin/logitx
TMPDIR=/dev/shm bin/logitx bench workloads/FILE --seed SEED --json
```

Each build was driven by its own generator, so the waits are not strictly comparable. "Never" means that over 1% had no answer when the run ended.
The microseconds are those of all nodes until the end of the drain, reads included, over the uploads that had a receipt by then. They compare two builds only where both kept up.

## `province.toml`

It offers 29,800 uploads a second from 3,540 sites for 30 s, to nine nodes in three zones. The seeds were 1001 to 1003. Release 0.3's drain was cut from 60 s to 20, which is why it missed some.

| | release 0.3 | 68f28f58 |
| --- | --- | --- |
| sustained | no · no · no | yes · yes · yes |
| counted a second | 19,924 · 19,773 · 20,094 | 29,730 · 29,727 · 29,735 |
| missed, of 894,000 | 0 · 4,579 · 0 | 0 · 0 · 0 |
| median wait, s | 35.8 · 25.0 · 21.1 | 0.07 · 0.07 · 0.07 |
| p99, s | 48.6 · 38.3 · 33.8 | 0.29 · 0.26 · 0.27 |
| p99 of the worst group, s | 50.1 · never · 39.0 | 0.33 · 0.33 · 0.33 |
| p99 of the busiest shard, s | 50.2 · 38.6 · 33.4 | 0.31 · 0.33 · 0.33 |
| p99 of reads, s | never · never · 29.4 | 0.35 · 0.31 · 0.28 |
| longest gap, s | 38.5 · 10.6 · 11.1 | 0.56 · 0.61 · 0.61 |
| microseconds an upload | 1,028 · 987 · 987 | 592 · 588 · 585 |
| the generator's CPU-seconds | 618 · 693 · 646 | 177 · 175 · 174 |
| the generator's own lag at p99, s | 2.51 · 1.98 · 1.81 | 0.16 · 0.04 · 0.07 |

**Not all of this gain is the nodes'.**

- The new generator [opens the sites' connections for scores before the clock starts](resting-sums.md#the-load-generator). An earlier commit without that change had [a p99 of 1.0 to 1.8 s](cost-of-more-nodes.md) in runs of 15 s, with its longest gap at the start. So these runs do not show that thousands of sites can all connect at once within the limit.
- Release 0.3's generator took over three times the processor time, on the same cores as the nodes, and reported itself as a limit in every run. The new one did so in its first run.
- The limit on open files was too low for every site to keep a standby connection, in both builds.

The new build's third run took 27 s longer than the others after its load had ended. The cause was not looked for.

## The province through faults

The load and the three cautions above are the same, but the new generator never reported itself as a limit. The seeds were 1031 to 1033. Release 0.3 was given the new workload files, with the drain cut from 60 s to 5, so its misses mostly show its backlog.

In `province-zone-lost.toml` a whole zone is dead from second 10 to 20.

| | release 0.3 | 8f580e81 |
| --- | --- | --- |
| sustained | no · no · no | yes · yes · yes |
| counted a second | 18,990 · 25,960 · 27,977 | 29,710 · 29,713 · 29,723 |
| missed | 186,899 · 11,621 · 0 | 0 · 0 · 0 |
| median wait, s | never · 2.17 · 0.36 | 0.10 · 0.09 · 0.09 |
| p99, s | never · never · 7.3 | 0.55 · 0.38 · 0.33 |
| p99 of the worst group, s | never · never · 7.5 | 0.60 · 0.42 · 0.34 |
| p99 of the busiest shard, s | never · 15.6 · 7.5 | 0.84 · 0.44 · 0.41 |
| p99 of reads, s | never · never · 5.0 | 0.49 · 0.34 · 0.32 |
| longest gap, s | 20.7 · 11.6 · 6.5 | 0.83 · 0.69 · 0.59 |
| microseconds an upload | 706 · 887 · 803 | 592 · 573 · 561 |

Release 0.3's first run ended early with an error, after 572,081 of 894,000 uploads had been offered. The error's text was not kept. The VM waited 166 CPU-seconds for its host during that run and the one after it, and at most 13 during any other two.
The new build's longest gap came in the first tenth of a second each time, and not at the fault. The workload does not pick the leader's zone, and which zone died was not recorded, so these runs may include no election.

In `province-slow-node.toml` one node has a single core from second 10 on.

| | release 0.3 | 8f580e81 |
| --- | --- | --- |
| sustained | no · no · no | yes · yes · yes |
| counted a second | 15,890 · 19,133 · 20,935 | 29,728 · 29,726 · 29,736 |
| missed | 325,255 · 225,492 · 152,852 | 0 · 0 · 0 |
| median wait, s | never · 15.1 · 14.3 | 0.08 · 0.08 · 0.08 |
| p99, s | never · never · never | 0.34 · 0.40 · 0.41 |
| p99 of the worst group, s | never · never · never | 0.45 · 0.51 · 0.47 |
| p99 of the busiest shard, s | never · never · never | 0.47 · 0.57 · 0.58 |
| p99 of reads, s | never · never · never | 0.39 · 0.31 · 0.37 |
| longest gap, s | 29.8 · 24.9 · 25.4 | 0.83 · 1.03 · 0.90 |
| microseconds an upload | 1,123 · 984 · 932 | 578 · 583 · 590 |

Here the longest gap came as the node slowed. Both faults are too short for [a move of partitions](balancing-zones.md), so they show what the other zones hide.

## `small-failover.toml`

It offers 15,000 a second (`--scale 0.682`) for 60 s, to nodes of two cores and a standard disk each. The leader is dead from second 20 to 40. The seeds were 1011 to 1013, and both builds had the whole drain.

| | release 0.3 | 912ce01a |
| --- | --- | --- |
| sustained | no · no · no | no · no · no |
| counted a second | 10,035 · 12,567 · 12,871 | 14,945 · 14,651 · 14,943 |
| missed, of 900,000 | 59,858 · 657 · 0 | 0 · 0 · 0 |
| median wait, s | 19.1 · 17.1 · 16.9 | 0.37 · 0.42 · 0.38 |
| p99, s | never · 29.1 · 27.1 | 1.57 · 3.71 · 1.45 |
| p99 of the worst group, s | never · 29.1 · 27.1 | 1.57 · 3.71 · 1.45 |
| p99 of the busiest shard, s | never · 25.7 · 25.4 | 1.41 · 2.31 · 1.10 |
| p99 of receipts alone, s | 33.1 · 21.1 · 17.9 | 1.15 · 3.42 · 1.07 |
| p99 of reads, s | 10.6 · 9.3 · 10.5 | 1.21 · 2.52 · 1.20 |
| longest gap, s | 2.77 · 2.13 · 1.91 | 1.64 · 1.24 · 1.56 |
| the second in which it began | 19.8 · 51.8 · 45.2 | 43.4 · 45.5 · 43.9 |
| microseconds an upload | 430 · 379 · 377 | 237 · 257 · 242 |

The last measurement had a p99 of 6.2 to 6.4 s. **But the longest gap has grown,** from a median of 1.39 s to 1.56. It came at the kill then, and now comes 3 to 6 s after the node's return. That was not traced.
In the new build's second run the VM waited 18 CPU-seconds for its host, against 1 to 5 in the others. That may explain its tail.

## `headline.toml`

It ran for 18 s at its full 25,360 a second. The seeds were 1021 to 1023. Every run was sustained, and none missed an upload.

| | release 0.3 | 6b9d1544 |
| --- | --- | --- |
| counted a second | 25,310 · 25,320 · 25,327 | 25,204 · 25,254 · 25,255 |
| median wait, ms | 43 · 39 · 33 | 92 · 88 · 88 |
| p99, ms | 94 · 107 · 56 | 157 · 149 · 146 |
| p99 of the worst group, ms | 100 · 110 · 56 | 158 · 150 · 148 |
| p99 of the busiest shard, ms | 107 · 119 · 57 | 164 · 157 · 152 |
| p99 of reads, ms | 37 · 51 · 23 | 30 · 19 · 19 |
| longest gap, s | 0.12 · 0.18 · 0.09 | 0.19 · 0.15 · 0.14 |
| microseconds an upload | 468 · 393 · 363 | 316 · 295 · 283 |
| CPU-seconds that the VM waited for its host | 26 · 86 · 4 | 57 · 3 · 1 |

The host disturbed the first two pairs. In the third, an upload takes 78% of release 0.3's time, as it took 79% at the last measurement. So the headline has gained nothing since, and its median wait is still over twice that of release 0.3.

## Stores that are larger than memory

20cfedb8 ran in turn with release 0.3, missed no upload, and had no violation. The host took over 700 CPU-seconds from the second pair of `small-full.toml`.

| workload | counted a second | p99, s | release 0.3 counted |
| --- | --- | --- | --- |
| `storm-on-disk-failover.toml`, with `cache_mb = 500` | 4,328 · 4,350 · 4,353 | 0.97 · 0.66 · 0.56 | about 1,350 |
| `small-full.toml` | 21,592 · 10,303 · 21,628 | 1.23 · 28.3 · 1.22 | 6,914 · 837 · 6,830 |

## The goals

| goal | result |
| --- | --- |
| `province.toml` is sustained | **Met** in three runs of three, with the connections opened beforehand. |
| It is sustained with a zone killed and back, and with a slow node | **Met** in three runs of three each, on the same condition. |
| `small-failover.toml` sustains 15,000 a second | **Missed.** All are counted, but the p99 is 1.5 to 3.7 times its limit. |
| Its gap is at most 1.2 s | **Missed,** by 0.04 to 0.44 s. |
| `small.toml` sustains 22,000 a second | **Missed:** it did in [two runs of three](resting-sums.md#beside-release-03) at 82b3f92d, and was not run again. |
| `storm-on-disk-failover.toml` is sustained with the memory of 16 GiB | **Met** in three runs of three. |
| `small-full.toml` is sustained | **Missed.** The p99 is 1.2 s, and 28 s beside busy neighbours. |
| An upload of the headline takes half of release 0.3's time | **Missed.** It takes 68 to 78%. |
| No workload is worse than in release 0.3 by more than a tenth | No rate is. The headline's waits are, by about 50 ms at the median. |

These were not run here: `peak-failover.toml`, `crowd.toml`, `small-real.toml`, `storm-on-disk.toml`, `lanternway.toml`, `storm.toml`, the wipe and the restart on disks, failover on four cores, overload, 32,000 sites, fifteen machines, and the comparison with FLARE.
