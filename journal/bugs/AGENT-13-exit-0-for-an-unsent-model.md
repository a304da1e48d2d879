# AGENT-13. `run --once` exits with 0 for a model that was never sent

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A site with no shard claimed a receipt for its new model.

**Cause.** The count was the last model's.

**Fix.** It is 0 while the site holds no shard.

**Test.** `test_an_earlier_models_receipts_do_not_count_for_one_that_has_no_items`.
