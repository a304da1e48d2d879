# The final figures

This entry has every run behind [the table of goals](../docs/performance.md#goals-and-results) that no other entry has.

## The method

A 32-core VM (AMD EPYC) ran the nodes and the load and nothing else. Each sitting had a fresh VM, and those that we asked had no AVX-512. Two builds ran in turn, each with its own generator, and each round had a new seed.
The checker was on. It found no violation, except in [two runs of `peak-failover.toml`](#peak-failovertoml). To save time, release 0.3 (80eb5a67) ran only in the first round of some sittings.

```sh
make bin/logitx
export TMPDIR=/dev/shm
bin/logitx bench workloads/FILE --seed SEED --json
```

"Never" means that over 1% had no answer when the run ended. The microseconds are those of all nodes, reads included, over the uploads that had a receipt.
The "host's share" is the CPU-seconds for which the VM waited for its host during a whole round.

## `crowd.toml`

It offers 5,400 uploads and 3,000 reads a second, on 24 shards with 9,000 sites each. The seeds were 1101 to 1103. Every run was sustained, and none missed an upload.

| figure | release 0.3 | e1fc4b99 |
| --- | --- | --- |
| median wait, ms | 27 | 21 · 21 · 22 |
| p99, ms | 164 | 41 · 41 · 41 |
| p99 of reads, ms | 185 | 18 · 18 · 20 |
| longest gap, s | 0.46 | 0.12 · 0.13 · 0.14 |
| microseconds an upload | 1,212 | 1,006 · 1,046 · 1,031 |
| the largest node, GB | 5.0 | 5.0 · 5.0 · 5.0 |

## `country-day.toml`

It offers 1,800 uploads and 1,000 reads a second from 32,000 sites to nine nodes. The leader was dead from second 15 to 30. The seeds were 1101 to 1103.

```sh
LOGITX=$PWD/bin/logitx DIR=/dev/shm/day ZONES=3 CORES="$(yes 0-21 | head -9 | xargs)" LOAD_CORES=22-31 PARTS=8 FAULT="kill 15 15" \
  test/lab/scale/parts.sh workloads/country-day.toml --duration 45s --seed SEED
```

Every run was sustained in all eight parts, and each joined record had about 161,000 receipts and no miss. The waits are those of the worst part.

| figure | release 0.3 | e1fc4b99 |
| --- | --- | --- |
| median wait, ms | 36 | 64 · 62 · 62 |
| p99, ms | 783 | 152 · 151 · 152 |
| p99 of the worst group, ms | 974 | 220 · 231 · 235 |
| p99 of reads, ms | 350 | 66 · 59 · 61 |
| longest gap, s | 1.25 | 0.30 · 0.29 · 0.28 |
| the largest of nodes 6 to 9, MiB | 2,379 | 2,025 · 2,030 · 2,018 |

An earlier sitting ran this day for only 15 s, with a kill, at about e1fc4b99. It was sustained in three runs of three, with a p99 of 0.27, 0.42 and 0.24 s. 1a5faed8 held too, with a median wait of 41 ms against 82.

## The highest rate of `headline.toml`

We ran it with `--scale` and `--duration`, and with its drain cut from 20 s to 5. Short probes chose the first long run, and a long run that failed lowered the next. The seeds were 1111 to 1113, one for each round.

| build | round | offered a second | seconds | counted a second | p99, s | sustained | µs an upload | host's share |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| release 0.3 | 1 | 71,000 | 15 | 39,331 | never | no | 421 | 341 |
| release 0.3 | 1 | 55,800 | 60 | 40,599 | never | no | 399 | the same |
| release 0.3 | 2 | 45,600 | 60 | 45,619 | 0.65; 1.06 on the busiest shard | no | 336 | 79 |
| release 0.3 | 3 | 35,500 | 60 | 35,490 | 0.11 | yes | 356 | 7 |
| e1fc4b99 | 1 | 71,000 | 15 | 70,634 | 0.18 | yes | 207 | 115 |
| e1fc4b99 | 1 | 86,200 | 15 | 75,685 | 3.17 | no | 202 | the same |
| e1fc4b99 | 1 | 65,900 | 60 | 59,067 | never | no | 260 | the same |
| e1fc4b99 | 2 | 55,800 | 60 | 55,650 | 0.17 | yes | 228 | 5 |
| e1fc4b99 | 3 | 55,800 | 60 | 55,713 | 0.16 | yes | 222 | 6 |

The host disturbed the first round of both builds and the second of release 0.3. So release 0.3's limit on a quiet host is probably near 45,000, and this build's may be above 55,800. The largest node took 12.8 GB at 55,800, and 5.8 to 6.1 GB in release 0.3.

## `peak-failover.toml`

It ran with `--scale 1.4`, which offers 35,500 a second. We moved its fault to the middle third, so the leader was dead from second 20 to 40.
In the first sitting (seeds 1121 to 1123) the drain was cut to 5 s. The second (1131 to 1133) had the whole drain.

| figure | release 0.3 | e1fc4b99 | 17a053f3 |
| --- | --- | --- | --- |
| sustained | no | yes · no · no | yes · yes · yes |
| counted a second | 35,479 | 35,461 · 26,255 · 33,703 | 35,446 · 35,459 · 35,464 |
| missed | 0 | 0 · 381,492 · 11 | 0 · 0 · 0 |
| p99, s | 2.91 | 0.34 · never · infinite | 0.49 · 0.30 · 0.37 |
| longest gap, s | 1.12 | 0.78 · 17.9 · 2.91 | 0.95 · 0.79 · 1.05 |
| microseconds an upload | 368 | 235 · 329 · 309 | 243 · 231 · 242 |
| violations | 0 | 0 · **1** · **1** | 0 · 0 · 0 |
| host's share | 3 | 2 · 1,368 · 1,429 | 3 · 2 · 3 |

**Two runs on a starved VM each ended with a violation, and we did not keep its text.** All that we have is the end of the last message, a node's address and "no reply".
That is how the administrator's client reports silence, so the rule was probably that the cluster must answer again after the run. Both runs took about 40 s longer than the others. We did not trace the cause, and the quiet sitting did not repeat it.
Nor did one run of 33b8226c on three shared cores, with `--scale 0.6`, a drain of 5 s and seed 1122. It missed 405,575 uploads and had a gap of 11 s, but no violation.

## Slow clinics, a wipe and a restart

These ran at e1fc4b99, with seeds 1121 to 1123. `storm.toml` had half of the cores, while the other two ran on the rest. No run missed an upload. Release 0.3 was not run, and it has no `--settle`.

```sh
taskset -c 0-15 bin/logitx bench workloads/storm.toml &
taskset -c 16-31 bin/logitx bench workloads/wipe-on-disk.toml --settle 18s --duration 30s --trace trace.json
taskset -c 16-31 bin/logitx bench workloads/restart-on-disk.toml --settle 18s
```

| workload | figure | runs |
| --- | --- | --- |
| `storm.toml` | the slowest satellite clinic drains, where its link needs 76.6 s | 86.9 · 87.1 · 87.0 s |
| `storm.toml` | payload's share of those clinics' bytes | 95% each time |
| `storm.toml` | the slowest broadband clinic drains, where its link needs 22.4 s | 25.1 · 25.3 · 25.5 s |
| `storm.toml` | the hospitals' p99 | 0.13 · 0.13 · 0.17 s |
| `wipe-on-disk.toml` | from the wipe until the node is healthy and misses nothing, where copying takes 9.5 s | at most 11.2 · 11.2 · 12.3 s |
| `wipe-on-disk.toml` | p99 of uploads meanwhile | 61 · 69 · 79 ms |
| `restart-on-disk.toml` | p99 of reading all 400 shards, with the reboot | 7.2 · 7.1 · 7.4 s |

The wipe's time is that of the last line of the trace that showed the node behind, and one second more.

## `beside-a-flood.toml`

Three nodes had two cores each. One generator offered `overload.toml` at 101,000 a second, over three times what they counted, and a second played this workload in another exchange. The seeds were 1121 to 1123.

```sh
LOGITX=$PWD/bin/logitx DIR=/dev/shm/flood CORES="0-1 2-3 4-5"
source test/lab/scale/cluster.sh && create_cluster
taskset -c 8-27 bin/logitx bench workloads/overload.toml --scale 4 --cluster $DIR/admin.json &
taskset -c 28-31 bin/logitx bench workloads/beside-a-flood.toml --cluster $DIR/admin.json   # 3 s after the flood begins
```

| figure | release 0.3 | e1fc4b99 |
| --- | --- | --- |
| the other exchange is sustained | yes | no · yes · yes |
| its p99, s | 0.82 | 1.05 · 0.82 · 0.74 |
| that of its worst group, s | 0.94 | 1.05 · 0.99 · 0.81 |
| the flooded exchange counted, a second | 23,960 | 31,340 · 20,735 · 21,005 |
| p99 of its light sites, s | 11.8 | 5.4 · 1.4 · 1.1 |
| p99 of its 400 reads a second, s | 3.3 | 1.4 · 0.48 · 0.57 |
| its longest gap, s | 5.3 | 5.4 · 5.5 · 5.7 |
| host's share | 3 | 2 · 1,368 · 1,429 |

We did not record whose gap that was. It may be that of the sites whose uploads are on their way for 7 s.

## Beside FLARE

These had their data on the VM's one real disk, in the same rounds as the flood. Each ran for 12 s.

```sh
export TMPDIR=/var/tmp
comparisons/peers.sh flare collab --batch 4000 --sync --run-s 12
bin/logitx bench comparisons/peers/logitx.toml --nodes 3     # and --nodes 1
```

| system | uploads a second | times FLARE's |
| --- | --- | --- |
| FLARE 2.9 | 29,664 · 24,665 · 27,998 | |
| e1fc4b99, three nodes | 48,987 · 28,038 · 33,966 | 1.7 · 1.1 · 1.2 |
| e1fc4b99, one node | 58,908 · 40,054 · 43,512 | 2.0 · 1.6 · 1.6 |
| release 0.3, three nodes | 39,266 | 1.3 |
| release 0.3, one node | 67,616 | 2.3 |

Only the first round had a quiet host. There **one node counted 13% less than release 0.3,** though it took less processor time for an upload (61 µs against 70). That is one run of each.

## `small-failover.toml`

It ran with `--scale 0.682`, which offers 15,000 a second. The seeds were 1131 to 1133, the host was quiet, and no run missed an upload.
Between the two commits, a node that returns began to say so until it has its payloads, and a backlog began to be written in short commits.

| figure | e1fc4b99 | 17a053f3 |
| --- | --- | --- |
| sustained | no · no · no | yes · no · no |
| counted a second | 14,344 · 14,943 · 14,945 | 14,937 · 14,937 · 14,939 |
| p99, s | 4.64 · 1.94 · 1.41 | 0.92 · 0.999 · 1.56 |
| p99 of the worst group, s | 4.64 · 1.95 · 1.41 | 0.96 · 1.0004 · 1.56 |
| p99 of receipts alone, s | 4.51 · 1.65 · 0.72 | 0.69 · 0.81 · 1.41 |
| p99 of reads, s | 2.24 · 1.22 · 1.16 | 0.31 · 0.35 · 0.48 |
| longest gap, s | 1.19 · 2.32 · 1.84 | 1.20 · 1.15 · 1.24 |
| the second in which it began | 20 · 44 · 43 | 20 · 20 · 20 |
| microseconds an upload | 281 · 239 · 235 | 234 · 239 · 232 |

## The headline on limited disks, and the first version

d6be27f8 ran with `--scale 1.58 --disk-mb-s 333`, which offers 40,000 a second for 60 s. The first version (0fb81e22) ran in turn with no limit on its disks, at a rate that rose after a run that held and fell after one that failed.
The seeds were 1141 to 1143, and no run missed an upload. Here the host's share is that of each run.

| figure | the first version | d6be27f8 |
| --- | --- | --- |
| counted a second | 40,062 · 32,709 · 40,567 | 39,993 · 39,992 · 40,001 |
| sustained | no · yes · yes | yes · yes · yes |
| median wait, ms | 29 · 16 · 20 | 121 · 127 · 124 |
| p99, s | 2.37 · 0.08 · 0.15 | 0.20 · 0.21 · 0.21 |
| microseconds an upload | 386 · 326 · 320 | 232 · 243 · 248 |
| the largest node, GB | 2.6 · 2.1 · 2.3 | 9.8 · 9.8 · 9.8 |
| host's share | 223 · 10 · 294 | 32 · 69 · 119 |

We did not find the first version's highest rate. It held 40,600 once, and was not tried higher. It does less for an upload, since it has no calibration and no vote.
The later build's memory includes the payloads that it maps, up to a quarter of the machine's.

## `small-real.toml`

It ran once at d6be27f8 on a quiet host, with `--settle 3m` and seed 1143, and took seven minutes. It counted 12,044 of 22,000 uploads a second, with a median wait of 25 s and a p99 of 35 s.
It missed none, its longest gap was 1.4 s, and its reads had a p99 of 0.81 s. An upload took 346 µs, where the six cores have 273 at the whole rate. The largest node took 6.9 GB.

## The final code on small nodes

The seeds were 1151 to 1153, and the host's share was at most 10 in any run. Release 0.3 ran each workload once, with its drain cut to 5 s, so its misses show its backlog.

| figure | `small.toml`: release 0.3 | `small.toml`: 98378675 | `small-failover.toml`: release 0.3 | `small-failover.toml`: 98378675 |
| --- | --- | --- | --- | --- |
| offered a second | 22,000 | 22,000 | 15,000 | 15,000 |
| sustained | no | no · no · yes | no | no · no · no |
| counted a second | 13,753 | 21,565 · 21,390 · 21,801 | 11,784 | 14,936 · 14,935 · 14,932 |
| missed | 422,268 | 0 · 0 · 0 | 139,314 | 0 · 0 · 0 |
| median wait, s | 24.3 | 0.42 · 1.16 · 0.42 | 16.8 | 0.39 · 0.37 · 0.37 |
| p99, s | never | 1.50 · 3.29 · 0.88 | never | 1.86 · 1.33 · 1.41 |
| p99 of reads, s | 2.78 | 0.33 · 0.41 · 0.27 | 6.03 | 0.42 · 0.38 · 0.39 |
| longest gap, s | 1.42 | 1.14 · 1.31 · 1.01 | 4.54 | 1.13 · 1.15 · 1.21 |
| microseconds an upload | 390 | 198 · 219 · 198 | 403 | 247 · 236 · 236 |

Both workloads did better in earlier sittings: `small.toml` held [twice in three runs](resting-sums.md#beside-release-03), and `small-failover.toml` once. Those were other VMs.

A further sitting ran `small-failover.toml` at 17a053f3 and at the final code in turn, four times, with seeds 1171 to 1174. The host starved the first three of the eight runs.

| figure | 17a053f3 | 98378675 |
| --- | --- | --- |
| host's share | 444 · 243 · 1 · 1 | 190 · 3 · 8 · 0 |
| sustained | no · no · yes · yes | no · yes · no · no |
| counted a second | 7,381 · 13,195 · 14,945 · 14,940 | 12,996 · 14,927 · 14,936 · 14,939 |
| missed | 106,064 · 0 · 0 · 0 | 0 · 0 · 0 · 0 |
| p99, s | never · 10.3 · 0.82 · 0.79 | 11.4 · 0.95 · 1.06 · 1.10 |
| longest gap, s | 2.93 · 1.38 · 1.15 · 1.01 | 1.37 · 1.08 · 1.08 · 1.21 |
| microseconds an upload | 358 · 256 · 223 · 219 | 254 · 222 · 231 · 231 |

Much of the difference was the VM's, since the final code did better here than in its own sitting. But **the final code may be a little slower than 17a053f3.**
In both quiet pairs its p99 was 0.2 to 0.3 s longer, and it took 4 to 5% more processor time. Two pairs do not prove that, and we did not look for the commit.

## The final code on the headline and the province

The seeds were 1161 to 1163, and the host's share was at most 9 in any run. Every run was sustained, and none missed an upload. Release 0.3 ran only the headline.

```sh
bin/logitx bench workloads/headline.toml --duration 25s
bin/logitx bench workloads/province.toml
bin/logitx bench workloads/peak-failover.toml --scale 1.4 --disk-mb-s 333   # with its fault moved to seconds 20 to 40
```

| figure | `headline.toml`: release 0.3 | `headline.toml`: 98378675 | `province.toml`: 98378675 | `peak-failover.toml`: 98378675 |
| --- | --- | --- | --- | --- |
| counted a second | 25,328 · 25,335 · 25,330 | 25,278 · 25,293 · 25,276 | 29,724 · 29,750 · 29,755 | 35,445 · 35,437 · 35,453 |
| median wait, ms | 39 · 31 · 32 | 86 · 86 · 86 | 76 · 70 · 70 | 116 · 115 · 113 |
| p99, ms | 71 · 53 · 55 | 145 · 145 · 147 | 264 · 264 · 342 | 441 · 461 · 485 |
| p99 of the busiest shard, ms | 76 · 57 · 57 | 149 · 150 · 151 | 296 · 300 · 478 | 441 · 455 · 501 |
| p99 of reads, ms | 29 · 20 · 22 | 16 · 17 · 19 | 290 · 291 · 277 | 46 · 85 · 55 |
| longest gap, s | 0.11 · 0.08 · 0.12 | 0.16 · 0.14 · 0.14 | 0.55 · 0.56 · 0.66 | 0.88 · 0.99 · 0.98 |
| microseconds an upload | 436 · 344 · 362 | 263 · 271 · 285 | 622 · 582 · 585 | 223 · 236 · 213 |
| the largest node, GB | 5.2 · 5.2 · 5.2 | 6.1 · 6.0 · 6.0 | 3.0 · 3.0 · 3.0 | 8.8 · 8.9 · 8.9 |

In the province's first run the generator's own lag was 0.10 s, at which it reports itself as a limit. The limit on open files was too low for every site there to keep a standby connection.
