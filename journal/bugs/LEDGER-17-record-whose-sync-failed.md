# LEDGER-17. A record whose sync had failed left a hole in the log at the next reboot

State: fixed.

**How it showed.** Found by an independent tester of the ledger, on ext4 over thin images whose pool was full for a moment. Two nodes failed to sync their logs, stopped, were restarted, and gave 50 receipts.
After an orderly reboot both logs were damaged. The cluster needed an override, and all 50 receipts were lost.

**Cause.** Linux marks pages as clean when their writing has failed. The restarted node read the record from the cache, and its sync succeeded with nothing written. Later records went to a new segment, behind what was a hole on the disk.

**Fix.** Before its first record, a process writes the last one that it found again, in its place, and syncs it. Only that one can have failed, since a node stops at a failed sync.
It is not done when the log is opened, so that a full disk can be waited for, and so that a command which only reads the log writes nothing.

**Cost.** One more write and sync at each start. If the kernel has dropped those pages before the restart, their reads can fail until the next mount, and the node treats the file as unreadable.

**Test.** `TestARecordWhoseSyncFailedLeavesNoHoleAfterARestartAndAReboot`. The tester's run on ext4 now keeps every receipt.

**Tried on the real system.** An independent tester saw the first script hold twice, and five variants on ext4 and XFS. The old code lost 50 of 50 receipts on XFS. Another tester made real writes fail under the state's files and the marker's device, in 27 rounds, and all held.
