# REST-60. A shard's version fell at a restore or an override

State: fixed at level 3.

**How it showed.** An independent check overrode at a node that lagged. A reader got version 25 and then version 21, which listed replaced receipts again, until the shard's next upload. Release 0.3 does the same. A second check saw it after a restore from a log backup whose job had been behind.

**Cause.** A new incarnation numbered only the versions that it made. A shard that had had no upload since the backup kept the backup's version.

**Fix.** An incarnation begins with a version of every shard, numbered `history * 2^22`. No earlier rule used that number, so the first upload still makes `history * 2^22 + 1`.
The version repeats the one before it, with the same generation, so nothing expires by it. A shard with no upload gets an empty list, because a reader may have seen one that was undone.
The exchange saves only the list of those numbers, and a restart works out the shards' versions from it. The step writes three fields of each shard and reads no slot, so the number of sites does not matter.
A fork gets the same step, since the node that forked may have served higher numbers. A backup of level 2 is restored at level 3, and so has the fix too.

| other design | why not |
| --- | --- |
| Make the versions at `logitx open`. | The administrator reads and exports while the cluster is closed, and would see the fall. The opening only adds the exchanges that were created meanwhile. |
| Number each `newest + 1`, as other versions are. | The number would differ by shard once a withdrawal had been repeated. Each shard would need a saved row, which is a new kind of row for the store, the backups and the hashes. |
| Leave the shards with no upload alone. | A reader that had version 1 would get `no_version`, which is a fall to 0. |

**What remains.** The undone uploads are missing until their sites send them again. That is [the limit of a restore](../../docs/known-issues.md#a-restore-undoes-what-came-after-the-end-of-what-it-is-given). An override of a cluster that is still at level 2 follows that level's rules.
A backup from before level 0 did not trim the clinics. Its own versions keep their labels, and the new one follows the present rule, as any later version does.

**Tests.** `TestAShardsVersionDoesNotFallAtARestore` and its neighbours in `internal/exchange/first_versions_test.go`. On real processes, the test of a restore in `cmd/logitx/backup_test.go` requires the number.
The crosscheck's judge requires that the version equals the last one that was kept, and that no older one is given as the newest. The lab's onlookers no longer let a version fall at an override.
The drill `changes` compares each shard's first version with the backup's. On a shared machine it failed twice because its own file systems stayed shut down after a power cut. In a mount namespace of its own, all 60 of its checks held.
