# REC-16. Steady slow senders cut each other off

State: fixed.

**How it showed.** In an independent check of a fix for REC-7, 150 clinics at 256 kbit/s sent chunked frames of 16,000 items and 50 classes. None had a receipt in 70 s, where release 0.2 gave all in 20 s.

**Cause.** Silence was measured as the length of one read of the body. Go's chunked reader blocks until its buffer is full, and one TLS record takes over 2 s below 65 kbit/s.

**Fix.** That fix was undone before any release.

**Test.** `TestHalfSentLargeUploadsKeepOutNoOtherSite`, in which no sender may be cut off or refused. [The second fix of REC-7](REC-7-half-sent-uploads-take-all-buffers.md) was also tried on this crowd.
