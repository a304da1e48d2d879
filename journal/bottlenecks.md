# Bottlenecks, in the order they were met

All figures are our own, on `workloads/headline.toml`. Profiles came from `logitx bench --profile` on one machine, and from
`/debug/pprof/profile` on the monitoring port (which now takes `serve --pprof`) of three 8-core VMs. [docs/performance.md](../docs/performance.md) has the end results.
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

On one 32-core machine the cause took longer to find: see section 7.

## 5. One slow machine
On nine VMs at 101,000 a second the median wait was 70 ms and the p99 was 10 s. One VM was losing time to its neighbours, and took 400 ms over
each upload against the others' 50. It never fell silent, so its sites never left, and their backlogs grew. A site whose backlog waits on a slow node
now takes another as its home, after its uploads in flight are answered, and ever more rarely if that does not help. The same load and a tenth more then had a
p99 of 600 ms. (The chain of section 1 came in between, so again two changes share the gain.)

## 6. A student in Python: 15 s for 4,000 shards
It was one request for each shard. `GET X/labels` gives up to 128, and the client asks for more at a time while answers come quickly: 1.3 s.

## 7. The disk is fast only while little of it is in use
On one machine both versions ran well at 50,000 a second for some 20 s, and then fell to 500 MB/s written, while `fio` synced 2 GB/s for a whole minute.

*Wrong guesses:* something at the first expiry, which comes at about that time; a limit on bytes written; too many syncs. What settled it was `iostat` beside the size of the
data directories. The fall came when they reached 19 GB, whatever the rate, and writes were fast again once they went over dead segments. Then `fio`, with only the files' size changed:

| `FILE_SIZE`, 24 jobs | MB/s in each 5 s |
| --- | --- |
| 12 GiB in all | 1,695 · 1,802 · 2,134 · 2,294 · 2,202 · 2,070 · 2,128 · 2,083 · 2,018 |
| 23 GiB | 1,777 · 1,583 · **739** · 1,187 · 2,490 · 1,397 · **704 · 769** · 960 |
| 35 GiB | 1,797 · 1,509 · 860 · **479 · 460** · 1,000 · 1,726 · 1,975 · **507** |

Our explanation is a write cache in the VM's host, which we cannot see. Its size seems to vary: an hour's runs met it between 13 and 20 GB. So here the rate is that size over
how long a byte stays on disk, and the cure was to [free space sooner](reclaiming-space.md#lanes). On a disk without such a cache, that saves space and no time.

It also fed itself. The ledger's clock loses the time that each step takes to commit, so a slow disk slowed the clock, which kept payloads for longer. Steps are now longer when commits are slow.

## 8. A few sites waited 4 s under saturation
We suspected TCP's zero windows, the store's backlog, and lookups in the archive. A trace on both sides showed that almost no stream was ever quiet for long. The sites were
being *refused*: one that moved its backlog to a node where its stream of retries already waited for room "had its share already", and obeyed the wait. A site's requests share one turn anyway,
so three are now let in. At scale 1.9, far over the limit, the longest gap fell from 4.3 s to 1.0 (one run each). With the leader killed at scale 1 it had been 3.7, 3.5 and 0.7 s, and is now
under 0.3; the disk is no longer saturated there, so that gain is shared with section 7.

## 9. The ledger's state, and waking up
[state-layout.md](state-layout.md) and [waking-up.md](waking-up.md).

## 10. Fewer bytes for each upload
Section 4 was wrong twice. Real predictions can be [kept packed](packed-payloads.md), and the copies that no receipt needs [can wait](deferred-copies.md). The remedies of sections 3 and 7 have
[since been removed](reclaiming-space.md#lanes).

## What is left
The nodes use 21 CPU-seconds for 100,000 uploads at 35,500 a second on an Intel VM, 20 to 23 at 38,000 on three VMs, and 27 to 30 at 25,000 on an AMD one, against an aim of 16.
The cost falls as the load rises, since reads are fixed and threads sleep less. No part is large (`perf record -a -g`, at 35,500):

| | of the nodes' CPU |
| --- | --- |
| reading, checking and adding payloads for labels | 17% |
| copies to and from peers | 12% |
| reading and hashing uploads | 12% |
| waking and parking threads | 11% |
| writing and syncing payloads | 10% |
| writing answers and versions | 8% |
| cache misses in the table of payloads | 5% |
| the rules, and Pebble | 7% |

- *Kept:* an upload's arrival no longer wakes the goroutine that writes answers, which had nothing to write yet.
- *No gain:* 32-bit multiplies in the blend, in place of 64-bit ones: 2,120 ns an upload against 2,151. The sums, at 56 kB, do not fit the first-level cache, so the next thing to try is several uploads in one pass.
- *Not built:* polling the clients' sockets ourselves every few milliseconds. It could save most of the waking, but that cost already fades as a node nears its peak, and the peak is the disk's.
