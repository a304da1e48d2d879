# LIB-5. A forked child could freeze inside OpenSSL

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** Once in some hundreds of forks, a child hung at its first request.

**Cause.** Another thread held one of OpenSSL's locks at the fork. Most likely it was a request's, in OpenSSL's clean-up as it ended.

**Fix.** A fork waits for each step of a handshake or a write, which no longer block on the network. On Linux it also waits until finished threads are gone. Reads are not guarded: they are never a thread's first call of OpenSSL.

**Test.** `test_a_fork_meets_no_thread_that_is_importing_or_shaking_hands` forces the handshake. No test can hold a thread in that clean-up.
