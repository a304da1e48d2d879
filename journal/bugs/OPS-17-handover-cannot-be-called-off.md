# OPS-17. A zone's handover to a node that never starts cannot be called off

State: open.

**Found by** an independent check of the operator's tools.

**How it showed.** After node4 was added to a zone and node3 removed, node4 did not come. It could not be removed, and node3 could not be added again. The cluster served, but was not healthy.

**Cause.** Nothing takes a leave back.

**Fix.** None was tried: it needs a new change of members, which nodes of earlier releases must not meet. `node replace node4` with a machine that works ends the handover.

**Test.** `TestAHandoverToANodeThatNeverStartsCanBeCalledOff` is expected to fail.
