# LIB-24. `flush` could fail while a Ctrl-C was being handled

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** About one Ctrl-C in 300 made `flush` in the `except` block wait for its own lock. More rarely it raised `SpoolError`, as in release 0.2, and other processes waited. Nothing was lost.

**Cause.** The traceback kept a file that had just been locked. In the rarer case the interrupt came in `contextlib`, before it resumed the generator that ends a use of the spool, and the traceback kept that generator.
The caches had the same fault. `flush` also waited on a `threading.Event`, whose lock an interrupt can leave taken.

**Fix.** Closing the file on any exception mended only the first case. No `__exit__` that is written in Python can mend the second, since the interrupt can come before its first line.
So only the `with` statement now owns the generator, and Python closes it however that statement is left. `flush` waits on a `Signal`.

**Test.** `test_flush_works_while_ctrl_c_is_being_handled`, `test_all_goes_on_after_ctrl_c_at_any_step_while_its_traceback_is_kept` and `test_ctrl_c_just_as_a_lock_is_taken_leaves_it_free`.
