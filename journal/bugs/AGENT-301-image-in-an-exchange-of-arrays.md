# AGENT-301. An image was scored by a model of arrays with another range

State: fixed.

**Found by** an independent check.

**How it showed.** Its flags found none of the cases.

**Cause.** The check of scale was skipped for any image that is resized.

**Fix.** It is skipped only if the model has learnt images alone. An image that passes it is still in doubt if the model has learnt only arrays.

**Test.** `test_a_model_that_states_nothing_scores_only_what_the_reference_items_bear_out`.

**Cost.** Such an image has no flags.
