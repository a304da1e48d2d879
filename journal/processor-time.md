# Less processor time, and why hospitals wait longest

Nodes unpack uploads with a decoder made for what clients send, and add and divide with AVX2 where there is no AVX-512. That saves an eighth to a quarter of
their processor time under `lanternway.toml` and almost none under `headline.toml`, and it does not shorten the hospitals' wait, which begins with a slow disk.

The aim of 21 CPU-seconds for 100,000 uploads is **not met**: `headline.toml` takes 31, with its data in memory.
[docs/performance.md](earlier-benchmarks.md#less-processor-time) has the runs on a quiet machine. There was time for only one of each.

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
