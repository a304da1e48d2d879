# OPS-60. One node's wrong clock dated a backup, which spoilt its restore and the alarm

State: fixed at level 3, with OPS-61, OPS-62 and OPS-65.

**Found by.** An independent check of the operator's tools, with one node's clock ahead while it served a backup.

**How it showed.**

| id | ahead by | what followed |
| --- | --- | --- |
| OPS-60 | 20 hours | `restore` refused the backup, and called a newer list older. |
| OPS-61 | 10 days | Later backups were not noted. After five days with none, `status --check` passed. |
| OPS-62 | 85 generations | After a restore with no list, a true proof was cut down. The generation fell from 32 to 3, and a stale upload counted. |
| OPS-65 | an hour | The same followed if that node had served the list, or taken the last act before an override. |

**Cause.** A backup and a list had the date of the node that served them. The rules work out the lost time from it, and keep the latest that they were told.

**Fix.** The node asks the others for their clocks, and takes the median of those that answer. It keeps its own if that is within 2 s, or if the vote is tied. The check of a saved backup's date does the same. An override passes over acts that are dated in its future. All the cases then passed.
The command's own clock was weighed as the judge. It would have covered a cluster of one, but nothing says which of two clocks is right, and a backup host that is behind would raise false alarms. So the command only warns of a date in its future.

**Cost.** Nodes have the new service `clock`, which earlier releases do not answer. A backup, its note and a list each take a round trip to the nearer half of the other nodes. They wait up to 0.9 s for a silent node only if too few others agree with this one.

**What stays open.** Clocks that nothing outvotes, backups that have been misdated already, and an override's last act, if the clock that dated it was ahead by less than the time since. To poll for each act would delay every command beside a silent node. `restore` goes on refusing a date in its future, since it cannot tell that from its own clock being behind.

**Test.** `TestOneWrongClockMisdatesNoBackupOrList` and `TestAnOverrideDoesNotDateItsStateByAnActFromTheFuture`. `TestAStaleUploadIsRefusedAfterTheRestoreOfABackupThatIsDatedTooLate` showed what remained, and was expected to fail.

## Closing

[No clock orders a backup](../clocks-and-backups.md) any more, or refuses one. `TestNoClockMakesTheNumbersOfRestoresFall`, `TestABackupThatIsDatedTooLateHidesNoLaterOneAndNoLackOfOne` and `TestAStaleUploadIsRefusedAfterTheRestoreOfABackupThatIsDatedTooLate` show it.
