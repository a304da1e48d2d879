# OPS-17. A zone's handover to a node that never starts cannot be called off

State: fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** After node4 was added to a zone and node3 removed, node4 did not come. It could not be removed, and node3 could not be added again. The cluster served, but was not healthy.

**Cause.** Nothing takes a leave back.

**Fix.** A zone's last staying node may be removed while it has no vote and keeps nothing. Those that were leaving then stay, and the command says so. That was thought to need a new kind of change. But only the leader works a change out, and the log has the resulting members, which every release reads. A leader of an earlier release refuses as before.

**Test.** `TestAHandoverToANodeThatNeverStartsCanBeCalledOff` and `TestRemovingANodeThatNeverStartedCallsItsHandoverOff`.
