# AGENT-26. An unused faster channel makes a record's leads be upsampled

State: fixed.

**Found by** an independent check of the fixes to the agent.

**How it showed.** After the fix of FILE-8, unchanged settings uploaded nonsense.

**Cause.** With no `rate_hz`, the rate was that of the fastest of all channels.

**Fix.** It is that of the fastest lead in use.

**Test.** `test_a_faster_channel_that_is_not_used_changes_nothing`.
