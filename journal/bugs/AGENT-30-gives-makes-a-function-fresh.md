# AGENT-30. Adding `gives` makes a stale function fresh

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A site added `gives = "probabilities"`, as the agent had advised. Its stale weights got the present generation, and receipts.

**Cause.** The trial's outputs were compared across two scales. The fix of AGENT-1 brought that.

**Fix.** The record notes the scale, and is converted when that changes. Earlier weights are looked for on both scales.

**Test.** `test_saying_that_a_function_gives_probabilities_gives_no_weights_a_new_date`.
