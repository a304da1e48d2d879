# TEST-7. A test of crowded shards ran out of time for its reads

State: probably fixed.

**How it showed.** `TestCrowdedShardsKeepTheirMeaningThroughFailures` failed once in a whole run of the tests, with some runs of torture beside it. Every upload was answered, but some of its 1,128 samples had not been read back 15 s after the load had ended.

**Cause.** Since [LOAD-2](LOAD-2-crowded-shards.md), reads of a crowded shard wait while uploads are late, so most of this test's reads are left until the load ends. They then compete with every other package's tests.
That is inferred from the run's report, and there is no trace: reads were answered at 66 a second, against 99 to 159 on twelve cores of its own, and the rest of the test took about twice as long.
It did not show again in two runs alone, in three at once on twelve cores, or in one beside 14 busy loops. Making an idle cluster's nodes skip their rests made no clear difference in one run, and was left out.

An independent check then traced one passing run. The rests build the backlog, but its draining is bounded by the node's two turns for such reads, which a busy machine stretches. So the test was right, and saw a real cost of that fix.
The check found no way for these reads to starve for ever, and agreed that the move loosens nothing.

**Fix.** The test now runs alone, still under the race detector. Its workload, limits and checks are unchanged. It no longer meets a busy machine, on which such reads are known to be slow.

**Test.** The same.
