# L-40. An operator who wrongly says that a node has stopped can lose a receipt

State: a limit. No fix is possible.

**Found by** the simulation, in one of about 600 runs with false words.

**How it showed.** A node had left its rollback marker with another, which was then cut off. The operator said that this holder had stopped. Its deposit later passed an old image of the first node's disk.

**Cause.** The holder never learnt that the node had run again.

**Why no fix is possible.** The restored node and the holder then have exactly the bytes of a clean reboot beside a dead node, in which they must serve. And to the node that is vouched for, a holder that is cut off looks like a dead one.
Deposits that expire would only trade this for other breaches: a slow reboot would need an operator, and every vouch would wait that long. [The options](../restored-disks.md) were weighed, and none was built.

**Test.** `TestAFalseWordAboutTheHolderCanCostAReceipt` passes when it sees the loss.
