# REC-17. Steady slow senders kept a fast site out

State: fixed.

**How it showed.** In an independent check of a fix for REC-7, 150 clinics at 256 kbit/s made a hospital wait 11.9 s. With release 0.2 it did not wait.

**Cause.** Only 25 large frames fitted in a node's share for arrivals, where about 70 had before.

**Fix.** That fix was undone before any release.

**Test.** `TestHalfSentLargeUploadsKeepOutNoOtherSite`, in which no sender may be cut off or refused. [The second fix of REC-7](REC-7-half-sent-uploads-take-all-buffers.md) was also tried on this crowd.
