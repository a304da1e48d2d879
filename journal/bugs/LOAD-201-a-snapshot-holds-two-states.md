# LOAD-201. A node that needed a snapshot was killed at every start

State: fixed.

**How it showed.** An independent check gave a node the guide's 3,213 MB for 7.6 million live uploads, and kept it away until the logs were trimmed. The kernel killed it at each start.

**Cause.** The machine built the snapshot's state while it still had its own. A damaged state was replaced by the same call.
`logitx create --backup` and `logitx salvage` had a like fault: they load a node's state, and left the collector to double the heap.
A backup kept the digest of every live upload, and another copy for each peer that it pinned them at. That took the same node to 3,200 MB.

**Fix.** The snapshot's rows are flushed and checked first. The machine then frees its state, collects, and loads the new one, all under the state's lock.
It empties the old shards in place, since a request or the quality inspector may still point at an exchange. The two commands now pace the collector as a node does.
A backup pins as it scans, and reads the digests from the same snapshot of the rows again when their turn comes.
[recovery-memory.md](../recovery-memory.md) has the options.

**Cost.** One more pass over the rows. Requests at that node, its status among them, wait while the state loads. If the snapshot fails after the old state has gone, and the old rows cannot be loaded either, the node stops, and its next start deals with them.
A backup keeps its snapshot of the rows to its end, so a slow one can hold the disk space of a second state, and fails if the state is replaced meanwhile.

**Test.** `TestASnapshotTakesTheMemoryOfOneState`, `TestABackupKeepsNoListOfAllUploadsInMemory` and `TestARestoreKeepsAsLittleGarbageAsANode` failed before. `TestASnapshotThatFailsAfterItWasLoadedLeavesTheStateAsItWas` covers the way back.
In the check's scene the node now peaks at 2,859 MB.
