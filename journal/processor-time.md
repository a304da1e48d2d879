# Less processor time, and why hospitals wait longest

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
