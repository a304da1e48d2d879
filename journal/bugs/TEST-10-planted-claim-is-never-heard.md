# TEST-10. A test of a false status failed when no status came in time

State: fixed.

**How it showed.** Found by a full run of `make test`, in which `TestAStatusThatOverlooksAHungDiskIsCaught` failed once. Its schedule had made only its last challenge, and the test's process had been held up for 1.3 s.

**Cause.** The test falsifies every status, and demands that a challenge disproves it. But a challenge waits only 1.5 s for a claim, and if no node answers in that time, it challenges nothing.
Delaying the first answers by 1.6 s gives the same outcome, with the same counts of faults and challenges. That the hold-up fell in those 1.5 s is likely, but was not traced.

**Fix.** A falsified claim is now awaited for as long as a true one. No other schedule changes, and with that delay the test now passes.

**Cost.** The test no longer demands by accident that some status answers within 1.5 s, which is no promise. An independent reading found it otherwise as strict as before.

**Test.** That test itself.
