# SITE-89. In a shared spool, `flush` waits out another process's long pause

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. Two processes shared a spool through an outage of a minute. `flush` in the one that was not sending returned up to 35 s after the cluster was back, where the guide promises pauses of 3 s.

**Cause.** That somebody was waiting was known only in the memory of the waiting process.

**Fix.** A `flush` whose process is not the sender keeps setting the time of `sender.lock`, and the sender keeps its pauses short while that time is recent.

**Test.** `test_flush_shortens_the_pauses_of_another_sites_sender`.

**Tried on the real system.** An independent tester saw all six flushes return within 2.7 s of the cluster's return.
