# LEDGER-5. An override at a node whose state was ahead of its log was skipped

State: fixed.

**How it showed.** A node with its state at entry 2528 planned to go on from entry 8. The override timed out, and a second one was undone by a restart.

**Cause.** After a snapshot that Raft had ignored (LEDGER-1), the override was written at the end of the old log, and the state skipped it as overtaken. The same would happen to an override made while a snapshot was still arriving.

**Fix.** The log now follows every restored snapshot, and an override is refused while one is arriving.

**Test.** `TestAnOverrideIsNotWrittenBehindTheMachine` and `TestAnOverrideIsRefusedWhileASnapshotArrives`.

**Independent check.** It read the fix against votes, stale acknowledgements, the fence and overrides, and found nothing.
