# AGENT-55. A failed training blocks an exchange that shares a helper

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** Two functions imported one module. While one's training failed, the other's new weights were not uploaded.

**Cause.** The fix of AGENT-34 took any shared file for shared weights.

**Fix.** It counts only the same model, or a file that the other's training has written.

**Test.** `test_a_failed_training_blocks_no_exchange_that_shares_only_a_helper`.
