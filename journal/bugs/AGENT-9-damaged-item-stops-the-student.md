# AGENT-9. One damaged reference item stops a learner with no cases

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** Every turn failed its trial, and blamed the backbone.

**Cause.** The model is tried on the first shard's files, whose saved features hid the damage.

**Fix.** Those files are checked in each round. A damaged one is fetched again, or left out.

**Test.** `test_a_damaged_item_does_not_stop_a_learner_with_no_cases`.
