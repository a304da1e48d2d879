# LEDGER-6. A node that is receiving a snapshot does not stop until all of it has arrived

State: fixed.

**How it showed.** After SIGUSR2 a node took 33.8 s to stop, which was the rest of its snapshot. An init system would have killed it first, so it would have left its marker
with no other node, and the reboot would have counted as a power cut.

**Cause.** `Machine.Restore` held the store's lock for the whole stream. The saving of rows and the check of the archive waited for that lock, and the node waited for
them before it closed the ledger, which alone ends the stream. An export that was under way would have waited in the same way.

**Fix.** `Restore` gives the lock up whenever it waits for bytes. The old rows stay in use until the new ones take their place.

**Test.** `TestANodeThatIsTakingASnapshotStopsWhenItIsTold` and `TestNobodyWaitsForTheStoreWhileASnapshotArrives`.

**An independent attack** read what can run while the lock is free, and found nothing.
