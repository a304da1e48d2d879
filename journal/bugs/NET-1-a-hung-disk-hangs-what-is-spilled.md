# NET-1. A hung disk held up every large read and upload beside slow clinics

State: fixed.

**How it showed.** In an independent check of the fix of [REC-7](REC-7-half-sent-uploads-take-all-buffers.md), 25 clinics were in the middle of large frames when a node's disk hung. Further large requests there got neither an answer nor a refusal. No release had this bug.

**Cause.** They were moved to the disk, with no time limit.

**Fix.** A write that takes 250 ms is left behind, and its block stays in memory, so a disk that only stalls costs no sender its frame. Until that write returns, new requests use memory as on a full disk.
A request fails if a read takes 1.5 s, or once 32 MiB are unwritten. At first one timer measured each limit, and a starved process cut an answer short. They are now counted in 32 steps.

**Cost.** Up to 32 MiB more memory while the disk hangs.

**Test.** `TestAHungDiskHoldsNoSpillUp`.
