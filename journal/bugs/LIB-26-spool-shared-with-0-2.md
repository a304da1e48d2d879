# LIB-26. A program that copied a spool which release 0.2 had open lost uploads

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** Runs of three processes lost uploads in 3 of 4 if one was of 0.2, and in none of 4 otherwise. A plain sequence of opening, copying and closing then showed the loss.

**Cause.** The earlier release puts the file back to a write-ahead log. A connection that followed it there rested on POSIX locks again, as in LIB-1.

**Fix.** In that mode a connection lasts for one use, and the earlier program does the sending, so that no background commit can lose its lock.
If that program cannot send, as with an old token, uploads wait until it ends, and the log says so.

An earlier release does not heed the new lock. So a copy can still do harm if it falls within a commit of another of the program's threads, and the earlier program opens or writes the spool at that moment. Stop earlier programs before an update.

**Test.** `test_a_program_that_copies_its_spool_and_is_killed_loses_nothing`.
