# SITE-95. One unavailable shard holds back the labels of all

State: fixed.

**How it showed.** Found by an independent tester of the clients. The owners of the odd shards were killed. `dataset()` left out even shards that could be read, and an agent that learns went stale and stopped uploading to every shard.

**Cause.** The first request that failed ended a refresh, and the agent took that for being offline.

**Fix.** If a node refuses a request for labels with a wait, and the cluster still lists its versions, each remaining shard is asked for once, by itself. The error then names a shard that is left.
The agent drops its older labels of those shards, warns, and learns from the rest. If no labels would be left, it counts as offline and keeps them.
An independent tester showed that with 60 silent shards this made `labels()` take 93 s in place of 12 s. So shards are now asked for singly for only 5 s, in a random order and with a short time-out. Those that there was no time for count as unavailable.

**Cost.** While a shard is unavailable, a refresh takes about 7 s longer, and with many such shards it may miss some that are well. `refresh` first waits for its `timeout_s`, as before.

**Test.** Those of python/tests/test_unavailable_labels.py.

**Tried on the real system.** An independent tester saw the healthy shards' labels arrive, and the agent go on uploading. A second saw the case of 60 silent shards take 18.6 s, and three calls fetch 20, 30 and then 43 of the 59 healthy shards.
