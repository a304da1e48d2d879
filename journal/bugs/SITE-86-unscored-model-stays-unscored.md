# SITE-86. A model that damaged validation items left unscored is never scored

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent, by a reading, and then reproduced. With ten of forty validation items damaged, the agent uploaded its model with no score, and warned of that for one turn.
Once the items were mended the model still had no score, and so counted for little until it was replaced.

**Cause.** The agent noted the pass as one with that validation set, whether or not it had been able to use the items.

**Fix.** Such a pass is noted as one with no validation set. Each turn then tries the items again, and either repeats the warning or starts a new revision with a score.

**Cost.** The shards are uploaded once more when the items have been mended.

**Test.** `test_a_model_is_scored_once_its_damaged_validation_items_are_mended`.

**Tried on the real system.** An independent tester saw Python and ONNX models scored once their items were mended, with no needless revisions.
