# STORE-8. A node that replays from an empty, old or damaged log frees a copy that a later entry needs

State: fixed.

**How it showed.** Found by an independent tester. The same content was uploaded twice, more than a window apart, and one node kept its first copy for the second receipt.
That node then lost its ledger but not its payloads, and caught up over a link of 2 Mbit/s. About 4 s into the replay it deleted the copy.
The tester had damaged the other two copies, so the receipt was declared `lost`, in 6 runs of 6. The loss takes faults on three disks; the deletion takes one.

**Cause.** A starting node freed nothing until it had replayed its own log. If that log was empty, old or damaged, it ended too early.
The node then freed payloads by the clock of the entries that it was fetching, and between the two receipts the copy looked dead.

**Fix.** A node that is not sound when it starts, or whose state is reset after an override, frees nothing until it has also applied what the first serving leader that it hears had committed.
That leader may be the node itself. The node need not be sound or whole by then, since it may have to free space to become so.
A node that starts sound has a log that covers all that it has vouched for, and waits for no leader.

**Cost.** After a reboot or the loss of its log, a node frees space only once it has caught up with the ledger. It needs room for that much log, or for a snapshot, without freeing payloads on the way.

**Tests.** `TestAMachineIsToldHowFarItMayHaveAppliedThoughItsLogHasForgotten` and `TestAResetMachineFreesNothingUntilItHasCaughtUpWithALeader`.

**Tried on the real system.** An independent tester saw the first scene keep its copy and its receipt. Three nodes and a sole voter made room on full disks after power cuts. It found one new wait, [STORE-9](STORE-9-full-node-cannot-catch-up.md). Zones and the reset after an override were not tried.
