# REC-26. A disk that took half a second for each read was never called slow

State: fixed.

**How it showed.** In an independent check, each read of one disk took 400 to 900 ms. A site that sent 58 uploads again waited 7 to 17 s, and with zones, labels took 6.4 s at a healthy node. `status` said that all was well.

**Cause.** Only a single read of 2 s counted against a disk, since reads also queue on a healthy one. And a retry read each of its payloads in turn, whatever its time limit.

**Fix.** A read is late if it takes 150 ms more than the slowest healthy disk would need for it and those ahead of it. Three in turn count as the disk's delay, for 15 s, and the existing verdict compares that with the other nodes'.
A retry stops reading when its half second is up, and stores the rest again. A read of over half a second is also [left behind](REC-9-pulses-from-a-node-that-cannot-read.md).

| each read takes | the 58 receipts | the labels |
| --- | --- | --- |
| 900 ms | 0.7 s | 0.5 s |
| 400 ms | 3.0 s | 1.2 s |

**What remains.** A node that is passed over reads little, so it is tried again every 15 s, and takes about 3 s to be found slow again. A disk that needs under 200 ms for a read is never slow.

**Test.** `TestADiskThatReadsSlowlyMakesItsNodeSlowAndABusyOneDoesNot`.
