# L-11. `status` is up to 3 s behind a disk that hangs, and blind to unread damage

State: a limit. No fix is possible.

**Found by** a reading of the known issues.

**Why no fix is possible.** A call that hangs looks like a slow one until some time has passed, and a damaged sector looks like a sound one until it is read. However lately a node has looked, the disk can fail just afterwards.
A shorter timeout or a faster scrub would narrow the time, at the price of false alarms and of the disk's time.
