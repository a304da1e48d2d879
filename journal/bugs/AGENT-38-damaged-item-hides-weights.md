# AGENT-38. A damaged item of the trial hides new weights

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** Unnamed weights changed while one of the trial's 24 items was damaged. The site stayed stale.

**Cause.** The trial began again with other items, and kept the old date.

**Fix.** It goes on with the intact items while they are over half, unless the function's answers depend on the batch.

**Test.** `test_a_damaged_item_of_the_trial_neither_hides_new_weights_nor_renews_old_ones`.
