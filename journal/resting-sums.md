# Why the storm fell behind, and sums that rest

**`small.toml` is now sustained in two runs of three, with 13 ms to spare, where it had a p99 of 14 s.** An upload takes 190 microseconds for 252. The goals were three runs of three, and 170.

## Beside release 0.3

A quiet 32-core machine (AMD EPYC) ran 80eb5a67 and 82b3f92d in turn, each with its own generator, for the full 60 s. The seeds were 7101 to 7103, and the checker found no violation.
The second build has all the work of that day on the store, the reads and the windows too. The drain was cut from 20 s to 5, which is why release 0.3 missed some.

| | release 0.3 | 82b3f92d |
| --- | --- | --- |
| counted a second | 13,487 · 18,627 · 19,046 | 21,366 · 21,710 · 21,731 |
| missed, of 1,320,000 | 439,217 · 116,788 · 87,682 | 0 · 0 · 0 |
| median wait, s | 27.0 · 14.3 · 14.0 | 0.48 · 0.40 · 0.41 |
| p99, s | never · never · never | **2.30** · 0.98 · 0.99 |
| p99 of the busiest shard, s | never · never · never | 1.11 · 0.82 · 0.85 |
| longest gap, s | 1.53 · 1.25 · 1.19 | 1.02 · 0.89 · 0.92 |
| microseconds a counted upload | 397 · 302 · 294 | 211 · 191 · 190 |

The first run of each build took more processor time than the others. The machine was new then, and its memory had not been used, but that was not shown to be the cause.

## The problem

`small.toml` counted 19,900 of 22,000 uploads a second, at a p99 of 14 s, although runs of 20 s kept up. Profiles of the late part of a run showed three causes.

1. **The mappings of payloads ended at 4 GiB,** which a node reaches after about 30 s. Reads then took a slower path through files. They may now take a quarter of the memory.
2. **Most reads blended from nothing.** The sums of a shard with 14 hospitals and 340 sites took 455 kB, so the cache of 448 MB held a quarter of the shards. The cost of the other reads grew with the lists.
3. **The disks have a seventh to spare,** so any pause takes seven times as long to make up. Each generation makes one, and Pebble's flushes made others. Those now wait for a storm's spare time.
   A compaction of the slots still took all of that time from second 55 on, and the last generation's backlog then did not drain. So a compaction that falls due in a storm now begins up to two minutes later.
   Its own gain was not measured. A higher threshold would only have moved it past the end of this workload.

This entry is about the second. A payload costs about 7 microseconds each time that it is blended, and a thousand reads a second, the auditor's included, blended each upload over six times.

*Wrong guess:* that the collector of garbage was the cause, since every node's heap ends at its limit of 1.6 GB. It takes under 4 microseconds an upload, though a cycle lasts 0.2 s.
*Wrong method:* the first profiles were of 1,500 shards for 22 s, which has lists as long in a third of the memory. That hid the first cause, and so did a run of full length with smaller payloads.

## The design

Labels are blended twice, because no checksum covers sums while they change. But between two versions nothing changes, and a checksum does as well as a second copy.

- **At rest there is one copy.** Both twins' totals must have one checksum, and their members must be equal. The next read copies the one that rests, and tests the checksum after the copy, so a bit that flips at any moment is either found or in one twin alone.
  This is stronger than before, when a flip in the low bits of a total stayed until it changed a label.
- **A shard that is read twice a second keeps both,** since the copy takes time in proportion to the list.
- **The members have no pointers.** They were a map and an object each, which the collector had to visit and a copy would have had to make.
- **Where the cache is short of room, the hospitals' values go too.** Fetching 14 payloads again costs a read about 50 microseconds, and halves the memory once more, to 120 kB.
- **Sums are kept if they save a quarter of a blend, and at least 32 payloads.** They had to save half. In a storm a list grows by half between two reads at one node, so the sums were dropped just when they held most of the work.
- **Once the sums have outgrown the cache, the nodes [divide the shards](passing-reads.md), and stay so for ten minutes.** Dividing makes room. At first each node filled that room with the others' shards again.

## Each change

The count is of payloads that one node blends in a second, late in a run. With each upload blended once in the cluster it would be 7,300. These are single runs on eleven shared cores.

| change | run | payloads a second | microseconds an upload, whole run |
| --- | --- | --- | --- |
| none | 1,500 shards, 22 s, with the cache scaled to match | 46,700 | 204 |
| sums rest (6e37fcba) | the same | 38,300 | 206 |
| and are kept if they save a quarter (fbf2cf5e) | the same | 25,400 | 197 |
| those, and the larger mappings | full size | 31,800 | 194 |
| and divided (293e852c) | full size | 19,000 | 188 |
| and staying divided (78d82cdc) | full size | 8,700 | 176, and 195 in a second run |

The shared cores move a whole run's time by a tenth, so the count of payloads is the better guide. The run of 176 fell behind from its 17th second to its 35th, with processors and disks to spare, and had a p99 of 4 s. The cause was not found, and no other run did that.
On the quiet machine the first two changes alone took 221 to 232 microseconds for 229 to 324, in runs of 42 s, and neither build kept up, since the mappings still ended at 4 GiB.

| smaller change | before | after |
| --- | --- | --- |
| A row of Rice codes is decoded in one kernel, with AVX-512. Each upload is decoded four or five times. | 1.6 µs a payload | 1.3 µs |
| The same, where a stranger's rows are vetted | 2.2 µs | 1.55 µs |
| The lines of a list are hashed side by side: a first list of 340 | 176 µs | 122 µs |
| From level 3 a score's command is binary. Every node decodes each in turn. | 23 µs | 4 µs |
| A lone hospital's values are made canonical with AVX2: a blend of 14 hospitals and 20 clinics, without AVX-512 | 315 to 392 µs | 193 to 264 µs |
| The inspector reuses the memory of its gaps. | a fifth of the leader's garbage | none |

*Wrong guess:* that the Rice kernel would be three times as quick with half the compressions. It is bound by its stores and by the mispredicted end of each row.
Counting in place of sorting for a vote's medians (ab9e30c0) showed no gain, and 12a9f9ce took it out.

## What decides the p99 now

An upload takes about 0.35 s to be readable at this rate. At a generation every site stops for its score, for 0.15 to 0.35 s. Then the uploads of that pause reach the disks together, and the last of them waits about as long again.
So the slowest uploads of each generation take 0.9 to 1.3 s, and the p99 of a run with three such bursts is near its limit of 1 s. The 12 MB of predictions also meet a TCP window that has only ever carried small records.

These were not built:

| design | gain, by estimate | why not |
| --- | --- | --- |
| A site sends its uploads beside its score, and the node holds only their record. | 0.3 s of each burst | It changes the stream in both clients and the order of a node's batches. It is still the one to try next. |
| The predictions follow their score in a later command. | 0.15 s | A node that dies in between loses them. |
| Fewer threads on a node that is mostly idle | 10 µs of the headline | A burst would find too few. |
| A layer of records of our own between nodes, with wider AES | 5 µs, and 5 of copies | It would replace TLS with new cryptographic code. |

## The roofline of what is left

This is a profile of seconds 44 to 50 of a full run of `small.toml`, on shared cores. The floors come from the kernels' times on that processor.

| part | microseconds | floor | what it would take |
| --- | --- | --- | --- |
| Reads: blending each upload once, votes, lists, relays and answers | 40 | 12 | Most is now a fixed cost of about 0.6 ms for each read. |
| Unpacking and hashing on three nodes | 19 | 12 | |
| Copies to two peers, with TLS | 19 | 9 | Four copies fewer of each byte |
| Writing payloads and mapping them | 19 | 9 | The kernel takes longer to find a page than to fill it. |
| Sites' sockets, TLS and answers | 20 | 3 | Larger writes, which means longer waits |
| Applying and saving the state | 20 | | Fewer misses of the cache |
| Batches and Raft | 15 | | |
| The scheduler and garbage | 13 | 0 | |
| The lab's simulated link, which runs in the nodes | 8 | | |
| The inspector, the census and the rest | 13 | | |

The headline was not timed on the quiet machine. One pair of 12 s on shared cores took 249 microseconds for 246, so it gains nothing from this entry. Its values are not packed, and its lists have about 50 receipts in eight pools, which are quicker to blend from nothing.

## The load generator

With `province.toml` the generator takes about 170 microseconds an upload, the reads included. A third is system calls and waking threads for 3,540 streams that carry one upload a write, and a third is the reads, through the real client. No part has over 15.
But it was late mostly in a run's first half second, when every site made a handshake for its first score, at a millisecond each.
With 1,000 sites or more those connections are now opened before the clock starts, as the streams were already. That also takes about a core-second for each thousand sites out of the nodes' time. Smaller workloads run as they did. What this gains at full size has not been measured.
