# AGENT-36. Outputs of weights that came and went are uploaded

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A function read its checkpoint at each call. Wrong weights came in mid-shard, and the site stopped the agent and put the right ones back. The shard went up with an AUROC of 0.5.

**Cause.** Outputs were saved by the batch, and confirmed only after the shard.

**Fix.** Before a batch is saved, two of the trial's items are predicted again, and all of them if those have moved.

**Cost.** One more call, of two items, for each batch of a function.

**Test.** `test_weights_that_came_and_went_during_a_stop_leave_no_outputs`.
