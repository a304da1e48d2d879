# LEAD-8. A second failed training makes an old model fresh

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** A command wrote its model and failed in generation 1, failed again in 12, and then succeeded with nothing to do. The model counted as of generation 12.

**Cause.** Each training overwrote `training_from`.

**Fix.** It stays at the earliest unfinished training. A command that succeeds gives a later date only if the model's content has changed.

**Test.** `test_a_commands_model_is_as_old_as_the_training_that_wrote_it`.
