# DATA-4. A node that restarted just after an erasure kept the uploads

State: fixed.

**How it showed.** In an independent check, a node that was restarted 3 s after an erasure still had all 200 uploads after 90 s.

**Cause.** The count of erased bytes in each file was only in memory.

**Fix.** That of [CORE-1](CORE-1-a-late-erasure-erases-nothing.md). Every start reads the time of the latest erasure from the state.

**Test.** `TestAnErasedUploadLeavesTheDiskHoweverTheNodeLearnsOfIt`, in the cases from a state.
