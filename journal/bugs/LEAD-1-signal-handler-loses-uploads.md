# LEAD-1. A signal handler that used the site made `submit` lose its upload

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** A handler called `flush(timeout_s=0)`. After 912 signals, 21 of 3,982 uploads had no answer and were nowhere.

**Cause.** The spool's lock is reentrant. The handler's `BEGIN` failed inside the block that rolls back, which undid the outer transaction. The outer commit then had nothing to do, and succeeded.

**Fix.** `Database.write` refuses before that block. `flush` does not wait while its own thread has the spool, since the sender could not go on.
At first, a handler that came just as the lock of [LIB-1](LIB-1-copied-spool-loses-uploads.md) had been taken waited for its own thread. The use is now noted before the lock is taken.

**Test.** `test_a_signal_handler_that_uses_the_site_at_every_step_of_submit_loses_nothing`.
