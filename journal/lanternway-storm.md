# Lanternway's storm, measured beside release 0.3

These runs measure the work on the store, the bytes, the queues and the clients together. **Three small nodes do not yet sustain 22,000 uploads a second.** They count about 19,900, and the slowest 1% wait 13 to 15 s.
A scaled store that is larger than memory now sustains its storm, where release 0.3 counted a third of it.

## The method

A quiet 32-core machine ran three nodes and the load, with the data in memory and the lab's limits on cores, disks and links. Release 0.3 (80eb5a67) and ffed993a ran in turn, three times each, and every run is below.
Each pair had a new seed, but for the headline's. The checker was on, and found no violation in any run. "Never" means that over 1% of the uploads were not readable when the run ended.

Each build was driven by its own generator. The new one's sites behave as the new client does. Its auditor has up to six times as many connections, and the auditor's own queue counts in the p99. So above about 4,600 uploads a second the two builds' p99 are not strictly comparable, and the long runs give the waits for receipts alone too.

## `small.toml`

It offers 22,000 uploads a second for 60 s, to nodes of two cores and a standard disk each, 40 ms apart. The seeds were 901 to 903.

| | release 0.3 | ffed993a |
| --- | --- | --- |
| counted a second | 13,593 · 17,868 · 18,243 | 19,703 · 20,134 · 19,864 |
| missed, of 1,320,000 | 223,490 · 0 · 0 | 0 · 0 · 0 |
| median wait, s | 24.8 · 22.3 · 19.3 | 1.29 · 1.23 · 1.52 |
| p99, s | never · never · 45.0 | 15.5 · 13.1 · 14.5 |
| p99 of receipts alone, s | 36.4 · 24.9 · 24.6 | 11.7 · 7.9 · 10.1 |
| p99 of reads, s | 3.0 · 9.3 · 9.0 | 3.6 · 3.2 · 3.3 |
| longest gap, s | 1.31 · 1.19 · 1.38 | 1.11 · 1.15 · 1.13 |
| microseconds a counted upload | 373 · 339 · 328 | 258 · 246 · 252 |

Six cores have 273 microseconds for each upload at this rate, so the nodes have almost nothing to spare. The median is far below the p99, which suggests that they fall behind as the lists grow. These runs were not traced, so that is a guess.
The highest rate that is sustained for 60 s was not searched for. Runs of 15 to 20 s [have held 17,600 and 19,800](hot-bytes.md#all-together), and flatter the nodes.

## `storm-on-disk.toml`

It offers 4,400 uploads a second for 15 s, which stands for 22,000 on a full store. The drain was cut from 150 s to 30, which is why release 0.3 missed some. The seeds were 911 to 913.
Only the new build has `--settle`, and it was given 18 s, in which it sorts its store. Models are not scored, so processors are not the limit here.

| | release 0.3 | ffed993a |
| --- | --- | --- |
| counted a second | 1,525 · 1,527 · 1,522 | 4,345 · 4,348 · 4,351 |
| missed, of 66,000 | 1,553 · 1,779 · 487 | 0 · 0 · 0 |
| p99, s | never · never · 30.7 | 0.92 · 0.94 · 0.94 |
| p99 of the busiest shard, s | never · never · 30.0 | 0.93 · 0.99 · 0.98 |
| p99 of receipts alone, s | 30.5 · 30.8 · 29.9 | 0.69 · 0.68 · 0.70 |
| longest gap, s | 1.14 · 1.53 · 1.04 | 0.83 · 0.76 · 0.82 |

## `headline.toml`

It ran for 18 s at its full 25,360 a second, with its own seed. The new build was 6ae5d2e1, from ten minutes before ffed993a. No upload was missed.

| | release 0.3 | 6ae5d2e1 |
| --- | --- | --- |
| counted a second | 25,309 · 25,325 · 25,324 | 25,248 · 25,247 · 25,254 |
| median wait, ms | 39 · 32 · 31 | 87 · 87 · 89 |
| p99, ms | 75 · 53 · 51 | 147 · 146 · 147 |
| microseconds an upload | 443 · 351 · 344 | 283 · 276 · 272 |

The wait is nearly three times as long as it was, and far within its limit.

## `small-failover.toml`

It offers 15,000 a second (`--scale 0.682`) for 60 s, with the leader dead for the middle third. The seeds were 921 to 923. The host took processor time away during the first run of release 0.3.

| | release 0.3 | ffed993a |
| --- | --- | --- |
| counted a second | 10,622 · 12,849 · 12,836 | 13,770 · 13,900 · 13,845 |
| missed, of 900,000 | 9,753 · 0 · 0 | 0 · 0 · 0 |
| median wait, s | 11.7 · 16.4 · 15.1 | 0.47 · 0.41 · 0.42 |
| p99, s | never · 24.0 · 22.8 | 6.4 · 6.2 · 6.4 |
| p99 of receipts alone, s | 31.0 · 14.3 · 16.1 | 6.2 · 6.0 · 6.2 |
| longest gap, s | 2.33 · 2.02 · 1.91 | 1.39 · 1.47 · 1.36 |

The new build's longest gap came at the kill each time. Its rate shows that it ended about 5 s behind, which suggests that the node's return makes the tail. That was not traced.

## `lanternway.toml`

It ran for only 12 s, with the same three seeds, at 25,350 a second. No upload was missed.

| | release 0.3 | ffed993a |
| --- | --- | --- |
| counted a second | 24,905 · 25,285 · 25,288 | 25,202 · 25,195 · 25,195 |
| median wait, ms | 70 · 47 · 47 | 90 · 90 · 88 |
| p99, ms | 874 · 487 · 523 | 223 · 237 · 240 |
| longest gap, s | 0.83 · 0.62 · 0.63 | 0.34 · 0.35 · 0.33 |
| microseconds an upload | 526 · 500 · 496 | 378 · 388 · 352 |

## The goals

| goal | result |
| --- | --- |
| `storm-on-disk.toml` is sustained | **Met** in three runs of three, with as little as 11 ms to spare on the busiest shard. |
| `small.toml` sustains 22,000 a second | **Missed.** The rate is 10% short, and the p99 is 14 times its limit. |
| An upload of `small.toml` takes under 200 microseconds | **Missed.** It takes 252. |
| An upload of the headline takes half of release 0.3's time | **Missed.** It takes 79%. |
| `small-failover.toml` sustains 15,000 a second | **Missed.** The rate is 8% short, and the p99 is six times its limit. |
| Its gap is at most 1.2 s | **Missed,** by 0.16 to 0.27 s. |
| No other workload is worse by more than a tenth | No rate is. The headline's waits are, and so is the median of `lanternway.toml`, by 40 to 95 ms. |

These were not run here: `small-full.toml`, `small-real.toml`, the wipe and the restart on disks, `storm.toml`, `peak-failover.toml`, failover on four cores, overload, and the comparison with FLARE.
The entries on the store, the queues and the clients have runs of some of them.
