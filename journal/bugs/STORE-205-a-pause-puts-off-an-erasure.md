# STORE-205. A pause put the rest of an erasure off for four times as long

State: fixed.

**How it showed.** An independent check stopped a node for 20 s while it rewrote a file. The erasure ended 94 s later.

**Cause.** The rest after each file was four times the time that had passed, with no limit.

**Fix.** It is 5 s at most. On a disk that takes over 1.25 s for a file, an erasure so takes more than a fifth of the time.

**Test.** `TestAPauseDoesNotPutOffTheRestOfAnErasure` failed before.
