# Cheaper scores

At each generation all 634 sites of `small.toml` ask for a score, and their uploads wait for it. An earlier measurement had found 0.9 to 1.4 core-seconds in each such burst, and waits of 250 to 500 ms.
**Answering scores now takes half to two thirds of the processor time. The p99 of `small.toml` was not shown to fall by that, and the predictions are still in the log.**

## Each change

Every fit, AUROC and hash is the same integer as before. The times are of one core of a busy machine, for 2,000 items of 14 classes.

| change | before | after |
| --- | --- | --- |
| The fit tries eight offsets in one pass over the bins, and scales a value as it goes. It bounds the clamped offsets by the median bin alone. | 433 µs | 127 µs |
| The same, for pure noise, which is a site's worst case | 3,160 µs | 1,110 µs |
| The AUROC and the shift come from one tally of each class. | 175 µs | 54 to 61 µs |
| A sample's bounds are found sixteen values at a time, and its items' places once for all classes. Every node does that under the state's lock. | 42 µs | 7 µs |

The fit's gain needs AVX2. A form in plain Go with four offsets took 300 µs, and 4,300 for pure noise. Other processors run that loop twice for eight offsets, which has not been timed.
To mark the values that occur, in place of comparing each, took 37 µs for the bounds and was dropped.

These were measured only in profiles, below:

- A list warms its calibrations and its sites' names in batches, as it did its slots. So does a record of uploads, for its calibrations.
- Short checksums go straight to the CRC instruction. `BenchmarkApplyScored` showed no gain beyond its noise: 2.4 and 3.1 µs an upload, against 2.6 and 2.8.
- While sites are being scored the reference loss moves, and each site's next upload tested its whole profile. It now tests the site's kind and the one score that weighs it, which have a checksum of their own.
- The inspector took three samples for each look, and mostly used one. Each tests 28 kB of predictions for each party. It now takes the others only if it needs them.
- Inspection and verification keep to their 5% while other work uses over 60% of the cores.

The last has a price. A look costs about 0.5 ms, so a busy leader of two cores can take an estimated 140 a second, where 634 sites that all upload are due 200.
Each site is then looked at about every 6.5 s in place of 4. If the leader dies just then, a warning can take an estimated 11 s. A saturated leader had that limit already.

## Whole runs

These ran on a quiet 32-core machine, in turn. The workload was `small.toml` at 0.8 of its rate for 22 s, with generations of 8 s. The profiles are summed over the nodes, and cover the prefill and 38 idle seconds too.
They came before the bounds, the warming of a record's calibrations, the score's own checksum and the single sample.

| figure | before | after |
| --- | --- | --- |
| answering scores, core-seconds | 2.50, 2.08, 2.56 | 1.12, 1.16, 1.23 |
| of which the fit and the summary | 1.35, 1.36, 1.64 | 0.50, 0.56, 0.53 |
| recording them | 0.67, 0.72, 0.73 | 0.49, 0.50, 0.47 |
| finding the calibrations of lists | 0.93, 0.85, 0.65 | 0.25, 0.26, 0.30 |
| copying lists | 0.84, 0.72, 0.86 | 0.59, 0.37, 0.56 |
| the inspector | 3.70, 3.73, 3.84 | 2.79, 2.91, 3.20 |
| applying uploads | 6.46, 5.04, 4.98 | 4.81, 4.53, 5.05 |
| all of the nodes' time during the load | 144, 112, 113 | 110, 110, 115 |
| p99, s | 12.9, 1.27, 1.63 | 1.64, 2.09, 1.83 |

*Wrong guess:* that the fits' share of the processor was what the sites waited for. The p99 did not follow their cost.

The same workload ran again with all the changes, beside later work on the store and the windows. Without them the p99 was 0.94 and 1.12 s, with 93 and 95 core-seconds, and the first run was cut off by a limit of 70 s.
With them it was 2.25, 0.84 and 0.89 s, with 103, 92 and 93 core-seconds. So the gain there is small, if there is one.

These are of `lanternway.toml` at half its rate for 20 s, with all the changes and with none. The machine's host took more time from the runs without them, so some of each difference may be noise.

| figure | before | after |
| --- | --- | --- |
| answering scores, core-seconds | 12.8, 11.1, 12.9 | 8.1, 8.8, 7.9 |
| recording them | 3.0, 2.5, 3.0 | 1.9, 1.9, 2.0 |
| applying uploads | 5.0, 4.9, 5.6 | 3.9, 4.6, 4.4 |
| work under the read lock | 9.6, 8.7, 10.4 | 7.0, 7.9, 8.0 |
| the inspector | 3.2, 3.0, 3.5 | 3.0, 2.8, 2.5 |
| all of the nodes' time | 180, 153, 172 | 148, 159, 154 |
| p99, ms | 482, 284, 344 | 194, 261, 231 |

Most of what is left in answering is the request itself: TLS, the Huffman code, the digest and the status as JSON.

## What a site still waits for

One run at 0.6 of the rate, with generations of 6 s, had timers in the nodes. A request waited under 1 ms for its fit in the median, and at most 13 ms at the 95th percentile.
Its command then took 105 ms through the ledger, of which up to 80 are two round trips of 40 ms. In a burst of over 400 scores it took 160 to 210 ms. Their 7.6 MB of predictions take 58 ms of a disk of 131 MB/s.

To bound what any design can gain, a trial dropped the predictions altogether. These are runs of 15 s at 0.85 of the rate, with generations of 6 s, on eleven cores of a busy machine.

| what is kept of a score | p50, ms | p99, ms | core-seconds |
| --- | --- | --- | --- |
| all, as today | 360, 389 | 764, 1,064 | 60.5, 61.6 |
| no predictions (one run) | 309 | 561 | 59.7 |
| the exchange has no validation set (one run) | 286 | 677 | 56.1 |

So the predictions cost some 200 to 500 ms of p99 at five times the workload's rate of generations. No design that keeps them as safe can have all of that, and none of these was built:

| design | why not |
| --- | --- |
| Save them as a payload, and record only the digest. | The same 19 kB must be synced on a majority before the answer, and the command can only follow that: one more round trip for every site. It saves the second copy in the state, which is 0.5 MB/s. The log backup has no payloads, so a replay would lose them. [Packed predictions](packed-predictions.md) lists the other rules that it needs. |
| Record the score first, and the predictions in a later command. | A node that dies in between leaves a score without them. The site's uploads would be judged by an earlier model's predictions, and no client sends them again. |
| Let the site send its uploads beside the score, and hold only their record until the score is applied. | This is the one to try next. The disks would not idle, and the site would save the score's round trips. It needs a new field in the stream, in both clients and in the node's batches. |

## What is left in applying

An upload takes about 3 µs at each node, and the profile is flat. Its largest parts are waiting for memory and checksums. Saving takes about 1 µs more at each node.
A score's JSON takes about 70 µs to decode at each node, which a binary form at level 3 would save. That is 0.4% of the nodes' time under `lanternway.toml`.
The census was left alone. It is bounded at 0.3% of a core for each node whose status is polled.
