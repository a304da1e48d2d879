# REC-33. A node with no room for its state let requests for the audit log hang

State: fixed.

**Found by.** An independent check of clients' records.

**How it showed.** Requests for the audit log and for a list of revocations got no answer until there was room.

**Cause.** The log is read from the saved state, and a save waits for room.

**Fix.** They are refused after the 8 s that other requests have.

**Test.** `TestANodeThatCannotSaveItsStateRefusesWhatNeedsTheAuditLog`.
