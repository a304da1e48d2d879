# What a read costs

Reads were over half of a node's processor time: each payload was fetched, hashed and added about eight times. All runs here had three nodes and the
load generator on six shared cores of a busy AMD EPYC VM, with the data in memory. Each figure is one run, and runs of one build differ by about a tenth.

## The steps

The workload is `headline.toml --scale 0.3 --duration 20s`, which makes about 50,000 reads. The time is that of the read's handler in the three nodes' profiles.
Other work on uploads landed in between, so only this column compares.

| step | reads' processor time | what it removed |
| --- | --- | --- |
| before | 51 s, with 15% of the reads late | |
| a CRC for the second SHA-256; sums in registers; no checksum of totals | 35 s | 4.6 µs of hashing for each payload, and most of the adding |
| payloads from locked mappings; prefetched table; CRC by carry-less multiplication | 23 s, and 1.4 s of locking | Obtaining payloads fell from 11.7 s to 4.5 s. |
| one write for an answer; four searches at once; first reads hashed together | 23 s | No gain from end to end could be seen. Their own parts of the profile fell by 0.35, 0.2 and 0.2 s. |

| reads' processor time, with the locking | before | after | the nodes' whole time, with the work on uploads |
| --- | --- | --- | --- |
| `headline.toml --scale 0.3 --duration 20s` | 51 s, not sustained | 24 s | 105 s, then 69 s |
| `lanternway.toml --scale 0.2 --duration 12s` | 27 s, not sustained | 14 s | 60 s, then 44 s |
| `small.toml --scale 0.2 --duration 12s` | 16 s | 11 s | 53 s, then 46 s |

**The aim was a fifth, and it was missed.** Lists that are withheld were not timed; their code adds one pass over the lines that are sent.

## Three stages

A read used to take its turn first, so a callback that lent the turn out went through eight functions, and long blends needed a queue of their own.
It now copies the list, obtains a batch of payloads, and adds them up. It holds a permit only while it computes, and takes a new one for each batch of 512 kB.
Reading this node's own disk still counts as computing, since from the page cache it is.

## Can each payload be added only once?

No. A version's sums are 56 kB for each pool of clinics and each twin, which is up to 7 GB for 4,000 shards, and adding to sums that are not in the processor's cache takes 9 µs, against under 1 µs in registers.
On the headline most of a shard's uploads change between two reads at one node, so each kept upload would also have to be subtracted. Sums are kept where few uploads change, as before, and now from a list's first read while there is room.

## Adding up

- A kernel takes all of a voice's uploads for one class, and keeps 64 totals in registers (32 with AVX2). A voice that needs only its values never has totals in memory.
- The sorting network runs in one call, and a division by less than 2³³ needs no correction.
- Ice Lake, Zen 4 and later use IFMA, VBMI and VNNI. Older processors use the AVX2 kernels, whose `compact` and `translate` are still plain Go.

| one blend of 500 × 14, `BenchmarkRead` | AVX-512 | AVX2 |
| --- | --- | --- |
| 50 clinics in 12 pools | 110 µs | 215 µs |
| 14 hospitals and 620 clinics | 640 µs | 1,450 µs |
| the same, with 21 replaced | 150 µs | 210 µs |
| 50 clinics, every class trimmed | 280 µs | 390 µs |
| 634 clinics, every class trimmed, with 21 replaced | 850 µs | 1,040 µs |

An earlier experiment measured 2.5 ms for the trimmed list of 50, and 12 ms for a step of a trimmed list of 340.

## Where the payloads come from

| design | reads' time | other cost |
| --- | --- | --- |
| `pread`, checked and unpacked | 35 s | none |
| a ring of unpacked contents, filled as they are written | 26 s | **11 s** for filling it, and 1.2 GB more on each node |
| locked mappings of the latest segments | 23 s | 1.4 s |

The ring is the commit "payload: keep the latest contents unpacked in memory for blends", and the next commit removes it. Its run hashed and copied each payload singly. *Wrong guess:* that a copy costs 0.4 µs.
It does once the memory has been touched, but this VM takes 17 µs a payload for memory that it has not had lately, and a ring must be gigabytes large to be hit. It would also save the unpacking, which mappings do not.

A mapping must not hide a disk that hangs or fails:

- Only synced pages that are in memory already are mapped, and they are locked. So no page fault waits for the disk, where it would stop the collector, and nothing would time it.
- A record is compared with its checksum before each use. Any doubt sends the read to the file, which finds the damage and has it repaired. A file that has failed a read is no longer read from its mapping.
- Blends do not notice a file that fails under its mapping, so the mapping may hold the last good copy. At first only blends could use it, and the scrub unmapped it:
  a node gave labels from payloads that it then refused to its peers, and lost. Now any read that the file fails falls back on the mapping, and the copy is written again within a second.
- The scrub reads past a mapping. Only without direct reads does it unmap the segment for a second pass, and only if the first found no faulty copy.
- A file that is cut short fails one blend, and not the process. A segment that a blend uses is not written over.
- The budget is a quarter of the memory, and 4 GiB at most. A segment that nobody has read for a minute is unmapped. Mapped pages count as the process's resident memory, although they are the page cache's.

A process may usually lock only 8 MB. The unit file raises that limit; without it, or `CAP_IPC_LOCK`, reads use `pread` as before.

## What the protections now miss

- After a blend each payload is compared with a CRC-32C, and no longer with its SHA-256. That finds any one flipped bit, and misses wider damage once in 2³² times. Each copy is still hashed once in each process.
- An unpacked payload gets its CRC right after it is unpacked, and its stored form is tested after that. A bit that flips in that microsecond, in the core's own cache, is missed.
- Kept totals have no checksum. Each twin has its own, so a flip is found when it changes a label, and no longer before.

## After a reboot

This is the first design. [The present one](store-larger-than-memory.md#after-a-reboot) has replaced its waiting and its memory.

Payloads lie in the order of their arrival, so a cold shard costs an operation for each site. After 8,192 such reads a node begins a blend for each shard, and feeds them all from one pass over the disk.
It keeps the sums, and not the labels: on an ordinary day every shard changes before the pass has ended. They take two fifths of the memory at most, and wait ten minutes for their readers.

| `cold.toml`: 1,000 shards of 634 sites, 3 GB, on an imitated standard disk | all labels after |
| --- | --- |
| an operation for each payload, by arithmetic | 211 s |
| a sweep beside 256 waiting reads | **216 s** |
| a sweep, with only four blends reading beside it | 38 s |
| the disk's bytes alone | 23 s |

Of the 38 s, 5 passed before the sweep began, and we estimate 6 for the reads that were already under way. The full size is therefore estimated at two minutes where all the sums fit in memory, and has not been run. A node of 8 GiB needs two passes.
The sweep takes 34 µs of one core for each payload, which is nearly the disk's pace. Where most classes are split, the sums of a shard are four times as large, and several passes are needed.

## A panic that looked like a hang

Torture's seed 463346511 never finished, with reads open that no node held. Neither the single write of an answer nor the clients' hedging was the cause.
It was the panic that 29db563c mends: with that line taken out the seed hangs again, and with it the seed takes 30 s. A panic only closed the connection and went to a log that is off, so the clients tried for ever.
A node now logs it as an error, and that fails any run of the lab.

## What was left

A read now takes about 470 µs here. We estimate the floor for a usual one, of 25 payloads, at 100 µs: 25 for fetching them from memory, 45 for two blends, and 30 for TLS and TCP. The rest seems to be mostly misses of the processor's caches and of its TLB,
which cost about 2 µs for each payload here. A packed payload also takes about 3 µs to unpack, each time that it is used.

## A second pass

These runs had five shared cores. The workload is the headline with three tenths of its shards, uploads and readers, so each shard fares as at scale 1. The checker's own reads do not shrink,
and are a quarter of the 12,000. Times are those of reads in the three nodes' profiles, and the other workloads ran for 8 or 10 s against its 15 s and 114,000 uploads. Other work on uploads landed in between. Runs of one build differ by over a tenth.

**Reads became about a fifth cheaper. The aim was far more, and was missed.**

| workload | 9666c9b1, s | now, s |
| --- | --- | --- |
| the headline as above | 14.5 · 16.5 | 12.2 · 12.4 |
| `small.toml` at a quarter, with lists of 150 to 200 | 10.8 | 7.9 |
| 5 items a shard | 4.9 | 3.6 |
| 5,000 items a shard | 13.1 | 9.7 |
| 64 classes of 110 items | 11.1 | 8.7 |

| change | its gain by itself |
| --- | --- |
| Both twins run in one goroutine, and subtract and add in one pass over the totals. | Reads fell from 14.5 to 12.1 s. |
| A voice's compact values come from three tables, and not from a search of eight steps. | That kernel fell from 0.45 to 0.18 s. |
| All the pages of a batch are asked for before the first is used. | `BenchmarkReadBatch` fell from 1.8 to 1.3 µs a payload. Nothing showed from end to end. |
| Answers reuse their memory, and the blend's copy of the list is compared and not summed twice. | Neither showed from end to end. |
| A batch of large payloads may take 2 MB. | With 5,000 items, reads fell from 11.3 to 9.7 s. |
| New sums are kept only if they would have lasted since the shard's last read. | In a test, a student of more shards than fit found no sums before, and now finds those that fit. It was not timed. |
| *Taken back:* prefetching the pointers to the table's pages of rows. | The search took 0.87 s for 0.91. The prefetches themselves stall, by our reading on misses of the TLB. |

### How often a payload is used

We counted 875,000 uses in that run, or 6.9 for each upload without the checker's last pass. Each use is one fetch, two CRCs, two additions and, if it is packed, one unpacking. Each copy is hashed once.
A use costs 14 µs with its share of all else, against a floor of about 4: 1.3 to fetch and test, 1.2 to add twice, and 1.5 for the read's votes and its answer.

| part | share of the reads' time |
| --- | --- |
| finding, fetching and testing payloads | 27% |
| adding, twice | 21% |
| the list, its checksums, and earlier versions | 13% |
| sending | 10% |
| preparing the blends | 8% |
| voting, twice | 5% |
| the barrier and the permits | 5% |

No one function has over a tenth. Shards of 5 items still cost half as much for each read, so the rest is mostly waiting for memory, for each receipt and not for each byte.

Adding each payload once, at one node, is now built [for cold stores](store-larger-than-memory.md). It is off for others. By arithmetic, on the headline a quarter of a shard comes and a quarter goes between
two reads anywhere, so it would halve the uses, but the sums of 4,000 shards of eight pools are 4 GB, and two reads in three would send their list to a peer.
In `small.toml` it would cut the uses to a fifth, but double the work on each list, and add a round trip. Forced on in one run of 10 s at a quarter, it took the nodes 29.3 s against 29.7, and the reads' p99 was 353 ms against 209.

### Are the mappings worth it?

They stay, on thin evidence. A payload takes 1.3 µs from a mapping and 4.7 from `pread`. In one pair of runs, reads and locking took 13.5 s with mappings and 16.3 without, which is 26% and 31% of the profiles.
The nodes' whole time was 47.4 and 47.8 s, which is within the noise. The largest node had 1.5 GB resident against 0.4, and the difference is the page cache's own pages.
We have not measured whether the address space's lock limits a node of many cores.
