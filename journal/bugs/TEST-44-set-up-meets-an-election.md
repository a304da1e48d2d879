# TEST-44. The set-up of a node's tests failed if it met an election

State: fixed. Found by repeating new tests under the race detector, on five cores beside seven other test processes.

**How it showed.** In one run of ten, `TestOneWrongClockMisdatesNoBackupOrList` failed with `no_quorum` while its exchange was being set up. Every test of `internal/node` with three nodes has that set-up.

**Cause.** The harness sent each of the operator's requests once. Nodes that get no core for a second rightly lose their leader, and refuse for a moment.

**Fix.** It repeats such a request under the same number, as `logitx` does, and then looks for the leader again.

**What stays.** A test can still fail if the lead moves in its middle, on cores that are as crowded.
