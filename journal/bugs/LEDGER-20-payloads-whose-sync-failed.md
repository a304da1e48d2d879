# LEDGER-20. After a failed sync of payloads, a node could not start until its disk was mounted again

State: partly fixed.

**How it showed.** Found by an independent tester of the ledger, on ext4 over thin images whose pool was full for 2 s. Two nodes of three stopped, as they should, and then failed to start every 30 s, although their disks were well again. Nothing was lost.

**Cause.** A start reads each file of payloads that has no index, and dropped it from the cache first, so as to trust only what the disk holds. But ext4 answers every read of a block whose first write has failed with an error, even a direct read, until the block is written again or the next mount.

**Fix.** Before it drops the file from the cache, a start reads it directly from the disk. A part that only the cache can give is written again from there, and synced. Wherever the disk can be read, its bytes still decide.

A first fix dropped the cache before it wrote anything. An independent tester restarted nodes while their pools were still full, and another file's failure then ended the process in between, in 5 rounds of 17. With the present fix, one run of that script recovered in 8 rounds of 8.

**Once the pages have left the cache,** the same error meets the payloads or [the log](LEDGER-17-record-whose-sync-failed.md), and looks like a bad sector under something that was confirmed. So a start must know where the confirmed bytes end.

- A process that stops for a failed write or sync, of the log or of payloads, first leaves the synced length of each open file of payloads in the name of an empty file. A start writes zeros over what it cannot read beyond that length.
- The rollback marker has the stamp of the last record of the log that was confirmed. If that record reads, a start does without whatever follows it, writes the whole log anew, and sets the file aside.

A killed process leaves no such note. Keeping the lengths up to date on the disk was left out, because after a power cut an old length would pass confirmed bytes as lost.
So each open file has a running note in memory, which is written before a sync is acknowledged. A reboot takes it away, and also cures the blocks. It costs one write to memory for each commit.
`TestAStoreThatWasKilledOpensOnceTheBytesOfAFailedSyncHaveLeftTheCache` shows it on a model of the cache. It was not tried on ext4.

At first only a node whose rollback marker is in memory had a directory for those notes. One whose marker is on a device now makes the same directory in `/dev/shm`, and warns if it cannot (`TestPayloadsOpenAfterAKillAmongFailingWritesWhereverTheMarkerIs`).
Notes on the marker's device were rejected, since a power cut could leave an old one there.

**The other files.** By reading, the rollback marker is written again and synced at each start, before the log moves on. An index of payloads only repeats its segment, and Pebble never names a table whose sync has failed.
Pebble's manifest is safe because each start writes a new one. That was tried on a model of the cache and not on ext4, and `TestTheStateThatIsFoundAfterAFailedSyncSurvivesAReboot` now holds later versions of Pebble to it.

**Cost.** After a crash, the files that were open are read from the disk twice.

**Test.** `TestAStoreOpensAfterAFailedSyncAndKeepsWhatItThenHas`, `TestAStartThatCannotWriteLeavesTheBytesOfAFailedSyncInTheCache` and `TestARebootCuresTheBytesOfAFailedSyncThatHaveLeftTheCache`. The tester's run on ext4 now gives a receipt 0.4 s after the restart.
`TestAStoreOpensOnceTheBytesOfAFailedSyncHaveLeftTheCache`, `TestAStoreOpensAfterAWriteHasFailedThatItWasAbandonedIn` and `TestALogOpensWithoutATailThatWasNeverAcknowledged` cover the evicted pages, on a model of the cache and not on ext4.

**Tried on the real system.** An independent tester saw the first case give a receipt after 0.5 s. A node that restarted while the error lasted still could not start, which led to the second fix. With that, 22 of 23 rounds of restarts during the error recovered, and 3 of 4 with rapid kills. The other two looked like ext4's own failure, and a new mount cured both. None of 5,418 sampled receipts was missing.

`TestAStoreWithNoDirectoryInMemoryOpensAfterSuchAKill` shows what remains for a node that can make no directory in memory, and is expected to fail.
