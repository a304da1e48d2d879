# L-53. Long gaps in benchmarks, with L-52, L-54 and L-60

State: open. L-53 itself is no fault of the cluster. L-54 and L-60 have not been reproduced.

**Found by** a reading of the journal, whose runs had these waits, and L-60 by an independent check.

**L-53,** a gap of over 5 s in `overload.toml`, is the time of the site's own link. Three of its sites with 8 kbit/s, alone on an idle cluster, had a gap of 4.9 s.
Each sent 11,064 bytes for an upload of about 7,050, and the other 4,000 take 4 s on that link. The benchmark excuses a handshake's round trips, but not its bytes in either direction, nor those of the site's other requests. Its allowance was not widened.

**L-52,** 3.1 and 3.7 s in `silent-leader.toml`, did not show in one more run of seed 4501 on three cores of its own, which had 2.2 s. The earlier runs shared five cores among four clusters.
Four at once on six cores, with the seeds 4501 to 4504, had 3.2, 3.2, 2.8 and 3.2 s. In each long one, a site's first score and the handshake for its uploads came one after the other, and the leader froze during them.
We tried opening the stream beside the score. Those waits went, but the runs had 3.5, 2.6, 2.9 and 2.7 s. In the 3.5 s, the node that had just been resumed took 2.5 s to answer. That is no clear gain, so the change was dropped.
Two later runs, of the seeds 4501 and 4502 on five cores, had 2.3 and 2.9 s.

**L-54,** 6.3 s with no fault, needs separate machines and was not run again. One of its two generators lagged, while the other had a p99 of 0.35 s at the same nodes.
A generator that lags can do that by itself: [on one core it showed a gap of 32 s](LOAD-2-crowded-shards.md#the-generator-or-the-cluster). So it was most likely not the cluster's.

**L-60,** 8.5 s and reads with a p99 of 22 s, came when one node of three lost a disk of 8.5 GB just after 2,000 sites had returned. We wiped the leader a second after such a return, once in each of these ways:

| disks | data on each, GB | longest gap, s | reads' p99, s |
| --- | --- | --- | --- |
| in memory | 2.8 | 2.2 | 1.2 |
| in memory | 8.4 | 2.5 | 1.2 |
| modelled, with 131 MB/s and 3,000 operations a second | 2.8 | 2.4 | 0.4 |
| one real disk for all three | 1.1 | 1.6 | 0.8 |

So the loss of that much data is not enough to cause it. On the real disk, deleting 2 GB held another file's sync up for 13 ms. That does not clear the deletion on the first run's disk, which we did not have, nor its workload file.

**Test.** None, since neither L-54 nor L-60 can be staged. L-52 needs the freeze to fall within one site's handshakes on crowded cores, and a run takes a minute, so no test of it would be steady.
