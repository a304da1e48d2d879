# AGENT-305. The record lacked thresholds by which patients had been flagged

State: fixed.

**Found by** an independent check.

**How it showed.** The agent was killed after a model had got its thresholds, and the next turn replaced that model.

**Cause.** They were recorded only at the end of a turn.

**Fix.** They are recorded as they come, at the start of each turn, and before another model comes into use.

**Test.** `test_the_record_has_the_thresholds_of_a_turn_that_did_not_end`.

**Cost.** None.
