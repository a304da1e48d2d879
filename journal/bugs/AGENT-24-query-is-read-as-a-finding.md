# AGENT-24. `?pneumonia` is read as pneumonia

State: fixed.

**Found by** an independent check of the fixes to the agent.

**How it showed.** After the fix of FILE-19, a query or a denial counted as a positive case.

**Cause.** Names were compared without any punctuation.

**Fix.** Only marks between words are passed over.

**Test.** `test_a_table_that_could_be_misread_is_refused_with_the_cause`.
