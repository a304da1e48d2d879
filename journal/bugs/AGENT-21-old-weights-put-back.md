# AGENT-21. Stale weights that are put back pass for fresh

State: fixed.

**Found by** an independent check of the fixes to the agent.

**How it showed.** After the fix of AGENT-1, a function's earlier weights were uploaded as new, if release 0.2 had dated them or the logits varied by 1e-6.

**Cause.** Earlier editions were known only by their exact logits.

**Fix.** Files that have a date keep it. Other earlier editions are matched within a tolerance.

**Test.** `test_weights_that_are_put_back_have_their_old_date`.
