# LIB-24. `flush` can fail while a Ctrl-C is being handled

State: open.

**Found by** an independent check of the fixes for sites.

**How it showed.** About one Ctrl-C in 300 made `flush` in the `except` block wait for its own lock. More rarely it raises `SpoolError`, as in release 0.2. Nothing is lost.

**Cause.** The traceback kept a file that had just been locked. In the rarer case the interrupt comes in `contextlib`, before it resumes the generator that ends a use of the spool.

**Fix.** The file is closed on any exception. The rarer case remains: the spool stays in use, for other processes too, until the traceback is dropped or the site is closed.

**Test.** `test_ctrl_c_just_as_a_lock_is_taken_leaves_it_free`. `test_flush_works_while_ctrl_c_is_being_handled` is expected to fail.
