# REC-9. A site waited 22 s at a node whose disk hung only in reads

State: fixed.

**How it showed.** In an independent check with a faulty file system, a retry waited in a read of its payload, and the node's pulses kept the site there.

**Cause.** Only writes and syncs could make a node slow.

**Fix.** A read that has been outstanding for 2 s counts too. The node then advises its clients to leave, gives up the lead, and is passed over by its peers.

**What remains.** The verdict comes a little over 3 s after the first read hangs. A request that is already in that read still waits for it. `TestARequestThatIsInAHungReadIsServedFromAPeersCopy` shows that wait, and is expected to fail.

**Test.** `TestAReadThatHangsOnOneFileIsTrouble`. What a slow node does has tests of its own; only the independent check ran the two together.
