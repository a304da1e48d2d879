# LIB-26. A program that copied a spool which release 0.2 had open lost uploads

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** Runs of three processes lost uploads in 3 of 4 if one was of 0.2, and in none of 4 otherwise. A plain sequence of opening, copying and closing then showed the loss.

**Cause.** The earlier release puts the file back to a write-ahead log. A connection that followed it there rested on POSIX locks again, as in LIB-1.

Runs with no copy also lost uploads, in 2 of 4. That second cause was not found.

**Fix.** In that mode nothing is written, and a connection lasts for one use. A call that would write raises `SpoolError`, which says to end the earlier program.
Short connections alone passed 11 such runs of 11, but they only narrowed the race with a copy.

An earlier release does not heed the new lock. So harm is still possible if it starts just as one thread copies the spool and another commits.

**Test.** `test_nothing_is_spooled_while_an_earlier_release_has_the_spool_open`.
