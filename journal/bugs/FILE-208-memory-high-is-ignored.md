# FILE-208. A node ignored `memory.high`

State: fixed.

**How it showed.** An independent check stated 300 MiB in `memory.high`, as systemd's `MemoryHigh=` does. The node locked 460 MiB.

**Cause.** It read only `memory.max`.

**Fix.** The lower of the two counts, in every group above the process. It costs one more small read.

**Test.** A new case of `TestAvailableIsTheLeastThatTheMachineAndEachControlGroupHaveLeft` failed before.
