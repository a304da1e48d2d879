# L-51. A node that goes back just as the upgrade is finalized stops

State: a limit. No fix is possible.

**Found by** a reading of [the design of upgrades](../upgrades.md).

**How it shows.** A node says that it knows the new level, and is restarted with the earlier release before the finalizing is committed. That release stops at the command, and says which to run. Nothing is lost.

**Why there is no fix.** However many rounds come first, the node can be taken back just after its last answer. To the others that looks like a node which is slow, or has crashed and will return as it was, and then the finalizing must go on.
A promise on its disk would only make the earlier release stop sooner, and a release that has been shipped cannot learn the new rules. The outcome is that of going back just after the finalizing. Start the new release.

**Test.** `TestANodeThatGoesBackJustBeforeTheFinalizingStopsAndLosesNothing` starts releases 0.1 and 0.2 on a disk from before the command. It passes when it sees the stop, the advice, and the recovery under the new release.
