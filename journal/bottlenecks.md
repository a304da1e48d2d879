# Bottlenecks, in the order they were met

All figures are our own, on `workloads/headline.toml`. Profiles came from `logitx bench --profile` on one machine, and from
`/debug/pprof/profile` on the monitoring port of three 8-core VMs. [docs/performance.md](../docs/performance.md) has the end results.
The first version (`0fb81e2`) already counted 25,000 a second, so the work was on its cost and its slowest requests.

## 1. Lists of earlier versions: 11% of all CPU
One read in a hundred asked for an earlier list, and each made an iterator for every site, over a block cache that held nothing:
Pebble charges its memtables to the cache, and ours was the size of one. Worse, each such read, and each retry of a replaced upload,
first forced the unsaved rows out, so rows were saved in tiny unsorted batches (another 5%).

Now rows are saved every 2 s, sorted, with each slot once; the unsaved ones are searched in memory, and a list takes one pass
in key order. Lists fell to 0.5% and saving to 1.4%.

*Wrong guess:* that scanning the unsaved rows would be cheap enough. It was at 25,000 a second. At 100,000 on nine machines it held the
state's lock for 17% of the time, so each slot's unsaved rows are now a chain.

## 2. The tick: 100 to 300 ms
A tick expires some 50,000 receipts at once, on every node at the same moment. Telling the payload store took about as long as the rules
did, so that now happens behind the ledger, in order. What remained was the first large tick of a run, at 90 to 120 ms, which was nearly
all the growing of slices into memory never touched before. Later ticks take 25 to 55 ms.

Making room for the tick's rows in one step was a wrong guess: it touched three times the memory. Now rows go into chunks that never move, and a tick only notes
which slots ended; the commands that follow copy them. With everything on one VM at scale 0.6, the longest gap of a run went from 0.17-0.29 s on seven VMs to 0.09-0.16 s
on five others (and was 0.7 and 0.9 s on two that were short of CPU). The tick still shows: **the aim of no spike is not met**. Expiring in slices would remove it, at the price described in
[generations.md](generations.md).

Moving the count behind the ledger was written without asking what "whole" means after a snapshot, and torture then found that a node could be
sound with no payloads ([torture.md](torture.md)). The fault was older than the move, but the move was a chance to see it.

## 3. The page cache: 30% of all CPU, on VMs only
A buffered write of one payload cost 22 µs on the VMs and 4 µs on the machine that the store was written on. Our explanation is that these VMs
return free memory to their host, and pay to have it back. The store dropped a segment's pages when the segment died, in bursts, seconds before new writes wanted them.

| option | |
| --- | --- |
| direct I/O | not built: every payload is read once or twice for blending, and that would go to the disk |
| write over cached pages | built earlier; Linux counted 1.4 bytes written for each ([reclaiming-space.md](reclaiming-space.md)) |
| **give up the pages of segments that nobody will read, at the pace of new writes** | the store's writes fell from 31% of the profile to 9% |

That commit (`1b3e693`) also stopped keeping ended payloads ten seconds beyond their window, and spaced batches 8 ms apart instead of 5, so the gain
is not that of one change. A node's disk went from about 8 GB to 5.

## 4. The disk
On separate VMs it was then the disk: waits grow once a node writes about 85% of the 390 MB/s that `dd` syncs there. Payloads cannot be compressed and all three
copies must be written, so at 1.1 bytes for each byte there is a tenth left to gain. More uploads take more disks: [zones.md](zones.md).

**On one 32-core machine the cause is not proved.** Both versions run well at 50,000 a second for 10 to 15 GB, and then fall to about 500 MB/s written, with a
quarter to a half of the cores waiting for the disk, and occasional bursts of 2 GB/s. We first looked for something at the first expiry, which comes at about that
time, and then took it for the host throttling the disk. But `fio`, rewriting the same 12 GiB, synced over 2 GB/s for a whole minute. On blocks never written before it synced
965 to 1,152 MB/s for 45 s, which is still twice what the nodes reach. So fresh blocks may be half of the answer. Two things are left to try: reusing dead segments
sooner, and fewer, larger syncs.

## 5. One slow machine
On nine VMs at 101,000 a second the median wait was 70 ms and the p99 was 10 s. One VM was losing time to its neighbours, and took 400 ms over
each upload against the others' 50. It never fell silent, so its sites never left, and their backlogs grew. A site whose backlog waits on a slow node
now takes another as its home, after its uploads in flight are answered, and ever more rarely if that does not help. The same load and a tenth more then had a
p99 of 600 ms. (The chain of section 1 came in between, so again two changes share the gain.)

## 6. A student in Python: 15 s for 4,000 shards
It was one request for each shard. `GET X/labels` gives up to 128, and the client asks for more at a time while answers come quickly: 1.3 s.

## What is left
At 25,000 a second on three VMs the nodes use 20 to 28 CPU-seconds for 100,000 uploads, against an aim of 16. No part is large:

| | of all CPU |
| --- | --- |
| waking and parking threads: every upload arrives, and is answered, alone | 15% |
| reading, checking and adding payloads for labels | 14% |
| reading and hashing uploads | 12% |
| writing and syncing payloads | 9% |
| copies to and from peers | 8% |
| writing answers | 6% |
| Pebble's compactions | 5% |
| applying the ledger | 4% |

The cost of an upload falls as the load rises, since reads are fixed and threads sleep less: at 43,000 a second it is about 20.

**Saturation is unfair.** When the disk or the CPU is the limit, a few sites go 2 to 4 s without an answer while the rest wait under one. It happens with and
without the moves of section 5, and in the first version. The cause is not known. It is why a leader killed on a saturated disk can show a gap over 3 s.
