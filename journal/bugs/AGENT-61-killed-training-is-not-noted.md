# AGENT-61. The files of a killed training are not noted

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** After a power cut in the first training, `rollback` refused, and a second exchange uploaded the checkpoint.

**Cause.** The fixes of AGENT-50 and AGENT-55 noted the written files only once the training had ended.

**Fix.** The files' stamps are saved before it begins.

**Test.** `test_a_first_training_that_was_killed_can_be_rolled_back`.
