# A cheaper path for uploads

Batches now follow the load by one rule, and hashing, unpacking and packing use the processor's width. The upload path of `headline.toml`
takes about 110 µs at 17,750 uploads a second, against a floor of 37. **The aim for the whole upload, a third of 475 µs, is not shown:** with reads it took 236 to 248 at that rate.

## How it was measured

Three nodes and the generator shared six cores of a busy AMD EPYC VM with AVX-512, with the data in memory. Microseconds are for one upload, summed over the nodes.
Each figure is one run of 6 to 15 s, and runs of one build differ by 10%. So a small gain shows only in its own part of a profile.
Comparisons with 14aac4f5 include the changes that were made to reads and to the state at the same time.

## One rule for batches

`pace.Load` measures the bytes of uploads that reach a node's store, and counts 4 kB more for each, so that small and large shards both register.
Up to 32 MB/s nothing changes. Above that the pauses of the queue (8 ms) and of the ledger (6 ms) grow in proportion, to five times at most.

A client cannot see that load, but it sees how much longer its answers take than the quickest did. Once that passes 25 ms it spaces its writes by twice as much, up to 150 ms.
An earlier experiment held every write for 200 ms, which an ordinary day would have paid too. Waiting for the previous answer, as Nagle's rule does, would punish distance.

These are `headline.toml` at 15,200 a second with a twentieth of its readers. Each row adds to the one before.

| what follows the load | reading frames and answering | ledger | scheduler | whole run | median wait, ms |
| --- | --- | --- | --- | --- | --- |
| nothing | 42 | 17 | 20 | 250 | 28 |
| the queue | 39 | 16 | 18 | 240 | 43 |
| the ledger | 32 | 10 | 17 | 216 | 75 |
| the syncs of payloads | 40 | 11 | 15 | 240 | 82 |
| the clients | 31 | 11 | 15 | 213 | 106 |

The pause between syncs of payloads showed no gain, and stays fixed: a full chunk ends it anyway.

*A mistake:* at first both rules grew from the first upload on, and the median of `day.toml` went from 78 to 83 ms. With the two thresholds it is 81.5 and 80.9 ms, beside 81.3 and 81.6 for 14aac4f5.
The table above is from before the thresholds.

## The other changes, each by itself

| change | measured in | before, µs | after, µs |
| --- | --- | --- | --- |
| hashing sixteen pushed payloads at once | receiving pushes, in a profile | 18.7 | 14.2 |
| reading a packed frame in four lanes, in Go | `BenchmarkUnpack` | 17.5 | 10.4 to 13.8 |
| the same in assembly | | 10.4 | 7.8 |
| packing with AVX2, to the same bytes | `BenchmarkPacking` | 15.3 | 6.5 |

- Sixteen hashes at once need AVX-512. Other processors hash one by one, as before.
- An upload is now hashed when its batch begins, up to 40 ms after its frame's checksum was tested. A CRC covers that time.
- The lanes rely on a Huffman code falling in step by itself, but only for speed. A lane counts only if the one before it ends at its first bit. The table of pairs that they replace is gone.
- **More garbage was taken back.** Letting it reach 100% of a small heap, not 40%, cut the collector from 9.5 to 4.9 µs. But a flood then took a node to 441 MB, where its test allows 400.
- **Huge pages were left out.** Five pairs of runs gave 222 for 240, 280 for 263, 285 for 335, 240 for 236 and 228 for 248. That may be 4%, but it is within the noise, and the trick depends on how Go lays out its heap.

| workload | uploads a second | 14aac4f5, µs | now, µs |
| --- | --- | --- | --- |
| `headline.toml` | 7,600 | 606 | 452 |
| 5 items a shard, few readers | 20,200 | 170 | 125 |
| 5,000 items a shard, few readers | 1,500 | 3,461 | 2,090 |

## The distance to the floor

This is `headline.toml` at 17,750 a second, from `perf` over three seconds. The floors are from an earlier experiment that timed each step alone.

| part | µs | floor, µs | what most of the rest is |
| --- | --- | --- | --- |
| reading frames and answering | 25 | 9 | system calls and wake-ups for 634 streams |
| hashing, judging and laying out a batch | 14 | 2 | copies, and the checks of the state's memory |
| copies to two peers, both ends | 28 | 16 | TLS copies each byte three times |
| writing and syncing | 21 | 10 | new pages, since a young store has no segment to reuse |
| the ledger | 7 | | |
| applying and saving | 16 | | |

## Small machines far apart

**`small.toml` has not been shown to hold.** At full rate it needs about seven cores with its generator. We ran two fifths of its sites at their full rates, on two fifths of the disk, and traced the clients.

- The disk is the limit. It took about 5,650 bytes an upload, so a standard disk has 5% to spare at 22,000 a second, and a backlog of a second takes twenty to drain.
- All sites begin together with a score, and then began with two uploads in flight. That made a backlog of over a second. A score that is answered within a second now lets sixteen uploads follow.
- We also dropped the barrier after a score's command, which saves a round trip, and put it back. Without it the test of a node that stalls during a score no longer reached its case,
  and a planted bug survived. The runs below were made without that barrier.
- Answers come in bursts, and the last ones of a burst found the flight empty and shrank the window as unused, while 25 uploads waited. Waiting uploads now count as use.

These runs of 20 s offered 8,800 uploads a second, with no limit on cores.

| room for uploads | fault | counted a second | p99, s |
| --- | --- | --- | --- |
| 250 ms | the leader killed | 7,160 | 7.8 |
| 400 ms | the leader killed | 8,700 | 1.8 |
| 400 ms | none | 8,710 | 1.4 |

In the last run the sites' backlog was gone after 5 s, and receipts then took 180 ms. So the rate holds, and the p99 is missed because of the backlog that the first scores leave.

## All the changes together, on a quiet machine

[The table](earlier-benchmarks.md#release-02-against-01) has the runs of 78ea5f9f (headline) and 8d6432ed (`small.toml`) against 14aac4f5. An upload takes 72% of the processor time, where the aim was a third.

- An earlier sitting, on a host that kept the processors waiting, ran 769f4358 for 30 s. It took 351, 333 and 316 µs, with a p99 of 3.5, 1.8 and 0.26 s. 14aac4f5 took 630, 495 and 488 µs, with 18.6, 4.5 and 1.3 s.
- On the quiet host the median wait is four times as long. The pauses follow the bytes, and not whether cores are short, so a machine with cores to spare pays for a saving that it does not need.
- `small.toml` gained only 11%, and still fails at three fifths of its rate. We have not profiled it at that size.
- At twice the headline, 09ea4fb3 took 247 µs an upload against 364, but counted 43,000 a second in each healthy run, where 14aac4f5 counted more in two of three. That is about 320 MB/s for each node. We have not found whether the disk or the in-flight limit holds it there.
- A sitting at 1.7 times the headline was meant to tell, but its host kept the processors waiting. eb38b3dd counted 36,400, 13,400 and 21,800 a second, and 14aac4f5 counted 27,800, 32,200 and 21,900. Both wrote 22.3 kB an upload over the three nodes.
