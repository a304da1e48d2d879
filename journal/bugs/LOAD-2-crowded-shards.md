# LOAD-2. Thousands of sites on a shard, with many readers of its list, stop receipts with no fault

State: open.

**How it showed.** `workloads/crowd.toml` had a gap of 36 s at 33f31e5, and of 37.5 s on six cores with the fixes. The load generator shared the nodes' cores in both runs, so its part is not known. This is also known as KNOWN-A12.

**Cause.** [Abandoned work](abandoned-work.md) found that every long list is blended from nothing when its first reader comes, which takes seconds of every core, and that reads which overlap make each other dearer.

**Fix.** None is in the tree. That work ended the gap by making reads faster. What is needed is that readers wait or are refused, so that uploads never do.

**Test.** `TestOpenStallOfCrowdedShards`. It is expected to fail at times.
