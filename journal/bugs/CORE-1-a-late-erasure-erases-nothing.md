# CORE-1. An erasure that came after the window left every upload on every disk

State: fixed.

**How it showed.** An independent check withdrew a site, waited out the window, and erased it. All nodes still had its 200 uploads after 90 s, and the audit log had no line for the erasure.

**Cause.** Only payloads that the erasure itself released were counted towards rewriting their file. These had been released before.

**Fix.** Each node rewrites every file that has a dead payload from before the latest erasure or deletion. [The design](../erasure-follows-from-the-state.md) has the cost.

Level 2 adds the line in the audit log. Level 0 does not date such an erasure, so there it holds only for nodes that apply it and do not restart before they are done.

**Test.** `TestAnErasedUploadLeavesTheDiskHoweverTheNodeLearnsOfIt`, `TestAnErasedPayloadThatWasPinnedLeavesTheFileToWhichItWasCopied` and `TestAnErasedPayloadLeavesTheEndOfAReusedFile`.
