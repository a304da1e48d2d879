# KNOWN-C7. `status` counts on a node whose read of one file hangs

State: fixed.

**How it showed.** A read of one segment hung for a minute, and the disk was still said to be well.

**Cause.** Only writes and syncs were timed, in the belief that a disk which hangs a read hangs the probe too. One bad sector need not.

**Fix.** Reads are timed as well. One that has been outstanding for 2 s is trouble, so `status` names the file and does not rely on the node. It is not counted as a wait for the disk, since it holds up no receipt. No check can see a hang before it has lasted a while, or damage that nothing has read, and the README's limits say so.

**Cost.** Each read takes a lock twice. That was not measured.

**Test.** `TestAReadThatHangsOnOneFileIsTrouble`.
