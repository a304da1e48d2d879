# CORE-60. A node that was stopped while a read of its state hung ended with a panic

State: fixed.

**Found by** a reading of the fixes of [REC-9](REC-9-pulses-from-a-node-that-cannot-read.md) and [REC-33](REC-33-audit-log-hangs-on-a-full-disk.md), and then shown on real nodes with a file system whose reads hang.

**How it showed.** An export of an earlier version was refused, as it should be. SIGTERM then ended the node with status 2 and Pebble's `panic: element has outstanding references`. Nothing was lost.

**Cause.** The stop waits for requests, but not for the work that they have left behind. So the store was closed under an open read.

**Fix.** The machine closes the store, under the lock that all such work holds. Work that has yet to take that lock never begins.

**Cost.** Such a stop now takes 10 s, and ends with status 1 and a line that names the disk, as with any other operation that hangs.

**Test.** `TestTheStoreIsNotClosedUnderWorkThatWasLeftBehind`.
