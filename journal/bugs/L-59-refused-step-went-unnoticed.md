# L-59. A restore served although a step of the list had been refused

State: fixed.

**Found by.** A reading of the code.

**How it showed.** It did not show in 30 random restores. With an edited list, only the audit log told that the settings had not been repeated.

**Cause.** The list is applied at the cluster's first start, where nothing can fail any more.

**Fix.** `create` checks each record, then applies the list to the state in its memory, and fails if a step is refused.

**Test.** `TestAStepOfAnOldListThatIsRefusedIsReported`.
