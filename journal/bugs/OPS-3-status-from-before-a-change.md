# OPS-3. `status --wait` could end on a view from before a change of nodes

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. A follower lost its packets for 0.6 s during `node add`, or a zone's `node remove`. `status --wait` then exited with 0 before the new node had started, or the old one had handed anything over.

**Cause.** A node judges the cluster by its own list of members, and could not tell that the others knew a later one.

**Fix.** Each node's status has the epoch of its membership. A node that is told a higher one than its own does not call the cluster healthy, and says why.
A change is known to the node that has answered for it, so the judge either hears that epoch, or finds that node unreachable.

**Cost.** A node's status has the new field `epoch`.

**Test.** `TestANodeThatHasMissedAChangeOfNodesDoesNotCallTheClusterHealthy`.

**Tried on the real system.** An independent tester saw `status --wait` return early in 0 of 20 runs, against 11 of 20 before.
