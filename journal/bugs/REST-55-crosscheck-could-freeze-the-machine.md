# REST-55. The crosscheck could freeze or shut down the machine's own file system

State: fixed.

**Found by.** This note was written afterwards, from commit 7c75b181, which does not say how the fault was noticed.

**How it showed.** Some scenes, such as `hung-then-cut` and `saturated-by-dead`, need `-disk` and could be played without it. A node's folder is then a plain directory, so `fsfreeze`, or the shutdown that stands for a power cut, would strike the file system that holds it.

**Cause.** Only the scenes of `space.go` and `power.go` were refused without `-disk`, and others had come to use their faults.

**Fix.** Both faults go through `onOwnDisk`, which refuses a folder that is no mount point. The run then ends with "this scene needs -disk".

**Test.** `TestNoFaultStrikesTheMachinesOwnFileSystem`.
