# STALL-8. A slow node that nobody needed made every other node congested

State: fixed.

**How it showed.** Beside a node that lost its large packets, all four well nodes called themselves congested for the whole fault. That shrank their rooms and slowed their repairs.

**Cause.** A node took any peer's complaint of late pushes as a sign that receipts were waiting for it.

**Fix.** The complaint of a peer that is itself slow is ignored. No receipt needs that peer, and it is sending its sites away.

**Test.** `TestASlowNodeThatNoReceiptNeedsDoesNotMakeItsPeersCongested`.
