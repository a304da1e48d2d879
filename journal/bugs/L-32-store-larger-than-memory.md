# L-32. With more payloads than memory, the loss of a node holds up reads and receipts

State: open.

**Found by** [the runs of a storm on such a store](../store-larger-than-memory.md), in which reads had a p99 of 15 s and a site waited 3.5 s.

**How it showed.** With a fifth of the disk and the rates of `small-full.toml`, and the leader killed, the longest gap was 3.7 to 7.2 s. Over 1% of the reads had no answer by the end of the drain.

**Cause.** The survivors have no sums of the dead node's shards, and must read their payloads at the pace of the disk.
In a run with a gap of 5.0 s, receipts came in every second, and no site went over 2.4 s without one. The gap was that of one upload, which had queued behind its site's others at the dead node, and did so again at the next.

**Tried.** [A lower least in-flight limit](L-31-light-sites-in-overload.md) gave 3.9 s for those 5.0, and so did [half as many uploads in flight at a site](KNOWN-A10-failure-under-overload.md), in one run each.
Neither reached 3 s or helped the readers, and both were left out. Only a second copy of the sums would help those, and it would halve the rate.

**Test.** `TestOverloadOfAStoreLargerThanMemoryAndAKillHoldUpNoReader`, an expected failure.

**In [virtual time](../virtual-time.md).** The test is now `TestVirtualOverloadOfAStoreLargerThanMemoryAndAKillHoldUpNoReader`. Its p99 is infinite, so it limits the rate of reads and the longest gap instead.

**Since then.** With [resident payloads](../residents-and-runs.md), a node that has room also keeps the shards that it would take over, and the failure costs no reads. In 8 GiB there is no such room, so the test still fails.
