# AGENT-52. A function that cannot take one item stops

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** A function that ended in `squeeze()` uploaded nothing.

**Cause.** The fix of AGENT-36 predicted a single item after each batch.

**Fix.** It predicts two.

**Test.** `test_a_function_need_not_take_a_batch_of_one`.
