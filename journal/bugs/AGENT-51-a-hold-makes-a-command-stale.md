# AGENT-51. A hold makes a deterministic command stale

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** The command got the same held labels in each round, wrote the same weights, and aged out.

**Cause.** Unchanged weights kept their date. The fix of L-16 had not allowed for that.

**Fix.** While all of the model's taught classes are held, a training that succeeds dates the model anew, if the command had changed it in its last round with no hold.

**Test.** `test_a_command_that_gives_the_same_for_held_labels_stays_fresh`.
