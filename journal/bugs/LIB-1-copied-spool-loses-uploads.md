# LIB-1. A program that copied its own spool lost the uploads that it submitted afterwards

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** A program copied its run folder, forked a worker, submitted 8 shards offline and was killed. The next run had none of them.

**Cause.** A process loses its POSIX locks on a file when it closes that file anywhere. The child, or any other program that opened the spool, then took itself for SQLite's last user, and deleted the write-ahead log. The parent went on committing to the deleted file. The sender's lock was lost in the same way.

**Fix.** The spool has a rollback journal, which needs no lock between transactions. Each use of it, and each `Turn`, also holds a `flock`, which belongs to one open file.
A commit of 5 kB took 1.4 ms in place of 0.5 ms on the development machine, and a read now waits for another process's write.

Two other ways were considered. A lock of the open file description on SQLite's own bytes costs nothing, but depends on Linux and on SQLite's layout. To look for the log after each commit finds the loss, and does not prevent it.
While a program of 0.1 or 0.2 has the same spool open, the file keeps its write-ahead log: see [LIB-26](LIB-26-spool-shared-with-0-2.md).

**Test.** `test_a_program_that_copies_its_spool_and_is_killed_loses_nothing` and `test_a_turn_is_kept_when_its_holder_reads_the_files`.
