# REC-9. A site waited 22 s at a node whose disk hung only in reads

State: fixed.

**How it showed.** In an independent check with a faulty file system, a retry waited in a read of its payload, and the node's pulses kept the site there.

**Cause.** Only writes and syncs could make a node slow.

**Fix.** A read that has been outstanding for 2 s counts too. The node then advises its clients to leave, gives up the lead, and is passed over by its peers.
That verdict takes a little over 3 s, and did not help a request that was already in such a read. So files of payloads are now read on another goroutine, which the request leaves behind after half a second without progress.
It then takes the payloads from a peer, as later requests do at once until that read has ended. If no peer has them, it waits for its own disk after all.

Searches of the archive, and reads of the audit log, run on another goroutine too. A long search of a healthy disk can take seconds, so no timeout ends one. The request leaves it behind once some read of the disk has been outstanding for 2 s, and is refused as `unavailable`.
That covers retries, lookups, receipts' statuses, and earlier lists and their exports. The other goroutine takes the permit, so the token is still charged, and a permit that hangs lapses after 0.2 s. A cluster of one node waits instead.

**Cost.** A batch of payloads that is not in locked memory changes goroutines twice, and the scheduler does not charge its reading to the token. A search changes goroutines twice too, and one for an earlier list takes two permits more.
Once a search has been left behind, the node refuses all others for as long as the read hangs, even those that its memory could answer.

A request for a payload waits for the node's own disk if no peer can give it, [until its time is up](STALL-30-hung-read-at-a-cut-off-node.md).

**Backups and exports** were mended later. On real nodes, a backup waited for as long as the reads of `state/` hung, and the node refused all further backups and freed no payloads meanwhile. With `payloads/` hung, both finished from the peers' copies.
Each step that reads now runs on another goroutine: the scan of the slots, each piece of the state, and each batch of payloads. It is left behind once sixteen looks in a row, over 8 s, have found a read that hangs. The same backup was then refused after 8.0 s.
The 2 s of other requests were rejected, since a crowded disk has such reads now and then, and a backup to standard output cannot begin again. The cost is a goroutine for each 32 KiB of state and each 32 uploads.
By reading, a scan that takes over 8 s is also ended by a hung read of an unrelated file, though it would have finished. That is before the first byte, so the command goes to another node.

**Tests.** `TestABackupThatIsInAHungReadIsToldToAskAgain`, `TestAStreamIsGivenUpOnlyIfItsDiskStaysHung`, `TestRequestsThatAreInAHungReadOfTheStateAreToldToAskAgain`, `TestARequestThatIsInAHungReadIsServedFromAPeersCopy` and `TestAReadThatHangsOnOneFileIsTrouble`. What a slow node does has tests of its own; only the independent check ran the two together.
