# REC-17. Steady slow senders kept a fast site out

State: fixed.

**How it showed.** In an independent check of a fix for REC-7, 150 clinics at 256 kbit/s made a hospital wait 11.9 s. With release 0.2 it did not wait.

**Cause.** Only 25 large frames fitted in a node's share for arrivals, where about 70 had before.

**Fix.** That fix was undone before any release.

**Test.** None, since the code has gone. The next fix of REC-7 must be tried on this crowd.
