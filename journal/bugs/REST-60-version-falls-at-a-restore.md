# REST-60. A shard's version falls at a restore or an override

State: open.

**How it showed.** An independent check overrode at a node that lagged. A reader got version 25 and then version 21, which listed replaced receipts again, until the shard's next upload. Release 0.3 does the same, and the API's reference says so.

**Cause.** A new incarnation numbers only the versions that it makes. A shard that has had no upload since the backup keeps the backup's version.

**What to try.** Give every shard a new version when the cluster is opened, at level 3. The undone uploads would still be missing until their sites send them again, but no number would fall. Both checkers would have to learn that rule. After a replay of the log backup, each shard with a lost upload already gets a new version, and the check saw no fall.

**Test.** `TestAShardsVersionDoesNotFallAtARestore` is expected to fail.
