# LIB-4. A child that was forked just after a site opened could never connect

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** Its requests timed out on a healthy cluster.

**Cause.** The first connection imported `encodings.idna` in a background thread, and the child inherited that import's lock.

**Fix.** The package imports it. The fix of LEAD-10 at first brought the same hang through `numpy.ma`, which numpy imports at its first use.

**Test.** `test_a_fork_meets_no_thread_that_is_importing_or_shaking_hands`.
