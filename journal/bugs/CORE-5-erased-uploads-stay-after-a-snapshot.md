# CORE-5. A node that caught up by a snapshot kept erased uploads

State: fixed.

**How it showed.** In an independent check, a node that was down during an erasure still had all 200 uploads 70 s after its return.

**Cause.** It never applied the erasure, and nothing else told its payload store.

**Fix.** That of [CORE-1](CORE-1-a-late-erasure-erases-nothing.md). The time of the erasure is read from the snapshot's state.

**Test.** `TestAnErasedUploadLeavesTheDiskHoweverTheNodeLearnsOfIt`, in the cases from a state.
