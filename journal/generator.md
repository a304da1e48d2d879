# A load generator that is cheap enough to tell

With thousands of sites on a shard, the generator took as much processor time as the nodes, and two runs in three at 20,000 sites ended with no result.

| cause | what is done now |
| --- | --- |
| Each read was recorded as its whole list, at a byte a line. A minute of `crowd-20k.toml` makes 3.6 GB of those. | A list is its difference from the last, and whole once the differences outnumber its lines. Files do the same. Blocks are compared by digest. |
| The collector let the heap grow to four times its size. | Garbage is at most 1.5 GiB, or a quarter of a larger heap. |
| Every wait of over 100 ms was kept, at 64 bytes. | After 32, a site keeps those over a second, and the longest of the rest. |
| Above three quarters of the limit on open files, sites hung up after each upload. With a limit of 20,000, that made 3,000 handshakes a second. | The result says so, and `test/lab/scale/parts.sh` plays the workload from several processes. |
| All sites connected at once, and parts began their clocks up to 30 s apart. | Sites connect a few at a time, and the parts then meet. |
| Each idle stream woke every second. | It wakes when something is due. |
| A read with a few changes queued behind those with whole lists. | Only reads of 1,024 lines or more take turns. |
| Each part made all the spot checks, and asked for the status every second. | The parts share them. |
| The checker trimmed each version from all its uploads. | It keeps a tally of each item's values, and corrects the running sums. A test compares the two ways. |

The runs that gave no result were not reproduced. By the first two rows they needed over 20 GB, so we think that they were killed, but that is a guess.
A run that fails or is interrupted now prints what it has measured.

`crowd.toml --scale 0.3 --duration 15s` overloads four shared cores. In one run of each, the first two rows took the generator from 33.4 s of processor time to 25.5, and from 4.9 GB to 3.4.
Sending the prefill from more sites at once took that from 34 s to 17. At a fifth of the uploads and reads, the seventh row took the p99 from 1.9 s to 0.7. The other rows were not timed by themselves.

What remains is mostly the real client: system calls, TLS, and two SHA-256 and a block's copy for each change of a list. Each reader's first whole lists cost 0.5 µs a line,
which for `crowd.toml` is 1.3 s of processor time in the first second, at any scale.

## Memory

The record stays in memory, so it still grows with the run. 60,000 uploads a second of one item each, from 64 sites and beside 2,000 reads, peaked at 3.8 GB after 150 s, with the record checked.
Less the garbage, that is about 250 bytes an upload. Ten minutes should so take about 11 GB, which was not run. Writing shards out to a file would remove the growth, and was not built.

## Saying when it was the limit

Its share of the cores says little while it shares them with the nodes. So it measures how late one of its own goroutines runs, 50 times a second, and how long reads wait for their turns.
It calls itself the limit if the p99 of that is over 100 ms, since an upload waits about eight times for a goroutine. In the runs of [redialling](redialling.md) it was 1 to 3 ms when all was well, and up to 510 in a storm.
