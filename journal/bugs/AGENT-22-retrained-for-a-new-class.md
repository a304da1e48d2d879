# AGENT-22. A function that is retrained for one more class keeps the old date

State: fixed.

**Found by** an independent check of the fixes to the agent.

**How it showed.** The new model was called stale.

**Cause.** When the settings had changed and the known files had not, the logits were not compared.

**Fix.** It is the same model only if its columns are the same, in any order.

**Test.** `test_a_function_that_is_retrained_for_a_further_class_is_new`.
