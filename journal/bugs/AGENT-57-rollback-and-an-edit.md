# AGENT-57. A rollback and a comment make a stale model fresh

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** Weights of 44 generations were put back, the source got a comment, and they had a receipt.

**Cause.** The fix of L-16 gave the old date only if every file was as kept.

**Fix.** Source files may differ.

**Test.** `test_a_model_that_is_put_back_is_as_old_as_it_was`.
