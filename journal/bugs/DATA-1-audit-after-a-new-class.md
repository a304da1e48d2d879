# DATA-1. Audit labels for an appended class ended every leader

State: fixed.

**Found by** an independent check of the data path, and one of clients' requests (as REC-1).

**How it showed.** After `--add-class` and `audit load`, the leader panicked with an index out of range. So did each next leader, again after each restart.

**Cause.** The audit took a receipt's positives from the shard's version, which has the classes of its last upload, and indexed them by the exchange's classes.

**Fix.** The audit pads them with abstentions. That needs no level, so a restart with this release brings such a cluster back. [No panic of a reader ends a node](../panics-in-readers.md) any more.

**Test.** `TestTheAuditGoesOnOnceItHasLabelsOfAnAppendedClass`. `TestEveryReaderAndSnapshotFollowsRandomChanges` and torture's seeds from 20,000,000,000 look for others of the kind.
