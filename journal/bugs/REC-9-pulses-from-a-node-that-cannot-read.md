# REC-9. A site waited 22 s at a node whose disk hung only in reads

State: fixed.

**How it showed.** In an independent check with a faulty file system, a retry waited in a read of its payload, and the node's pulses kept the site there.

**Cause.** Only writes and syncs could make a node slow.

**Fix.** A read that has been outstanding for 2 s counts too. The node then advises its clients to leave, gives up the lead, and is passed over by its peers.
That verdict takes a little over 3 s, and did not help a request that was already in such a read. So files of payloads are now read on another goroutine, which the request leaves behind after half a second without progress.
It then takes the payloads from a peer, as later requests do at once until that read has ended. If no peer has them, it waits for its own disk after all.

**Cost.** A batch of payloads that is not in locked memory changes goroutines twice, and the scheduler does not charge its reading to the token.

**What remains.** Only reads of payloads can be left behind. A lookup that hangs in the archive of receipts still waits, and its site leaves once the node is slow.
A request also waits if every peer fails it before its time is up, and an export or backup does so at any time.

**Tests.** `TestARequestThatIsInAHungReadIsServedFromAPeersCopy` and `TestAReadThatHangsOnOneFileIsTrouble`. What a slow node does has tests of its own; only the independent check ran the two together.
