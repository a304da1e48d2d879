# L-53. Long gaps in benchmarks, with L-31, L-52 and L-54

State: open.

**Found by** a reading of the journal, whose runs had these waits. No fix was tried for any of them.

**L-53,** a gap of over 5 s in `overload.toml`, does not come from overload. It was 5.3 s at a load that the cluster carried with a p99 of 0.3 s, and 5.9 s at three times its capacity.
Both began at the run's first moment, at a site with 8 kbit/s. In the first run's record, such sites begin their first uploads after 5.8 s.
By inference, that is the time for the bytes of TLS's handshake at 1,000 a second, of which the benchmark excuses only the round trips. The benchmark's allowance was not changed.

**L-52,** 3.1 and 3.7 s in `silent-leader.toml`, did not show in one more run of seed 4501 on three cores of its own, which had 2.2 s. The earlier runs shared five cores among four clusters.

**L-31,** a light site's wait under overload, still shows. At three times the capacity of disks of 20 MB/s, light sites' uploads had a p99 of 2.2 s until they were readable. [Its trace](../light-sites-in-a-flood.md) stands.

**L-54,** 6.3 s on separate machines, needs those machines and was not run again.

**Test.** None yet.
