# AGENT-210. A round under way ignored a new `approve = true`

State: fixed.

**Found by** an independent check.

**How it showed.** The agent replaced the model in use seconds after the line had been saved.

**Cause.** The settings were read only between turns.

**Fix.** `gate.admit` reads them again under the lock, just before the file is replaced. Any change to the learner, the backbone or the preprocessing discards that round's model.

**Test.** `test_approval_that_is_turned_on_during_a_round_stops_that_rounds_model`.

**Cost.** One round is learnt again.
