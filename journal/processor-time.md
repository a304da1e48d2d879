# Less processor time, and why hospitals wait longest

This file has three rounds of work, the oldest first. [The last](#batches-threads-and-pages) has the present figures.

Nodes unpack uploads with a decoder made for what clients send, and add and divide with AVX2 where there is no AVX-512. That saves an eighth to a quarter of
their processor time under `lanternway.toml` and almost none under `headline.toml`, and it does not shorten the hospitals' wait, which begins with a slow disk.

The aim of 21 CPU-seconds for 100,000 uploads is **not met**: `headline.toml` takes 31, with its data in memory.
[docs/performance.md](../docs/performance.md#less-processor-time) has the runs on a quiet machine. There was time for only one of each.

## Why hospitals wait longest

Under `lanternway.toml` the hospitals' p99 was 3.8 to 6.1 s, when that of all uploads was 1.1 to 2.4 s. Our first guess was scoring, since a model's uploads wait
for its score and all 634 sites ask for one as a generation begins. **That was wrong.**

We kept the clients' record (`logitx bench --history`), and split each upload's wait for its receipt into three parts. The record does not say when an upload was due,
so we estimated that from its place in the site's order and the site's rate. These are the means over each group's slowest 1%, in milliseconds, on a quiet 32-core machine.

| run | group | waiting for the score | in the site's own queue | from sending to the receipt |
| --- | --- | --- | --- | --- |
| before the changes below, on disk | hospitals | 0 | **4,490** | 241 |
| | clinics that pick evenly | 80 | 550 | 571 |
| after them, on disk | hospitals | 29 | **4,594** | 193 |
| | clinics that pick evenly | 30 | 623 | 592 |
| after them, with `TMPDIR=/dev/shm` | hospitals | 28 | 6 | 194 |
| | clinics that pick evenly | 60 | 10 | 182 |

The chain of causes is this:

1. Late in the run, 35 s into one and 45 s into the other, the nodes' answers slowed to a p99 of 650 to 820 ms. With the data in memory they never did, and the workload kept
   its limit with a p99 of 226 ms. So the disk is the cause. We did not watch it, but this machine's disk [slows once much of it is in use](bottlenecks.md#7-the-disk-is-fast-only-while-little-of-it-is-in-use),
   and this workload keeps a payload for about twice as long as `headline.toml` does.
2. When answers take over 500 ms, a client narrows its window. In these runs it could narrow to 20 uploads, whatever the site's rate.
3. Twenty uploads in 650 ms are 31 a second. A clinic makes 37.5, and falls behind slowly. A hospital makes 150, and falls behind by most of a second in each second.

So a saturated cluster gives every site an equal share, as it is meant to, and the sites that send most wait longest. We did not change that. A wider window for hospitals would only
move the wait to the clinics, whose p99 was over 1 s already. The cure is to write fewer bytes, for example by keeping payloads packed.
Since these runs the client's window can narrow further on a fast link, and we have not measured the hospitals' wait with that.

## What we changed

The shares are from `logitx bench --scale 0.4 --duration 15s --profile DIR`, with `GODEBUG=cpu.avx512f=off`, one run of each on a busy, shared 32-core machine.
All five changes were in the second run. The totals on that machine are too noisy to show a small gain: they went from 67 s to 58 s under `lanternway.toml`, and from 49 s **up** to 54 s under `headline.toml`.

| change | what was measured | before | after |
| --- | --- | --- | --- |
| a decoder for blocks that hold only values | unpacking, under `lanternway.toml` | 13.4% | 7.2% |
| | an upload of 7,000 values (`go test -bench Unpack ./internal/wire`) | 41 to 45 µs | 18 to 19 µs |
| | validation predictions of 28,000 values | 136 to 154 µs | 59 to 60 µs |
| reusing the buffers of packed frames | reading a frame, apart from unpacking it | 1.3% | 1.2%: **no gain shown**, though they had been 11% of all bytes allocated |
| adding to a pool with AVX2 | under `headline.toml` | 9.9% | 5.1% |
| | under `lanternway.toml` | 5.3% | 4.1% |
| dividing with AVX2 | under `headline.toml` | 5.0% | 1.7% |
| finding a calibration by counting back from the newest | under `lanternway.toml`, mostly under the state's lock | 1.6% | under 0.5% |
| one read barrier for a request to score, not two | all barriers, under `lanternway.toml` | 0.5% | 0.7%: **no gain** in processor time |

The two AVX2 kernels saved 8 points of the profile there, but all of the blend fell only from 32% to 30%, and on the quiet machine `headline.toml` took only 2% less.
We do not know where the rest went. It may be that the loops that follow now wait for the memory that these used to wait for.

The single barrier stays because it takes a round trip to a majority out of every model's wait. On the busy machine, where barriers are slow, the wait for scores was
most of the wait of the clinics that pick by Zipf's law, since they begin a new model whenever they repeat a shard.

### Why the new decoder is safe

Both clients write DEFLATE with no references to earlier values. `internal/wire/huffman.go` reads just that, two values with most look-ups. **It never refuses anything.**
At whatever it does not expect it gives up, and the general decoder starts again from the first byte. So refusals cannot differ, and only one thing has to hold:
the general decoder takes every stream that the quick one takes, and gives the same values.

- The tests compare the two on every flipped bit and every cut of twelve short streams, and on streams built by hand to break one rule each.
- `go test -fuzz DecodersAgree ./internal/wire` found no difference in 4.2 million tries.
- We took out or loosened eight of the quick decoder's checks, one at a time. At first the tests missed three of them, which is why the streams built by hand exist. Now they catch all eight.

A hostile frame can be read twice, once by each decoder. The quick one fills at most one table for every 2 kB of a frame, and three more.

## What is left

These shares are from the same kind of profile, before the changes.

- **Labels are a third of the time under `headline.toml`,** and that is where the new rule's cost is. Reading payloads back is 8%, and finding the compact form of labels is 3%, still in plain Go without AVX-512.
  We found nothing of note that the recent checks have added to an upload's own path: reading and hashing uploads is 7%, writing their answers 6%, storing them 6% and applying them 2%.
- **Waking and parking threads** was 11% in one such profile and 2 to 7% in two others, as it depends on how busy the machine is. We changed nothing there.
- **A request that only inherits a score** still has its predictions unpacked and hashed, because damaged predictions must be refused and a retry must be told from a conflict.
  Seven in ten requests were of that kind. The fits of the others are 5 to 6% at this scale.
- **Memory** is unchanged. The blend's cache of voices was a third of the heap under `lanternway.toml`.

## Waking once for many callers: built, and removed

We kept the callers' sockets out of Go's poller, and while sixteen or more were active looked at them only every 8 ms. That saved 8 to 14% of the processor time under `headline.toml`,
but a cluster with 20,000 sites collapsed with it and not without, so `e671d58` removed it.

The aim was 75% of the processor time of `4ee6a8a`, in no more memory. **It is missed. Without the poller the nodes take about 128% by the medians below, and a quarter more memory.**

These are CPU-seconds for 100,000 uploads on a 32-core machine, with the data in memory, in runs of 22 s made in turn. Its host was busy during the first two rounds.

| build | CPU-seconds | p50, ms | p99, ms | largest node, MB |
| --- | --- | --- | --- | --- |
| `4ee6a8a` | 38.7, 25.6, 26.9 | 35, 25, 26 | 293, 39, 40 | 631, 564, 589 |
| `64ec5d2`, with the poller | 31.9, 31.4, 29.8 | 40, 42, 38 | 284, 702, 58 | 731, 748, 732 |
| the same without the poller | 36.1, 34.2, 34.5 | 28, 28, 26 | 77, 70, 59 | 716, 726, 735 |

`4ee6a8a` has two speeds there. In earlier sittings it took 36.6, 37.7 and 28.0, beside 29.5, 30.5 and 31.0 for builds with the poller, so its first run alone had made us think that we were at 81%.
On three 8-core VMs, all that the machines did, less what their hosts took, came to 47, 45 and 44 for `4ee6a8a` and to 49, 49 and 49 for `6915255`, which has the poller.

### Why it lost

- **`crowd-20k.toml` collapsed,** with a gap of 17 s and 160,000 new connections at each node. The same build without it, on the same VMs two minutes later, had a gap of 0.8 s ([the runs](reading-changes.md#later-one-cache-for-shards-of-every-size)).
  That is one run of each, and `crowd.toml` on one machine went the other way, so it is not proof. But all four runs of 20,000 sites with the poller collapsed. Our guess is that its one goroutine waits behind thousands of others when the node is short of time, and then no caller is heard.
- **A backup from a busy node** ran at 44 and 45 MB/s with it, and at 73 and 53 without, on a badly overloaded machine.
- It added 12 ms to the median wait, and the two long p99s above may be its own.
- An independent reading found three faults in its 450 lines. In the worst, forty callers who trickled could hold another's stream to 12 MB/s, since the kernel's window never grew.

*Our mistake* was to judge it by the one workload that it was made for.

### What else we tried

Each is one run of 20 s in one sitting, in which `4ee6a8a` took 36.6.

| change | CPU-seconds | p50, ms | kept? |
| --- | --- | --- | --- |
| none | 35.4 | 27 | |
| rests of 4 ms | 29.5 | 32 | for a while, and lengthened to 8 ms |
| and batches every 20 ms, not 8 | 29.0 | 39 | no: 2% for 7 ms |
| those two, and `GOMAXPROCS=4` for 8 | 27.1 | 42 | no: it would halve the peak. Following the load with it is the most promising thing that we did not build |
| those two, and huge pages for the heap | 27.8 | 39 | no: a program can ask for them only by reading its own memory map |
| rests of 8 ms, batches of 24, three threads and huge pages | 24.4 | 54 | no |
| the first two, and `GOGC=100` in place of `server/memory.go` | 28.4 | 39 | `memory.go` stays: for 2% of the time, the largest node takes 701 MB and not 915 |

- **`exchange/warm.go` is gone.** Applying commands was 2.5% of one profile with its prefetching and 3.3% of another without. No whole run can show so small a gain.
- **The census** is now used ten times as long by the status. It fell from 1.8% to 1.1% of a profile.
- **Labels of versions that have been superseded are dropped** every second, and sums are kept only for lists of 128 or more. At half the headline's size, labels fell from 29 MB of the heap to 7.

### The bottleneck now

This is from a profile with the poller, at half the headline's size on a busy machine. It is flat, and much of it waits for memory. Reading payloads back and adding them up is 18%, since a shard changes almost wholly between two reads at one node, and so sums do not help.
Copies to peers are 17%, writing answers 7%, reading uploads 7%, writing payloads 7%, and the scheduler 6%. Since `4ee6a8a` the nodes have begun to hash every copy (4%), to vote (3%) and to inspect uploads (2%), and we would not give those up.

## Batches, threads and pages

The aim was still 75% of the processor time of `4ee6a8a`, in no more memory. We began from `33f31e5`, which took 113% of it on one machine and 131% on three VMs (one run each).

**The aim for processor time is missed again.** The nodes now take 97% of what `4ee6a8a` did on VMs, and 106% on one quiet machine, with the vote and the checks that it lacked.
They take no more memory than it did after a minute, but a tenth more after 22 s. These runs were made in turn.

| where | figure | `4ee6a8a` | now |
| --- | --- | --- | --- |
| three VMs, 60 s, before answers were sent in full packets | CPU-seconds for 100,000 uploads | 21.6, 22.9 | 22.5, 20.5 |
| | the largest node, MB | 888, 897 | 822, 834 |
| | p99, ms | 71, 79 | 109, 103 |
| a quiet 32-core machine, 60 s, data on disk | CPU-seconds for 100,000 uploads | 32.6, 28.9, 29.5 | 30.4, 31.2, 33.1 |
| | the largest node, MB | 924, 894, 1,010 | 900, 935, 890 |
| | p99, ms | 49, 397, 1,351 | 319, 337, 420 |
| the same machine, 22 s, data in memory | CPU-seconds for 100,000 uploads | 37.1, 26.9, 28.9 | 30.5, 29.4, 31.0 |
| | the largest node, MB | 619, 597, 599 | 659, 679, 650 |
| | p99, ms | 76, 38, 39 | 72, 62, 62 |

We did not run `33f31e5` beside these. In another sitting on such a machine it took 33 with the data in memory and 36 on disk, in runs of 45 s.
The gains below were measured elsewhere, and add up to more than that difference. We have not found out why.

Going by their p99, that machine's disk [slowed down](#why-the-p99-on-one-machine-had-risen) in five of the six runs on it. The present nodes then deferred copies, for up to 27 s.

In turn with the first version, `0fb81e2`, on that machine for 60 s with the data on disk:

| figure | `0fb81e2` | now |
| --- | --- | --- |
| CPU-seconds for 100,000 uploads | 43.2, 34.1, 35.5 | 30.8, 31.4, 30.9 |
| the largest node, MB | 2,530, 2,230, 2,560 | 888, 931, 944 |
| p50, ms | 21, 19, 19 | 44, 44, 46 |
| p99, ms | 1,112, 1,827, 1,920 | 381, 364, 502 |
| repair lag, s | 0.4, 1.4, 0.02 | 26.5, 26.6, 11.2 |

Halfway through this work the three VMs held 48,100 a second for 45 s with a p99 of 380 ms, and did not hold 55,800, where their disks wrote 371 MB/s. `4ee6a8a` also held 48,100 there, with a p99 of 274 ms
and 89% of our processor time. With the leader killed, 38,000 held with a longest gap of 0.4 s. `lanternway.toml` held 25,300 with a p99 of 231 ms, and the machines were half idle. Each of those is one run.

All figures are for `headline.toml` at scale 1 unless we say otherwise. "One machine" is twelve cores of a shared 32-core machine, and "VMs" are three with 8 cores each and the load on others.
Runs of one build differ by 5% or so in either place, so a smaller gain shows only in a profile.

### Where the time went

We looked first for work to avoid, and found little. Each version is blended once already. A quiet shard changes almost wholly between two reads at one node, so its payloads
have to be read, and keeping them in the process would take gigabytes. What could go was the cost around the work: waking threads, the fixed cost of a batch, and the kernel's pages.

| change | how it was measured | without | with |
| --- | --- | --- | --- |
| A busy node pauses for up to 32 ms between batches, not 8. | CPU-seconds of a 20 s run on one machine, one run each, with fixed pauses of 24 and 50 ms | 124 | 117 and 114 |
| | CPU-seconds for 100,000 uploads on VMs, one run each, with 50 ms | 31.4 | 27.4 |
| The heap asks for huge pages. | CPU-seconds of a 20 s run on one machine, two pairs | 124, 129 | 115, 121 |
| | CPU-seconds for 100,000 on VMs, at scales 1 and 1.5, one pair each | 31.4, 22.7 | 27.8, 20.7 |
| `GOMAXPROCS` follows the load; [removed again](#following-the-load). | CPU-seconds for 100,000 on VMs, three runs in turn | 24.7, 23.8, 24.1 | 23.3, 20.9, 22.0 |
| Spare segments keep their cached pages. | CPU-seconds for 100,000 on VMs at scale 1.4 over 60 s, one run each | 23.4 | 21.5 |
| Sixteen payloads are hashed at once. | microseconds for one payload (`go test -bench . ./internal/payload/multisha`) | 3.9 | 1.4 |
| | SHA-256's share of a profile on one machine | 5.3% | 3.9%, of a smaller whole |
| Garbage may be 25% of the live heap, not 40%. | the largest node on VMs after 60 s, in MB, two runs; `4ee6a8a` had 888 and 897 | not run; after 30 s it was 10% over `4ee6a8a` | 822, 834 |
| A read's answer is sent in full packets. | p99 in seconds on three overloaded 2-core VMs, in turn, at 10,100 and at 8,900 a second | 6.5, 5.9; 3.0, 3.7, 2.1 | 3.2, 2.5; 2.5, 1.5, 1.3 |

The VMs lost up to a quarter of their processors to their neighbours in the runs that gave 31.4 and 23.4, so those rows overstate the gain.

**The price** is that the median wait on a busy node rises from about 25 ms to 40 on one machine, and from 35 to 55 on VMs. A quiet node answers as soon as before.
Cutting what has gathered into batches of 512 kB, not 2 MB, won back 5 ms of it at no cost.

### Following the load

Sites send one upload at a time, and a scheduler with idle processors wakes a thread for each. [Our own poller](#waking-once-for-many-callers-built-and-removed) had tried to cure that, and collapsed under 20,000 sites.
Giving Go fewer processors has much of the same effect with Go's own poller. A node kept one and a half for each core that it used, and took them all within 100 ms once goroutines waited 2 ms on average.
Use alone would not do as the signal, since a node that its machine starves uses little. This gains nothing at the peak, where no processor is idle.

With the leader killed at scale 1 (`peak-failover.toml`, one machine, two runs each) the longest gap was 0.16 and 0.15 s, against 0.31 and 0.30 s at `33f31e5`.
Under `frozen.toml` it was 2.99 and 2.56 s, against 2.57 s in one run; the first is close to the limit of 3 s, and we do not know why it differed. `slow-node.toml` gave 1.3 s.
`crowd.toml` at scale 0.4 had a p99 of 259 ms against 1,152, though that build also has other work on reads.

**It was built in `9a2c91d` and removed again** ("leave the scheduler all of its processors again"), and the figures of this section that compare whole builds include it. On three VMs with busy hosts, at 27,900 a second through a kill and in turn,
the p99 was 5.6, 8.0 and 0.95 s with it, and 0.42, 1.1 and 12.7 s without. Those runs are too noisy to show harm. But it adds nothing to the rate that holds, and a node has the fewest processors just before a failure asks for the most.

### Writing over cached pages

On VMs a seventh of a node's time went into clearing new pages for the page cache, and at 48,000 uploads a second writing payloads was 30% of it. Our explanation is that these VMs give free memory back to their host, and pay to have it again.

The store wrote over dead segments, but [dropped their pages first](reclaiming-space.md#writing-over-dead-files), because Linux otherwise counted 1.4 bytes written for each.
*That was a wrong guess:* it is only the count for the process that is too high. The disk's own count was 265 MB/s with the pages kept, and 265 with them dropped. We have checked that only on ext4.
`logitx bench` reports the count for the process, which is therefore now too high once segments are reused: by a tenth in a run of 40 s.
Dropping the pages only just before the file is written over took 21.9 CPU-seconds for 100,000, against 21.5 for keeping them, and is one step more.

No segment dies in the first 28 s of a run, so those still pay for every page.

### What lost

| tried | result |
| --- | --- |
| One set of totals that a list's pools use in turn (`bc43fbc`, "blend: let the pools of a list take turns with one set of totals"; removed in `5c41ec0`) | A list of 50 took 163 µs in place of 181. Whole runs on a quiet machine took 105 and 101 CPU-seconds without it, and 117 and 155 with it, while the host was busy. Beside the generator's time there was no gain. |
| Profile-guided optimisation | 23.6, 22.3 and 21.5 CPU-seconds for 100,000 on VMs, against 23.3, 20.9 and 22.0. Most of the time is in the kernel, in assembly or waiting for memory. |
| Sending the ledger's messages every 16 ms, not 6 | Perhaps 4% on a quiet machine, and nothing on VMs. It adds 20 ms to the median wait. |
| Keeping sums only for lists of 256, not 128 | 50 MB less, and about 3% more time. |
| Comparing a node's own copy with its digest as it is written, not at its first read | No difference, and it is wasted on payloads that the node never reads. |
| CRC-32 in place of CRC-32C, since Go has wider instructions for it | 240 ns a payload against 267. |
| Two turns for reads on two cores, not one | Reads waited less, and receipts still took 3.5 s or more. |

We did not map segments into memory. It would save the copy of each read, at most 7% of the time, but a disk that hangs or fails would then stop or kill the process where nothing can watch it.

### Small optimisations that were there already

We switched each off in turn, for three runs of 14 s on one machine. Its disk was busy with other work, and the totals show none of these differences reliably, so the shares are from the profiles.

| optimisation | what was measured | with it | without | |
| --- | --- | --- | --- | --- |
| receipts written by hand, not by `encoding/json` | writing an answer's line | 0.2% | 1.1 to 1.5% | stays: it is ten lines |
| a push's TLS records sent in one write | sending and receiving pushes | 11.9 to 12.6% | 11.6 to 14.1% | stays: packets cost more on VMs, though we did not measure it there |
| 4 ms between two syncs of payloads | writing and syncing | 7.1 to 7.3% | 7.3 to 9.0% | stays: it also spares a cloud disk's operations |
| reusing the buffers of packed frames, under `lanternway.toml` | CPU-seconds of the whole run | 76.8, 79.5, 78.5 | 82.5, 80.9, 85.5 | stays; the profiles explain only about 1% |

### Why the p99 on one machine had risen

It was 57 to 78 ms at `e63aae4` in two runs of three, and later 230 to 340. We suspected the saver of labels and the write brake. **It is neither: it is that machine's disk,** which
[slows once about 14 GB of it is in use](bottlenecks.md#7-the-disk-is-fast-only-while-little-of-it-is-in-use). These runs of 45 s were made in turn on a quiet 32-core machine.

| | `e63aae4` | `33f31e5` |
| --- | --- | --- |
| p99 with the data on disk, ms | 54, 496 | 238, 705 |
| data on disk, at most and later, GB | 13 to 14, then 12 | 15, and it stays there |
| a write's mean wait at the disk, in the worst 3 s of the load, ms | 0.4, 5.0 | 4.1, 8.2 |
| p99 with the data in memory, ms | 41 | **36** |

The receipts' p99 is 30 ms until 21 s into the run, and rises in the same seconds as the disk's wait. The saver does nothing before 30 s, and the brake does nothing on a disk with room.
The nodes keep 3 GB more since [lanes were removed](reclaiming-space.md#lanes). Separate machines do not share one disk, so we left it.

### What is left

**Three 2-core VMs do not hold 10,000 a second.** They held 7,600 in two runs of three, with a p99 of 468 and 689 ms; in the third the reads' p99 was 1.3 s. They did not hold 8,900 in any of three.
At 10,100 `4ee6a8a` did not hold either, with a p99 of 3.1 s in one run, and our runs there ranged from 0.8 to 7.5 s.
A node gets only 0.8 of the two cores. The rest of the VM, which carries its network in software, takes 0.7, and its neighbours 0.2. The workload's 2,000 reads a second do not shrink with its scale, and are nearly a third of the node's share.

On one machine, reading payloads back and adding them up is now 20% of the time, and half of that is the read itself with its checksum. Copies to and from peers are 11%, writing payloads 10%,
reading uploads 8%, writing their answers 6%, the scheduler 6% and allocation 4%. Under `lanternway.toml`, unpacking what clients send is 8%, packing it again 5% and unpacking stored payloads 6%.
