# LIB-26. A spool that release 0.2 had open too lost uploads

State: fixed on Linux. That a program of 0.2 can lose uploads by copying its own spool is a limit.

**Found by** an independent check of the fixes for sites.

**How it showed.** Runs of three processes lost uploads in 8 of 10 if one was of 0.2, and in none of 10 otherwise. Some of those runs never copied the folder.

**Causes.** The earlier release puts the file back to a write-ahead log, and heeds only SQLite's POSIX locks.

1. A program drops those locks when it copies its folder, as in [LIB-1](LIB-1-copied-spool-loses-uploads.md). The other then deleted the log under it, or entered its transaction. That went both ways.
2. Before each write, the client asked to leave the write-ahead log, which succeeded once the program of 0.2 had ended. SQLite (3.40.1) keeps its cached pages through that step.
   It then tests them by the file's change counter, which commits to such a log do not raise. So the next commit was built on pages from before the other program's last commits, and undid them or left the file malformed.

Two bare connections show the second cause every time: one inserts, the other inserts and closes, and the first sets `journal_mode = PERSIST` and inserts. The middle row is gone. A read or `shrink_memory` before the pragma saves it.
With no copy, the faulty build lost uploads in 2 runs of 3, and with `shrink_memory` added in none of 6.

**Fix.** Each use of the spool has a new connection, so no cached page outlives the lock. Only an earlier release makes a write-ahead log, so the second cause never arose among programs of this one.
SQLite's locks are turned off. In their place the use holds a lock on the whole file that belongs to the open file, and that conflicts with an earlier release's.
While such a program has the spool open, each use raises `SpoolError`. One that has lost its own locks is found through `/proc`, or by a lease on its log.
Linux refuses that lease while any process, in any container, has the file open for writing. NFS and SMB refuse leases for other reasons, so there a refusal is not believed; that was not tried on either.

| also considered | result |
| --- | --- |
| A short connection only while there is a write-ahead log | It passed 12 runs of 12, but a copy during a commit still let 0.2 in. |
| Also refusing to write to such a log | The same gap remained, and a 0.2 that had copied its folder went unseen. |
| Moving the spool to a name that 0.2 does not know | Not built. A site could not go back to 0.2 with its queued uploads. |

**Cost.** 1,800 submits took 7.4 s in place of 5.1 s (one run each, on three busy cores). Reads now fail too while an earlier release has the spool open.
The connection is now [kept while no other process writes](../submit-speed.md), and its pages are dropped after each use.
Only Linux was tried. On macOS and the BSDs the lock is `flock`, and Windows keeps SQLite's own.

A program of 0.2 that copies its own folder still has LIB-1. Only a file's owner or root may ask for a lease. So a program of another user, which `/proc` hides too, looks just like one that was killed.

**Test.** `test_spool_beside_earlier_release.py` forces each case with the real earlier releases. The first check's mixed runs count a refused `Site` as a failure, so they were judged by their uploads: of 2,753, none was lost or answered twice.

**Another user's program.** The client used to take such a log for that of a killed program, and the upload that the program of 0.2 submitted next was lost.
No look can tell the two apart, so the client now waits: each use raises `SpoolError`, which says to end that program and to take over the log with `chown`. That advice is safe even if the program still runs, since the new owner may ask for the lease.
The price is one such step after another user's program of 0.2 was killed. One that ends cleanly leaves no log. `test_no_upload_is_lost_beside_a_hidden_program_of_0_2_that_has_copied_its_spool` passes for both users.

**The limit.** No later release can change what a program of 0.2 does to its own spool. And on macOS, the BSDs, NFS and SMB there is no lease to believe, so one that has dropped its locks, and that `/proc` does not show, looks like one that was killed. To wait there would have no end.
