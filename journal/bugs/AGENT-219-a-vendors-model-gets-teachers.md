# AGENT-219. A vendor's model was credited to the hospitals

State: fixed.

**Found by** an independent check.

**How it showed.** At a site with a training command, the record said that a file which a person had put there was trained on the consensus.

**Cause.** The notes of the last training did not say which model they were about.

**Fix.** They have its digest. Any other model is recorded as found in use, with no labels.

**Test.** `test_a_model_that_no_training_left_has_no_teachers`.

**Cost.** An edit of a function's source between two trainings is recorded as a model that was found in use.
